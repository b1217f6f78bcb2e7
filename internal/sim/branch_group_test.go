package sim

import (
	"github.com/cuvela/bkv"
)

// groupPrefix begins the names of the branches of pushBranchGroup.
const groupPrefix = "group/"

// pushBranchGroup creates two branches at the current commit, or before and after a further one, and pushes them together.
func (w *world) pushBranchGroup() step {
	prefix := groupPrefix + w.drawName()
	names, hasTwoCommits := []string{prefix + "-a", prefix + "-b"}, w.drawBool(0.5)
	commit := w.commitKeys(drawElement(w, 1, 9))
	return func(p *process, r *bkv.Repository) error {
		if _, err := r.CreateBranch(p.ctx, names[0], "HEAD"); err != nil {
			return err
		}
		if hasTwoCommits {
			if err := commit(p, r); err != nil {
				return err
			}
		}
		if _, err := r.CreateBranch(p.ctx, names[1], "HEAD"); err != nil {
			return err
		}
		return pushRefs(p, r, bkv.PushOptions{Branches: names})
	}
}
