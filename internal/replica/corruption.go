package replica

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io/fs"
	"maps"
	"slices"
	"sync"

	"github.com/cuvela/bkv/internal/backend"
	"github.com/cuvela/bkv/internal/commitlog"
	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/slice"
)

const (
	corruptionSuffix = "-corruption"
	// MaxCorruptionCount bounds the stored findings of each URL. A server with more needs a repair, which hashes everything.
	MaxCorruptionCount = 256
)

// Corruption is a slice of which a clone has read corrupt bytes. It leaves the server in service, since readers use the other one.
type Corruption struct {
	URL string
	// Address may have only its pack and offset.
	Address slice.Address
}

// corruptionMutex orders the updates of one process. An update that another process overwrites is found again by a later read.
var corruptionMutex sync.Mutex

// storedCorruption also has the store directory, by which a finding follows its server to a new URL.
type storedCorruption struct {
	Corruption
	Directory string
}

// readCorruptions returns what the clone has found on config.URLs, and has not seen repaired.
func readCorruptions(config backend.Config) (list []Corruption, _ error) {
	all, err := readJSONFile[[]storedCorruption](config, corruptionSuffix)
	for _, stored := range all {
		if slices.Contains(config.URLs, stored.URL) {
			list = append(list, stored.Corruption)
		}
	}
	return list, err
}

// ListCorruptions is readCorruptions for the work that heals them, which a read error only postpones.
func ListCorruptions(config backend.Config) []Corruption {
	list, _ := readCorruptions(config)
	return list
}

// UpdateCorruptions durably adds found to the clone's list, removes repaired, and updates the URLs. It is safe for concurrent use.
func (s *Session) UpdateCorruptions(found, repaired []Corruption) {
	corruptionMutex.Lock()
	defer corruptionMutex.Unlock()
	stored, err := readJSONFile[[]storedCorruption](s.Config, corruptionSuffix)
	if err != nil { // A write would drop the stored list.
		s.Config.Environment.OnWarning(fmt.Sprintf("cannot update the evidence of a server's corruption: %v", err))
		return
	}
	next := slices.DeleteFunc(slices.Clone(stored), func(c storedCorruption) bool { return slices.Contains(repaired, c.Corruption) })
	for _, m := range s.Members {
		for index, c := range next {
			if c.Directory != "" && c.Directory == m.Files.GetDirectory() && !slices.Contains(s.Config.URLs, c.URL) {
				next[index].URL = m.URL
			}
		}
		for _, c := range found {
			if c.URL == m.URL && !slices.ContainsFunc(next, func(other storedCorruption) bool { return other.Corruption == c }) {
				next = append(next, storedCorruption{c, m.Files.GetDirectory()})
			}
		}
	}
	counts := map[string]int{}
	for _, c := range next {
		counts[c.URL]++
	}
	next = slices.DeleteFunc(next, func(c storedCorruption) bool { // The oldest go first.
		counts[c.URL]--
		return counts[c.URL] >= MaxCorruptionCount
	})
	if s.Config.Files == nil || slices.Equal(next, stored) {
		return
	}
	encoded, _ := json.Marshal(next) // no field can fail
	if err := s.Config.Files.WriteFile(getFileName(s.Config, corruptionSuffix), encoded, true); err != nil {
		s.Config.Environment.OnWarning(fmt.Sprintf("cannot store the evidence of a server's corruption: %v", err))
	}
}

// checkWitnessedTail reports a loss if a recent witness of ref ends in the invalid bytes after its last entry. The notes of a pair do not
// show that an entry was acknowledged.
func (m *Member) checkWitnessedTail(ctx context.Context, ref commitlog.RefID, view logView) error {
	positions, err := m.Files.ReadWitnessedPositions(ctx, m)
	if offset := positions[ref].Offset; err == nil && offset >= view.entry.End+2*commitlog.WindowSize && offset <= view.extent.GetEnd() {
		// The position is that of the push's last append: an entry that other appends have split, or a receipt behind torn appends.
		last := commitlog.Extent{Data: view.extent.Data[max(offset-commitlog.WindowSize-view.extent.Offset, 0):max(offset-view.extent.Offset, 0)]}
		if _, hasReceipt := last.Decode().ArrivalTimes[view.entry.Nonce]; hasReceipt || positions[ref].Anchor == commitlog.GetAnchor(view.entry.Nonce) {
			return nil
		} else if isCovered, err := m.hasWitnessedHead(ctx, ref, positions[ref], view); isCovered || err != nil {
			return err
		}
		return m.reportEvidence(fmt.Sprintf("%s has no intact entry before offset %d, where one was saved", m.describeRef(ref), offset),
			evidence{Ref: ref, From: view.entry.End, To: offset})
	}
	return err
}

// hasWitnessedHead reports whether the mark that precedes the witness of position names the head of view, or one that a push there has
// replaced. Other appends have then only split the witnessed one.
func (m *Member) hasWitnessedHead(ctx context.Context, ref commitlog.RefID, position commitlog.Position, view logView) (bool, error) {
	extent, err := m.Files.readRecentWitnesses(ctx)
	entry, _ := decodeEntry(ref, view.entry, 0) // a malformed entry is none
	move := entry.GetMove()
	for start, witness := range commitlog.IterateWitnesses(extent.Data) {
		if witness.Ref == ref && slices.Contains(witness.Positions[:], position) {
			for _, mark := range commitlog.IterateMarks(extent.Data[max(start-commitlog.MarkSize, 0):start]) {
				return mark.Ref == ref && (mark.Head == move.Head || (move.Kind == commitlog.MovePush && slice.Abbreviate(mark.Head) == move.Previous)), err
			}
		}
	}
	return false, err
}

// CheckCachedEntries reports a loss if a last entry that this clone has synced is unreadable. The clone's other reads begin behind it.
func (m *Member) CheckCachedEntries(ctx context.Context) error {
	unlock := m.Files.lock()
	cache := maps.Clone(m.records)
	unlock()
	maps.DeleteFunc(cache, func(_ commitlog.RefID, cached cachedRecord) bool {
		return cached.entry.Start == 0 || !cached.isDurable()
	})
	return RunParallel(ctx, slices.SortedFunc(maps.Keys(cache), commitlog.RefID.Compare), func(ctx context.Context, ref commitlog.RefID) error {
		return CheckEntry(ctx, m, Record{Ref: ref, view: logView{tail: cache[ref].tail}})
	})
}

// CheckEntry reports a loss if m no longer has the synced entry of record. It sends no request if the read of record has included that entry.
func CheckEntry(ctx context.Context, m *Member, record Record) error {
	entry := record.view.entry
	if entry.Start == 0 || !record.view.isDurable() || len(record.view.contents.Accepted) > 0 {
		return nil
	}
	entries, err := m.Files.readEntries(ctx, record.Ref, entry.Base.Offset, entry.Base.Offset+commitlog.WindowSize)
	if err == nil && len(entries) == 0 {
		err = m.reportLostAppend(m.describeRef(record.Ref), entry.End, newEntryEvidence(record.Ref, entry))
	}
	return err
}

type entryCheckKey struct{}

// WithEntryCheck makes each Member.ReadRecord of ref include CheckEntry. That lengthens its read, and adds no request for an intact entry.
func WithEntryCheck(ctx context.Context, ref commitlog.RefID) context.Context {
	return context.WithValue(ctx, entryCheckKey{}, ref)
}

// maxWitnessReadCount bounds the pushes at the end of the witness file that ReadWitnessedPositions reads.
const maxWitnessReadCount = 1 << 14

// ReadWitnessedPositions returns the position on subject, in its current epoch, of the newest recent witness of each ref on m.
func (m *ServerFiles) ReadWitnessedPositions(ctx context.Context, subject *Member) (map[commitlog.RefID]commitlog.Position, error) {
	extent, err := m.readRecentWitnesses(ctx)
	positions := map[commitlog.RefID]commitlog.Position{}
	for _, witness := range commitlog.IterateWitnesses(extent.Data) {
		if index := subject.GetIndex(); index >= 0 && witness.Epochs[index] == subject.GetMembership().Epoch {
			positions[witness.Ref] = witness.Positions[index]
		}
	}
	return positions, err
}

func (m *ServerFiles) readRecentWitnesses(ctx context.Context) (commitlog.Extent, error) {
	info, err := m.Client.Stat(ctx, m.GetWitnessPath())
	if err != nil {
		return commitlog.Extent{}, failure.Ignore(err, fs.ErrNotExist)
	}
	size := cmp.Or(m.GetSizes().StatusWitnesses, maxWitnessReadCount*m.GetWitnessStride())
	return m.ReadExtent(ctx, m.GetWitnessPath(), max(0, info.Size-size), size)
}
