package sim

import (
	"github.com/cuvela/bkv/internal/lengthlog"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/remote"
)

// datedMove is one line of the reflog.
type datedMove struct {
	author, name   string
	time           int64
	previous, head object.Hash
	// isUndecided is set for an entry after bit rot. Clients decide its outcome and previous head from a checkpoint, and
	// a replay from offset 0 may differ.
	isUndecided bool
}

func (m datedMove) toUndecided() datedMove {
	m.previous, m.isUndecided = object.Hash{}, true
	return m
}

// checkReplayedMoves checks that each replayed move which reports no gap has the author, time and heads of a real push.
// It must run before each loss of data, since it also collects the real pushes.
func (w *world) checkReplayedMoves() {
	var replayed []datedMove
	for _, s := range w.servers {
		state, isCorrupt := newLogState(), false
		for _, record := range state.extendTo(s.disk.getData(lengthsPath)) {
			origin := remote.GetOrigin(&record)
			var moves []datedMove
			for _, update := range record.Updates {
				moves = append(moves, datedMove{origin.Author, update.Name, origin.Time, state.tables.Refs[update.Name].Head, update.Head, false})
			}
			if isCorrupt = isCorrupt || record.After.DamageOffset != 0; isCorrupt && !origin.IsReplayed {
				for _, move := range moves {
					w.history.originalMoves[move.toUndecided()] = true
				}
			}
			if state.tables.Apply(&record) != lengthlog.Accepted || origin.FollowsGap() {
				continue
			}
			if origin.IsReplayed {
				replayed = append(replayed, moves...)
				continue
			}
			for _, move := range moves {
				w.history.originalMoves[move] = true
			}
		}
	}
	for _, move := range replayed {
		if !w.history.originalMoves[move] && !w.history.originalMoves[move.toUndecided()] {
			w.failf("a replayed entry says that %s moved %s from %.8s to %.8s at %d, which no push did",
				move.author, move.name, move.previous, move.head, move.time)
		}
	}
}
