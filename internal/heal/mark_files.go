package heal

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"

	"github.com/cuvela/bkv/internal/catchup"
	"github.com/cuvela/bkv/internal/codec"
	"github.com/cuvela/bkv/internal/commitlog"
	"github.com/cuvela/bkv/internal/replica"
	"github.com/cuvela/bkv/internal/slice"
	"github.com/cuvela/bkv/internal/transport"
)

const (
	// markCheckpointFileName is outside buckets/, since without it each reader needs the mark of every push.
	markCheckpointFileName = "../mark-checkpoint"
	markReadSize           = 1 << 20
	// minCheckpointDistance is the bytes behind a checkpoint from which an update writes a new one.
	minCheckpointDistance = 16 << 10
)

type markKey struct {
	ref  commitlog.RefID
	head codec.ID
}

func getMarkKey(mark commitlog.Mark) markKey { return markKey{mark.Ref, slice.Abbreviate(mark.Head)} }

// markSet has the marks that have not ended.
type markSet map[markKey]commitlog.Mark

func (s markSet) apply(mark commitlog.Mark) {
	if mark.IsRelease {
		if s[getMarkKey(mark)].WitnessEnd <= mark.WitnessEnd { // A clone can push a head again after its loss was accepted.
			delete(s, getMarkKey(mark))
		}
		return
	}
	delete(s, markKey{mark.Ref, mark.Previous})
	mark.Previous = codec.ID{} // Another server may need the mark that it has superseded here.
	s[getMarkKey(mark)] = mark
}

func compareMarks(a, b commitlog.Mark) int {
	return cmp.Or(a.Ref.Compare(b.Ref), a.Head.Compare(b.Head))
}

func (s markSet) listSorted() []commitlog.Mark {
	return slices.SortedFunc(maps.Values(s), compareMarks)
}

// markCursor is a position in a file with marks. Tail has the bytes before End, which show whether the file still has that prefix.
type markCursor struct {
	End  int64
	Tail []byte
}

// markCheckpoint is the file with the encoded marks and acceptances of the prefixes up to Cursors, which are in the witness file and in MarkPath.
type markCheckpoint struct {
	Cursors [2]markCursor
	Marks   []byte
}

// serverMarks has the marks on one member.
type serverMarks struct {
	marks       markSet
	acceptances acceptanceSet
	cursors     [2]markCursor
	// uncoveredByteCount has been read behind the stored checkpoint.
	uncoveredByteCount int64
}

func (s *serverMarks) applyMark(mark commitlog.Mark) {
	if mark.IsAcceptance {
		mark.WitnessEnd = 0
		s.acceptances[mark] = true
	} else {
		s.marks.apply(mark)
	}
}

var errCursorLost = errors.New("the file lacks the bytes before the cursor")

// readServerMarks reads the checkpoint of m, and every mark behind it. It returns catchup.ErrStopped with a part of them if shouldStop,
// which gets the bytes of each read, ends a long one.
func readServerMarks(ctx context.Context, m *replica.Member, shouldStop func(byteCount int64) bool) (*serverMarks, error) {
	checkpoint, err := readDerivedFile[markCheckpoint](ctx, m, markCheckpointFileName)
	s := &serverMarks{marks: markSet{}, acceptances: acceptanceSet{}, cursors: checkpoint.Cursors}
	for _, mark := range commitlog.IterateMarks(checkpoint.Marks) {
		s.applyMark(mark)
	}
	shouldStop(int64(len(checkpoint.Marks)))
	// The releases are in the second file, so it is read last.
	readFiles := func() error {
		if m.Files.GetWitnessStride() > commitlog.WitnessSize {
			if err := s.readFile(ctx, m, m.Files.GetWitnessPath(), &s.cursors[0], shouldStop); err != nil {
				return err
			}
		}
		return s.readFile(ctx, m, m.Files.GetPath(replica.MarkPath), &s.cursors[1], shouldStop)
	}
	if err == nil {
		err = readFiles()
	}
	if errors.Is(err, errCursorLost) { // The marks of the checkpoint remain evidence.
		s.cursors, s.uncoveredByteCount = [2]markCursor{}, minCheckpointDistance
		err = readFiles()
	}
	for key, mark := range s.marks {
		mark.WitnessEnd = 0
		s.marks[key] = mark
	}
	return s, err
}

// readFile applies the marks at path that follow cursor, and advances that to the end of the last one.
func (s *serverMarks) readFile(ctx context.Context, m *replica.Member, path string, cursor *markCursor, shouldStop func(int64) bool) error {
	if cursor.End < 0 || int64(len(cursor.Tail)) != min(cursor.End, commitlog.MarkSize) {
		return errCursorLost
	}
	for {
		extent, err := m.Files.ReadExtent(ctx, path, cursor.End-int64(len(cursor.Tail)), markReadSize)
		if err != nil {
			return err
		} else if !bytes.HasPrefix(extent.Data, cursor.Tail) && cursor.End > 0 {
			return errCursorLost
		}
		end, isLast := len(cursor.Tail), len(extent.Data) < markReadSize
		for start, mark := range commitlog.IterateMarks(extent.Data) {
			if cursor == &s.cursors[0] {
				mark.WitnessEnd = extent.Offset + int64(start) + commitlog.MarkSize
			}
			s.applyMark(mark)
			end = max(end, start+commitlog.MarkSize)
		}
		if !isLast { // A mark can span the end of the extent.
			end = max(end, markReadSize-commitlog.MarkSize)
		}
		byteCount := extent.Offset + int64(end) - cursor.End
		s.uncoveredByteCount += byteCount
		*cursor = markCursor{cursor.End + byteCount, bytes.Clone(extent.Data[max(end-commitlog.MarkSize, 0):end])}
		if stops := shouldStop(byteCount); isLast {
			return nil
		} else if stops {
			return catchup.ErrStopped
		}
	}
}

// listEveryRecord is listRecords with the results of ListKnownRefs, and the refs of the recent witnesses of m.
func listEveryRecord(ctx context.Context, m *replica.Member) ([]replica.Record, error) {
	known, knownErr := ListKnownRefs(ctx, m)
	witnessed, witnessErr := m.Files.ReadWitnessedPositions(ctx, m)
	sizes, err := listRecordSizes(ctx, m)
	if err = cmp.Or(knownErr, witnessErr, err); err != nil {
		return nil, err
	}
	for _, ref := range slices.Concat(known, sortRefs(witnessed)) {
		sizes[ref] = 0
	}
	return readRecords(ctx, m, sortRefs(sizes))
}

// writeCheckpoint follows readServerMarks, and precedes any change of s.
func (s *serverMarks) writeCheckpoint(ctx context.Context, m *replica.Member) error {
	if s.uncoveredByteCount < minCheckpointDistance {
		return nil
	}
	marks := append(s.marks.listSorted(), s.acceptances.listMissingFrom(nil)...)
	return writeDerivedFile(ctx, m, markCheckpointFileName, markCheckpoint{s.cursors, commitlog.EncodeMarks(marks)})
}

// write appends what turns s, the marks on m, into next and acceptances. The releases follow the additions, so a torn append loses no
// evidence, and the acceptances come last.
func (s *serverMarks) write(ctx context.Context, m *replica.Member, next markSet, acceptances acceptanceSet) error {
	var additions, releases []commitlog.Mark
	for key, mark := range next {
		if _, found := s.marks[key]; !found {
			additions = append(additions, mark)
		}
	}
	for key, mark := range s.marks {
		if _, found := next[key]; !found {
			mark.IsRelease, mark.WitnessEnd = true, s.cursors[0].End
			releases = append(releases, mark)
		}
	}
	slices.SortFunc(additions, compareMarks)
	slices.SortFunc(releases, compareMarks)
	err := m.AppendMarks(ctx, slices.Concat(additions, releases, acceptances.listMissingFrom(s.acceptances)))
	if err == nil {
		s.marks, s.acceptances = maps.Clone(next), maps.Clone(acceptances)
	} else if !isStale(m) && errors.Is(err, transport.ErrNoSpace) {
		return nil // A member in service keeps its marks, and the next update repeats the append.
	}
	return err
}
