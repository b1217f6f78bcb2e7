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
	// isChecked is set once checkOn has run.
	isChecked bool
	// peer is the other server's durable position, for the commit entry to note.
	peer lengthlog.Position
	// earlyCommitPeer, if not nil, selects an early commit that notes this position instead.
	earlyCommitPeer *lengthlog.Position
	// previousRefs holds, for each head, what the server had before this push moved it.
	previousRefs []remote.KnownRef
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
	movesOwnHeads := request.Mode == remote.PlainPush || request.Mode == remote.MergeablePush
	expectsEarlyCommit := movesOwnHeads && s.PermitsEarlyCommit(request.Heads)
	for _, m := range s.members {
		for _, head := range request.Tracked {
			m.Memory.SuggestRef(head.Name, head.Commit)
		}
		p.attempts[m] = &attempt{Push: m.NewPush(ctx, s.local, request.Heads, request.Mode)}
		p.attempts[m].Flags, p.attempts[m].ExpectsEarlyCommit = request.Flags, expectsEarlyCommit
		p.recordPreviousRefs(m)
		defer p.attempts[m].Abort()
	}
	result, err := p.run(ctx)
	if p.wasRefused && !result.WasRefused && len(s.listUsable()) > 0 {
		// The server that refused has since lost data, and the other one was never asked to commit.
		return s.pushToUsable(ctx, request)
	}
	return result, err
}

// run is the push. The round trips are those of a clone that pushes its own branch over SFTP. Other pushes have no
// early commit, and take one more; without pipelining, each append takes two.
func (p *pairPush) run(ctx context.Context) (PushResult, error) {
	// Round trip 1, on both servers: append the slice and check its sizes, take the lock, and read the format and the
	// checkpoint root.
	p.runRound(ctx, p.listUsable(), p.beginOn)
	p.planEarlyCommit()

	// Round trip 2: read the tail of both records. On the first server that is the read-back of the early commit,
	// whose entry expects the tokens of this clone's previous push.
	p.runRound(ctx, p.listUsable(), p.checkOn)
	if err := p.compareServers(ctx, p.runRound); err != nil {
		p.reclaimSpace(ctx)
		return PushResult{Status: Unknown}, err
	}

	// Round trip 3: append the entry on the second server, read it back, check the sizes and delete the lock.
	p.yieldToLeader(ctx)
	p.commitInOrder(ctx)

	// A saved push already has the replies that these steps need, unless something must be rolled back.
	p.verifyOrWithdraw(ctx)
	result, err := p.getResult(ctx)
	p.cleanUp(ctx)
	return result, err
}

func (p *pairPush) beginOn(ctx context.Context, m *member) error { return p.attempts[m].Begin(ctx) }

func (p *pairPush) checkOn(ctx context.Context, m *member) (err error) {
	current := p.attempts[m]
	if current.isChecked {
		return nil
	}
	current.isChecked = true
	if current.earlyCommitPeer != nil {
		current.status, err = current.CommitEarly(ctx, *current.earlyCommitPeer)
	} else {
		current.status, err = current.Check(ctx)
	}
	return err
}

func (p *pairPush) isRefused() bool {
	return slices.ContainsFunc(p.listUsable(), func(m *member) bool { return p.attempts[m].status == remote.Refused })
}

// commitInOrder commits on one server after the other, so that racing pushes are decided on the
// first. The uploads run at the same time.
func (p *pairPush) commitInOrder(ctx context.Context) {
	p.abortFailed()
	for _, m := range p.listUsable() {
		p.informPeer(m)
	}
	if p.isRefused() {
		return
	}
	for _, m := range p.members {
		p.recordPreviousRefs(m)
	}
	for _, m := range p.listUsable() {
		p.flagCatchUp(ctx, m)
	}
	order := slices.DeleteFunc(p.listUsable(), func(m *member) bool { return p.attempts[m].status != remote.Pending })
	p.runRound(ctx, order, func(ctx context.Context, m *member) error { return p.attempts[m].Proceed(ctx) })
	for _, m := range order {
		if m.getError() != nil || p.attempts[m].status != remote.Pending || p.isRefused() || p.withholdTag(m) {
			continue
		}
		current := p.attempts[m]
		p.flagSingleCopy(m)
		p.runRound(ctx, []*member{m}, func(ctx context.Context, _ *member) (err error) {
			current.status, err = current.Commit(ctx, current.peer)
			return err
		})
		if current.hasHeads() {
			p.informPeer(m)
		}
	}
}

// informPeer passes what the push has seen on m to its attempt on the other server.
func (p *pairPush) informPeer(m *member) {
	if peer := p.getPeer(m); peer != nil {
		p.attempts[peer].peer = m.Memory.Durable
		p.attempts[peer].ExpectsNoContention = p.attempts[m].status == remote.Saved && p.attempts[m].ForeignCommitCount == 0
	}
}

// isEveryServerUsable reports whether the session has every server of the remote, and none has failed.
func (s *Session) isEveryServerUsable() bool {
	usable := s.listUsable()
	return len(usable) > 0 && len(usable) == usable[0].GetFormat().Count
}
