// Package repair keeps two verified copies of everything that is saved (I8, I9).
//
// Its unit of work is the step, which any client can run at any time; step.run lists its phases. A step stores its
// progress on the servers, and its memory does not grow with their age. Maintenance runs steps of limited duration,
// and the repair command runs one without a limit.
//
// One function restores each kind of data:
//
//   - restoreObjects, the corrupt objects of a slice whose header and extent still exist;
//   - copyClosures, a commit with everything that it needs;
//   - restoreHeads, a head that its ref must include.
//
// Every ref moves through a refPlan, which accepts only a closureSlice (I5b). Only returnToService clears a stale
// flag (I9b).
package repair

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/mirror"
	"github.com/cuvela/bkv/internal/remote"
	"github.com/cuvela/bkv/internal/remote/upload"
	"github.com/cuvela/bkv/internal/transport/reliable"
)

// maxAttemptCount bounds the restarts of Run after a further loss, or after another client's epoch.
const maxAttemptCount = 10

// Mode selects the phases of a step.
type Mode int

// The modes. A caller of Run selects one of the exported ones.
const (
	// Full hashes every object, and replays each length record from offset 0.
	Full Mode = 1 << iota
	// Quick hashes the objects of a server only if it is known to have lost data.
	Quick
	// Start only admits an empty server, and leaves the copying to maintenance.
	Start
	// maintenanceMode is the mode of RunStep, upgradeMode that of Upgrade, and foundCommitsMode that of RestoreFoundCommits.
	maintenanceMode
	upgradeMode
	foundCommitsMode
)

// isCommand reports whether an administrator has requested the repair.
func (m Mode) isCommand() bool { return m&(Full|Quick|Start) != 0 }

// Options configures Run.
type Options struct {
	Mode Mode
	// Tracked are the heads that the clone has seen on the remote.
	Tracked []remote.Head
	// SavedHeads are further heads, which the clone has seen on every server.
	SavedHeads []remote.Head
	// AcceptsLoss returns a server to service even if some of its commits cannot be restored.
	AcceptsLoss bool
	// Admits puts a server in service even if another directory has replaced it, which retires that one.
	Admits bool
}

// ServerRepair says what a repair did on one server.
type ServerRepair struct {
	URL string `json:"url"`
	// Loss is why the server could not be trusted, if it could not.
	Loss string `json:"loss,omitempty"`
	// IsInService is false if clients must not use the server yet.
	IsInService   bool  `json:"in_service"`
	CheckedBytes  int64 `json:"checked_bytes"`
	MovedRefCount int   `json:"moved_ref_count"`
	// ReplacedCount is the number of slices that were written in place of corrupt or missing ones.
	ReplacedCount int `json:"replaced_count"`
}

// Result is the result of Run, which is also meaningful with an error.
type Result struct {
	Servers []*ServerRepair
	// Splits are the refs on which the two servers have diverged.
	Splits []string
	// Superseded are the earlier heads whose loss was accepted, or that were kept as other branches.
	Superseded []remote.Head
	// Problems are what could not be repaired.
	Problems []mirror.Problem
}

func (r *Result) getReport(url string) *ServerRepair {
	index := slices.IndexFunc(r.Servers, func(report *ServerRepair) bool { return report.URL == url })
	if index < 0 {
		index = len(r.Servers)
		r.Servers = append(r.Servers, &ServerRepair{URL: url})
	}
	return r.Servers[index]
}

// RunStep runs one step as maintenance, for about duration unless that is 0. tracked is Options.Tracked. hasMore is set
// if the step has timed out with work left. It admits no empty directory, and restores no server without a mirror.
func RunStep(
	ctx context.Context, session *mirror.Session, tracked []remote.Head, duration time.Duration,
) (hasMore bool, err error) {
	s := newStep(session, maintenanceMode, tracked, duration)
	err = runUnattended(ctx, s)
	s.reportMissingCommits()
	if errors.Is(err, errStepTimeout) {
		return true, nil
	}
	return false, err
}

// reportMissingCommits warns of each server in service that lacks a commit of a ref, and stores that in the clone.
func (s *step) reportMissingCommits() {
	isReachable := func(missing missingCommit) bool { return missing.Reachability == reachableCommit }
	for _, m := range s.session.Members {
		lacksCommit := func(r *replica) bool {
			return r.server == m.Server && slices.ContainsFunc(r.scrub.Missing, isReachable)
		}
		// An unreachable server may have an intact copy.
		if len(s.replicas) == m.GetFormat().Count && !m.IsStale() && slices.ContainsFunc(s.replicas, lacksCommit) {
			m.Warnf("a commit has no intact copy; run `bkv repair` in a clone that has it")
			s.session.AddProblems(m, nil) // the server has a loss marker
		}
	}
}

// runUnattended runs s, which no administrator has requested.
func runUnattended(ctx context.Context, s *step) error {
	defer beginRepair(s.session)()
	for _, server := range s.session.ListServers() {
		server.RefuseEmptyDirectory(true)
		defer server.RefuseEmptyDirectory(false)
	}
	return s.runWithRestarts(ctx)
}

// Run is the repair command: a step without a time limit, which also admits an empty directory, starts an
// epoch on every server, and rolls back abandoned pushes. The error matches failure.ErrCorrupt if problems
// remain, and failure.ErrPartial if one server of a pair was unreachable.
func Run(ctx context.Context, session *mirror.Session, options Options) (Result, error) {
	session.RequireReplayForTruncation()
	defer beginRepair(session)()
	s := newStep(session, options.Mode, options.Tracked, 0)
	s.savedHeads, s.acceptsLoss, s.admits = options.SavedHeads, options.AcceptsLoss, options.Admits
	err := s.runWithRestarts(ctx)
	if err == nil && len(s.result.Problems) > 0 {
		err = s.reportLostTargets(ctx)
	}
	if err == nil && options.AcceptsLoss && len(s.result.Problems) > 0 {
		err = s.acceptLoss(ctx)
	}
	if err != nil {
		return s.result, err
	}
	return s.result, s.getOutcome()
}

// beginRepair calls BeginRepair on each server of session.
func beginRepair(session *mirror.Session) (end func()) {
	var ends []func()
	for _, server := range session.ListServers() {
		ends = append(ends, server.BeginRepair())
	}
	return func() {
		for _, end := range ends {
			end()
		}
	}
}

// runWithRestarts runs the step again whenever the state that it has read turns out to be outdated.
func (s *step) runWithRestarts(ctx context.Context) error {
	for attemptCount := 1; ; attemptCount++ {
		err := s.run(ctx)
		isOutdated := remote.IsLoss(err) || errors.Is(err, reliable.ErrAbsentOnServer) || upload.IsPackLost(err)
		switch {
		case upload.IsPackLost(err) && attemptCount == maxAttemptCount:
			return failure.Errorf(failure.ErrUnreachable, "other clients interfered %d times; run the command again: %s",
				attemptCount, err.Error())
		case !isOutdated || errors.Is(err, errNoIntactPeer) || attemptCount == maxAttemptCount:
			return err
		}
	}
}

func (s *step) getOutcome() error {
	for _, r := range s.replicas {
		if r.server.IsStale() && s.mode != Start {
			return failure.Errorf(failure.ErrCorrupt, "%s stays out of service, as some commits could not be restored; run "+
				"`bkv repair` in a clone that has them, or accept their loss with `bkv repair --accept-loss`", r.server.URL)
		}
	}
	first := s.replicas[0].server
	if !s.hadIntactServer {
		first.Warnf("no server was intact, so commits that only other clones know of may be missing; " +
			"run `bkv sync` or `bkv repair` in those too")
	}
	switch {
	case len(s.result.Problems) > 0:
		return failure.Errorf(failure.ErrCorrupt,
			"problems remain, %d in all; run `bkv repair` in a clone that has the objects", len(s.result.Problems))
	case len(s.replicas) < max(len(s.servers), first.GetFormat().Count):
		return mirror.NewLoadedPartialError(s.servers, first, "repaired")
	}
	return nil
}
