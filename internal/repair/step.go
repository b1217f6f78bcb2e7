package repair

import (
	"context"
	"errors"
	"fmt"

	"github.com/cuvela/bkv/internal/lengthlog"
	"github.com/cuvela/bkv/internal/mirror"
	"github.com/cuvela/bkv/internal/remote"
	"github.com/cuvela/bkv/internal/remote/download"
	"github.com/cuvela/bkv/internal/transport"
)

// step is one call of RunStep or Run.
type step struct {
	session *mirror.Session
	options Options
	// isCommand is set by Run.
	isCommand bool
	// isUpgradeRequested is set by Upgrade.
	isUpgradeRequested bool
	// isLossAccepted is set by acceptLoss.
	isLossAccepted bool
	// undecidedHeads are the earlier heads that could not be compared with their refs until then.
	undecidedHeads []remote.Head
	// dropsLostObjects has, by URL, the servers whose slices are then copied without their lost objects.
	dropsLostObjects map[string]bool
	// acceptedLosses is nil until readAcceptedLosses has run.
	acceptedLosses map[lengthlog.ID]bool
	budget         budget
	metadata       *metadataReader
	// local is the clone, with a reader that downloads from either server.
	local   remote.Local
	servers []mirror.LoadedServer
	// replicas are those of servers that can be used or repaired, stale ones first.
	replicas []*replica
	result   Result

	// hadIntactServer is set once some server has been found in service.
	hadIntactServer bool
	// hasNewEpoch and isHashed record, by URL, what a restart need not repeat.
	hasNewEpoch, isHashed map[string]bool
}

func newStep(session *mirror.Session, options Options) *step {
	s := &step{session: session, options: options, hasNewEpoch: map[string]bool{}, isHashed: map[string]bool{}}
	s.budget = newBudget(options.Duration, session.ListServers()[0].GetSizes().Part)
	return s
}

func (s *step) run(ctx context.Context) error {
	s.result.Splits, s.result.Problems = nil, nil
	// Read both servers, and start an epoch on any that has lost data.
	if err := s.openReplicas(ctx); err != nil || s.options.OnlyStarts {
		return err
	}
	if err := s.requireAllInService(); err != nil && s.isUpgradeRequested {
		return fmt.Errorf("an upgrade needs every server in service: %w", err)
	}
	phases := []func(context.Context, *replica) error{
		// Create the directories that a restore has left out.
		restoreDirectories,
		// Compare the checkpoint with a replay of the whole record.
		s.checkRecord,
		// Replace both format files before either fence, so that no earlier release continues on one server.
		s.beginUpgrade,
		// Void the requests that may be in transit from before an upgrade, or a restore that nobody has noticed.
		s.fenceServer,
		// Store the slice index, by which the later phases find what a server holds.
		s.extendIndex,
		// Hash the server's slices, and write again what is corrupt or missing.
		s.scrubServer,
		// Copy the other server's heads with their closures.
		s.replicateHeads,
		// Restore the heads that only this clone, or a corrupt record, still shows.
		s.restoreEarlierHeads,
		// Clear the stale flag if nothing is missing any more.
		s.returnToService,
		// Look for bit rot. This comes after the copies, so that its failure cannot prevent them.
		s.scrubRoutinely,
		// Complete a repair command that has continued another client's pass.
		s.finishCommand,
	}
	for _, runPhase := range phases {
		for _, r := range s.replicas {
			if err := runPhase(ctx, r); err != nil {
				return fmt.Errorf("repair %s: %w", r.server.URL, err)
			}
		}
	}
	return nil
}

func restoreDirectories(ctx context.Context, r *replica) error {
	return ignoreFullDisk(r.server.RestoreDirectories(ctx))
}

func (s *step) checkRecord(ctx context.Context, r *replica) (err error) {
	if !s.isCommand || s.options.IsQuick {
		return nil
	}
	if r.failsReplay, err = r.server.CheckWholeRecord(ctx); err != nil {
		return err
	}
	return r.updateTables(ctx)
}

func (s *step) fenceServer(ctx context.Context, r *replica) error {
	needsFence := r.isUpgrading || (s.isCommand && !s.hasNewEpoch[r.server.URL])
	if !needsFence || !r.mayFence() {
		return r.server.CompleteFence(ctx)
	}
	if err := r.fence(ctx); err != nil {
		return err
	}
	s.hasNewEpoch[r.server.URL] = true
	return nil
}

func (s *step) extendIndex(ctx context.Context, r *replica) error {
	for {
		hasExtended, err := r.index.Extend(ctx)
		if err != nil || !hasExtended {
			return ignoreFullDisk(err) // a full server can still be a source
		}
		if err := s.budget.checkTime(); err != nil {
			return err
		}
	}
}

func ignoreFullDisk(err error) error {
	if errors.Is(err, transport.ErrNoSpace) {
		return nil
	}
	return err
}

// returnToService clears the stale flag of r if r lacks no head and no commit, or if their loss is accepted.
func (s *step) returnToService(ctx context.Context, r *replica) error {
	problems, err := r.listProblems(ctx)
	if err != nil {
		return err
	}
	if s.isLossAccepted && len(problems) > 0 {
		if err := s.dropProblems(ctx, r, problems); err != nil {
			return err
		}
		problems = nil
	}
	if err := r.storeLostHeadCount(ctx); err != nil {
		return err
	}
	if r.server.IsStale() && len(problems) == 0 {
		if err := r.clearStaleFlag(ctx); err != nil {
			return err
		}
		// The pushes that ended meanwhile reached only the other server.
		if err := s.replicateHeads(ctx, r); err != nil {
			return err
		}
	}
	r.report.IsInService = !r.server.IsStale()
	return nil
}

// finishCommand ends a repair command. It scrubs r if the command has not run a whole pass itself, and rolls back
// abandoned pushes. The uncommitted bytes of a stale server stay, since they may be the only copy of a saved push.
func (s *step) finishCommand(ctx context.Context, r *replica) error {
	if !s.isCommand {
		return nil
	}
	if !r.server.IsStale() {
		if !s.options.IsQuick && !s.isHashed[r.server.URL] {
			r.scrub.startPass(r.summary.Position.Epoch)
			if err := s.continuePass(ctx, r, false); err != nil {
				return err
			}
			if err := s.returnToService(ctx, r); err != nil {
				return err
			}
		}
		if r.needsEpoch && !r.peer.server.IsStale() {
			return s.restartRecord(ctx, r)
		}
		if err := r.rollBackAbandoned(ctx); err != nil {
			return err
		}
		if err := download.MaintainIndex(ctx, r.server, !s.options.IsQuick); err != nil {
			return err
		}
	}
	problems, err := r.listProblems(ctx)
	for _, problem := range problems {
		s.result.Problems = append(s.result.Problems, mirror.Problem{URL: r.server.URL, Problem: problem})
	}
	return err
}
