package upgrade

import (
	"context"
	"strings"

	"github.com/cuvela/bkv/internal/backend"
	"github.com/cuvela/bkv/internal/commitlog"
	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/loss"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/upgrade/oldformat"
	"github.com/cuvela/bkv/internal/upgrade/spill"
)

// repairAdvice names the last release that can write the old formats.
const repairAdvice = "run `bkv repair` with release 0.4"

var errUnusableHistory = failure.Errorf(failure.ErrServerLost, "it is stale, or %q has lost an entry; %s", oldformat.LengthsPath, repairAdvice)

// oldSlice is a slice of format 1 or 2 on one server.
type oldSlice struct {
	oldformat.Slice
	server *server
}

// holder is a slice from which the closure of a commit is reachable. Only the first 8 bytes of Head may be known.
type holder struct {
	Head  object.Hash
	slice oldSlice
}

// move is an accepted change of a ref's head in a length record.
type move struct {
	holder
	*arrival
	interval
	name     string
	sequence int64
	// order is commitlog.Move.Order. The moves of one entry share it.
	order int64
	// followsGap is set if the ref may have had other heads before this one, which the record lacks.
	followsGap bool
	// hasOriginal is set if the interval is that of the push on the other server.
	hasOriginal bool
}

// history is what one server's length record shows before the fence. All that grows with the pushes is in the server's arena.
type history struct {
	// moves are in record order, and refs has the same moves by full name.
	moves []*move
	refs  map[string][]*move
	// comparedCount is the number of moves up to the last entry that has compared the servers.
	comparedCount int
	// otherHolders are those of the updates that have moved no ref.
	otherHolders []holder
	// repairSlices may be replacements of corrupt slices.
	repairSlices []oldSlice
	// laterSlices may have restored an accepted loss. They are all those after the first epoch, if there is such a loss.
	laterSlices []oldSlice
	// losses bound the pushes that the record may lack, and acceptedLosses are the objects that an operator has given up.
	losses         []commitlog.Loss
	acceptedLosses []loss.Entry
	// packBytes is the size of the committed slices, and tableBytes that of their tables.
	packBytes, tableBytes int64
	replay                *oldformat.Replay
	isFenced              bool
	clock                 *logClock
	// err is set if the server is out of service, or if the record has lost an entry.
	err error
}

// historyScan builds a history from records.
type historyScan struct {
	*history
	server *server
	// unfenced is the state before the first fence.
	unfenced oldformat.Summary
}

// readHistory reads the whole length record. It starts from the beginning each time, since a power loss can have removed entries.
func (s *server) readHistory(ctx context.Context) error {
	acceptedLosses, isUnlisted, err := s.old.ReadLosses(ctx)
	if err != nil {
		return err
	}
	var scan *historyScan
	// A release that ignores entry copies may have healed the record without them.
	for _, usesCopies := range []bool{true, false} {
		s.releaseHistory()
		s.arena = s.newArena()
		scan = &historyScan{history: &history{refs: map[string][]*move{}, acceptedLosses: acceptedLosses, clock: newLogClock(s)}, server: s}
		if scan.replay, err = s.old.ReplayLengths(ctx, s.arena, usesCopies, scan.addRecord); err != nil {
			return err
		} else if scan.isFenced {
			scan.replay.Summary = scan.unfenced
		}
		if !scan.replay.IsDamaged {
			break
		}
	}
	if summary := scan.replay.Summary; summary.IsStale() || summary.IsDamaged || summary.Position.Epoch == 0 {
		scan.err = errUnusableHistory
	} else if isUnlisted {
		scan.err = failure.Errorf(failure.ErrCorrupt, "its accepted losses are not listed; run `bkv repair --accept-loss` with release 0.4")
	}
	s.history = scan.history
	return nil
}

func (s *server) releaseHistory() {
	s.arena.Close()
	s.history, s.arena = nil, nil
}

// addRecord returns false at the first fence.
func (h *historyScan) addRecord(record *oldformat.Record) bool {
	if h.isFenced = record.Kind == oldformat.KindEpoch && record.Nonce == fenceNonce && !record.Void; h.isFenced {
		h.unfenced = record.Before
		return false
	}
	h.markUncomparedMoves(oldformat.GetLossMarker(record))
	outcome, arena := record.Outcome, h.server.arena
	arrived := h.clock.addRecord(record, len(h.moves))
	if outcome == oldformat.Voided {
		return true
	}
	for _, next := range record.Slices {
		h.packBytes, h.tableBytes = h.packBytes+next.GetSize(), h.tableBytes+next.TableLength
		if strings.HasPrefix(record.Author, oldformat.CopyAuthor) {
			h.repairSlices = spill.Append(arena, h.repairSlices, oldSlice{next, h.server})
		}
		if len(h.acceptedLosses) > 0 && record.Epoch > 1 {
			h.laterSlices = spill.Append(arena, h.laterSlices, oldSlice{next, h.server})
		}
	}
	origin := oldformat.GetOrigin(record)
	for _, update := range record.Updates {
		next, earlier := holder{update.Head, oldSlice{update.Slice, h.server}}, h.refs[update.Name]
		if outcome != oldformat.Accepted || len(earlier) > 0 && earlier[len(earlier)-1].Head == update.Head {
			h.otherHolders = spill.Append(arena, h.otherHolders, next)
			continue
		}
		added := spill.New(arena, update.Name, move{holder: next, arrival: arrived, name: arena.Intern(update.Name), followsGap: origin.FollowsGap()})
		h.moves, h.refs[update.Name] = spill.Append(arena, h.moves, added), spill.Append(arena, earlier, added)
	}
	if origin.HasComparedServers() {
		h.comparedCount = len(h.moves)
	}
	return true
}

// markUncomparedMoves takes a result of oldformat.GetLossMarker. A push that has not reached the other server could not notice a loss,
// and so may have followed it.
func (h *history) markUncomparedMoves(marker string) {
	for ; marker == oldformat.RestoreMarker && h.clock.server.format.Count == 2 && h.comparedCount < len(h.moves); h.comparedCount++ {
		h.moves[h.comparedCount].followsGap = true
	}
}

// markSupersededLoss records a loss if the record lacks a position of an earlier epoch that peer quotes, and peer knows of no loss there.
// The later epoch has then begun on a restored or retired directory, and no repair has written its marker.
func (h *history) markSupersededLoss(peer *history) {
	if quoted := peer.replay.Peer; peer != h && peer.replay.PeerStaleEpoch < quoted.Epoch && quoted.Epoch < h.replay.Position.Epoch && h.replay.LacksPrefix(quoted) {
		h.markUncomparedMoves(oldformat.RestoreMarker)
		h.clock.markers = append(h.clock.markers, lossMarker{oldformat.RestoreMarker, 0, len(h.clock.samples), len(h.moves)})
	}
}

// assignSequences numbers the moves of the ref name. A head that both servers have had gets one number, as after a push of format 3.
// A server that has missed moves thus skips their numbers, which shows the gap.
func assignSequences(name string, first, second []*move) {
	indexes := make(map[object.Hash]int, len(second))
	for index := len(second) - 1; index >= 0; index-- {
		indexes[second[index].Head] = index
	}
	var firstSequence, secondSequence int64
	startsWithGap := func(moves []*move) bool { return len(moves) == 0 || moves[0].followsGap }
	if startsWithGap(first) && startsWithGap(second) && !strings.HasPrefix(name, backend.BranchPrefix+"recovered/") {
		firstSequence, secondSequence = 1, 1
	}
	numberedCount := 0
	numberSecond := func(count int) {
		for ; numberedCount < count; numberedCount++ {
			secondSequence++
			second[numberedCount].sequence = secondSequence
		}
	}
	for _, next := range first {
		firstSequence++
		if index, found := indexes[next.Head]; found && index >= numberedCount {
			numberSecond(index)
			secondSequence = max(firstSequence-1, secondSequence)
			numberSecond(index + 1)
			firstSequence = secondSequence
		}
		next.sequence = firstSequence
	}
	numberSecond(len(second))
}
