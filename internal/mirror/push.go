package mirror

import (
	"context"
	"slices"

	"github.com/cuvela/bkv/internal/lengthlog"
	"github.com/cuvela/bkv/internal/remote"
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

// pairPush is one call of Push.
type pairPush struct {
	*Session
	attempts map[*member]*attempt
	heads    []remote.Head
	// withheldTag, if not empty, is a tag because of which the second server was not committed to.
	withheldTag string
	// wasRefused is set if a server had refused when the commits ended.
	wasRefused bool
}

type attempt struct {
	*remote.Push
	status remote.Status
	// peer is the other server's durable position, for the commit entry to note.
	peer lengthlog.Position
	// skipsCleanUp is set after the failure of a step that does not decide the result.
	skipsCleanUp bool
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
	result, err := p.run(ctx)
	if p.wasRefused && !result.WasRefused && len(s.listUsable()) > 0 {
		// The server that refused has since lost data, and the other one was never asked to commit.
		return s.pushToUsable(ctx, request)
	}
	return result, err
}

// run is the push.
func (p *pairPush) run(ctx context.Context) (PushResult, error) {
	// Both servers show their format and checkpoint root, and the uploads start.
	p.runAll(ctx, p.beginOn)

	// Both servers show the tail of their record.
	p.runAll(ctx, p.checkOn)
	if err := p.compareServers(ctx); err != nil {
		p.reclaimSpace(ctx)
		return PushResult{Status: Unknown}, err
	}

	// Each server in turn gets its entry, and shows it in the read-back.
	p.yieldToLeader(ctx)
	p.commitInOrder(ctx)

	p.verifyOrWithdraw(ctx)
	result, err := p.getResult(ctx)
	p.cleanUp(ctx)
	return result, err
}

func (p *pairPush) beginOn(ctx context.Context, m *member) error { return p.attempts[m].Begin(ctx) }

func (p *pairPush) checkOn(ctx context.Context, m *member) (err error) {
	p.attempts[m].status, err = p.attempts[m].Check(ctx)
	return err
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
			p.attempts[peer].ExpectsNoContention = current.ForeignCommitCount == 0
		}
	}
}

// isEveryServerUsable reports whether the session has every server of the remote, and none has failed.
func (s *Session) isEveryServerUsable() bool {
	usable := s.listUsable()
	return len(usable) > 0 && len(usable) == usable[0].GetFormat().Count
}
