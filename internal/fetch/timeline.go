package fetch

import (
	"context"

	"github.com/cuvela/bkv/internal/lengthlog"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/remote"
	"github.com/cuvela/bkv/internal/timeline"
)

// timelineScan collects the moves and the gaps of one branch from a length record.
type timelineScan struct {
	name    string
	isPair  bool
	tables  lengthlog.Tables
	samples sampleList
	moves   []timeline.Move
	// head is that of the last move.
	head object.Hash

	// comparedCount is the number of moves up to the last entry that records a position of the other server.
	comparedCount int
	// isStale is set while the stale flag shows a loss of data, and isInLoss from then until the next sample.
	isStale, isInLoss bool
	// isRepairing has the authors that have appended a repair label, and have not moved a ref since.
	isRepairing map[string]bool
}

// readTimeline follows Load, and returns what the whole length record shows about the branch with the full
// name. With measuresClock it also reads the server's clock, if it has write access.
func readTimeline(
	ctx context.Context, server *remote.Server, name string, measuresClock bool,
) (timeline.Record, error) {
	state, err := server.Resolve(ctx, lengthlog.Selection{Refs: []string{name}})
	if err != nil {
		return timeline.Record{}, err
	}
	own, err := takeOwnSample(ctx, server, measuresClock)
	if err != nil {
		return timeline.Record{}, err
	}
	scan := newTimelineScan(name, server.GetFormat().Count == 2)
	err = server.ScanRecords(ctx, lengthlog.Position{}, server.GetSummary().Position.Offset, func(record *lengthlog.Record) error {
		scan.addRecord(record)
		return nil
	})
	if err != nil {
		return timeline.Record{}, err
	}
	scan.samples.addOwn(own)
	// Corruption before the checkpoint does not take a server out of service, but hides moves from the scan.
	if current := state.Refs[name].Head; scan.isInLoss || current != scan.head {
		scan.addMove(timeline.Move{Head: current, FollowsGap: true})
	}
	samples, err := addFileTimes(ctx, server, &scan.samples, scan.tables.Packs)
	return timeline.Record{Samples: samples, Moves: scan.moves}, err
}

func newTimelineScan(name string, isPair bool) *timelineScan {
	return &timelineScan{
		name: name, isPair: isPair,
		tables: lengthlog.NewTables(), samples: newSampleList(), isRepairing: map[string]bool{},
	}
}

func (t *timelineScan) addRecord(record *lengthlog.Record) {
	outcome := t.tables.Apply(record)
	if record.Void || record.Kind == lengthlog.KindBarrier {
		return
	}
	// An epoch whose flag the next entry clears shows no loss.
	wasStale := t.isStale
	t.isStale = record.After.IsStale() && (wasStale || record.Kind != lengthlog.KindEpoch)
	if t.isStale && !wasStale {
		t.beginLoss()
	}
	if record.Kind != lengthlog.KindCommit {
		return
	}
	t.samples.addRecord(record)
	if t.isInLoss {
		t.endLoss()
	}
	if remote.HasRepairLabel(record) {
		t.isRepairing[record.Author] = true
	}
	if outcome == lengthlog.Accepted && len(record.Updates) > 0 {
		t.addUpdates(record, t.isStale || t.isCopy(record))
		delete(t.isRepairing, record.Author)
	}
	if record.Peer.Offset > 0 {
		t.comparedCount = len(t.moves)
	}
}

func (t *timelineScan) addUpdates(record *lengthlog.Record, isCopy bool) {
	for _, update := range record.Updates {
		if update.Name == t.name && update.Head != t.head {
			t.addMove(timeline.Move{Head: update.Head, FollowsGap: isCopy})
		} else if update.Expected.IsZero() && update.Name == remote.GetRecoveredName(remote.Head{Name: t.name, Commit: update.Head}) {
			t.addMove(timeline.Move{Head: t.head, LostHead: update.Head})
		}
	}
}

// isCopy reports whether the heads of record may have reached the other server, or an earlier disk, before it.
func (t *timelineScan) isCopy(record *lengthlog.Record) bool {
	stamp, isAnnotated := remote.DecodeAnnotation(record.Push)
	if remote.IsCopyAuthor(record.Author) || stamp.Flags&remote.FlagCatchUp != 0 {
		return true
	}
	// The repair of the first release moves refs in entries that have no slice and no peer position.
	isBare := len(record.Slices) == 0 && record.Peer.Offset == 0
	return isBare && (t.isRepairing[record.Author] || (!isAnnotated && t.isPair && record.Durable.Offset > 0))
}

// addMove adds move at the time of the latest sample.
func (t *timelineScan) addMove(move timeline.Move) {
	if move.FollowsGap && move.Head != t.head {
		// The gap extends back to the move that set the current head.
		for index := len(t.moves) - 1; index >= 0 && t.getHeadBefore(index) == t.head; index-- {
			t.moves[index].FollowsGap = true
		}
	}
	move.SampleIndex = t.samples.keepLatest()
	t.moves = append(t.moves, move)
	t.head = move.Head
}

func (t *timelineScan) getHeadBefore(moveIndex int) object.Hash {
	return timeline.Record{Moves: t.moves}.GetHead(moveIndex)
}

// beginLoss starts a gap at the last entry before a stale flag.
func (t *timelineScan) beginLoss() {
	if t.isPair {
		// Pushes that did not reach the other server could not notice the loss, so it may precede them.
		for index := t.comparedCount; index < len(t.moves); index++ {
			t.moves[index].FollowsGap = true
		}
	}
	t.addMove(timeline.Move{Head: t.head})
	t.isInLoss = true
}

func (t *timelineScan) endLoss() {
	t.addMove(timeline.Move{Head: t.head, FollowsGap: true})
	t.isInLoss = false
}
