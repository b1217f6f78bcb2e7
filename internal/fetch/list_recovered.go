package fetch

import (
	"context"
	"slices"
	"strings"

	"github.com/cuvela/bkv/internal/graph"
	"github.com/cuvela/bkv/internal/lengthlog"
	"github.com/cuvela/bkv/internal/mirror"
	"github.com/cuvela/bkv/internal/remote"
	"github.com/cuvela/bkv/internal/remote/download"
)

// maxListingHistorySize bounds the bytes of history that a listing reads to find merged recovered branches.
const maxListingHistorySize = 1 << 20

// omitMergedRecoveredRefs returns listing without each branch recovered/BRANCH-HASH that BRANCH contains, unless
// patterns name it. A branch stays if the history that shows this is unreadable or too long.
func omitMergedRecoveredRefs(
	ctx context.Context, session *mirror.Session, patterns Patterns, refs serverRefs, listing []Ref,
) []Ref {
	m := session.ListUsable()[0]
	originals := map[string]lengthlog.Ref{}
	var roots []lengthlog.Ref
	for _, ref := range listing {
		branch, isRecovered := remote.GetOriginalBranch(strings.TrimPrefix(ref.Name, lengthlog.BranchPrefix), ref.Head)
		original, hasOriginal := refs[m][lengthlog.BranchPrefix+branch]
		recovered, hasRecovered := refs[m][ref.Name]
		if isRecovered && hasOriginal && hasRecovered && !slices.Contains(patterns, ref.Name) {
			originals[ref.Name] = original
			roots = append(roots, original, recovered)
		}
	}
	if len(originals) == 0 {
		return listing
	}

	store := NewOverlay(session.Local.Store)
	defer store.Close()
	history := graph.New(store)
	if session.Local.Graph != nil {
		history = session.Local.Graph.Fork(store)
	}
	local := remote.Local{Store: store, Graph: history, Reader: store, IsLazy: true}
	_ = session.RunMonitored(ctx, m, func(ctx context.Context, m *mirror.Member) error {
		return download.FetchCommits(ctx, m.Server, local, GetLinks(roots), download.CommitOptions{MaxBytes: maxListingHistorySize})
	})
	return slices.DeleteFunc(listing, func(ref Ref) bool {
		original, isRecovered := originals[ref.Name]
		if !isRecovered {
			return false
		}
		isAncestor, err := history.IsAncestor(ctx, ref.Head, original.Head)
		return err == nil && isAncestor
	})
}
