package fetch

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/cuvela/bkv/internal/lengthlog"
	"github.com/cuvela/bkv/internal/mirror"
	"github.com/cuvela/bkv/internal/remote"
)

// ListLostHeads follows a load of the servers. It returns the heads that neither their ref nor their recovered branch
// contains on any server, among expected and those that the clone has seen on every server. A new epoch supersedes the
// stored positions, so only the heads show that loss. It returns none if a server is unusable, as that may have them.
func ListLostHeads(ctx context.Context, session *mirror.Session, expected []remote.Head) ([]MissingHead, error) {
	hasKnownRefs := func(m *mirror.Member) bool { return len(m.State.Refs) > 0 }
	if !session.IsEveryServerUsable() || (len(expected) == 0 && !slices.ContainsFunc(session.Members, hasKnownRefs)) {
		return nil, nil
	}
	refs, missing := findMissingHeadsOfAllRefs(ctx, session, expected)
	if !session.IsEveryServerUsable() {
		return nil, session.GetFailure(ctx)
	}
	recordMissingHeads(session, missing)
	return slices.DeleteFunc(missing, func(head MissingHead) bool {
		isRecovered := func(m *mirror.Member) bool { return refs[m][remote.GetRecoveredName(head.Head)].Head == head.Commit }
		return slices.ContainsFunc(session.Members, isRecovered)
	}), nil
}

// findMissingHeadsOfAllRefs returns all refs, and findMissingHeads of them. It starts again if a power loss has removed a
// provisional head while its history was being read (I4).
func findMissingHeadsOfAllRefs(ctx context.Context, session *mirror.Session, expected []remote.Head) (serverRefs, []MissingHead) {
	for passCount := 1; ; passCount++ {
		refs := selectRefsOfEachServer(ctx, session, Patterns{"*"})
		missing := findMissingHeads(ctx, session, Patterns{"*"}, refs, expected)
		if !refs.hasCorruptServer() || passCount == maxListingPassCount || !refs.hasLostEntry(ctx) {
			return refs, missing
		}
		for _, m := range session.Members {
			if hasCorruptObject(m) {
				m.ClearError()
			}
		}
		session.RunAll(ctx, func(ctx context.Context, m *mirror.Member) error { return m.Refresh(ctx) })
	}
}

// ListLostSavedHeads returns the results of ListLostHeads that were saved, records their loss, and warns of the others.
func ListLostSavedHeads(ctx context.Context, session *mirror.Session, expected []remote.Head) ([]MissingHead, error) {
	lost, err := ListLostHeads(ctx, session, expected)
	warnOfMissingHeads(session, slices.DeleteFunc(slices.Clone(lost), func(head MissingHead) bool { return head.WasDurable }))
	if lost = slices.DeleteFunc(lost, func(head MissingHead) bool { return !head.WasDurable }); len(lost) > 0 {
		err = errors.Join(err, session.RecordLostHead())
	}
	return lost, err
}

// RecordReplacedHeads follows a comparison of the servers. It records those of ServerState.ReplacedHeads, and of the tags that
// were saved at earlier URLs, that a server shows at its new URL. They then stay known as saved, also in a clone that never
// fetches them. It looks for them once in each epoch, or again after a failure.
func RecordReplacedHeads(ctx context.Context, session *mirror.Session, earlierTags []remote.Head) {
	isUnrecorded := map[*mirror.Member]map[remote.Head]bool{}
	var names Patterns
	for _, m := range session.Members {
		heads := slices.Clone(earlierTags)
		for name, commit := range m.State.ReplacedHeads {
			heads = append(heads, remote.Head{Name: name, Commit: commit})
		}
		isUnrecorded[m] = map[remote.Head]bool{}
		for _, head := range heads {
			if m.State.Refs[head.Name].Epoch == 0 {
				isUnrecorded[m][head], names = true, append(names, head.Name)
			}
		}
	}
	isUnchecked := func(m *mirror.Member) bool { return m.State.ReplacedHeadsCheckEpoch != m.GetSummary().Position.Epoch }
	if len(names) == 0 || !slices.ContainsFunc(session.Members, isUnchecked) {
		return
	}
	slices.Sort(names)
	refs := selectRefsOfEachServer(ctx, session, slices.Compact(names))
	if !session.IsEveryServerUsable() {
		return
	}
	for _, m := range session.Members {
		m.State.ReplacedHeadsCheckEpoch = m.GetSummary().Position.Epoch
		for name, ref := range refs[m] {
			if isUnrecorded[m][remote.Head{Name: name, Commit: ref.Head}] {
				m.RecordFetchedRef(name, ref, isReportedDurable(session, m, ref), refs.getLastSeenHead(session.GetPeer(m), name))
			}
		}
	}
	session.SaveStates()
}

// selectRefsOfEachServer calls selectRefs on the usable servers. One on which it fails becomes unusable.
func selectRefsOfEachServer(ctx context.Context, session *mirror.Session, patterns Patterns) serverRefs {
	selected := make([]map[string]lengthlog.Ref, len(session.Members))
	session.RunAll(ctx, func(ctx context.Context, m *mirror.Member) (err error) {
		selected[slices.Index(session.Members, m)], err = selectRefs(ctx, m, patterns)
		return err
	})
	refs := serverRefs{}
	for index, m := range session.Members {
		refs[m] = selected[index]
	}
	return refs
}

// recordMissingHeads stores that the servers lack missing, if each was read.
func recordMissingHeads(session *mirror.Session, missing []MissingHead) {
	for _, head := range missing {
		if session.IsEveryServerCompared() {
			session.RecordMissingHead(head.Head)
		}
	}
}

// DescribeLoss returns the error that reports h.
func DescribeLoss(h MissingHead) error {
	return fmt.Errorf("%q no longer has commit %s; run `bkv sync` in this clone to push it back", h.Name, h.Commit)
}
