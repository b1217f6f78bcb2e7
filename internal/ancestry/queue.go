package ancestry

import (
	"context"

	"github.com/cuvela/bkv/internal/object"
)

// Queue divides the unindexed ancestors of some heads among consecutive segments, oldest first. It holds only the frontier of a walk
// after each Limits.CommitCount commits, so its memory does not follow their number.
type Queue struct{ stack []frontier }

type frontier struct {
	heads []object.Hash
	// isDivided is set once the ancestors beyond the limit are those of the next frontier of the stack.
	isDivided bool
}

// NewQueue returns the queue of heads, which should be oldest first, and their ancestors.
func NewQueue(heads []object.Hash) *Queue { return &Queue{stack: []frontier{{heads: heads}}} }

// IsEmpty reports whether all commits have been added.
func (q *Queue) IsEmpty() bool { return len(q.stack) == 0 }

// AddNext adds the oldest commits of q, which is not empty, and returns the heads for Confirm. The index of b must have the commits that earlier
// calls have added. It adds at least one unless it empties q, so that callers make progress who each have time for one segment.
func (b *Builder) AddNext(ctx context.Context, q *Queue) (heads []object.Hash, _ error) {
	for {
		top := &q.stack[len(q.stack)-1]
		commits, rest, err := b.readUnindexed(ctx, top.heads, b.Limits.CommitCount)
		if err != nil {
			return nil, err
		}
		// After a division, only an invalid commit and its descendants can be beyond the limit.
		if len(rest) > 0 && !top.isDivided {
			if half := len(top.heads) / 2; half > 0 { // A walk from several heads on one line would repeat itself.
				rest, top.heads = top.heads[:half], top.heads[half:]
			} else {
				top.isDivided = true
			}
			q.stack = append(q.stack, frontier{heads: rest})
			b.clearCaches()
			continue
		}
		heads = top.heads
		isComplete, err := b.addValidCommits(ctx, commits)
		if isComplete {
			q.stack = q.stack[:len(q.stack)-1]
		}
		if err != nil || len(b.added) > 0 || q.IsEmpty() {
			return heads, err
		}
		b.clearCaches()
	}
}

// clearCaches frees what b has read. It has added no commit.
func (b *Builder) clearCaches() {
	clear(b.blocks)
	clear(b.nodesByHash)
	clear(b.nodesByPosition)
	clear(b.isUnstored)
	clear(b.clockRanges) // The second build must know the same clocks.
	b.clocks = map[clockRange]clock{{}: nil}
}
