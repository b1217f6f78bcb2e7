package fetch

import (
	"context"
	"errors"
	"maps"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/graph"
	"github.com/cuvela/bkv/internal/lengthlog"
	"github.com/cuvela/bkv/internal/mirror"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/remote"
)

// maxParallelRefCount bounds the refs whose heads are read at once.
const maxParallelRefCount = 32

// maxListingPassCount bounds the passes of ListRefs, each of which needs another lost entry.
const maxListingPassCount = 10

func getSelection(p Patterns) lengthlog.Selection {
	if p.HasGlob() {
		return lengthlog.Selection{AllRefs: true}
	}
	return lengthlog.Selection{Refs: p}
}

// serverRefs are the selected refs of each server.
type serverRefs map[*mirror.Member]map[string]lengthlog.Ref

func selectRefs(ctx context.Context, m *mirror.Member, patterns Patterns) (map[string]lengthlog.Ref, error) {
	state, err := m.Resolve(ctx, getSelection(patterns))
	isSelected := patterns.NewMatcher()
	maps.DeleteFunc(state.Refs, func(name string, _ lengthlog.Ref) bool { return !isSelected(name) })
	return state.Refs, err
}

// loadRefs begins an operation, and returns the selected refs of the usable servers.
func loadRefs(ctx context.Context, session *mirror.Session, patterns Patterns) (serverRefs, error) {
	if err := session.Load(ctx, getSelection(patterns)); err != nil {
		return nil, err
	}
	selected := make([]map[string]lengthlog.Ref, len(session.Members))
	session.RunAll(ctx, func(ctx context.Context, m *mirror.Member) (err error) {
		selected[slices.Index(session.Members, m)], err = selectRefs(ctx, m, patterns)
		return err
	})
	refs := serverRefs{}
	for _, m := range session.ListUsable() {
		refs[m] = selected[slices.Index(session.Members, m)]
	}
	checkRemainingServer(ctx, session, patterns, refs)
	if len(session.ListUsable()) == 0 {
		session.FlagLosses(ctx)
		return nil, session.GetFailure(ctx)
	}
	session.AddMaintenanceNeed(mirror.MaintenanceNeed{IsDue: hasLag(session, refs)})
	return refs, nil
}

// pairRefs returns the refs of the usable servers in name order, with a SplitHead wherever they differ.
func pairRefs(session *mirror.Session, refs serverRefs) []Ref {
	byName := map[string]Ref{}
	for _, m := range session.ListUsable() {
		for name, ref := range refs[m] {
			if previous, found := byName[name]; !found {
				byName[name] = Ref{Name: name, Head: ref.Head}
			} else if previous.Head != ref.Head {
				byName[name] = Ref{Name: name, Head: previous.Head, SplitHead: ref.Head}
			}
		}
	}
	return slices.SortedFunc(maps.Values(byName), func(a, b Ref) int { return strings.Compare(a.Name, b.Name) })
}

// combineRefs returns the refs of the usable servers in name order, each with its newest head.
func combineRefs(ctx context.Context, session *mirror.Session, refs serverRefs, history *graph.Graph) ([]Ref, error) {
	combined := pairRefs(session, refs)
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxParallelRefCount)
	for index := range combined {
		ref := &combined[index]
		if ref.SplitHead.IsZero() || lengthlog.IsTag(ref.Name) {
			continue
		}
		group.Go(func() error {
			for _, pair := range [][2]object.Hash{{ref.SplitHead, ref.Head}, {ref.Head, ref.SplitHead}} {
				if isAncestor, err := history.IsAncestor(ctx, pair[0], pair[1]); err != nil {
					return err
				} else if isAncestor {
					ref.Head, ref.SplitHead = pair[1], object.Hash{}
					break
				}
			}
			return nil
		})
	}
	return combined, group.Wait()
}

// ListRefs returns the selected refs. It stores no object. It succeeds if one server can be read; see
// CheckReadComplete.
func ListRefs(ctx context.Context, session *mirror.Session, patterns Patterns) ([]Ref, error) {
	defer session.SaveStates()
	for passCount := 1; ; passCount++ {
		refs, err := loadRefs(ctx, session, patterns)
		if err != nil {
			return nil, err
		}
		missing := findMissingHeads(ctx, session, patterns, refs, nil)
		ordered, err := orderIntactRefs(ctx, session, refs)
		// A power loss can remove a provisional head while its history is being read (I4).
		if (errors.Is(err, failure.ErrCorrupt) || refs.hasCorruptServer()) && passCount < maxListingPassCount && refs.hasLostEntry(ctx) {
			continue
		}
		if len(session.ListUsable()) == 0 {
			return nil, session.GetFailure(ctx)
		}
		warnOfMissingHeads(session, missing)
		recordMissingHeads(session, missing)
		return omitMergedRecoveredRefs(ctx, session, patterns, refs, ordered), err
	}
}

// hasLostEntry reads the records again, and reports whether one no longer has the entry of a ref in r.
func (r serverRefs) hasLostEntry(ctx context.Context) bool {
	for _, m := range slices.SortedFunc(maps.Keys(r), func(a, b *mirror.Member) int { return strings.Compare(a.URL, b.URL) }) {
		if m.GetError() != nil && !hasCorruptObject(m) {
			continue
		}
		err := m.Refresh(ctx)
		if remote.IsLoss(err) || (err == nil && slices.ContainsFunc(slices.Collect(maps.Values(r[m])), m.IsEntryLost)) {
			return true
		}
	}
	return false
}

// hasCorruptServer reports whether a server of r has failed on a corrupt or missing object.
func (r serverRefs) hasCorruptServer() bool {
	for m := range r {
		if hasCorruptObject(m) {
			return true
		}
	}
	return false
}

// excludeCorruptHistories makes a server unusable if combineRefs cannot order one of its heads, because an
// ancestor has no intact copy. The fetch of a full clone has already excluded such a server.
func excludeCorruptHistories(
	ctx context.Context, session *mirror.Session, refs serverRefs, history *graph.Graph,
) error {
	if _, err := combineRefs(ctx, session, refs, history); !errors.Is(err, failure.ErrCorrupt) {
		return err
	}
	paired := pairRefs(session, refs)
	for _, m := range session.ListUsable() {
		var heads []object.Hash
		for _, ref := range paired {
			if !ref.SplitHead.IsZero() && !lengthlog.IsTag(ref.Name) {
				heads = append(heads, refs[m][ref.Name].Head)
			}
		}
		if err := history.Add(ctx, heads...); errors.Is(err, failure.ErrCorrupt) {
			m.SetError(err)
		} else if err != nil {
			return err
		}
	}
	return nil
}

// orderIntactRefs is orderRefs without the servers that excludeCorruptHistories makes unusable.
func orderIntactRefs(ctx context.Context, session *mirror.Session, refs serverRefs) ([]Ref, error) {
	if ordered, err := orderRefs(ctx, session, refs); !errors.Is(err, failure.ErrCorrupt) {
		return ordered, err
	}
	overlay := NewOverlay(session.Local.Store)
	defer overlay.Close()
	history := NewQuietDownloader(session, overlay).newGraph()
	if err := excludeCorruptHistories(ctx, session, refs, history); err != nil {
		return nil, err
	}
	return combineRefs(ctx, session, refs, history)
}

// orderRefs is combineRefs with a history that it reads into an Overlay.
func orderRefs(ctx context.Context, session *mirror.Session, refs serverRefs) ([]Ref, error) {
	overlay := NewOverlay(session.Local.Store)
	defer overlay.Close()
	downloader := NewDownloader(session, overlay)
	for _, m := range session.ListUsable() {
		var differing []lengthlog.Ref
		for _, name := range slices.Sorted(maps.Keys(refs[m])) {
			if other, found := refs[session.GetPeer(m)][name]; found && other.Head != refs[m][name].Head {
				differing = append(differing, refs[m][name])
			}
		}
		if err := downloader.downloadHeads(ctx, m, differing); err != nil {
			return nil, err
		}
	}
	return combineRefs(ctx, session, refs, downloader.newGraph())
}

// HasLag follows a Run that has selected the ref name. It is hasLag for that ref.
func HasLag(ctx context.Context, session *mirror.Session, name string) bool {
	refs := serverRefs{}
	for _, m := range session.ListUsable() {
		if selected, err := selectRefs(ctx, m, Patterns{name}); err == nil {
			refs[m] = selected
		}
	}
	return hasLag(session, refs)
}

// hasLag reports whether the servers differ on one of refs, and no push in progress explains that.
func hasLag(session *mirror.Session, refs serverRefs) bool {
	if len(refs) < 2 {
		return false
	}
	for m, ownRefs := range refs {
		peer := session.GetPeer(m)
		for name, ref := range ownRefs {
			peerRef := refs[peer][name]
			if ref.Head == peerRef.Head {
				continue
			}
			isRecent, isSingleCopy := m.DescribePush(ref)
			isPeerRecent, _ := peer.DescribePush(peerRef)
			if isSingleCopy || (!isRecent && !isPeerRecent) {
				return true
			}
		}
	}
	return false
}
