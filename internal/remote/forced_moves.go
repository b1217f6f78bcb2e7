package remote

import (
	"context"

	"github.com/cuvela/bkv/internal/lengthlog"
)

// The entries of these authors are the only ones that may move a ref to a commit that does not descend from its head.
const (
	// LossAuthor is the author of an entry that accepts the loss of a head, and moves its ref back.
	LossAuthor = lengthlog.CopyAuthor + " --accept-loss"
	// ReplacementAuthor is the author of an entry that gives a stale server the intact server's head, or a saved one, in
	// place of a diverged one.
	ReplacementAuthor = lengthlog.CopyAuthor + " (diverged)"
)

// ForcedMove is a move of a ref by LossAuthor or ReplacementAuthor.
type ForcedMove struct {
	Author string
	Target lengthlog.Ref
}

// ReadForcedMoves replays the length record up to endOffset. The result has a key for each of heads that its ref has
// had, with the forced moves of that ref since it last had the head. Without any, the ref descends from the head.
func (s *Server) ReadForcedMoves(ctx context.Context, heads []Head, endOffset int64) (map[Head][]ForcedMove, error) {
	if len(heads) == 0 {
		return nil, nil
	}
	moves, headsByName, tables := map[Head][]ForcedMove{}, map[string][]Head{}, lengthlog.NewTables()
	for _, head := range heads {
		headsByName[head.Name] = append(headsByName[head.Name], head)
	}
	return moves, s.ScanRecords(ctx, lengthlog.Position{}, endOffset, func(record *lengthlog.Record) error {
		if tables.Apply(record) != lengthlog.Accepted {
			return nil
		}
		isForced := record.Author == LossAuthor || record.Author == ReplacementAuthor
		for _, update := range record.Updates {
			for _, head := range headsByName[update.Name] {
				if earlier, isRecorded := moves[head]; head.Commit == update.Head {
					moves[head] = nil
				} else if isRecorded && isForced {
					moves[head] = append(earlier, ForcedMove{Author: record.Author, Target: record.GetRef(update)})
				}
			}
		}
		return nil
	})
}
