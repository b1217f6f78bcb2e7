package upgrade

import (
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"math"
	"slices"

	"github.com/cuvela/bkv/internal/backend"
	"github.com/cuvela/bkv/internal/codec"
	"github.com/cuvela/bkv/internal/commitlog"
	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/replica"
	"github.com/cuvela/bkv/internal/upgrade/oldformat"
)

// cloneMarker is the JSON of a file in the clone.
type cloneMarker struct {
	// IsConverted is set once the old state has been carried over, or its remote has been removed.
	IsConverted bool `json:",omitzero"`
	// URLs are those under which the old state is stored, if the remote's URLs have changed since.
	URLs []string `json:",omitempty"`
}

// ReadSeenState is replica.ReadSeenState for a clone that may have known the remote in an earlier format. What the clone has stored
// about that stays valid until ConvertClone has carried it over.
func ReadSeenState(config backend.Config) (backend.SeenState, error) {
	if state, err := readOldState(config); state != nil || err != nil {
		return state.GetSeenState(), err
	}
	return replica.ReadSeenState(config)
}

// ReadSavedState is likewise that of package replica.
func ReadSavedState(ctx context.Context, config backend.Config) (backend.SavedState, error) {
	if state, err := readOldState(config); err != nil {
		return backend.SavedState{}, err
	} else if state != nil {
		return state.GetSavedState(ctx, config.Local, config.URLs)
	}
	return replica.ReadSavedState(ctx, config)
}

// ChangeURLs is likewise that of package replica.
func ChangeURLs(ctx context.Context, config backend.Config, next []string) (change backend.URLChange, _ error) {
	state, err := readOldState(config)
	if err != nil {
		return change, err
	} else if state == nil {
		return replica.ChangeURLs(ctx, config, next)
	}
	previous := state.GetSeenState()
	if previous.ServerCount == 1 && len(next) == 2 && slices.Contains(next, config.URLs[0]) {
		return change, backend.NewSingleServerError(config.URLs[0])
	}
	marker := readMarker(config)
	if marker.IsConverted = len(next) == 0; marker.URLs == nil {
		marker.URLs = config.URLs
	}
	if err := writeMarker(config, marker); err != nil {
		return change, err
	}
	if change, err = replica.ChangeURLs(ctx, config, next); err == nil {
		config.URLs, change.Previous = next, previous
		change.Next, err = ReadSeenState(config)
	}
	return change, err
}

func getMarkerName(config backend.Config) string {
	return fmt.Sprintf("upgraded-%s", codec.ComputeDigest([]byte(config.Name)))
}

func readMarker(config backend.Config) (marker cloneMarker) {
	data, _ := config.Files.ReadFile(getMarkerName(config))
	_ = json.Unmarshal(data, &marker) // an outdated or lost state makes no result wrong
	return marker
}

func writeMarker(config backend.Config, marker cloneMarker) error {
	data, _ := json.Marshal(marker) // no field can fail
	return config.Files.WriteFile(getMarkerName(config), data, true)
}

// readOldState returns the state for each of config.URLs, or nil if there is none to carry over. A new URL has the seen heads of the
// one that it replaces only if the other URL has stayed. Otherwise it may be that of a copy, which has lost nothing by lacking them.
func readOldState(config backend.Config) (oldformat.CloneState, error) {
	if config.Files == nil || len(config.URLs) == 0 {
		return nil, nil
	}
	marker := readMarker(config)
	if marker.IsConverted {
		return nil, nil
	} else if marker.URLs == nil {
		marker.URLs = config.URLs
	}
	stored, err := oldformat.ReadCloneState(config.Files, config.Name, marker.URLs)
	if err != nil || stored.GetRepository().IsZero() {
		return nil, err
	}
	states := make(oldformat.CloneState, len(config.URLs))
	for index, url := range config.URLs {
		own, other := slices.Index(marker.URLs, url), slices.Index(marker.URLs, config.URLs[len(states)-1-index])
		switch replaced := stored[min(index, len(stored)-1)]; {
		case own >= 0:
			states[index] = stored[own]
		case other >= 0 && len(stored) == 2:
			states[index] = stored[1-other]
		default:
			states[index] = oldformat.ServerState{Format: replaced.Format, SavedAt: replaced.SavedAt, DeferredAncestors: replaced.DeferredAncestors}
			states[index].Format.Repository = stored.GetRepository()
		}
	}
	return states, nil
}

// ConvertClone precedes an operation. In the first exclusive session of format 3, it carries over which heads are saved, which pushes
// are undecided, and which history is deferred. It also finds the new slices of the seen heads, without which a push would send
// their history again. Any other session gets the state only in memory, so that it notices the loss of a saved head.
func ConvertClone(ctx context.Context, s *replica.Session) error {
	config := s.Config
	old, err := readOldState(config)
	if old == nil {
		return err
	}
	repository, seen := old.GetRepository(), old.GetSeenState()
	saved, err := old.GetSavedState(ctx, config.Local, config.URLs)
	if err != nil {
		return err
	}
	if !config.IsExclusive {
		copyOldState(s, old, saved)
		return nil
	}
	if err := s.RunOperation(ctx, func(ctx context.Context) error {
		if err := s.Refresh(ctx, nil); err != nil {
			return err
		} else if found := s.GetSnapshot().Repository; found != repository && !s.GetSnapshot().Replaces(repository) {
			return failure.Errorf(failure.ErrInvalid, "%s holds repository %s, expected %s; check the URL, or add it as another remote", s.Members[0].URL, found, repository)
		}
		return s.RunAll(ctx, func(ctx context.Context, m *replica.Member) error {
			return findSeenMoves(ctx, m, config.Local, seen.Servers[slices.Index(s.Members, m)])
		})
	}); err != nil {
		return err
	}
	copyOldState(s, old, saved)
	if err := s.SaveState(true); err != nil {
		return err
	}
	return writeMarker(config, cloneMarker{IsConverted: true})
}

// copyOldState sets s.State from old, whose result of GetSavedState is saved.
func copyOldState(s *replica.Session, old oldformat.CloneState, saved backend.SavedState) {
	seen := old.GetSeenState()
	for branch, head := range saved.Heads {
		s.State.SavedHeads[backend.BranchPrefix+branch] = head
	}
	isDurable := map[object.Hash]bool{}
	for _, head := range saved.SeenHeads {
		isDurable[head] = true
	}
	for name, head := range seen.Servers[0] {
		switch {
		case len(seen.Servers) != seen.ServerCount || head != seen.Servers[len(seen.Servers)-1][name] || head == s.State.SavedHeads[name]:
		case backend.IsTag(name) && isDurable[head]:
			s.State.SavedHeads[name] = head
		default:
			s.State.CommonHeads[name] = head
		}
	}
	for _, state := range old {
		for _, head := range state.LostHeads {
			s.State.MissingHeads[head.Name] = head.Commit
		}
	}
	maps.Copy(s.State.DeferredAncestors, saved.DeferredAncestors)
	s.State.SavedAt, s.State.SentCommits = saved.SavedAt, seen.SentCommits
}

// findSeenMoves records as seen the move on m to each of heads that the clone has.
func findSeenMoves(ctx context.Context, m *replica.Member, local backend.Local, heads map[string]object.Hash) error {
	return replica.RunParallel(ctx, slices.Sorted(maps.Keys(heads)), func(ctx context.Context, name string) error {
		commit, err := object.ReadCommit(ctx, local.Store, heads[name])
		if err != nil {
			return nil // the clone has only heard of that head
		}
		for move, err := range m.IterateMoves(ctx, commitlog.GetRefID(name), math.MaxInt64) {
			if move.Head == heads[name] {
				m.SetSeenMove(name, move)
			}
			if err != nil || move.Generation <= commit.Generation {
				return err
			}
		}
		return nil
	})
}
