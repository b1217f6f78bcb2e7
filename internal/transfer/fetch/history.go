package fetch

import (
	"context"
	"errors"
	"sync"

	"github.com/cuvela/bkv/internal/ancestry"
	"github.com/cuvela/bkv/internal/backend"
	"github.com/cuvela/bkv/internal/commitlog"
	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/graph"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/objectcache"
	"github.com/cuvela/bkv/internal/replica"
	"github.com/cuvela/bkv/internal/slice"
	"github.com/cuvela/bkv/internal/transfer/download"
)

// maxBlindMoveCount bounds the moves that are searched for a commit whose generation is unknown.
const maxBlindMoveCount = 64

// History answers ancestry queries about the heads of a remote, within an operation. It downloads the commits that it needs, and
// stores none. It is safe for concurrent use.
type History struct {
	overlay *objectcache.Overlay
	// getGraphs returns a graph that never downloads, and one that does.
	getGraphs func() (local, remote *graph.Graph)
	// getDownloader returns one that fills the overlay, unless a lazy fetch keeps the commits.
	getDownloader func() *download.Downloader
	// isFastForward has the pairs of a commit and a descendant that findFastForwards has found.
	isFastForward map[[2]object.Hash]bool
}

// NewHistory returns a History that the caller must close. heads are moves that the operation has read. It performs no I/O.
func NewHistory(session *replica.Session, heads []download.Target) *History {
	h := &History{overlay: objectcache.NewOverlay(session.Config.Local.Store)}
	h.getDownloader = sync.OnceValue(func() *download.Downloader {
		return download.NewDownloader(session, h.overlay, download.Options{Heads: heads, IsOperation: true})
	})
	h.getGraphs = sync.OnceValues(func() (*graph.Graph, *graph.Graph) {
		d := h.getDownloader()
		if indexed := session.Config.Local.Graph; indexed != nil {
			return indexed.Fork(h.overlay), d.NewGraph()
		}
		return graph.New(h.overlay), d.NewGraph()
	})
	return h
}

// Close deletes the downloaded commits.
func (h *History) Close() { h.overlay.Close() }

// findFastForwards asks the ancestry indexes, in few round trips, whether the first commit of each of pairs precedes the second. It
// only saves Contains the read of the moves in between, and must not run beside that.
func (h *History) findFastForwards(ctx context.Context, pairs [][2]object.Hash) {
	h.getDownloader().QueryAncestry(ctx, func(indexes ancestry.Pair) error {
		areAncestors, err := indexes.AreAncestors(ctx, pairs)
		h.isFastForward = map[[2]object.Hash]bool{}
		for index := 0; index < len(pairs) && err == nil; index++ {
			h.isFastForward[pairs[index]] = areAncestors[index]
		}
		return err
	})
}

// Contains reports whether the head of record, which is on m, is commit or descends from it. generation is that of commit, or 0.
// A tag contains only its own commit.
func (h *History) Contains(ctx context.Context, m *replica.Member, record replica.Record, commit object.Hash, generation int64) (bool, error) {
	return h.contains(ctx, m, record, commit, generation, false)
}

// IsAhead is Contains for the head of the other server. It fails with failure.ErrCorrupt if commits that only m has are unreadable.
func (h *History) IsAhead(ctx context.Context, m *replica.Member, record replica.Record, other commitlog.Move) (bool, error) {
	return h.contains(ctx, m, record, other.Head, other.Generation, true)
}

func (h *History) contains(ctx context.Context, m *replica.Member, record replica.Record, commit object.Hash, generation int64, needsMirrored bool) (bool, error) {
	head := record.GetMove()
	if head.Head == commit || head.Head.IsZero() || record.Ref.IsTag {
		return head.Head == commit || (backend.Head{Name: record.Name, Commit: commit}).IsEmptiedTag(), nil
	}
	if h.isFastForward[[2]object.Hash{commit, head.Head}] && !needsMirrored {
		return true, nil
	}
	local, remote := h.getGraphs()
	// The graph misses an ancestor behind a lost commit, which the pushes can still show.
	isAncestor, err := local.IsAncestor(ctx, commit, head.Head)
	if !errors.Is(err, failure.ErrCorrupt) && (isAncestor || err != nil || local.GetLosses().IsEmpty()) {
		return isAncestor, err
	}
	if decoded, err := object.ReadCommit(ctx, h.overlay, commit); err == nil {
		generation = decoded.Generation
	}
	if HasReplaced(ctx, m, record, commit, generation, needsMirrored) {
		return true, nil
	}
	return remote.IsAncestor(ctx, commit, head.Head)
}

// HasReplaced reports whether pushes in record lead from commit to its head. A push is a fast-forward, so that
// shows the ancestry without the commits in between, which may be those of a whole fleet. With needsMirrored, both servers must
// have acknowledged the slice of each push.
func HasReplaced(ctx context.Context, m *replica.Member, record replica.Record, commit object.Hash, generation int64, needsMirrored bool) (found bool) {
	_ = m.RunMonitored(ctx, func(ctx context.Context, m *replica.Member) error { // After a failure, the commits decide.
		expected, count := slice.Abbreviate(record.GetMove().Head), 0
		for move, err := range m.IterateMoves(ctx, record.Ref, record.GetMove().Sequence) {
			if count++; err != nil || move.Generation < generation || (needsMirrored && !move.IsMirrored) || (generation == 0 && count > maxBlindMoveCount) {
				break
			} else if slice.Abbreviate(move.Head) != expected || move.Kind != commitlog.MovePush {
				continue // After a repair has moved the ref back, a clone can return it to the head of an earlier push.
			}
			if expected = move.Previous; expected == slice.Abbreviate(commit) {
				found = true
				break
			}
		}
		return nil
	})
	return found
}
