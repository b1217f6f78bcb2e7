package bkv

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/cuvela/bkv/internal/agent"
	"github.com/cuvela/bkv/internal/backend"
	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/refname"
	"github.com/cuvela/bkv/internal/store"
	"github.com/cuvela/bkv/internal/tracking"
)

// RemoteRef is a branch or tag of a remote.
type RemoteRef struct {
	Name   string `json:"name"`
	Commit Hash   `json:"commit"`
	// SplitCommit is the second server's head if partial pushes have made the two diverge. After a
	// fetch it is the revision REMOTE/BRANCH:2. Pull and Sync merge the two.
	SplitCommit Hash `json:"split_commit,omitzero"`
}

// RemoteListing holds the branches and tags of a remote, each in byte order.
type RemoteListing struct {
	Branches []RemoteRef `json:"branches,omitempty"`
	Tags     []RemoteRef `json:"tags,omitempty"`
}

func newRemoteListing(refs []backend.Ref) (listing RemoteListing) {
	for _, ref := range refs {
		if name, isBranch := strings.CutPrefix(ref.Name, branchNamespace); isBranch {
			listing.Branches = append(listing.Branches, RemoteRef{name, ref.Head, ref.SplitHead})
		} else {
			listing.Tags = append(listing.Tags, RemoteRef{strings.TrimPrefix(ref.Name, tagNamespace), ref.Head, ref.SplitHead})
		}
	}
	return listing
}

// ListRemote lists one server, or the two of a pair, without a repository. If it reads only one server of
// a pair, it returns the listing with ErrPartial.
func ListRemote(ctx context.Context, urls []string, options RemoteOptions) (listing RemoteListing, err error) {
	err = runOnURLs(ctx, urls, options, listing.readRefs)
	return listing, err
}

// ListRemote lists the named remote, and changes nothing locally. If it reads only one server of a pair,
// it returns the listing with ErrPartial.
func (r *Repository) ListRemote(ctx context.Context, remoteName string) (listing RemoteListing, err error) {
	err = r.remotes.runSession(ctx, remoteName, agent.Foreground, listing.readRefs)
	return listing, err
}

func (l *RemoteListing) readRefs(ctx context.Context, session backend.Session) error {
	refs, err := session.ListRefs(ctx, backend.Patterns{"*"})
	if err != nil {
		return err
	}
	*l = newRemoteListing(refs)
	return session.CheckReadComplete()
}

// FetchOptions configures Fetch. The zero value fetches from the default remote every branch and
// tag, or the branches that the clone was limited to.
type FetchOptions struct {
	Remote string
	// Branches are names or globs of the remote's branches. A name may also be a tag's.
	Branches []string
	// Tags also fetches every tag, whichever branches are selected.
	Tags bool
	// Lazy fetches commits only, and makes the repository a lazy clone from now on.
	Lazy bool
	// DeferHistory makes a lazy clone download no ancestor of a new head until a command needs it, however few they are.
	DeferHistory bool
	// Prefixes makes a lazy clone also download the keys with these prefixes at the fetched heads, for
	// offline use. Without Branches, that includes every REMOTE/BRANCH. The empty prefix selects all keys.
	Prefixes []string
}

// FetchResult describes a fetch.
type FetchResult struct {
	// Updated are the remote branches that moved or are new.
	Updated []RemoteRef `json:"updated,omitempty"`
	TransferCounters
}

// Fetch updates the remote branches, REMOTE/BRANCH. If it reads only one server of a pair, it does all
// its work and returns ErrPartial. An interrupted fetch continues where it stopped. If a head leads to an
// object that no server has, Fetch updates the other branches and returns ErrCorrupt.
//
// If the remote has lost a commit that was a head there, Fetch pushes it back, whether options select it or not: to its branch if that is a
// fast-forward, and otherwise to a new branch, recovered/BRANCH-HASH. Without write access it warns, and
// keeps the commit. A lazy clone that lacks the objects of a lost saved commit returns ErrCorrupt, once.
func (r *Repository) Fetch(ctx context.Context, options FetchOptions) (result FetchResult, err error) {
	if err := validateBranchPatterns(options.Branches); err != nil {
		return result, err
	}
	if _, err := r.GetRemote(options.Remote); err != nil {
		return result, err
	}
	if options.DeferHistory {
		ctx = backend.WithDeferredHistory(ctx)
	}
	var listingCounters TransferCounters
	if options.Lazy && !r.objects.IsLazy() {
		if listingCounters, err = r.convertToLazy(ctx, options); err != nil {
			return FetchResult{TransferCounters: listingCounters}, err
		}
	}
	result.TransferCounters, err = r.runRead(backend.WithRecordListing(ctx), options.Remote, func(ctx context.Context, t *transfer) error {
		patterns := t.getPatterns(options.Branches)
		if options.Tags {
			patterns = append(patterns, tagNamespace+"*")
		}
		var listing RemoteListing
		if listing, result.Updated, err = t.fetch(ctx, patterns); err != nil {
			return err
		}
		t.warnOfUnmatchedGlobs(options.Branches, listing.Branches)
		fetched := slices.Concat(listing.Branches, listing.Tags)
		if err := t.requireMatches(options.Branches, fetched); err != nil {
			return err
		}
		tagErr := t.requireStoredTags(listing, options) // It depends on the servers that the fetch has used.
		if err := t.downloadPrefixes(ctx, fetched, options); err != nil {
			return err
		}
		t.tracker.RestoreUnfetchedHeads(ctx, patterns)
		return tagErr
	})
	result.Add(listingCounters)
	return result, err
}

// convertToLazy makes the repository a lazy clone. That is irreversible, so it first checks that the remote
// can be read and has the named branches.
func (r *Repository) convertToLazy(ctx context.Context, options FetchOptions) (TransferCounters, error) {
	return r.runTransfer(ctx, options.Remote, func(ctx context.Context, t *transfer) error {
		refs, err := t.ListRefs(ctx, t.getPatterns(options.Branches))
		if err != nil {
			return err
		}
		listing := newRemoteListing(refs)
		if err := t.requireMatches(options.Branches, slices.Concat(listing.Branches, listing.Tags)); err != nil {
			return errors.Join(err, t.CheckReadComplete())
		}
		return r.remotes.storeLazyFlag(ctx)
	})
}

// runRead is runTransfer for an operation that fetches once. It returns ErrPartial if run succeeded, or
// did not find a branch, with only one server of a pair.
func (r *Repository) runRead(ctx context.Context, name string, run func(context.Context, *transfer) error) (TransferCounters, error) {
	return r.runTransfer(ctx, name, func(ctx context.Context, t *transfer) error {
		err := run(ctx, t)
		if err != nil && !errors.Is(err, ErrRevisionNotFound) {
			return err
		}
		return errors.Join(err, t.partialErr)
	})
}

func validateBranchPatterns(patterns []string) error {
	for _, pattern := range patterns {
		if !refname.IsPattern(pattern) {
			if err := refname.Validate(pattern); err != nil {
				return err
			}
		}
	}
	return nil
}

// getPatterns returns the refs that branches select, or those of a plain fetch if it is empty.
func (t *transfer) getPatterns(branches []string) (patterns backend.Patterns) {
	if len(branches) == 0 {
		if branches = t.remote.Branches; len(branches) == 0 {
			return backend.Patterns{"*"}
		}
	}
	for _, branch := range branches {
		if patterns = append(patterns, backend.NewPattern(branchNamespace, branch)); !refname.IsPattern(branch) {
			patterns = append(patterns, tagNamespace+branch)
		}
	}
	return patterns
}

// requireMatches fails if one of names, other than a glob, is not among refs.
func (t *transfer) requireMatches(names []string, refs []RemoteRef) error {
	for _, name := range names {
		if !refname.IsPattern(name) && !slices.ContainsFunc(refs, func(ref RemoteRef) bool { return ref.Name == name }) {
			return failure.Errorf(ErrRevisionNotFound, "remote %s has no branch %q; `bkv ls-remote` lists its branches", t.remote.Name, name)
		}
	}
	return nil
}

// requireStoredTags fails if options explicitly select a tag of listing whose name has another commit in this clone.
func (t *transfer) requireStoredTags(listing RemoteListing, options FetchOptions) error {
	state, err := t.repository.store.GetState()
	if err != nil {
		return err
	}
	for _, tag := range listing.Tags {
		isNamed := slices.Contains(options.Branches, tag.Name) &&
			!slices.ContainsFunc(listing.Branches, func(branch RemoteRef) bool { return branch.Name == tag.Name })
		local, found := state.GetRef(tagNamespace + tag.Name)
		isEmptied := backend.Head{Name: tagNamespace + tag.Name, Commit: tag.Commit}.IsEmptiedTag() // a repair can restore it
		// The next fetch that compares every server replaces a tag that this clone has never published.
		mayBeReplaced := !t.IsEveryServerUsable() && tracking.IsUnpublished(state, tagNamespace+tag.Name)
		if (options.Tags || isNamed) && found && !isEmptied && !mayBeReplaced && local != tag.Commit && local != tag.SplitCommit {
			err = errors.Join(err, failure.Errorf(ErrRefused, "tag %q is at commit %.12s in this clone, and at %s on remote %s; "+
				"tags never move, so use that hash, or clone again", tag.Name, local, tag.Commit, t.remote.Name))
		}
	}
	return err
}

// warnOfUnmatchedGlobs warns of each glob among names that matches none of branches. As in git, that is no
// error: such branches may be pushed later.
func (t *transfer) warnOfUnmatchedGlobs(names []string, branches []RemoteRef) {
	for _, name := range names {
		isMatch := func(branch RemoteRef) bool { return refname.Match(name, branch.Name) }
		if refname.IsPattern(name) && !slices.ContainsFunc(branches, isMatch) {
			t.repository.options.Remote.warn(fmt.Sprintf("no branch of remote %s matches %q", t.remote.Name, name))
		}
	}
}

// fetch is tracking.Session.Fetch, and also returns the branches that moved. It sets t.partialErr.
func (t *transfer) fetch(ctx context.Context, patterns backend.Patterns) (listing RemoteListing, updated []RemoteRef, err error) {
	before, err := t.repository.store.GetState()
	if err != nil {
		return listing, nil, err
	}
	refs, fetchErr := t.tracker.Fetch(ctx, patterns)
	listing = newRemoteListing(refs)
	if updated, err = t.selectUpdated(listing.Branches, before); len(updated) > 0 {
		t.repository.objects.RenewSessions() // A killed push has no note, so only its seen head leads to its objects.
	}
	if err = errors.Join(fetchErr, err); err != nil {
		return listing, updated, err
	}
	if err = t.CheckReadComplete(); errors.Is(err, ErrPartial) {
		t.partialErr, err = err, nil
	}
	return listing, updated, err
}

// selectUpdated returns the branches whose tracking refs have changed since the state before.
func (t *transfer) selectUpdated(branches []RemoteRef, before store.State) (updated []RemoteRef, err error) {
	after, err := t.repository.store.GetState()
	if err != nil {
		return nil, err
	}
	hasChanged := func(name string) bool {
		previous, _ := before.GetRef(name)
		current, _ := after.GetRef(name)
		return previous != current
	}
	for _, branch := range branches {
		name := tracking.GetPrefix(t.remote.Name) + branch.Name
		if hasChanged(name) || hasChanged(name+tracking.SplitSuffix) {
			updated = append(updated, branch)
		}
	}
	return updated, nil
}
