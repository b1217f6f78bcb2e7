package legacy

import (
	"context"
	"slices"

	"github.com/cuvela/bkv/internal/backend"
	"github.com/cuvela/bkv/internal/lazy"
	"github.com/cuvela/bkv/internal/mirror"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/remote"
	"github.com/cuvela/bkv/internal/tracking"
)

// ReadSeenState implements backend.Protocol.
func (Protocol) ReadSeenState(config backend.Config) (backend.SeenState, error) {
	states, err := mirror.ReadStates(config.Files, config.Name, config.URLs)
	return convertStates(states), err
}

// GetSeenState implements backend.Session.
func (s *Session) GetSeenState() backend.SeenState {
	s.markTagsOfBranches()
	var states []*remote.ServerState
	for _, m := range s.Servers.Members {
		states = append(states, m.State)
	}
	return convertStates(states)
}

func convertStates(states []*remote.ServerState) (seen backend.SeenState) {
	if len(states) > 0 {
		seen.ServerCount = states[0].Format.Count
	}
	seen.HasSeenLoss = slices.ContainsFunc(states, (*remote.ServerState).HasSeenLoss)
	for _, state := range states {
		heads := map[string]object.Hash{}
		for name, known := range state.Refs {
			if heads[name] = known.Head; known.IsPushedWithBranch {
				seen.AtomicTags = append(seen.AtomicTags, backend.Head{Name: name, Commit: known.Head})
			}
		}
		for _, unsaved := range state.UnsavedCommits {
			seen.SentCommits = append(seen.SentCommits, unsaved.Head)
		}
		seen.Servers = append(seen.Servers, heads)
	}
	return seen
}

// ChangeURLs implements backend.Protocol.
func (Protocol) ChangeURLs(ctx context.Context, config backend.Config, next []string) (change backend.URLChange, err error) {
	previous, local := config.URLs, config.Local.Reader.(*lazy.Store)
	previousStates, err := mirror.ReadStates(config.Files, config.Name, previous)
	if err != nil {
		return change, err
	}
	nextStates, err := mirror.ChangeURLs(config.Files, config.Name, previous, next)
	change.Previous, change.Next = convertStates(previousStates), convertStates(nextStates)
	isRemoved := func(url string) bool { return !slices.Contains(next, url) }
	if err != nil || len(previous) != 2 || !slices.ContainsFunc(previous, isRemoved) {
		return change, err
	}
	state, err := local.GetState()
	for index, url := range next {
		if previousIndex := slices.Index(previous, url); previousIndex >= 0 && err == nil {
			change.SavedHeads = listSavedAncestors(ctx, local, tracking.ListTrackingHeads(state, config.Name), nextStates[index], previousStates[1-previousIndex])
			err = mirror.AddLostHeads(config.Files, config.Name, url, nextStates[index], change.SavedHeads)
		}
	}
	return change, err
}

// listSavedAncestors returns the head on the server that stays of each of tracked that only the removed server had. That ancestor
// was saved, and no expected head includes it once the tracked one is in keptHeads.
func listSavedAncestors(ctx context.Context, local *lazy.Store, tracked []remote.Head, staying, removed *remote.ServerState) (saved []remote.Head) {
	for _, head := range tracked {
		known := staying.Refs[head.Name]
		if known.Epoch == 0 || known.Head == head.Commit || !removed.HasSeenHead(head) {
			continue
		}
		if isAncestor, err := local.Graph.IsAncestor(lazy.WithoutDownloads(ctx), known.Head, head.Commit); isAncestor && err == nil {
			saved = append(saved, remote.Head{Name: head.Name, Commit: known.Head})
		}
	}
	return saved
}
