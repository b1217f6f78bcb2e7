package bkv

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/cuvela/bkv/internal/fetch"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/remote"
	"github.com/cuvela/bkv/internal/store"
)

// A tracking ref, remotes/REMOTE/BRANCH, may hold the last copy of a saved commit. It therefore moves only
// to a descendant, unless the same transaction stores its old head in one of these namespaces.
const (
	// pendingHeads were missing on every server that the last fetch read. A fetch pushes them back.
	pendingHeads headNamespace = "pending/"
	// keptHeads are never pushed back: they were seen at another URL, or this clone lacks their objects.
	keptHeads headNamespace = "kept/"
)

// splitSuffix ends the name of the second server's head of a split branch. No branch name has a colon.
const splitSuffix = ":2"

// headNamespace is a namespace of local refs that hold former heads of remotes' refs.
type headNamespace string

// getRefName returns a name such as kept/origin/heads/main-0123456789ab.
func (n headNamespace) getRefName(remoteName string, head remote.Head) string {
	return fmt.Sprintf("%s%s-%.12s", n.getPrefix(remoteName), head.Name, head.Commit)
}

func (n headNamespace) getPrefix(remoteName string) string { return string(n) + remoteName + "/" }

func (n headNamespace) containsHead(state store.State, remoteName string, head remote.Head) bool {
	_, found := state.GetRef(n.getRefName(remoteName, head))
	return found
}

func (n headNamespace) listHeads(state store.State, remoteName string) (heads []remote.Head) {
	prefix := n.getPrefix(remoteName)
	for _, ref := range state.ListRefs(prefix) {
		name := ref.Name[len(prefix):strings.LastIndexByte(ref.Name, '-')]
		heads = append(heads, remote.Head{Name: name, Commit: ref.Hash})
	}
	return heads
}

func (n headNamespace) addHead(remoteName string, head remote.Head) store.RefUpdate {
	return store.RefUpdate{Name: n.getRefName(remoteName, head), New: head.Commit}
}

func (n headNamespace) deleteHead(remoteName string, head remote.Head) store.RefUpdate {
	return store.RefUpdate{Name: n.getRefName(remoteName, head)}
}

func getTrackingPrefix(remoteName string) string { return remoteNamespace + remoteName + "/" }

// getTrackingName returns the local ref that tracks a ref of the remote, if that is a branch.
func (t *transfer) getTrackingName(refName string) (string, bool) {
	branch, isBranch := strings.CutPrefix(refName, branchNamespace)
	return getTrackingPrefix(t.remote.Name) + branch, isBranch
}

// listTrackingHeads returns the tracking refs under the names that the remote gives them. A split branch
// has two, the first server's before the second's.
func listTrackingHeads(state store.State, remoteName string) (heads []remote.Head) {
	prefix := getTrackingPrefix(remoteName)
	for _, ref := range state.ListRefs(prefix) {
		branch := strings.TrimSuffix(ref.Name[len(prefix):], splitSuffix)
		heads = append(heads, remote.Head{Name: branchNamespace + branch, Commit: ref.Hash})
	}
	return heads
}

// listExpectedHeads returns the heads that the remote should contain: the tracking refs and pendingHeads.
func listExpectedHeads(state store.State, remoteName string) []remote.Head {
	heads := append(listTrackingHeads(state, remoteName), pendingHeads.listHeads(state, remoteName)...)
	slices.SortFunc(heads, remote.Head.Compare)
	return slices.Compact(heads)
}

// listTracked returns the heads that were seen at the remote's current URLs. A name can occur several times.
func (t *transfer) listTracked() ([]remote.Head, error) {
	state, err := t.repository.store.GetState()
	if err != nil {
		return nil, err
	}
	return slices.DeleteFunc(listExpectedHeads(state, t.remote.Name), func(head remote.Head) bool {
		return keptHeads.containsHead(state, t.remote.Name, head)
	}), nil
}

// trackingChanges collects the changes that a fetch or a push makes to the tracking refs.
type trackingChanges struct {
	*transfer
	state   store.State
	updates []store.RefUpdate
	// isHeld has the heads that are in pendingHeads or keptHeads in state.
	isHeld map[remote.Head]bool
}

func (t *transfer) newTrackingChanges() (*trackingChanges, error) {
	state, err := t.repository.store.GetState()
	if err != nil {
		return nil, err
	}
	changes := &trackingChanges{transfer: t, state: state, isHeld: map[remote.Head]bool{}}
	for _, namespace := range []headNamespace{pendingHeads, keptHeads} {
		for _, head := range namespace.listHeads(state, t.remote.Name) {
			changes.isHeld[head] = true
		}
	}
	return changes, nil
}

func (c *trackingChanges) addUpdate(update store.RefUpdate) {
	if current, _ := c.state.GetRef(update.Name); current != update.New {
		c.updates = append(c.updates, update)
	}
}

func (c *trackingChanges) commitUpdates(options ...store.UpdateOption) error {
	if len(c.updates) == 0 {
		return nil
	}
	return c.repository.store.UpdateRefs(c.updates, options...)
}

// releaseHead deletes the refs that hold head, which the remote is known to contain.
func (c *trackingChanges) releaseHead(head remote.Head) {
	if !c.isHeld[head] {
		return
	}
	c.addUpdate(pendingHeads.deleteHead(c.remote.Name, head))
	c.addUpdate(keptHeads.deleteHead(c.remote.Name, head))
}

// fetchAndTrack fetches the selected refs and moves their tracking refs. The result's Missing lists only
// the heads that are now in pendingHeads.
func (t *transfer) fetchAndTrack(ctx context.Context, patterns fetch.Patterns) (fetch.Result, error) {
	changes, err := t.newTrackingChanges()
	if err != nil {
		return fetch.Result{}, err
	}
	isSelected := patterns.NewMatcher()
	expected := slices.DeleteFunc(listExpectedHeads(changes.state, t.remote.Name), func(head remote.Head) bool {
		return !isSelected(head.Name)
	})
	fetched, err := fetch.Run(ctx, t.Session, patterns, expected)
	if err != nil {
		return fetched, err
	}
	isMissing := map[remote.Head]bool{}
	for _, missing := range fetched.Missing {
		isMissing[missing.Head] = true
	}
	refs := slices.Clone(fetched.Refs)
	for _, head := range expected {
		if !isMissing[head] {
			changes.releaseHead(head)
		} else if ref := fetched.GetRef(head.Name); ref.Head.IsZero() {
			refs = append(refs, ref)
		}
	}
	for _, ref := range slices.Compact(refs) {
		if err := changes.trackFetched(ctx, ref, isMissing, fetched.IsCompared); err != nil {
			return fetched, err
		}
	}
	if fetched.Missing, err = changes.addPendingHeads(fetched.Missing); err != nil {
		return fetched, err
	}
	return fetched, changes.commitUpdates()
}

// addPendingHeads adds to pendingHeads, and returns, those of missing that this clone may push back.
func (c *trackingChanges) addPendingHeads(missing []fetch.MissingHead) (pending []fetch.MissingHead, err error) {
	for _, head := range missing {
		isLocal, err := c.repository.store.Has(head.Commit)
		if err != nil {
			return nil, err
		}
		if keptHeads.containsHead(c.state, c.remote.Name, head.Head) {
			c.warnOfKeptHead(head.Head)
		} else if isLocal {
			c.addUpdate(pendingHeads.addHead(c.remote.Name, head.Head))
			pending = append(pending, head)
		}
	}
	return pending, nil
}

func (t *transfer) warnOfKeptHead(head remote.Head) {
	t.repository.options.Remote.warn(fmt.Sprintf("commit %.12s of %s was seen only at an earlier URL of %s, and is "+
		"not pushed back; to save it, merge the revision %s and push",
		head.Commit, head.Name, t.remote.Name, keptHeads.getRefName(t.remote.Name, head)))
}

// trackFetched moves the tracking refs of ref, whose Head is zero if the servers that were read lack it.
func (c *trackingChanges) trackFetched(
	ctx context.Context, ref fetch.Ref, isMissing map[remote.Head]bool, isCompared bool,
) error {
	name, isBranch := c.getTrackingName(ref.Name)
	if !isBranch {
		return nil
	}
	previous := remote.Head{Name: ref.Name}
	previous.Commit, _ = c.state.GetRef(name)

	// A tracking ref stays ahead of the servers if the unread one, or this clone, has its objects.
	mayStay := !isCompared || (isMissing[previous] && !c.repository.isLazy())
	if mayStay && !previous.Commit.IsZero() && !keptHeads.containsHead(c.state, c.remote.Name, previous) {
		if isAhead, err := c.repository.isFastForward(ctx, ref, previous.Commit); isAhead || err != nil {
			return err
		}
	}
	c.addUpdate(store.RefUpdate{Name: name, New: ref.Head})
	c.addUpdate(store.RefUpdate{Name: name + splitSuffix, New: ref.SplitHead})
	return nil
}

// isFastForward reports whether commit contains every head of ref. History that no server has counts as a no.
func (r *Repository) isFastForward(ctx context.Context, ref fetch.Ref, commit Hash) (bool, error) {
	for _, head := range []Hash{ref.Head, ref.SplitHead} {
		if head.IsZero() {
			continue
		}
		isAncestor, err := r.graph.IsAncestor(ctx, head, commit)
		if errors.Is(err, object.ErrMissing) {
			return false, nil
		}
		if err != nil || !isAncestor {
			return false, err
		}
	}
	return true, nil
}

// trackPushed advances the tracking refs to the pushed heads. It leaves any other move to the next fetch.
func (t *transfer) trackPushed(ctx context.Context, heads []remote.Head, status PushStatus) error {
	changes, err := t.newTrackingChanges()
	if err != nil {
		return err
	}
	for _, head := range heads {
		name, isBranch := t.getTrackingName(head.Name)
		if !isBranch {
			continue
		}
		err := changes.replaceIfContained(ctx, head, store.RefUpdate{Name: name, New: head.Commit})
		if err == nil && status != PushPartial {
			err = changes.replaceIfContained(ctx, head, store.RefUpdate{Name: name + splitSuffix})
		}
		if err != nil {
			return err
		}
	}
	return changes.commitUpdates(store.WithoutSync())
}

// replaceIfContained applies update to a tracking ref, unless the pushed head lacks that ref's commit.
func (c *trackingChanges) replaceIfContained(ctx context.Context, pushed remote.Head, update store.RefUpdate) error {
	previous, _ := c.state.GetRef(update.Name)
	isContained, err := c.repository.isFastForward(ctx, fetch.Ref{Head: previous}, pushed.Commit)
	if isContained {
		c.releaseHead(remote.Head{Name: pushed.Name, Commit: previous})
		c.addUpdate(update)
	}
	return err
}
