package fetch

import (
	"context"
	"errors"
	"maps"
	"slices"

	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/lengthlog"
	"github.com/cuvela/bkv/internal/mirror"
	"github.com/cuvela/bkv/internal/remote"
	"github.com/cuvela/bkv/internal/remote/download"
)

// NewHeadSet returns the set of the heads in missing.
func NewHeadSet(missing []MissingHead) map[remote.Head]bool {
	heads := map[remote.Head]bool{}
	for _, head := range missing {
		heads[head.Head] = true
	}
	return heads
}

// wasOnPeer reports whether every server of the remote other than m was last seen to contain head.
func wasOnPeer(ctx context.Context, session *mirror.Session, m *mirror.Member, head remote.Head) bool {
	peer := session.GetPeer(m)
	if peer == nil {
		return m.State.Format.Count == 1
	}
	peerHead := peer.State.GetLastSeenHead(head.Name)
	if peerHead.IsZero() {
		return false
	}
	if lengthlog.IsTag(head.Name) || !session.Local.Graph.Contains(peerHead) {
		return peerHead == head.Commit
	}
	isAncestor, err := session.Local.Graph.IsAncestor(ctx, head.Commit, peerHead)
	return err == nil && isAncestor
}

// checkRemainingServer checks the only usable server of a pair against the refs last seen on it. Nothing
// else shows the loss of its newest entries, which no later entry has reported as durable.
func checkRemainingServer(ctx context.Context, session *mirror.Session, patterns Patterns, refs serverRefs) {
	if session.IsEveryServerUsable() {
		return
	}
	isSelected := patterns.NewMatcher()
	session.RunAll(ctx, func(ctx context.Context, m *mirror.Member) error {
		for _, name := range slices.Sorted(maps.Keys(m.State.Refs)) {
			if !isSelected(name) || refs[m][name].Head == m.State.Refs[name].Head {
				continue
			}
			if err := m.CheckKnownRef(ctx, name); err != nil {
				return err
			}
		}
		return nil
	})
}

// findMissingHeads returns those of tracked, of the tags that were pushed with them, and of the saved heads in ServerState, that no
// usable server has.
func findMissingHeads(
	ctx context.Context, session *mirror.Session, patterns Patterns, refs serverRefs, tracked []remote.Head,
) (missing []MissingHead) {
	usable := session.ListUsable()
	isCurrent := func(head remote.Head) bool {
		return slices.ContainsFunc(usable, func(m *mirror.Member) bool { return refs[m][head.Name].Head == head.Commit })
	}
	isNameFree := func(name string) bool {
		return !slices.ContainsFunc(usable, func(m *mirror.Member) bool { return !refs[m][name].Head.IsZero() })
	}
	wasSaved := map[remote.Head]bool{}
	for _, head := range tracked {
		if !isCurrent(head) {
			wasSaved[head] = false
		}
	}
	isSelected, wasDurable := patterns.NewMatcher(), map[remote.Head]bool{}
	for _, m := range session.Members {
		for _, head := range m.State.LostHeads {
			wasDurable[head] = true
			if _, isTracked := wasSaved[head]; isTracked { // a push has replaced the known refs that showed it
				wasSaved[head] = true
			}
		}
		for name, commit := range m.State.ListLastSeenHeads() {
			head, known := remote.Head{Name: name, Commit: commit}, m.State.Refs[name]
			if !isCurrent(head) && isSelected(name) && wasOnPeer(ctx, session, m, head) {
				// The second server of a pair gets a push once that is durable on the first.
				isDurable := m.State.Format.Count == 2 || known.IsDurable() || known.IsReportedDurable
				wasSaved[head], wasDurable[head] = true, wasDurable[head] || isDurable
			} else if known.IsPushedWithBranch && isSelected(name) && isNameFree(name) && !wasSaved[head] {
				wasSaved[head] = false
			}
		}
	}
	heads := slices.SortedFunc(maps.Keys(wasSaved), remote.Head.Compare)
	for _, m := range usable {
		if len(heads) == 0 {
			break
		}
		session.RunOn(ctx, []*mirror.Member{m}, func(ctx context.Context, m *mirror.Member) error {
			remaining, err := selectMissing(ctx, session, m, refs[m], heads)
			if err == nil {
				heads = remaining
			}
			return err
		})
	}
	for _, head := range heads {
		missing = append(missing, MissingHead{Head: head, WasSaved: wasSaved[head], WasDurable: wasDurable[head]})
	}
	return missing
}

// warnOfMissingHeads reports each head in missing for each usable server.
func warnOfMissingHeads(session *mirror.Session, missing []MissingHead) {
	for _, head := range missing {
		for _, m := range session.ListUsable() {
			m.Warnf("%q no longer has commit %s; run `bkv fetch` to push it back", head.Name, head.Commit)
		}
	}
}

// selectMissing returns the heads that the refs of m do not contain.
func selectMissing(
	ctx context.Context, session *mirror.Session, m *mirror.Member, refs map[string]lengthlog.Ref, heads []remote.Head,
) (missing []remote.Head, err error) {
	for _, head := range heads {
		isContained, err := containsHead(ctx, session, m, refs[head.Name], head)
		if errors.Is(err, failure.ErrCorrupt) { // the corrupt commit may be the clone's copy
			overlay := NewOverlay(nil)
			isContained, err = NewDownloader(session, overlay).newGraph().IsAncestor(ctx, head.Commit, refs[head.Name].Head)
			overlay.Close()
		}
		if err != nil {
			return nil, err
		} else if !isContained {
			missing = append(missing, head)
		}
	}
	return missing, nil
}

// containsHead reports whether current, the ref head.Name of m, equals head.Commit or descends from it.
func containsHead(
	ctx context.Context, session *mirror.Session, m *mirror.Member, current lengthlog.Ref, head remote.Head,
) (bool, error) {
	if current.Head == head.Commit || current.Head.IsZero() || lengthlog.IsTag(head.Name) {
		return current.Head == head.Commit || (head.IsEmptiedTag() && !current.Head.IsZero()), nil
	}
	_, isDeferred := m.State.Deferred[current.Head]
	if session.Local.Graph.Contains(current.Head) || (!isDeferred && session.Local.HasHistory(current.Head)) {
		return session.Local.Graph.IsAncestor(ctx, head.Commit, current.Head)
	}

	// The commits in between are not local. Within one record, a ref only moves to descendants.
	if known := m.State.Refs[head.Name]; known.Head == head.Commit {
		if hasEntry, err := m.HasEntry(ctx, known); hasEntry || err != nil {
			if hasEntry && isDeferred {
				m.State.AddDeferredAncestor(current.Head, head.Commit)
			}
			return hasEntry, err
		}
	}
	if isDeferred {
		options := download.CommitOptions{Known: append(download.ListReadableHeads(m.Server, session.Local), head.Commit)}
		if err := fetchCommits(ctx, m, session.Local, []lengthlog.Ref{current}, options); err != nil {
			return false, err
		}
	}
	overlay := NewOverlay(session.Local.Store)
	defer overlay.Close()
	if !isDeferred && session.Local.Graph != nil {
		// This reads the commits in bulk. After a failure, the search downloads them by hash.
		local := remote.Local{Store: overlay, Graph: session.Local.Graph.Fork(overlay), Reader: overlay, IsLazy: true}
		_ = download.FetchCommits(ctx, m.Server, local, GetLinks([]lengthlog.Ref{current}), download.CommitOptions{
			Known: append(download.ListReadableHeads(m.Server, session.Local), head.Commit), MaxBytes: 48 << 20,
		})
	}
	return NewDownloader(session, overlay).newGraph().IsAncestor(ctx, head.Commit, current.Head)
}
