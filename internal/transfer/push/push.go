// Package push saves heads on a remote. attempt.run is the whole protocol, and docs/format/remote.md gives its rules.
//
// Package upload writes the slices, package replica the records, and package catchup copies what a server has missed. This
// package decides what each ref may move to, sends an entry only to a server that has its closure, and gives the verdict.
package push

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"github.com/cuvela/bkv/internal/backend"
	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/replica"
	"github.com/cuvela/bkv/internal/slice"
	"github.com/cuvela/bkv/internal/transfer/upload"
	"github.com/cuvela/bkv/internal/transport/reliable"
)

// Pusher pushes through one session, one push at a time. What it has sent or read back counts for all its pushes, so it must not
// outlive the command.
type Pusher struct {
	// HealServer, if not nil, follows the entries on each server while the clone knows of corruption. Its error makes that server fail.
	HealServer replica.Step

	session *replica.Session
	// state is read by the first push.
	state    *state
	verified upload.Verified
}

var _ backend.Pusher = (*Pusher)(nil)

// New returns a Pusher. It performs no I/O.
func New(session *replica.Session) *Pusher {
	return &Pusher{session: session, verified: upload.Verified{}}
}

// Uploaded is a head whose closure some servers have, although no move may name it.
type Uploaded struct {
	Head    object.Hash
	Address slice.Address
	// Servers have the closure, under the session's snapshot.
	Servers upload.ServerSet
	// unchecked are the slices that Pusher.CheckMerged must find on each server.
	unchecked map[*replica.Member][]slice.Address
}

// Request is the argument of Pusher.Run.
type Request struct {
	backend.PushRequest
	// IsUploadOnly makes the push upload each head whatever its ref has, and send no entry.
	IsUploadOnly bool
	// Offers are other clients' uploads, to which the push may link. The caller has checked their epochs and collection count.
	Offers []Uploaded
	// Known are moves that the caller has read since the clone's last fetch. Without them, an early upload would repeat their commits.
	Known []upload.Source
	// FirstStep, if not nil, runs on each server in round trip 1, and again after a restart. If MayCommit, which may be nil, then
	// returns false, the push is refused.
	FirstStep replica.Step
	MayCommit func() bool
	// PrecedesPull makes a branch that has moved past the head refuse it, unless the push has sent an entry. The caller pulls in either
	// case, so the push reads no history.
	PrecedesPull bool
	// SkipsFailed omits a server that has failed in the session's previous operation.
	SkipsFailed bool
	// SyncCopyDurations, if not nil, are the copyDurations of all pushes of one sync, to which maxSyncCopyDuration applies.
	SyncCopyDurations *[2]time.Duration
}

// Result is the result of Pusher.Run.
type Result struct {
	backend.PushResult
	// Uploads has an element for each head of a successful request with IsUploadOnly.
	Uploads []Uploaded
}

// push is what one call of Run keeps across its attempts.
type push struct {
	*Pusher
	Request
	// outcomes has an element for each of Heads.
	outcomes   []outcome
	hasStarted bool
	// hasSentEntries is set before the first entry of any attempt.
	hasSentEntries atomic.Bool
	// earlyByteCount is the size of the last early upload, which was checked against the stored snapshot only. earlyCommits are its new commits.
	earlyByteCount int64
	earlyCommits   []object.Hash
	// excluded are slices whose closure a server lacks and cannot get, and found are moves that may replace them.
	excluded map[slice.Address]bool
	found    []upload.Source
	// restored are lost tree nodes, and objects below them, that each upload must hold.
	restored []object.Reference
	// restartCause is why an attempt has last discarded its plan.
	restartCause error
	// copyDurations are the times that runCopy has taken for each server.
	copyDurations [2]time.Duration
}

// Push implements backend.Pusher.
func (p *Pusher) Push(ctx context.Context, request backend.PushRequest) (backend.PushResult, error) {
	result, err := p.Run(ctx, Request{PushRequest: request})
	return result.PushResult, err
}

// Run is Push with the options that a sync needs. A push links to the uploads of earlier ones that were refused or only uploaded.
func (p *Pusher) Run(ctx context.Context, request Request) (Result, error) {
	if p.state == nil {
		p.state = readState(p.session.Config)
	}
	current := &push{Pusher: p, Request: request, outcomes: make([]outcome, len(request.Heads)), excluded: map[slice.Address]bool{}}
	if slices.ContainsFunc(request.Heads, func(head backend.Head) bool { return p.state.Partial[head.Name].Head == head.Commit }) {
		ctx = replica.WithExtendedSilence(ctx) // only the other server is missing
	}
	var last *attempt
	runAttempt := func(ctx context.Context) (err error) {
		current.restartCause = nil
		if current.earlyByteCount > current.getMaxSize() { // the limit has been lowered, and a link to the early upload would not count its bytes
			current.earlyByteCount = 0
			p.state.Unsaved = slices.DeleteFunc(p.state.Unsaved, func(u *upload.Upload) bool {
				return slices.Contains(current.earlyCommits, u.Head) && !u.MayBeNamed && len(u.Replaced) == 0
			})
		}
		if last, err = newAttempt(ctx, current); err != nil {
			return err
		}
		defer last.close()
		// A loss may be that of an epoch which has ended, and which the attempt has only presumed.
		if err = last.run(ctx); errors.Is(err, failure.ErrServerLost) && errors.Is(p.session.CheckPresumptions(ctx), replica.ErrChanged) {
			return replica.ErrChanged
		}
		return err
	}
	runOperation := p.session.RunOperation
	if request.SkipsFailed {
		runOperation = p.session.ContinueOperation
	}
	err := runOperation(ctx, runAttempt)
	// A server that has timed out early, because the other one still answered, gets the whole timeout once that has failed too.
	for _, m := range p.session.Members {
		if err != nil && ctx.Err() == nil && len(p.session.ListUsable()) == 0 && errors.Is(m.GetError(), reliable.ErrEarlyTimeout) {
			m.ClearError()
			err = p.session.ContinueOperation(ctx, runAttempt)
			break
		}
	}
	result, err := current.getResult(ctx, last, err)
	if ctx.Err() == nil {
		p.state.ReadBack = nil
	}
	p.state.save(p.session.Config)
	return result, err
}
