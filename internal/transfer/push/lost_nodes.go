package push

import (
	"context"
	"maps"
	"slices"
	"sync"

	"github.com/cuvela/bkv/internal/backend"
	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/loss"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/objectwalk"
	"github.com/cuvela/bkv/internal/sliceutil"
	"github.com/cuvela/bkv/internal/transfer/upload"
)

// The closure check of a commit compares its tree with those of its parents, as its upload does. So a server needs each tree node that
// the upload has read, although the clone may have one whose loss has been accepted. Such a node can hide lost objects that no list
// names. So it is restored only together with everything that its commit adds.

// lostNodeRecorder records the tree nodes in losses that are read through it.
type lostNodeRecorder struct {
	object.Reader
	losses *loss.Set
	mutex  sync.Mutex
	nodes  map[object.Hash]bool
}

// Read implements object.Reader.
func (r *lostNodeRecorder) Read(ctx context.Context, hash object.Hash) (object.Kind, []byte, error) {
	kind, body, err := r.Reader.Read(ctx, hash)
	if err == nil && kind == object.KindNode && r.losses.IsLost(hash) {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		r.nodes[hash] = true
	}
	return kind, body, err
}

// walkCommit passes the objects that commit adds to visit. It returns the lost tree nodes that this has read.
func (a *attempt) walkCommit(ctx context.Context, commit object.Hash, visit func(object.Reference)) ([]object.Hash, error) {
	recorder := &lostNodeRecorder{Reader: a.local.Reader, losses: a.local.Graph.GetLosses(), nodes: map[object.Hash]bool{}}
	err := objectwalk.WalkCommit(ctx, recorder, commit, func(hash object.Hash, kind object.Kind) error {
		visit(object.Reference{Hash: hash, Kind: kind})
		return nil
	})
	return slices.SortedFunc(maps.Keys(recorder.nodes), object.Hash.Compare), err
}

// checkLostNodes returns nil if s has, or gets from uploads, each lost tree node that their commits replace. Otherwise it restarts the
// push with those nodes, or returns a *backend.UnsendableCommitError. It does nothing in a clone without a lost tree node.
func (a *attempt) checkLostNodes(ctx context.Context, s *server, uploads []*upload.Upload) error {
	losses := a.local.Graph.GetLosses()
	if len(uploads) == 0 || losses.IsEmpty() || !slices.ContainsFunc(losses.ListLostObjects(), func(hash object.Hash) bool {
		kind, _, err := a.local.Store.Read(ctx, hash)
		return err == nil && kind == object.KindNode
	}) {
		return nil
	}
	isSent, replacers := map[object.Hash]bool{}, map[object.Hash]object.Hash{}
	holders := map[object.Hash]*upload.Upload{}
	for _, next := range a.refs[0].restored {
		isSent[next.Hash] = true
	}
	for _, u := range uploads {
		commits, err := a.uploader.ListCommits(ctx, u)
		for index := 0; err == nil && index < len(commits); index++ {
			var nodes []object.Hash
			nodes, err = a.walkCommit(ctx, commits[index], func(added object.Reference) {
				if losses.IsLost(added.Hash) {
					isSent[added.Hash] = true
				}
			})
			for _, node := range nodes {
				replacers[node], holders[node] = commits[index], u
			}
		}
		if err != nil {
			return err
		}
	}
	unsent := slices.DeleteFunc(slices.SortedFunc(maps.Keys(replacers), object.Hash.Compare), func(node object.Hash) bool { return isSent[node] })
	unreadable, err := a.newReadBack(s.Member)(ctx, unsent)
	if err != nil || len(unreadable) == 0 {
		return err
	}
	for _, node := range unreadable {
		restored, err := a.listRestoredObjects(ctx, s, node)
		if failure.IsUnavailable(err) {
			// The refused upload of another branch is only a base, which a new plan does without.
			if isNeeded, historyErr := a.isInHistory(ctx, replacers[node], a.refs); historyErr == nil && !isNeeded {
				a.exclude(holders[node].GetSource().Link.Address, true)
				return a.restart(err)
			}
			return &backend.UnsendableCommitError{Commit: replacers[node], Cause: failure.Errorf(failure.ErrCorrupt,
				"a commit changes the keys of tree node %s, whose loss has been accepted, and this clone cannot restore the commit that added it (%w); "+
					"run `bkv repair` in a clone that has that commit, or fetch, start the branch again from a remote branch, and cherry-pick the later commits",
				node, err)}
		} else if err != nil {
			return err
		}
		a.mutex.Lock()
		a.restored = sliceutil.RemoveDuplicates(slices.Concat(a.restored, restored))
		a.mutex.Unlock()
	}
	return a.restart(nil)
}

// listRestoredObjects returns what s lacks of the commits that add node, and of those that add the lost nodes which these replace. It
// fails with object.ErrMissing if the clone lacks one of them too.
func (a *attempt) listRestoredObjects(ctx context.Context, s *server, node object.Hash) (restored []object.Reference, _ error) {
	entries, err := a.local.Graph.GetLosses().ListEntries()
	kinds, isVisited := map[object.Hash]object.Kind{}, map[object.Hash]bool{}
	for queue := []object.Hash{node}; len(queue) > 0; queue = queue[1:] {
		kinds[queue[0]] = object.KindNode
		for _, entry := range entries {
			if err == nil && entry.Object == queue[0] && !entry.Commit.IsZero() && !isVisited[entry.Commit] {
				var nodes []object.Hash
				nodes, err = a.walkCommit(ctx, entry.Commit, func(added object.Reference) { kinds[added.Hash] = added.Kind })
				queue, isVisited[entry.Commit] = append(queue, nodes...), true
			}
		}
	}
	if err != nil {
		return nil, err
	}
	unreadable, err := a.newReadBack(s.Member)(ctx, slices.SortedFunc(maps.Keys(kinds), object.Hash.Compare))
	for index := 0; err == nil && index < len(unreadable); index++ {
		hash := unreadable[index]
		// The other server may have the object. A value whose loss is listed hides nothing.
		if _, _, err = a.local.Reader.Read(ctx, hash); err == nil {
			restored = append(restored, object.Reference{Hash: hash, Kind: kinds[hash]})
		} else if failure.IsUnavailable(err) && kinds[hash] == object.KindBlob && a.local.Graph.GetLosses().IsLost(hash) {
			err = nil
		}
	}
	return restored, err
}
