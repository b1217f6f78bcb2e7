// Package repair keeps two verified copies of everything that is saved (I8, I9).
//
// Its unit of work is the step, which any client can run at any time. A step scrubs each server, copies
// to each what only the other has, and returns a stale server to service once both are complete. Its
// progress is stored on the servers, and its memory does not grow with their age. Maintenance runs
// steps of limited duration. The repair command runs a step without that limit.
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

// Options configures RunStep and Run.
type Options struct {
	// Duration is about how long RunStep may copy or scrub for a server that lacks data. Zero means no limit.
	Duration time.Duration
	// Tracked are the heads that the clone has seen on the remote.
	Tracked []remote.Head

	// The other fields apply to Run only.

	// IsQuick hashes the objects of a server only if it is known to have lost data.
	IsQuick bool
	// OnlyStarts admits an empty server, and leaves the copying to maintenance.
	OnlyStarts bool
	// AcceptsLoss returns a server to service even if some of its commits cannot be restored.
	AcceptsLoss bool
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

// RunStep runs one step as maintenance, and reports whether it stopped with a server still lacking data
// that a further step can supply. It admits no empty directory, and restores no server without a mirror.
func RunStep(ctx context.Context, session *mirror.Session, options Options) (hasMore bool, err error) {
	defer beginRepair(session)()
	s := newStep(session, Options{Duration: options.Duration, Tracked: options.Tracked})
	err = s.runWithRestarts(ctx)
	if errors.Is(err, errOutOfTime) {
		return true, nil
	}
	return false, err
}

// Run is the repair command: a step without a time limit, which also admits an empty directory, starts an
// epoch on every server, and rolls back abandoned pushes. The error matches failure.ErrCorrupt if problems
// remain, and failure.ErrPartial if one server of a pair was unreachable.
func Run(ctx context.Context, session *mirror.Session, options Options) (Result, error) {
	options.Duration = 0
	session.RequireReplayForTruncation()
	defer beginRepair(session)()
	s := newStep(session, options)
	s.isCommand = true
	err := s.runWithRestarts(ctx)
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
		if r.server.IsStale() && !s.options.OnlyStarts {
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
