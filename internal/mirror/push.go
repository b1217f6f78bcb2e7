package mirror

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/lengthlog"
	"github.com/cuvela/bkv/internal/remote"
	"github.com/cuvela/bkv/internal/transport"
)

// Status is the result of a push.
type Status string

// The results of a push.
const (
	// Saved means that every server durably has every head, and UpToDate that each had before.
	Saved    Status = "saved"
	UpToDate Status = "up-to-date"
	// Refused means that the push would drop a commit, and that no ref moved.
	Refused Status = "refused"
	// Partial means that one server of a pair has the heads.
	Partial Status = "partial"
	// Unknown means that no server is known to have the heads.
	Unknown Status = "unknown"
)

// PushRequest is the argument of Push.
type PushRequest struct {
	Heads []remote.Head
	// Tracked are the heads last fetched or pushed, which the servers probably have.
	Tracked []remote.Head
	Mode    remote.PushMode
	// Flags are set in every entry of the push.
	Flags remote.PushFlags
}

// PushResult is the result of Push, which is also meaningful with an error.
type PushResult struct {
	Status Status
	// WasRefused is set if some server refused, so that only a merge can complete the push.
	WasRefused bool
}

// pairPush is one call of Push.
type pairPush struct {
	*Session
	attempts map[*member]*attempt
	heads    []remote.Head
	// withheldTag, if not empty, is a tag because of which the second server was not committed to.
	withheldTag string
}

type attempt struct {
	*remote.Push
	status remote.Status
	// peer is the other server's durable position, for the commit entry to note.
	peer lengthlog.Position
}

func (a *attempt) hasHeads() bool { return a.status == remote.Saved || a.status == remote.UpToDate }

// Push saves heads on every server, all or nothing on each. The error matches failure.ErrRefused or
// failure.ErrPartial for those results.
func (s *Session) Push(ctx context.Context, request PushRequest) (PushResult, error) {
	s.clearErrors()
	s.mayMaintain = true
	defer s.saveMemories()
	return s.pushToUsable(ctx, request)
}

// pushToUsable is Push without the servers that have failed.
func (s *Session) pushToUsable(ctx context.Context, request PushRequest) (PushResult, error) {
	p := &pairPush{Session: s, attempts: map[*member]*attempt{}, heads: request.Heads}
	for _, m := range s.members {
		// A repeated push that only the other server still needs waits longer for it.
		if !slices.ContainsFunc(request.Heads, func(head remote.Head) bool { return !m.Memory.HasDurableHead(head) }) &&
			slices.ContainsFunc(request.Heads, func(head remote.Head) bool { return s.getPeer(m) != nil && !s.getPeer(m).Memory.HasDurableHead(head) }) {
			ctx = withExtendedSilence(ctx)
		}
	}
	for _, m := range s.members {
		for _, head := range request.Tracked {
			m.Memory.SuggestRef(head.Name, head.Commit)
		}
		p.attempts[m] = &attempt{Push: m.NewPush(ctx, s.local, request.Heads, request.Mode)}
		p.attempts[m].Flags = request.Flags
		defer p.attempts[m].Abort()
		// The second server's commit comes two round trips after the first's. Its upload leaves that
		// time to the first's, with which it may share a link (journal/push-storm.md).
		if peer := s.getPeer(m); peer != nil && m.Memory.Format.Index == 1 {
			p.attempts[m].UploadDelay = 2 * min(peer.Memory.Latency, m.Memory.Latency)
		}
	}

	s.runAll(ctx, func(ctx context.Context, m *member) (err error) {
		p.attempts[m].status, err = p.attempts[m].Check(ctx)
		return err
	})
	if err := s.compareServers(ctx); err != nil {
		p.reclaimSpace(ctx)
		return PushResult{Status: Unknown}, err
	}
	p.yieldToLeader(ctx)
	p.commitInOrder(ctx)
	wasRefused := p.isRefused()
	p.excludeStale()
	p.finish(ctx)
	if wasRefused && !p.isRefused() && len(s.listUsable()) > 0 {
		// The server that refused has since lost data, and the other one was never asked to commit.
		return s.pushToUsable(ctx, request)
	}
	return p.getResult(ctx)
}

func (p *pairPush) isRefused() bool {
	return slices.ContainsFunc(p.listUsable(), func(m *member) bool { return p.attempts[m].status == remote.Refused })
}

// commitInOrder commits on one server after the other, so that racing pushes are decided on the
// first. The uploads run at the same time.
func (p *pairPush) commitInOrder(ctx context.Context) {
	for _, m := range p.members {
		if m.getError() != nil {
			p.attempts[m].Abort()
		} else if peer := p.getPeer(m); peer != nil && peer.getError() == nil {
			p.attempts[m].peer = peer.Memory.Durable
		}
	}
	if p.isRefused() {
		return
	}
	p.flagCatchUps(ctx)
	order := slices.DeleteFunc(p.listUsable(), func(m *member) bool { return p.attempts[m].status != remote.Pending })
	p.runOn(ctx, order, func(ctx context.Context, m *member) error { return p.attempts[m].Proceed(ctx) })
	for _, m := range order {
		if m.getError() != nil || p.withholdTag(m) {
			continue
		}
		current := p.attempts[m]
		p.flagSingleCopy(m)
		p.runOn(ctx, []*member{m}, func(ctx context.Context, _ *member) (err error) {
			current.status, err = current.Commit(ctx, current.peer)
			return err
		})
		if current.status == remote.Refused {
			return
		}
		if peer := p.getPeer(m); peer != nil && current.hasHeads() {
			p.attempts[peer].peer = m.Memory.Durable
		}
	}
}

// isEveryServerUsable reports whether the session has every server of the remote, and none has failed.
func (s *Session) isEveryServerUsable() bool {
	usable := s.listUsable()
	return len(usable) > 0 && len(usable) == usable[0].GetFormat().Count
}

// excludeStale excludes a server that lost data after it had the heads. A repair marks the other server's
// record before it copies that one's heads, so it either copies this push or is seen here.
func (p *pairPush) excludeStale() {
	for _, m := range p.listUsable() {
		peer := p.getPeer(m)
		if peer != nil && p.attempts[m].hasHeads() && peer.GetSummary().PeerStaleEpoch >= m.GetSummary().Position.Epoch {
			m.setError(failure.Errorf(failure.ErrCorrupt, "the server lost data during the push"))
		}
	}
}

// finish releases what the push holds. A push without others beside it also rolls back abandoned ones.
// Only a loss of data changes the result at this point.
func (p *pairPush) finish(ctx context.Context) {
	for _, m := range p.members {
		if m.getError() != nil {
			p.attempts[m].Abort()
		}
	}
	p.runAll(ctx, func(ctx context.Context, m *member) error {
		current := p.attempts[m]
		p.flagSingleCopy(m)
		var err error
		if current.status != remote.Saved {
			err = current.Withdraw(ctx, current.peer)
		} else {
			defer m.StartWitness(ctx)()
		}
		if err == nil {
			err = current.Finish(ctx)
		}
		if err == nil && current.status == remote.Saved && current.ForeignCommitCount == 0 {
			err = m.RollBackAbandoned(ctx, false)
		}
		current.Abort()
		var loss *remote.LossError
		if err != nil && !errors.As(err, &loss) {
			m.Warnf("clean-up is left to the next push: %v", err)
			return nil
		}
		return err
	})
	p.runAll(ctx, p.rewriteCorruptObjects)
	p.reportSingleCopy(ctx)
	p.markLosses(ctx)
	p.reclaimSpace(ctx)
}

// reclaimSpace rolls back this push and abandoned ones on a server whose disk is full.
func (p *pairPush) reclaimSpace(ctx context.Context) {
	for _, m := range p.members {
		if errors.Is(m.getError(), transport.ErrNoSpace) {
			if err := p.attempts[m].ReclaimSpace(ctx); err != nil {
				m.Warnf("cannot roll back unfinished pushes: %v", err)
			}
		}
	}
}

func (p *pairPush) getResult(ctx context.Context) (PushResult, error) {
	result := PushResult{Status: UpToDate, WasRefused: p.isRefused()}
	var holders, refusers []*member
	var refusedNames []string
	isUncertain := false
	for _, m := range p.members {
		current := p.attempts[m]
		if m.getError() != nil {
			isUncertain = isUncertain || current.HasWritten()
			continue
		}
		if current.hasHeads() {
			holders = append(holders, m)
		} else if current.status == remote.Refused {
			refusers, refusedNames = append(refusers, m), current.RefusedNames
		}
		if current.status == remote.Saved {
			result.Status = Saved
		}
		p.recordMaintenanceNeed(m)
	}

	switch {
	case len(holders) > 0 && len(holders) == holders[0].GetFormat().Count:
		for _, m := range holders {
			m.NoteSaved()
		}
		return result, nil
	case len(holders) > 0:
		result.Status = Partial
		return result, p.newPartialPushError(holders[0])
	case len(refusers) > 0 && !isUncertain:
		result.Status = Refused
		return result, failure.Errorf(failure.ErrRefused, "push refused: %s %s", refusers[0].URL, describeRefusal(refusedNames))
	}
	result.Status = Unknown
	err := p.getFailure(ctx)
	if p.withheldTag != "" {
		err = p.newWithheldTagError()
	}
	if isUncertain {
		err = fmt.Errorf("the push may or may not be saved, and pushing again is safe: %w", err)
	}
	return result, err
}

// newPartialPushError returns the error of a push that only completed has saved.
func (p *pairPush) newPartialPushError(completed *member) error {
	const format = "saved on %s only: %v; %s"
	peer := p.getPeer(completed)
	switch {
	case peer == nil:
		return p.newPartialError(completed, format, completed.URL,
			"this clone has only one URL of the pair", "give it both with `bkv remote set-url`")
	case peer.getError() == nil:
		refusal := failure.Errorf(failure.ErrRefused, "%s %s", peer.URL, describeRefusal(p.attempts[peer].RefusedNames))
		partial := p.newPartialError(completed, "saved on %s only: %v", completed.URL, refusal)
		partial.Causes[peer.URL] = refusal
		return partial
	case errors.Is(peer.getError(), transport.ErrRejected):
		// No retry can succeed, so the error also has the class of its cause.
		partial := p.newPartialError(completed, format, completed.URL, peer.getError(), "then push again")
		return failure.Errorf(peer.getError(), "%w", partial)
	}
	return p.newPartialError(completed, format, completed.URL, peer.getError(), "push again to complete it")
}

func describeRefusal(names []string) string {
	if tag, isTag := strings.CutPrefix(names[0], lengthlog.TagPrefix); isTag {
		return fmt.Sprintf("has tag %q at another commit, and tags never move; choose another name", tag)
	}
	return fmt.Sprintf("has commits on %q that this clone's branch lacks; run `bkv sync`, or `bkv pull` and push again",
		strings.TrimPrefix(names[0], lengthlog.BranchPrefix))
}
