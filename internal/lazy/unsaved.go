package lazy

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/cuvela/bkv/internal/backend"
	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/objectwalk"
	"github.com/cuvela/bkv/internal/tree"
)

// In a lazy clone, every object that a local branch, a tag or the staged state leads to is either local or
// saved on a remote. The loss of one server then cannot make the clone's own commits unpushable. A command
// keeps that invariant by calling DownloadUnsaved for the commits that a ref will descend from, or
// DownloadCopied for the commit that it has taken values from. Remote branches and provisional tags are
// exempt, so that a clone that only reads them downloads nothing during an outage.

// DownloadUnsaved makes a lazy clone hold the unsaved objects in the closures of commits. They are durable
// after the next store.UpdateRefs. The caller holds the write lock.
func (s *Store) DownloadUnsaved(ctx context.Context, commits ...object.Hash) error {
	commits = slices.DeleteFunc(slices.Clone(commits), object.Hash.IsZero)
	if len(commits) == 0 || !s.IsLazy() {
		return nil
	}
	var unsaved []object.Hash
	err := s.retryAfterRemoteChange(func() (err error) {
		unsaved, err = s.listUnsaved(ctx, commits)
		return err
	})
	if err != nil {
		return fmt.Errorf("check whether the commits that this lazy clone would build on are saved: %w", err)
	}
	err = s.downloadAddedObjects(ctx, unsaved)
	if losses := s.Graph.GetLosses(); failure.IsUnavailable(err) && !losses.IsEmpty() {
		for _, commit := range unsaved {
			if err := objectwalk.DownloadRemaining(ctx, s, losses, commit); err != nil {
				return fmt.Errorf("download the unsaved commit %.12s, on which this lazy clone would build: %w", commit, err)
			}
		}
		return nil
	}
	return err
}

func (s *Store) listUnsaved(ctx context.Context, commits []object.Hash) ([]object.Hash, error) {
	safe, err := s.readSafeHeads()
	if err != nil {
		return nil, err
	}
	remotes, err := s.config.ListRemotes()
	if err != nil {
		return nil, err
	}
	sessions, err := s.openSessions(remotes)
	if err != nil {
		return nil, err
	}
	defer func() { s.addCounters(closeSessions(sessions)) }()
	search := unsavedSearch{store: s, safe: safe, locations: map[object.Hash]backend.CommitLocation{}, visited: map[object.Hash]bool{}}
	for index, session := range sessions {
		if borrowed, found := getTransferDownloader(ctx, remotes[index]); found {
			session = borrowed.session
		}
		search.locators = append(search.locators, session.NewCommitLocator())
	}
	return search.listUnsaved(ctx, commits)
}

// DownloadCopied makes a lazy clone hold the objects that the tree root adds to base, unless source, the
// commit that they were taken from, is known to be saved.
func (s *Store) DownloadCopied(ctx context.Context, source, root, base object.Hash) error {
	if source.IsZero() || !s.IsLazy() {
		return nil
	}
	safe, err := s.readSafeHeads()
	if err != nil || safe.containsCommit(ctx, source) {
		return err
	}
	return s.downloadWalked(ctx, func(ctx context.Context, visit objectwalk.Visitor) error {
		return tree.WalkAdded(ctx, s, root, []object.Hash{base}, visit)
	})
}

// safeHeads tells from local data whether every object in a commit's closure is saved or local.
type safeHeads struct {
	// local has the commits of the local branches and of the tags that are not provisional.
	local *ancestorSet
	// remotes has, for each remote, the heads that each of its servers was last seen to have.
	remotes [][]*ancestorSet
}

func (s *Store) readSafeHeads() (*safeHeads, error) {
	state, err := s.Local.GetState()
	if err != nil {
		return nil, err
	}
	safe := &safeHeads{local: newAncestorSet(s, s.config.ListOwnHeads(state))}
	remotes, err := s.config.ListRemotes()
	for _, source := range remotes {
		seen, err := s.config.ReadSeenState(source)
		if err != nil {
			return nil, err
		}
		if seen.ServerCount == len(seen.Servers) {
			safe.remotes = append(safe.remotes, s.listSeenHeads(seen))
		}
	}
	return safe, err
}

func (s *Store) listSeenHeads(seen backend.SeenState) (sets []*ancestorSet) {
	for _, heads := range seen.Servers {
		heads = maps.Clone(heads)
		for _, head := range seen.ProvisionalHeads {
			delete(heads, head.Name)
		}
		sets = append(sets, newAncestorSet(s, slices.Collect(maps.Values(heads))))
	}
	return sets
}

// containsCommit reports whether commit is an ancestor of a local head, or of a head on every server of a remote.
func (s *safeHeads) containsCommit(ctx context.Context, commit object.Hash) bool {
	isReached := func(set *ancestorSet) bool { return set.isReached[commit] }
	isAncestor := func(set *ancestorSet) bool { return set.containsCommit(ctx, commit) }
	return s.matchHeads(isReached) || s.matchHeads(isAncestor)
}

func (s *safeHeads) matchHeads(matches func(*ancestorSet) bool) bool {
	lacksMatch := func(set *ancestorSet) bool { return !matches(set) }
	matchesOnEveryServer := func(servers []*ancestorSet) bool { return !slices.ContainsFunc(servers, lacksMatch) }
	return matches(s.local) || slices.ContainsFunc(s.remotes, matchesOnEveryServer)
}
