package fetch

import (
	"context"
	"maps"
	"slices"

	"github.com/cuvela/bkv/internal/lengthlog"
	"github.com/cuvela/bkv/internal/mirror"
	"github.com/cuvela/bkv/internal/remote"
)

// settleUnsavedTags keeps a fetch from storing a tag of m whose name a power loss could free for another commit. The
// second server gets a tag only once it is durable on the first, so this concerns the tags that only the first has. If one
// is provisional, a barrier makes it durable, and refs[m] becomes the state after that barrier.
func settleUnsavedTags(ctx context.Context, session *mirror.Session, m *mirror.Member, patterns Patterns, refs serverRefs) error {
	var provisional []string
	for _, name := range slices.Sorted(maps.Keys(refs[m])) {
		_, isOnPeer := refs[session.GetPeer(m)][name]
		if lengthlog.IsTag(name) && m.GetFormat().Index == 0 && !isOnPeer && !isReportedDurable(session, m, refs[m][name]) {
			provisional = append(provisional, name)
		}
	}
	if len(provisional) == 0 {
		return nil
	}
	err := m.ProbeStorage(ctx)
	if err == nil {
		err = m.AppendBarrier(ctx)
	}
	if remote.IsWriteRefused(err) { // a saved tag cannot be distinguished from a provisional one
		m.Warnf("%q is not known to be durable, so a power loss of the server can still remove it", provisional[0])
		return nil
	} else if err != nil {
		return err
	}
	state, err := m.ResolveDurablePrefix(ctx, getSelection(patterns))
	if err != nil {
		return err
	}
	isSelected := patterns.NewMatcher()
	maps.DeleteFunc(state.Refs, func(name string, _ lengthlog.Ref) bool { return !isSelected(name) })
	refs[m] = state.Refs
	return nil
}
