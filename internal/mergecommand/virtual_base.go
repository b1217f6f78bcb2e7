package mergecommand

import (
	"context"

	"github.com/cuvela/bkv/internal/merge"
)

// WriteVirtualBase stores merge.ComputeVirtualBase as a commit without parents, which no ref reaches. ours and head have several merge bases.
func (m *Merger) WriteVirtualBase(ctx context.Context, ours, head Hash, options merge.Options) (commit Hash, conflictingKeys []string, _ error) {
	options.DryRun, options.IsLazy, options.Files = false, m.Objects.IsLazy(), m.Store
	base, err := merge.ComputeVirtualBase(ctx, m.Objects, m.Graph, ours, head, options)
	if err == nil {
		commit, err = m.WriteCommit(ctx, base.Tree, Hash{}, "")
	}
	return commit, base.ConflictingKeys, err
}
