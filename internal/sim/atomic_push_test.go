package sim

import (
	"sync/atomic"

	"github.com/cuvela/bkv"
)

// groupPrefix begins the names of the branches of a branchGroup.
const groupPrefix = "group/"

// branchGroup is two branches that every push selects together, so that no reader may see only one (promise 2).
type branchGroup struct {
	names [2]string
	// hasTwoCommits is set if the heads differ. After a loss, a clone may be able to restore only the first.
	hasTwoCommits bool
	// isCreated stays unset if the author was killed before it had created both branches.
	isCreated atomic.Bool
}

// pushBranchGroup creates a branchGroup at the current commit, or before and after a further one, and pushes it.
func (w *world) pushBranchGroup() step {
	prefix := groupPrefix + w.drawName()
	group := &branchGroup{names: [2]string{prefix + "-a", prefix + "-b"}, hasTwoCommits: w.drawBool(0.5)}
	w.history.groups = append(w.history.groups, group)
	commit := w.commitKeys(drawElement(w, 1, 9))
	return func(p *process, r *bkv.Repository) error {
		if _, err := r.CreateBranch(p.ctx, group.names[0], "HEAD"); err != nil {
			return err
		}
		if group.hasTwoCommits {
			if err := commit(p, r); err != nil {
				return err
			}
		}
		if _, err := r.CreateBranch(p.ctx, group.names[1], "HEAD"); err != nil {
			return err
		}
		group.isCreated.Store(true)
		return pushRefs(p, r, bkv.PushOptions{Branches: group.names[:]})
	}
}
