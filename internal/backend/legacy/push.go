package legacy

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/cuvela/bkv/internal/backend"
	"github.com/cuvela/bkv/internal/fetch"
	"github.com/cuvela/bkv/internal/mirror"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/push"
	"github.com/cuvela/bkv/internal/remote"
	"github.com/cuvela/bkv/internal/remote/upload"
	"github.com/cuvela/bkv/internal/repair"
)

// Push implements backend.Pusher.
func (s *Session) Push(ctx context.Context, request backend.PushRequest) (backend.PushResult, error) {
	converted := push.Request{Heads: request.Heads, Tracked: request.Tracked}
	if request.IsRecovery {
		converted.Flags = remote.FlagCatchUp
	}
	return s.runPush(ctx, converted)
}

// runPush calls push.Run. If a server lacks a tree node that the push replaces, it restores the commit of that node, and pushes again.
func (s *Session) runPush(ctx context.Context, request push.Request) (backend.PushResult, error) {
	commits := make([]object.Hash, len(request.Heads))
	for index, head := range request.Heads {
		commits[index] = head.Commit
	}
	if err := s.store.EnsureHistoryUntil(ctx, commits, fetch.ListKnownHeads(s.Servers)); err != nil {
		return backend.PushResult{}, err
	}
	s.markTagsOfBranches()
	defer s.watchSavedHeads(request.Tracked)()
	result, err := push.Run(ctx, s.Servers, request)
	lacksNode := func(m *mirror.Member) bool { return errors.Is(m.GetError(), upload.ErrLostParentNode) }
	if !slices.ContainsFunc(s.Servers.Members, lacksNode) {
		return result, err
	}
	if restoreErr := repair.RestoreFoundCommits(ctx, s.Servers); restoreErr != nil {
		s.config.Environment.WithDefaults().OnWarning(fmt.Sprintf("cannot restore the commits of the accepted losses: %v", restoreErr))
	}
	return push.Run(ctx, s.Servers, request)
}

// watchSavedHeads precedes a push, which deletes or replaces the known refs that a later epoch does not confirm. The
// result adds those of tracked that were saved to ServerState.LostHeads, so that their loss is still reported.
func (s *Session) watchSavedHeads(tracked []remote.Head) (keepDroppedHeads func()) {
	first := s.Servers.Members[0]
	var saved []remote.Head
	knownRefs := map[*mirror.Member]map[string]remote.KnownRef{}
	for _, m := range s.Servers.Members {
		knownRefs[m] = maps.Clone(m.State.Refs)
	}
	for _, head := range tracked {
		known := first.State.Refs[head.Name]
		lacksHead := func(m *mirror.Member) bool { return !m.State.HasLastSeenHead(head) }
		isDurable := len(s.Servers.Members) == 2 || known.IsDurable() || known.IsReportedDurable
		if isDurable && first.State.Format.Count == len(s.Servers.Members) && !slices.ContainsFunc(s.Servers.Members, lacksHead) {
			saved = append(saved, head)
		}
	}
	return func() {
		previousCount := len(first.State.LostHeads)
		for _, head := range saved {
			isDropped := func(m *mirror.Member) bool {
				return !m.State.HasSeenHead(head) && m.State.Refs[head.Name].Epoch != knownRefs[m][head.Name].Epoch
			}
			if slices.ContainsFunc(s.Servers.Members, isDropped) && !slices.Contains(first.State.LostHeads, head) {
				first.State.LostHeads = append(first.State.LostHeads, head)
			}
		}
		if len(first.State.LostHeads) > previousCount {
			s.Servers.SaveStates()
		}
	}
}
