package repair

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync/atomic"

	"github.com/cuvela/bkv/internal/fetch"
	"github.com/cuvela/bkv/internal/lengthlog"
	"github.com/cuvela/bkv/internal/mirror"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/remote"
	"github.com/cuvela/bkv/internal/remote/upload"
)

// RestoreFoundCommits gives the servers in service each lost or incomplete commit of an accepted loss, if the clone and the
// servers together have its objects. It hashes no other data.
func RestoreFoundCommits(ctx context.Context, session *mirror.Session) error {
	return runUnattended(ctx, newStep(session, foundCommitsMode, nil, 0))
}

func (s *step) restoreFoundCommits(ctx context.Context, r *replica) error {
	if r.server.IsStale() {
		return nil
	}
	if err := s.readAcceptedLosses(ctx); err != nil {
		return err
	}
	rootsByGeneration := map[int64][]reference{}
	for _, hash := range s.lossList.ListIncompleteCommits() {
		if commit, err := object.ReadCommit(ctx, s.local.Store, hash); err == nil {
			rootsByGeneration[commit.Generation] = append(rootsByGeneration[commit.Generation], newReference(nil, lengthlog.Slice{}, hash))
		}
	}
	// A commit is restorable only once the servers have the tree nodes of its parents, so earlier checks are outdated.
	for _, generation := range slices.Sorted(maps.Keys(rootsByGeneration)) {
		r.completeLinks = recentSet[linkID]{}
		copied, err := s.copyClosures(ctx, r, rootsByGeneration[generation])
		if r.report.ReplacedCount += copied.sliceCount; err != nil {
			return err
		}
	}
	return nil
}

// isRestorable reports whether the commit hash would pass the closure check once it is rebuilt
// with the lost commits before it. A lazy clone often has only a commit object and some tree nodes.
func (s *step) isRestorable(ctx context.Context, hash object.Hash) (_ bool, err error) {
	commits, isRebuilt := []object.Hash{hash}, map[object.Hash]bool{hash: true}
	for index := 0; err == nil && index < len(commits); index++ {
		var commit *object.Commit
		if commit, err = object.ReadCommit(ctx, s.local.Reader, commits[index]); err != nil {
			break
		}
		for _, parent := range commit.Parents {
			if s.lossList.IsLost(parent) && !isRebuilt[parent] {
				isRebuilt[parent], commits = true, append(commits, parent)
			}
		}
		err = fetch.DownloadWalked(ctx, s.local.Reader, func(ctx context.Context, visit fetch.ObjectVisitor) error {
			return remote.WalkCommit(ctx, s.local.Reader, commits[index], func(hash object.Hash, kind object.Kind) error {
				if s.lossList.IsLost(hash) {
					isRebuilt[hash] = true
				}
				return visit(hash, kind)
			})
		})
	}
	// The check also reads tree nodes of the parents, which only the clone may have.
	reader := filteredReader{s.local.Reader, func(hash object.Hash) bool { return !isRebuilt[hash] && s.isLostOnServers(ctx, hash) }}
	for index := 0; err == nil && index < len(commits); index++ {
		err = remote.WalkCommit(ctx, reader, commits[index], func(object.Hash, object.Kind) error { return nil })
	}
	if remote.IsUnavailable(err) {
		return false, nil
	}
	return err == nil, err
}

// isLostOnServers reports whether the loss of the commit, tree node or chunk list hash is accepted, and no server has it again.
func (s *step) isLostOnServers(ctx context.Context, hash object.Hash) bool {
	if !s.lossList.IsLost(hash) {
		return false
	}
	_, _, err := s.metadata.Read(ctx, hash)
	return err != nil
}

// addObjectsOfHiddenNodes extends added, the result for commit, by what it inherits from tree nodes of its first parent that
// only the clone has. Other clones take those objects for added ones, so each must be stored or listed as lost.
func (s *step) addObjectsOfHiddenNodes(ctx context.Context, commit *inventoryCommit, added *addedObjects) error {
	root, _, rootErr := s.readRoot(ctx, commit)
	base, _, baseErr := s.readRoot(ctx, commit.parents[0])
	if err := cmp.Or(rootErr, baseErr); err != nil || commit.parents[0].isLost() {
		return err
	}
	var hasHiddenNode atomic.Bool
	hashes, err := fetch.ListReadableObjects(ctx, filteredReader{s.local.Reader, func(hash object.Hash) bool {
		isHidden := s.isLostOnServers(ctx, hash) && s.local.Has(hash) && !slices.Contains(added.available, hash)
		hasHiddenNode.CompareAndSwap(false, isHidden)
		return isHidden
	}}, root, base)
	if err != nil || !hasHiddenNode.Load() {
		return err
	}
	// A hidden node that commit keeps stays lost, since it could lead to further lost objects.
	hashes = slices.DeleteFunc(hashes, s.lossList.IsLost)
	added.available, added.lost, err = s.downloadObjects(ctx, slices.Concat(added.available, added.lost, hashes))
	return err
}

// filteredReader reports the objects that isHidden selects as missing.
type filteredReader struct {
	object.Reader
	isHidden func(object.Hash) bool
}

// Read implements object.Reader.
func (r filteredReader) Read(ctx context.Context, hash object.Hash) (object.Kind, []byte, error) {
	if r.isHidden(hash) {
		return 0, nil, object.NewMissingError(hash)
	}
	return r.Reader.Read(ctx, hash)
}

// restoreFoundValues gives r the values whose loss has been accepted, and that the clone or the other server has. No closure
// slice holds them while their commits lack other objects. Maintenance does this only for a stale server. A full repair first
// restores the commits that its scrub has made restorable after it had passed them.
func (s *step) restoreFoundValues(ctx context.Context, r *replica) error {
	if s.acceptedLosses == nil || (!s.mode.isCommand() && !r.server.IsStale()) {
		return nil // restoreAcceptedLosses has read any losses
	}
	if _, _, err := s.downloadObjects(ctx, s.lossList.ListLostObjects()); err != nil {
		return err
	}
	if s.mode == Full && !s.isLossAccepted() && r.report.ReplacedCount > 0 {
		if err := s.restoreFoundCommits(ctx, r); err != nil {
			return err
		}
	}
	found, _, err := fetch.ListFoundValues(ctx, s.local, s.lossList)
	if err != nil || len(found) == 0 {
		return err
	}
	readBack := upload.ReadBack{Server: r.server, Local: s.local, ListUndecodable: fetch.ListUndecodable}
	if err := readBack.RestoreValues(ctx, found, s.lossList); err != nil {
		return err
	}
	return r.finishWrite(ctx)
}
