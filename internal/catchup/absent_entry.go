package catchup

import "github.com/cuvela/bkv/internal/loss"

// HasEntry reports whether a lists the loss of entry.
func (a *Absent) HasEntry(entry loss.Entry) bool {
	return a.has(lossKey{entry.Object, entry.Commit, entry.Ref, entry.IsGap()})
}
