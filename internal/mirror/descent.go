package mirror

import (
	"context"
	"maps"
	"slices"
	"strings"

	"github.com/cuvela/bkv/internal/graph"
	"github.com/cuvela/bkv/internal/lengthlog"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/remote"
)

// MissingHead is a head that the remote once had, and that the ref of no usable server contains now.
type MissingHead struct {
	remote.Head
	// WasSaved is set if this client has seen the head on every server. Without it, the head may still
	// have been saved.
	WasSaved bool
}

// wasOnPeer reports whether every server of the remote other than m was last seen to contain head.
func (s *Session) wasOnPeer(ctx context.Context, m *member, head remote.Head) bool {
	peer := s.getPeer(m)
	if peer == nil {
		return m.Memory.Format.Count == 1
	}
	known := peer.Memory.Refs[head.Name]
	if known.Epoch == 0 {
		return false
	}
	if isTag(head.Name) || !s.local.Graph.Contains(known.Head) {
		return known.Head == head.Commit
	}
	isAncestor, err := s.local.Graph.IsAncestor(ctx, head.Commit, known.Head)
	return err == nil && isAncestor
}

func isTag(name string) bool { return strings.HasPrefix(name, lengthlog.TagPrefix) }

// checkRemainingServer checks the only usable server of a pair against the refs last seen on it. Nothing
// else shows the loss of its newest entries, which no later entry has reported as durable.
func (s *Session) checkRemainingServer(ctx context.Context, patterns Patterns, refs serverRefs) {
	if s.isEveryServerUsable() {
		return
	}
	isSelected := patterns.NewMatcher()
	s.runAll(ctx, func(ctx context.Context, m *member) error {
		for _, name := range slices.Sorted(maps.Keys(m.Memory.Refs)) {
			if !isSelected(name) || refs[m][name].Head == m.Memory.Refs[name].Head {
				continue
			}
			if err := m.CheckKnownRef(ctx, name); err != nil {
				return err
			}
		}
		return nil
	})
}

// findMissingHeads returns those of tracked, and of the saved heads in Memory, that no usable server has.
func (s *Session) findMissingHeads(
	ctx context.Context, patterns Patterns, refs serverRefs, tracked []remote.Head,
) (missing []MissingHead) {
	usable := s.listUsable()
	isCurrent := func(head remote.Head) bool {
		return slices.ContainsFunc(usable, func(m *member) bool { return refs[m][head.Name].Head == head.Commit })
	}
	wasSaved := map[remote.Head]bool{}
	for _, head := range tracked {
		if !isCurrent(head) {
			wasSaved[head] = false
		}
	}
	isSelected := patterns.NewMatcher()
	for _, m := range s.members {
		for name, known := range m.Memory.Refs {
			head := remote.Head{Name: name, Commit: known.Head}
			if known.Epoch != 0 && !isCurrent(head) && isSelected(name) && s.wasOnPeer(ctx, m, head) {
				wasSaved[head] = true
			}
		}
	}
	heads := slices.SortedFunc(maps.Keys(wasSaved), remote.Head.Compare)
	for _, m := range usable {
		if len(heads) == 0 {
			break
		}
		s.runOn(ctx, []*member{m}, func(ctx context.Context, m *member) error {
			remaining, err := s.selectMissing(ctx, m, refs[m], heads)
			if err == nil {
				heads = remaining
			}
			return err
		})
	}
	for _, head := range heads {
		missing = append(missing, MissingHead{Head: head, WasSaved: wasSaved[head]})
	}
	return missing
}

// warnOfMissingHeads reports each head in missing for each usable server.
func (s *Session) warnOfMissingHeads(missing []MissingHead) {
	for _, head := range missing {
		for _, m := range s.listUsable() {
			m.Warnf("%q no longer has commit %s; run `bkv fetch` to push it back", head.Name, head.Commit)
		}
	}
}

// selectMissing returns the heads that the refs of m do not contain.
func (s *Session) selectMissing(
	ctx context.Context, m *member, refs map[string]lengthlog.Ref, heads []remote.Head,
) (missing []remote.Head, err error) {
	for _, head := range heads {
		isContained, err := s.containsHead(ctx, m, refs[head.Name], head)
		if err != nil {
			return nil, err
		}
		if !isContained {
			missing = append(missing, head)
		}
	}
	return missing, nil
}

// containsHead reports whether current, the ref head.Name of m, equals head.Commit or descends from it.
func (s *Session) containsHead(ctx context.Context, m *member, current lengthlog.Ref, head remote.Head) (bool, error) {
	if current.Head == head.Commit || current.Head.IsZero() || isTag(head.Name) {
		return current.Head == head.Commit, nil
	}
	_, isDeferred := m.Memory.Deferred[current.Head]
	if s.local.Graph.Contains(current.Head) || (!isDeferred && s.local.HasHistory(current.Head)) {
		return s.local.Graph.IsAncestor(ctx, head.Commit, current.Head)
	}

	// The commits in between are not local. Within one record, a ref only moves to descendants.
	if known := m.Memory.Refs[head.Name]; known.Head == head.Commit {
		if hasEntry, err := m.HasEntry(ctx, known); hasEntry || err != nil {
			return hasEntry, err
		}
	}
	if isDeferred {
		options := remote.CommitOptions{Known: append(m.ListReadableHeads(s.local), head.Commit)}
		if err := m.fetchCommits(ctx, s.local, []lengthlog.Ref{current}, options); err != nil {
			return false, err
		}
	}
	downloader := s.NewDownloader(&memoryCache{Memory: object.Memory{Base: s.local.Store}})
	return graph.New(downloader).IsAncestor(ctx, head.Commit, current.Head)
}
