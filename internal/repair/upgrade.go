package repair

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/mirror"
)

// upgradeCopyDuration bounds the replication that follows the fences of Upgrade. Maintenance continues it.
const upgradeCopyDuration = 5 * time.Second

// Upgrade gives every server of session the latest format. It changes no format unless all of them are in service.
// It is a step, because a fence supersedes the positions by which clients notice a restore, and so must be followed
// by a comparison of the heads.
func Upgrade(ctx context.Context, session *mirror.Session) error {
	defer beginRepair(session)()
	s := newStep(session, upgradeMode, nil, 0)
	if err := s.runWithRestarts(ctx); err != nil && !errors.Is(err, errStepTimeout) {
		return err
	}
	for _, server := range session.ListServers() {
		if !server.HasBegunUpgrade() {
			return failure.Errorf(failure.ErrUnreachable, "%s was not upgraded; run the command again", server.URL)
		}
	}
	return nil
}

// requireAllInService returns an error unless the step has every server of the remote, and none is stale.
func (s *step) requireAllInService() error {
	for _, loaded := range s.servers {
		switch {
		case loaded.Err != nil:
			return loaded.Err
		case loaded.Server.IsStale():
			return failure.Errorf(failure.ErrCorrupt, "%s has lost data; run `bkv repair`", loaded.Server.URL)
		case loaded.Server.GetFormat().Count != len(s.servers):
			return failure.Errorf(failure.ErrInvalid, "%s is one server of a pair; name both", loaded.Server.URL)
		}
	}
	return nil
}

// needsUpgrade reports whether the step upgrades r. Any step finishes an upgrade that has begun on either server.
func (s *step) needsUpgrade(r *replica) bool {
	hasBegun := slices.ContainsFunc(s.replicas, func(other *replica) bool { return other.server.HasBegunUpgrade() })
	return (s.mode == upgradeMode || hasBegun) && !r.server.IsUpgraded() && s.requireAllInService() == nil
}

func (s *step) beginUpgrade(ctx context.Context, r *replica) error {
	if s.mode == upgradeMode { // Upgrade ignores errStepTimeout, so no earlier phase may have a deadline
		s.budget.deadline = time.Now().Add(upgradeCopyDuration)
	}
	r.isUpgrading = s.needsUpgrade(r)
	if !r.isUpgrading {
		return nil
	}
	return r.server.BeginUpgrade(ctx)
}
