package fetch

import (
	"cmp"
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
	// moveIndexes has, by its token, the index in moves of each move that arrivals watches.
	moveIndexes map[lengthlog.ID]int
	arrivals    remote.ArrivalTracker
	// head is that of the last move.
	head object.Hash

	// comparedCount is the number of moves up to the last entry that has compared the servers.
	comparedCount int
	// isStale is set while the stale flag shows a loss of data, and isInLoss from then until the next sample.
	isStale, isInLoss bool
	// lossEndIndex is the index of the move that ended the last loss. isGapOpen is set if the current one is a gap.
	lossEndIndex int
	isGapOpen    bool
	// summary is the state after the last record.
	summary lengthlog.Summary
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
	restoreTime, isRestored, err := server.FindUnrecordedRestore(ctx)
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
	scan.boundMoves(scan.arrivals.ListUnbounded())
	if isRestored {
		scan.markMovesSince(restoreTime)
		scan.extendGapToLastMove()
	}
	// Corruption before the checkpoint does not take a server out of service, but hides moves from the scan.
	if current := state.Refs[name].Head; scan.isGapOpen || isRestored || current != scan.head {
		scan.addMove(timeline.Move{Head: current, FollowsGap: true})
	}
	samples, err := addFileTimes(ctx, server, &scan.samples, scan.tables.Packs)
	return timeline.Record{Samples: samples, Moves: scan.moves}, err
}

func newTimelineScan(name string, isPair bool) *timelineScan {
	return &timelineScan{
		name: name, isPair: isPair,
		tables: lengthlog.NewTables(), samples: newSampleList(), isRepairing: map[string]bool{}, moveIndexes: map[lengthlog.ID]int{},
	}
}

func (t *timelineScan) addRecord(record *lengthlog.Record) {
	outcome, marker := t.tables.Apply(record), remote.GetLossMarker(t.summary, record)
	t.summary = record.After
	prompt, bounded := t.arrivals.Observe(record)
	if !prompt.IsZero() {
		t.moves[t.moveIndexes[prompt]].DelayIndex = 0
	}
	if record.Void || record.Kind == lengthlog.KindBarrier {
		t.boundMoves(bounded)
		return
	}
	t.trackStaleFlag(record, marker)
	if record.Kind != lengthlog.KindCommit {
		return
	}
	t.samples.addRecord(record)
	t.boundMoves(bounded)
	if t.isInLoss {
		t.endLoss()
	}
	if restoreTime, found := remote.ParseRestoreTime(marker); found {
		t.markMovesSince(restoreTime)
	}
	switch marker {
	case remote.RestoreMarker:
		t.markUncomparedMoves()
	case remote.GapMarker:
		t.extendGapToLastMove()
		t.addMove(timeline.Move{Head: t.head, FollowsGap: true})
	}
	if remote.HasRepairLabel(record) {
		t.isRepairing[record.Author] = true
	}
	origin := remote.GetOrigin(record)
	if outcome == lengthlog.Accepted && len(record.Updates) > 0 {
		t.addUpdates(record, origin)
		delete(t.isRepairing, record.Author)
	}
	if origin.HasComparedServers() {
		t.comparedCount = len(t.moves)
	}
}

// boundMoves makes the latest sample the last time at which the moves with tokens can have arrived.
func (t *timelineScan) boundMoves(tokens []lengthlog.ID) {
	for _, token := range tokens {
		t.moves[t.moveIndexes[token]].DelayIndex = t.samples.keepLatest()
	}
}

// trackStaleFlag begins a loss if record sets the stale flag. If it clears the flag, marker says whether a gap remains.
func (t *timelineScan) trackStaleFlag(record *lengthlog.Record, marker string) {
	// An epoch whose flag the next entry clears shows no loss.
	wasStale := t.isStale
	t.isStale = record.After.IsStale() && (wasStale || record.Kind != lengthlog.KindEpoch)
	switch {
	case t.isStale == wasStale:
	case t.isStale:
		t.beginLoss()
	case marker != remote.GapMarker:
		t.isInLoss, t.comparedCount = t.isGapOpen, len(t.moves)
	case t.isInLoss:
		t.isGapOpen = true
	default:
		// The gap may also follow any of the moves that were replayed from the other server.
		t.markGaps(t.lossEndIndex)
		if last := t.moves[len(t.moves)-1]; last.Original != nil {
			t.addMove(timeline.Move{Head: t.head, FollowsGap: true})
		}
	}
}

func (t *timelineScan) addUpdates(record *lengthlog.Record, origin remote.Origin) {
	for _, update := range record.Updates {
		if update.Name == t.name && update.Head != t.head {
			move := timeline.Move{Head: update.Head, FollowsGap: origin.FollowsGap()}
			if origin.IsReplayed && origin.HasClockOffset {
				original := newEntrySample(origin.Author, origin.Time, origin.Annotation)
				move.Original, move.OriginalDelay = &original.ClockSample, origin.MaxDelay
			} else if origin.IsReplayed || t.isLegacyCopy(record) {
				move.FollowsGap = true // only the original record could confirm the client's clock
			}
			if t.arrivals.Watch(record) {
				t.moveIndexes[record.Nonce] = len(t.moves)
			}
			t.addMove(move)
		} else if update.Expected.IsZero() && update.Name == remote.GetRecoveredName(remote.Head{Name: t.name, Commit: update.Head}) {
			t.addMove(timeline.Move{Head: t.head, LostHead: update.Head})
		}
	}
}

// isLegacyCopy reports whether record is from a repair of release 0.1, which moves refs in entries that have no slice
// and no peer position.
func (t *timelineScan) isLegacyCopy(record *lengthlog.Record) bool {
	_, isAnnotated := remote.DecodeAnnotation(record.Push)
	isBare := len(record.Slices) == 0 && record.Peer.Offset == 0
	return isBare && (t.isRepairing[record.Author] || (!isAnnotated && t.isPair && record.Durable.Offset > 0))
}

// addMove adds move at the time of the latest sample.
func (t *timelineScan) addMove(move timeline.Move) {
	if move.FollowsGap && move.Head != t.head {
		t.extendGapToLastMove()
	}
	move.SampleIndex = t.samples.keepLatest()
	t.moves = append(t.moves, move)
	t.head = move.Head
}

// extendGapToLastMove extends the gap before the next move back to the move that set the current head.
func (t *timelineScan) extendGapToLastMove() {
	record := timeline.Record{Moves: t.moves}
	for index := len(t.moves) - 1; index >= 0 && record.GetHead(index) == t.head; index-- {
		t.moves[index].FollowsGap = true
	}
}

// markGaps sets FollowsGap on the moves from startIndex on.
func (t *timelineScan) markGaps(startIndex int) {
	for index := startIndex; index < len(t.moves); index++ {
		t.moves[index].FollowsGap = true
	}
}

// markMovesSince marks a gap before each move that may have followed a restore at restoreTime, by the server's clock.
func (t *timelineScan) markMovesSince(restoreTime int64) {
	start, record := len(t.moves), timeline.Record{Moves: t.moves}
	for ; start > 0; start-- {
		move := t.moves[start-1]
		sample := cmp.Or(move.Original, &t.samples.kept[move.SampleIndex].ClockSample)
		if move.Head != record.GetHead(start-1) && cmp.Or(sample.ServerTime, sample.ClientTime) < restoreTime-timeline.MaxSkew {
			break
		}
	}
	t.markGaps(start)
}

// markUncomparedMoves follows a loss. Pushes that did not reach the other server could not notice it, so it may precede
// them.
func (t *timelineScan) markUncomparedMoves() {
	start, record := t.comparedCount, timeline.Record{Moves: t.moves}
	if !t.isPair || start == len(t.moves) {
		return
	}
	// The delimiters before a replayed move were appended after its push.
	for isReplayed := t.moves[start].Original != nil; isReplayed && start > 0 && record.GetHead(start-1) == record.GetHead(start); {
		start--
	}
	t.markGaps(start)
}

// beginLoss delimits a possible gap at the last entry before a stale flag.
func (t *timelineScan) beginLoss() {
	t.markUncomparedMoves()
	t.addMove(timeline.Move{Head: t.head})
	t.isInLoss = true
}

func (t *timelineScan) endLoss() {
	t.addMove(timeline.Move{Head: t.head, FollowsGap: t.isGapOpen})
	t.isInLoss, t.isGapOpen = false, false
	t.lossEndIndex, t.comparedCount = len(t.moves)-1, len(t.moves)
}
