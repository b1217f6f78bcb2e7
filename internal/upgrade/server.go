package upgrade

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"path"
	"strings"

	"github.com/docker/go-units"

	"github.com/cuvela/bkv/internal/backend"
	"github.com/cuvela/bkv/internal/codec"
	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/replica"
	"github.com/cuvela/bkv/internal/transport"
	"github.com/cuvela/bkv/internal/upgrade/oldformat"
	"github.com/cuvela/bkv/internal/upgrade/spill"
)

const (
	// reservePath holds the space that the steps after the fence need, or the old format after a failure.
	reservePath = replica.BucketDirectory + "/upgrade-reserve"
	// maxChunkSize bounds one request for the reserve or the journal.
	maxChunkSize = 16 << 20
	// fenceEpochStep makes the fence outrank any epoch that a paused repair has chosen.
	fenceEpochStep = 1 << 18
	// unknownKind is no kind of entry in any release.
	unknownKind = 0x33
)

// fenceNonce is a mark that every earlier release takes for the stale flag.
var fenceNonce = codec.ComputeDigest([]byte("format 3 fence"))

// server is one server in both formats.
type server struct {
	member      *replica.Member
	old         oldformat.Server
	environment backend.Environment
	format      formatFile
	history     *history
	// arena has the memory of the last history that was read here. newArena returns an empty one.
	arena    *spill.Arena
	newArena func() *spill.Arena
}

// formatFile has the fields that the upgrade needs of each version's file. A file with IsUpgrading keeps those of the old version.
type formatFile struct {
	Version     int      `json:"bkv_format"`
	Repository  codec.ID `json:"repository"`
	Index       int      `json:"index"`
	Count       int      `json:"count"`
	Server      codec.ID `json:"server"`
	IsUpgrading bool     `json:"is_upgrading"`
	// RequiredFeatures is empty in the file of every release.
	RequiredFeatures []string `json:"required_features,omitempty"`
}

// isFinal is false for an old file whose version bit rot has raised, since that keeps its Server.
func (f formatFile) isFinal() bool {
	return f.Version >= replica.FormatVersion && !f.IsUpgrading && f.Server.IsZero()
}

func (s *server) wrapError(err error) error {
	if err == nil || strings.HasPrefix(err.Error(), s.member.URL) {
		return err
	}
	return fmt.Errorf("%s: %w", s.member.URL, err)
}

// inspect reads the format file, which stays zero if it is absent or invalid, and finds the store directory.
func (s *server) inspect(ctx context.Context) error {
	s.format = formatFile{}
	data, err := s.member.Client.ReadReplaceable(ctx, replica.FormatPath, 0, 4<<10)
	if err != nil {
		return oldformat.IgnoreAbsence(err)
	}
	if err = json.Unmarshal(data, &s.format); len(s.format.RequiredFeatures) > 0 {
		return failure.Errorf(transport.ErrRejected, "the remote requires the feature %.40q, which this program lacks; upgrade bkv", s.format.RequiredFeatures[0])
	}
	if f := s.format; err != nil || !f.isFinal() && (f.Index < 0 || f.Index >= f.Count || f.Count > 2 || f.Server != oldformat.ComputeServerID(f.Repository, f.Index, f.Count)) {
		s.format = formatFile{}
	}
	s.old = oldformat.Server{Client: s.member.Client, ID: s.format.Server}
	names, err := s.listStoreDirectories(ctx)
	if len(names) == 1 {
		s.member.SetNewDirectory(names[0])
	}
	return err
}

func (s *server) listStoreDirectories(ctx context.Context) (names []string, _ error) {
	entries, err := s.member.Client.List(ctx, ".")
	for _, entry := range entries {
		if strings.HasPrefix(entry.Name, replica.StorePrefix) {
			names = append(names, entry.Name)
		}
	}
	return names, err
}

// createStore creates the store directory unless an earlier run has. Its name is random, since the upgrade of a restored backup
// gives other addresses.
func (s *server) createStore(ctx context.Context) error {
	if err := s.member.Files.ProbeStorage(ctx); err != nil {
		return err
	}
	names, err := s.listStoreDirectories(ctx)
	if err == nil && len(names) == 0 {
		if err = s.makeDirectory(ctx, replica.StorePrefix+s.member.Random.GenerateID().String()); err == nil {
			names, err = s.listStoreDirectories(ctx)
		}
	}
	// Concurrent runs can each have created one. Only an empty directory can be deleted, and its creator then fails.
	if err == nil && len(names) > 1 {
		for _, name := range names {
			_ = s.member.Client.Delete(ctx, name) // the error below names what is left
		}
		names, err = s.listStoreDirectories(ctx)
	}
	if err != nil {
		return err
	} else if len(names) != 1 {
		return failure.Errorf(failure.ErrExists, "it has the store directories %q, expected one; another upgrade may be running", names)
	}
	s.member.SetNewDirectory(names[0])
	return s.member.RestoreLayout(ctx)
}

func (s *server) makeDirectory(ctx context.Context, name string) error {
	if err := s.member.Client.Mkdir(ctx, name); !errors.Is(err, fs.ErrExist) {
		return err
	}
	return nil
}

// appendFile repeats an append until one is acknowledged.
func (s *server) appendFile(ctx context.Context, name string, data []byte) error {
	for retry := s.member.StartRetry(); ; {
		err := s.member.Client.Append(ctx, name, data)
		if err == nil {
			return nil
		} else if err = retry.WaitAfterFailure(ctx, err); err != nil {
			return err
		}
	}
}

// reserveSpace writes the reserve. It first fails if the transport shows that the disk has no room for that and for packBytes.
func (s *server) reserveSpace(ctx context.Context, packBytes int64) error {
	// The records are shorter than the length record, but each takes a block and may create a directory.
	size := s.history.replay.Position.Offset + int64(len(s.history.refs))<<13 + min(s.history.packBytes/16, 1<<30) + 256<<10
	info, err := s.member.Client.Stat(ctx, s.member.Files.GetPath(reservePath))
	if oldformat.IgnoreAbsence(err) != nil {
		return err
	}
	size -= info.Size
	space, err := s.member.Client.ReadSpace(ctx)
	if err != nil {
		return err
	} else if neededBytes := max(packBytes, 0) + max(size, 0); space.TotalBytes > 0 && space.FreeBytes < neededBytes {
		return fmt.Errorf("%w: the upgrade needs %s, and %s are free", transport.ErrNoSpace, units.HumanSize(float64(neededBytes)), units.HumanSize(float64(space.FreeBytes)))
	}
	// A compressing file system would reserve no room for a repeated byte.
	var seed [32]byte
	id := s.member.Random.GenerateID()
	copy(seed[:], id[:])
	random, buffer := rand.NewChaCha8(seed), make([]byte, min(max(size, 0), maxChunkSize))
	for ; size > 0; size -= maxChunkSize {
		chunk := buffer[:min(size, maxChunkSize)]
		_, _ = random.Read(chunk) // it never fails
		if err := s.appendFile(ctx, s.member.Files.GetPath(reservePath), chunk); err != nil {
			return err
		}
	}
	return nil
}

func (s *server) deleteReserve(ctx context.Context) error {
	if s.member.Files.GetDirectory() == "" {
		return nil
	}
	return oldformat.IgnoreAbsence(s.member.Client.Delete(ctx, s.member.Files.GetPath(reservePath)))
}

// markFormat makes earlier releases refuse every new operation, and the current one wait for the snapshot.
func (s *server) markFormat(ctx context.Context) error {
	s.format.Version, s.format.IsUpgrading = replica.FormatVersion, true
	data, _ := json.Marshal(s.format) // no field can fail
	return s.member.Client.Replace(ctx, replica.FormatPath, append(data, '\n'))
}

// fence stops the operations in progress, and reads the final history. The epoch voids every entry in transit, and its mark fails
// the writer's read-back. The entry of an unknown kind makes the writer read the format file, and so report the true cause.
func (s *server) fence(ctx context.Context) error {
	for retry := s.member.StartRetry(); ; {
		epoch := s.history.replay.Position.Epoch + fenceEpochStep
		var entries []byte
		for _, kind := range []byte{byte(oldformat.KindEpoch), unknownKind} {
			// The two zeros are empty positions.
			entries = append(entries, oldformat.EncodeFrames(append(codec.AppendInt(append([]byte{kind}, fenceNonce[:]...), epoch), 0, 0))...)
		}
		// The fence of a killed run may not be durable, so each run appends one. The first one ends the history.
		if err := s.appendFile(ctx, oldformat.LengthsPath, entries); err != nil {
			return err
		}
		if err := s.readHistory(ctx); err != nil {
			return err
		} else if s.history.isFenced {
			break
		} else if err := retry.WaitAfterRace(ctx); err != nil {
			return err
		}
	}
	// A paused repair can still write the old format file. Release 0.4 returns no server to service while this marker exists, and
	// cannot delete a directory with an entry.
	marker := oldformat.SyncFailurePath
	if err := s.makeDirectory(ctx, marker); err != nil {
		return err
	}
	if info, err := s.member.Client.Stat(ctx, marker); err != nil || !info.IsDir {
		return err
	}
	return s.makeDirectory(ctx, path.Join(marker, "format-3"))
}
