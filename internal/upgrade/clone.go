package upgrade

import (
	"context"
	"fmt"
	"maps"
	"math"
	"slices"

	"github.com/cuvela/bkv/internal/backend"
	"github.com/cuvela/bkv/internal/backend/format3"
	"github.com/cuvela/bkv/internal/backend/legacy"
	"github.com/cuvela/bkv/internal/codec"
	"github.com/cuvela/bkv/internal/commitlog"
	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/mirror"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/replica"
)

// Protocol is format 3 for a clone that may have known the remote in an earlier format. What the clone has stored about that
// stays valid until ConvertClone has carried it over.
type Protocol struct{ format3.Protocol }

// ReadSeenState implements backend.Protocol.
func (p Protocol) ReadSeenState(config backend.Config) (backend.SeenState, error) {
	return p.selectState(config).ReadSeenState(config)
}

// ReadSavedState implements backend.Protocol.
func (p Protocol) ReadSavedState(ctx context.Context, config backend.Config) (backend.SavedState, error) {
	return p.selectState(config).ReadSavedState(ctx, config)
}

// ChangeURLs implements backend.Protocol.
func (p Protocol) ChangeURLs(ctx context.Context, config backend.Config, next []string) (backend.URLChange, error) {
	change, err := p.Protocol.ChangeURLs(ctx, config, next)
	if err == nil && !readOldRepository(config).IsZero() {
		change, err = legacy.Protocol{}.ChangeURLs(ctx, config, next)
	}
	if err == nil && len(next) == 0 { // the name may be used for a remote of an earlier format
		err = config.Files.WriteFile(getMarkerName(config), nil, true)
	}
	return change, err
}

func (p Protocol) selectState(config backend.Config) backend.Protocol {
	if readOldRepository(config).IsZero() {
		return p.Protocol
	}
	return legacy.Protocol{}
}

// getMarkerName returns the name of a file that is not empty once ConvertClone has ended.
func getMarkerName(config backend.Config) string {
	return fmt.Sprintf("upgraded-%s", codec.ComputeDigest([]byte(config.Name)))
}

// readOldRepository returns the ID of the remote in the state of an earlier format, or zero if there is none to carry over.
func readOldRepository(config backend.Config) codec.ID {
	if config.Files == nil {
		return codec.ID{}
	} else if marker, _ := config.Files.ReadFile(getMarkerName(config)); len(marker) > 0 {
		return codec.ID{}
	}
	states, _ := mirror.ReadStates(config.Files, config.Name, config.URLs) // a lost state makes no result wrong
	for _, state := range states {
		if !state.Format.IsZero() {
			return codec.ID(state.Format.Repository)
		}
	}
	return codec.ID{}
}

// ConvertClone precedes an operation. In the first exclusive session of format 3, it carries over which heads are saved, which pushes
// are undecided, and which history is deferred. It also finds the new slices of the seen heads, without which a push would send
// their history again.
func ConvertClone(ctx context.Context, session backend.Session) error {
	current, isFormat3 := session.(*format3.Session)
	if !isFormat3 || !current.Config.IsExclusive {
		return nil
	}
	s, config := current.Session, current.Config
	repository := readOldRepository(config)
	if repository.IsZero() {
		return nil
	}
	seen, err := legacy.Protocol{}.ReadSeenState(config)
	if err != nil {
		return err
	}
	saved, err := legacy.Protocol{}.ReadSavedState(ctx, config)
	if err != nil {
		return err
	}
	if err := s.RunOperation(ctx, func(ctx context.Context) error {
		if err := s.Refresh(ctx, nil); err != nil {
			return err
		} else if found := s.GetSnapshot().Repository; found != repository {
			return failure.Errorf(failure.ErrInvalid, "%s holds repository %s, expected %s; check the URL, or add it as another remote", s.Members[0].URL, found, repository)
		}
		return s.RunAll(ctx, func(ctx context.Context, m *replica.Member) error {
			return findSeenMoves(ctx, m, config.Local, seen.Servers[slices.Index(s.Members, m)])
		})
	}); err != nil {
		return err
	}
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
	maps.Copy(s.State.DeferredAncestors, saved.DeferredAncestors)
	s.State.SavedAt, s.State.SentCommits = saved.SavedAt, seen.SentCommits
	if err := s.SaveState(true); err != nil {
		return err
	}
	return config.Files.WriteFile(getMarkerName(config), []byte("done"), true)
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
