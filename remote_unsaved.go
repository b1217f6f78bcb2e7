package bkv

import (
	"context"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/cuvela/bkv/internal/fetch"
	"github.com/cuvela/bkv/internal/mirror"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/remote"
	"github.com/cuvela/bkv/internal/tree"
)

// In a lazy clone, every object that a local branch, a tag or the staged state leads to is either local or
// saved on a remote. The loss of one server then cannot make the clone's own commits unpushable. A command
// keeps that invariant by calling downloadUnsaved for the commits that a ref will descend from, or
// downloadCopied for the commit that it has taken values from. Remote branches and provisional tags are
// exempt, so that a clone that only reads them downloads nothing during an outage.

// maxParallelCommitCount bounds the commits whose objects are downloaded at once.
const maxParallelCommitCount = 32

// downloadUnsaved makes a lazy clone hold the unsaved objects in the closures of commits. They are durable
// after the next store.UpdateRefs. The caller holds the write lock.
func (r *Repository) downloadUnsaved(ctx context.Context, commits ...Hash) error {
	commits = slices.DeleteFunc(slices.Clone(commits), Hash.IsZero)
	if len(commits) == 0 || !r.isLazy() {
		return nil
	}
	unsaved, err := r.listUnsaved(ctx, commits)
	if err != nil {
		return fmt.Errorf("check whether the commits that this lazy clone would build on are saved: %w", err)
	}
	return r.downloadAddedObjects(ctx, unsaved)
}

// downloadAddedObjects downloads the objects that each of commits adds to its parents.
func (r *Repository) downloadAddedObjects(ctx context.Context, commits []Hash) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxParallelCommitCount)
	for _, commit := range commits {
		group.Go(func() error {
			return r.downloadWalked(ctx, func(visit objectVisitor) error {
				return remote.WalkCommit(ctx, r.objects, commit, visit)
			})
		})
	}
	return group.Wait()
}

func (r *Repository) listUnsaved(ctx context.Context, commits []Hash) ([]Hash, error) {
	safe, err := r.readSafeHeads()
	if err != nil {
		return nil, err
	}
	remotes, err := r.ListRemotes()
	if err != nil {
		return nil, err
	}
	sessions, err := r.openReadOnlySessions(remotes)
	if err != nil {
		return nil, err
	}
	defer func() { r.getLazyObjects().addCounters(closeSessions(sessions)) }()
	search := fetch.UnsavedSearch{
		Sessions:     sessions,
		Local:        remote.Local{Store: r.store, Reader: r.objects},
		IsKnownSafe:  func(commit Hash) bool { return safe.containsCommit(ctx, commit) },
		FetchHistory: r.ensureHistory,
	}
	return search.ListUnsaved(ctx, commits)
}

// downloadCopied makes a lazy clone hold the objects that the tree root adds to base, unless source, the
// commit that they were taken from, is known to be saved.
func (r *Repository) downloadCopied(ctx context.Context, source, root, base Hash) error {
	if source.IsZero() || !r.isLazy() {
		return nil
	}
	safe, err := r.readSafeHeads()
	if err != nil || safe.containsCommit(ctx, source) {
		return err
	}
	return r.downloadWalked(ctx, func(visit objectVisitor) error {
		return tree.WalkAdded(ctx, r.objects, root, []Hash{base}, visit)
	})
}

type objectVisitor = func(Hash, object.Kind) error

// downloadWalked downloads the objects that walk visits.
func (r *Repository) downloadWalked(ctx context.Context, walk func(objectVisitor) error) error {
	var batch []Hash
	err := walk(func(hash Hash, _ object.Kind) error {
		batch = append(batch, hash)
		if len(batch) < prefixBatchSize {
			return nil
		}
		full := batch
		batch = nil
		return r.objects.Prefetch(ctx, full)
	})
	if err == nil {
		err = r.objects.Prefetch(ctx, batch)
	}
	if err != nil {
		return fmt.Errorf("download the unsaved commits that this lazy clone would build on: %w", err)
	}
	return nil
}

// safeHeads tells from local data whether every object in a commit's closure is saved or local.
type safeHeads struct {
	repository *Repository
	// local has the commits of the local branches and of the tags that are not provisional.
	local []Hash
	// remotes has, for each remote, the heads that each of its servers was last seen to have.
	remotes [][][]Hash
}

func (r *Repository) readSafeHeads() (*safeHeads, error) {
	state, err := r.store.GetState()
	if err != nil {
		return nil, err
	}
	safe := &safeHeads{repository: r}
	for _, ref := range slices.Concat(state.ListRefs(branchNamespace), state.ListRefs(tagNamespace)) {
		if getProvisionalSource(state, ref.Name) == "" {
			safe.local = append(safe.local, ref.Hash)
		}
	}
	remotes, err := r.ListRemotes()
	for _, source := range remotes {
		memories, err := mirror.ReadStates(r.store, source.Name, source.URLs)
		if err != nil {
			return nil, err
		}
		if memories[0].Format.Count == len(memories) {
			safe.remotes = append(safe.remotes, listSeenHeads(memories))
		}
	}
	return safe, err
}

func listSeenHeads(memories []*remote.ServerState) [][]Hash {
	heads := make([][]Hash, len(memories))
	for index, memory := range memories {
		for _, known := range memory.Refs {
			if known.Epoch != 0 {
				heads[index] = append(heads[index], known.Head)
			}
		}
	}
	return heads
}

// containsCommit reports whether commit is an ancestor of a local head, or of a head on every server of a remote.
func (s *safeHeads) containsCommit(ctx context.Context, commit Hash) bool {
	isEqual := func(head Hash) bool { return head == commit }
	isDescendant := func(head Hash) bool {
		isAncestor, err := s.repository.graph.IsAncestor(withoutDownloads(ctx), commit, head)
		return err == nil && isAncestor // deferred history proves nothing
	}
	return s.matchHeads(isEqual) || s.matchHeads(isDescendant)
}

func (s *safeHeads) matchHeads(matches func(head Hash) bool) bool {
	lacksMatch := func(heads []Hash) bool { return !slices.ContainsFunc(heads, matches) }
	matchesOnEveryServer := func(servers [][]Hash) bool { return !slices.ContainsFunc(servers, lacksMatch) }
	return !lacksMatch(s.local) || slices.ContainsFunc(s.remotes, matchesOnEveryServer)
}
