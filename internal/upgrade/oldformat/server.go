package oldformat

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strconv"

	"github.com/cuvela/bkv/internal/codec"
	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/loss"
	"github.com/cuvela/bkv/internal/transport"
	"github.com/cuvela/bkv/internal/transport/reliable"
	"github.com/cuvela/bkv/internal/upgrade/spill"
)

// Paths on a server.
const (
	LengthsPath    = "lengths"
	PacksDirectory = "packs"
	// SyncFailurePath takes the server out of service for release 0.4.
	SyncFailurePath = PacksDirectory + "/" + transport.SyncFailureName

	acceptedLossDirectory = PacksDirectory + "/accepted-loss"
	// entryCopyRange is the length of the range of the length record whose entry copies share a file.
	entryCopyRange = 16 << 20
	maxListSize    = 256 << 20
	maxRootSize    = 128 << 10
)

// badSector stands in for an unreadable sector of the length record. Its frames are valid and cannot be decoded, so it sets Summary.IsDamaged.
var badSector = bytes.Repeat(EncodeFrames([]byte{0}), reliable.SectorSize)[:reliable.SectorSize]

// Server reads the old files of one server.
type Server struct {
	Client *reliable.Client
	// ID is the result of ComputeServerID.
	ID codec.ID
}

// ComputeServerID returns the digest by which the files of the server at index among count name it.
func ComputeServerID(repository codec.ID, index, count int) codec.ID {
	return codec.ComputeDigest(fmt.Appendf(nil, "1 %s %d %d", repository, index, count))
}

// IgnoreAbsence returns nil if err matches fs.ErrNotExist, and otherwise err.
func IgnoreAbsence(err error) error {
	return failure.Ignore(err, fs.ErrNotExist)
}

// ReplayLengths replays the length record until visit returns false. With usesCopies, entry copies replace the zeros of a failed fsync.
func (s Server) ReplayLengths(ctx context.Context, arena *spill.Arena, usesCopies bool, visit func(*Record) bool) (*Replay, error) {
	for replay := (&Replay{Arena: arena}); ; {
		data, err := s.readLengths(ctx, replay.Length)
		if err == nil && usesCopies && slices.Contains(data, 0) {
			err = s.restoreZeroedEntries(ctx, data, replay.Length)
		}
		if err != nil || !replay.Feed(data, visit) || len(data) < readWindow {
			return replay, err
		}
	}
}

// readLengths returns one window. No append has a zero byte, so it repeats a read that returns one, until two replies agree.
func (s Server) readLengths(ctx context.Context, offset int64) (previous []byte, _ error) {
	for backoff := s.Client.StartBackoff(); ; {
		data, _, err := s.Client.ReadWithSubstitute(ctx, LengthsPath, offset, readWindow, badSector)
		if err != nil || bytes.HasPrefix(previous, data[:bytes.LastIndexByte(data, 0)+1]) {
			return data, IgnoreAbsence(err)
		} else if previous != nil {
			if err := backoff.Wait(ctx, errors.New("two reads of the length record differ")); err != nil {
				return nil, err
			}
		}
		previous = data
	}
}

// entryCopy is a range of the length record. It is valid only for a record with the anchor of Durable, since a restored one reuses offsets.
type entryCopy struct {
	Offset  int64
	Data    []byte
	Durable Position
}

func decodeEntryCopies(file []byte) (copies []entryCopy) {
	for line := range bytes.SplitSeq(file, []byte("\n")) {
		var next entryCopy
		digest, body, _ := bytes.Cut(line, []byte(" "))
		if string(digest) == codec.ComputeDigest(body).String() && json.Unmarshal(body, &next) == nil &&
			next.Offset >= 0 && next.Offset <= codec.MaxInt && next.Durable.Offset > next.Offset+int64(len(next.Durable.Anchor)) {
			copies = append(copies, next)
		}
	}
	return copies
}

// restoreZeroedEntries overwrites the zeros in data, which is the window at offset.
func (s Server) restoreZeroedEntries(ctx context.Context, data []byte, offset int64) error {
	file, err := s.Client.ReadImmutable(ctx, fmt.Sprintf("%s/lengths-copies-%d", PacksDirectory, offset/entryCopyRange), 0, maxListSize)
	for _, next := range decodeEntryCopies(file) {
		start, end := max(next.Offset, offset), min(next.Offset+int64(len(next.Data)), offset+int64(len(data)))
		if start >= end || !slices.Contains(data[start-offset:end-offset], 0) {
			continue
		} else if hasAnchor, err := s.hasAnchor(ctx, next.Durable); err != nil {
			return err
		} else if hasAnchor {
			copy(data[start-offset:end-offset], next.Data[start-next.Offset:])
		}
	}
	return IgnoreAbsence(err)
}

func (s Server) hasAnchor(ctx context.Context, position Position) (bool, error) {
	expected := append(position.Anchor[:], frameEnd)
	data, err := s.Client.ReadImmutable(ctx, LengthsPath, position.Offset-int64(len(expected)), int64(len(expected)))
	return bytes.Equal(data, expected), IgnoreAbsence(err)
}

// LacksPosition reports whether the record has lost the durable position claim, which may be newer than replay.
func (s Server) LacksPosition(ctx context.Context, replay *Replay, claim Position) (bool, error) {
	if claim.Epoch != replay.Position.Epoch || claim.Offset <= replay.Length {
		return replay.Contradicts(claim), nil
	}
	hasAnchor, err := s.hasAnchor(ctx, claim)
	return !hasAnchor, err
}

// ShowsLoss reports whether another file than the length record shows that replay lacks an entry, or that an fsync has failed.
func (s Server) ShowsLoss(ctx context.Context, replay *Replay) (bool, error) {
	if _, err := s.Client.Stat(ctx, SyncFailurePath); !errors.Is(err, fs.ErrNotExist) {
		return err == nil, err
	}
	witness, err := s.readSignedFile(ctx, "buckets/witness")
	if err != nil {
		return false, err
	} else if isLost, err := s.LacksPosition(ctx, replay, decodePosition(witness)); isLost || err != nil {
		return isLost, err
	}
	// The old clients start at a checkpoint whose anchor the record has, and so do not notice a corrupt entry before it.
	root, err := s.Client.ReadReplaceable(ctx, "buckets/checkpoint", 0, maxRootSize)
	if position := decodeCheckpoint(root, s.ID); position.Epoch == replay.Position.Epoch && position.Offset <= replay.Length && replay.Contradicts(position) {
		return s.hasAnchor(ctx, position)
	}
	return false, IgnoreAbsence(err)
}

// decodeCheckpoint returns the position of a checkpoint of server, or zero.
func decodeCheckpoint(root []byte, server codec.ID) Position {
	decoder := codec.NewDecoder(root)
	body := decoder.ReadBytes()
	if fields, found := bytes.CutPrefix(body, server[:]); found && decoder.ReadID() == codec.ComputeDigest(body) {
		return decodePosition(fields)
	}
	return Position{}
}

func decodePosition(data []byte) Position {
	decoder := codec.NewDecoder(data)
	if position := readPosition(decoder); !decoder.HasFailed() {
		return position
	}
	return Position{}
}

// readSignedFile returns the body of a file that starts with the digest of the server's ID and that body, or nil.
func (s Server) readSignedFile(ctx context.Context, path string) ([]byte, error) {
	data, err := s.Client.ReadReplaceable(ctx, path, 0, 1<<10)
	if len(data) < codec.IDSize || codec.ID(data) != codec.ComputeDigest(slices.Concat(s.ID[:], data[codec.IDSize:])) {
		return nil, IgnoreAbsence(err)
	}
	return data[codec.IDSize:], err
}

// ReadLosses returns the accepted losses. isUnlisted is set if a release before 0.4 has accepted some without listing them.
func (s Server) ReadLosses(ctx context.Context) (entries []loss.Entry, isUnlisted bool, _ error) {
	if _, err := s.Client.Stat(ctx, acceptedLossDirectory); err != nil {
		return nil, false, IgnoreAbsence(err)
	}
	data, err := s.Client.ReadImmutable(ctx, acceptedLossDirectory+"/list", 0, maxListSize)
	entries = loss.DecodeEntries(data)
	return entries, len(entries) == 0, IgnoreAbsence(err)
}

// FindUnrecordedRestore returns the Unix time of an administrator's restore marker, unless the length record has its loss markers.
func (s Server) FindUnrecordedRestore(ctx context.Context) (restoreTime int64, found bool, _ error) {
	info, err := s.Client.Stat(ctx, PacksDirectory+"/restored")
	if err != nil {
		return 0, false, IgnoreAbsence(err)
	}
	restoreTime = max(info.ModTime.Unix(), 0)
	recorded, err := s.readSignedFile(ctx, "buckets/cursors/recorded-restore")
	return restoreTime, string(recorded) != strconv.FormatInt(restoreTime, 10), err
}
