package fetch

import (
	"context"
	"maps"
	"slices"

	"github.com/cuvela/bkv/internal/lengthlog"
	"github.com/cuvela/bkv/internal/mirror"
	"github.com/cuvela/bkv/internal/remote"
)

// settleUnsavedTags keeps a fetch from storing a tag of m whose name a fault could free for another commit. The second
// server gets a tag only once it is durable on the first, so this concerns the tags that only the first has.
//
// If the second server is usable, such a tag is not saved, and is deleted from refs[m] unless the clone knows it.
// Otherwise it may be saved, so a barrier makes it durable, and refs[m] becomes the state after that barrier.
func settleUnsavedTags(ctx context.Context, session *mirror.Session, m *mirror.Member, patterns Patterns, refs serverRefs) error {
	peer := session.GetPeer(m)
	var provisional []string
	for _, name := range slices.Sorted(maps.Keys(refs[m])) {
		ref := refs[m][name]
		switch _, isOnPeer := refs[peer][name]; {
		case !lengthlog.IsTag(name) || m.GetFormat().Index != 0 || isOnPeer:
		case peer != nil && peer.GetError() == nil && m.State.Refs[name].Head != ref.Head:
			m.Warnf("%q is not saved on the other server yet, and is left to a later fetch", name)
			delete(refs[m], name)
		case !isReportedDurable(session, m, ref):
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
	state, err := m.ResolveDurablePrefix(ctx, patterns.getSelection())
	if err != nil {
		return err
	}
	isSelected := patterns.NewMatcher()
	maps.DeleteFunc(state.Refs, func(name string, _ lengthlog.Ref) bool { return !isSelected(name) })
	refs[m] = state.Refs
	return settleUnsavedTags(ctx, session, m, patterns, refs) // every ref is durable now
}
