package push

import (
	"context"
	"slices"
	"sync"

	"github.com/cuvela/bkv/internal/mirror"
	"github.com/cuvela/bkv/internal/remote"
)

// runRound is RunOn for a step before the push's last commit. If one server stalls while the other has nothing to do,
// that one gets its commit meanwhile. The stalled step continues, so the push can still be saved on both.
func (p *pairPush) runRound(
	ctx context.Context, members []*mirror.Member, step func(context.Context, *mirror.Member) error,
) {
	usable := p.ListUsable()
	if len(usable) < 2 || p.isRefused() {
		p.RunOn(ctx, members, step)
		return
	}
	var group sync.WaitGroup
	defer group.Wait()
	var stepContexts [2]context.Context // each ends when its server has no step in progress
	for index, m := range usable {
		var markIdle context.CancelFunc
		stepContexts[index], markIdle = context.WithCancel(ctx)
		group.Go(func() {
			defer markIdle()
			if slices.Contains(members, m) {
				p.RunOn(ctx, []*mirror.Member{m}, step)
			}
		})
	}
	idleIndex := 0
	select {
	case <-stepContexts[0].Done():
	case <-stepContexts[1].Done():
		idleIndex = 1
	}
	idle, busy, busyContext := usable[idleIndex], usable[1-idleIndex], stepContexts[1-idleIndex]
	if ctx.Err() != nil || idle.GetError() != nil || idle.MayBeOfOtherPair() || p.attempts[idle].status != serverPending {
		return
	}
	p.attempts[idle].waitForUpload(busyContext)
	if busy.Client.WaitUntilStalled(busyContext, idle.Client) == nil {
		p.RunOn(ctx, []*mirror.Member{idle}, p.commitAlone)
	}
}

// commitAlone commits on m as if the other server had failed. It uses nothing of the attempt on that server.
func (p *pairPush) commitAlone(ctx context.Context, m *mirror.Member) (err error) {
	current := p.attempts[m]
	if !current.isChecked {
		if err := p.checkOn(ctx, m); err != nil {
			return err
		}
		p.recordPreviousRefs(m)
	}
	needsPeer := (m.State.Format.Index > 0 || !p.hasComparedPair) && current.findNewTag() != "" // see withholdTag
	if current.status != serverPending || needsPeer || p.checkRefGroups(ctx, m) != nil {
		return nil
	}
	p.flagCatchUp(ctx, m)
	current.flags |= remote.FlagSingleCopy
	current.status, err = current.commit(ctx, current.peer)
	return err
}
