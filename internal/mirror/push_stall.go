package mirror

import (
	"context"
	"slices"
	"sync"

	"github.com/cuvela/bkv/internal/remote"
)

// runRound is runOn for a step before the push's last commit. If one server stalls while the other has nothing to do,
// that one gets its commit meanwhile. The stalled step continues, so the push can still be saved on both.
func (p *pairPush) runRound(ctx context.Context, members []*member, step func(context.Context, *member) error) {
	usable := p.listUsable()
	if len(usable) < 2 {
		p.runOn(ctx, members, step)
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
				p.runOn(ctx, []*member{m}, step)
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
	if ctx.Err() != nil || idle.getError() != nil || p.attempts[idle].status != remote.Pending {
		return
	}
	p.attempts[idle].WaitForUpload(busyContext)
	if busy.Client.WaitUntilStalled(busyContext) == nil {
		p.runOn(ctx, []*member{idle}, p.commitAlone)
	}
}

// commitAlone commits on m as if the other server had failed. It uses nothing of the attempt on that server.
func (p *pairPush) commitAlone(ctx context.Context, m *member) (err error) {
	current := p.attempts[m]
	if !current.isChecked {
		if err := p.checkOn(ctx, m); err != nil {
			return err
		}
		p.recordPreviousRefs(m)
	}
	needsFirstServer := m.Memory.Format.Index > 0 && current.FindNewTag() != "" // see withholdTag
	if current.status != remote.Pending || needsFirstServer {
		return nil
	}
	p.flagCatchUp(ctx, m)
	current.Flags |= remote.FlagSingleCopy
	current.status, err = current.Commit(ctx, current.peer)
	return err
}
