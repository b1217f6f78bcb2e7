package repair

import (
	"context"
	"maps"

	"github.com/cuvela/bkv/internal/lengthlog"
)

// confirmCompleteBackup keeps the restore of r, which is in service, from counting as a gap if r has the heads of the other
// server, and that has lost no entry.
func (r *replica) confirmCompleteBackup(ctx context.Context) error {
	restoreTime, found, err := r.server.FindUnrecordedRestore(ctx)
	if !found {
		return err
	}
	for _, each := range []*replica{r, r.peer} { // the restore may have followed the last read
		if err := each.refresh(ctx); err != nil {
			return err
		}
	}
	hasSameHead := func(own, other lengthlog.Ref) bool { return own.Head == other.Head }
	if !maps.EqualFunc(r.tables.Refs, r.peer.tables.Refs, hasSameHead) {
		return nil
	}
	if mayHideLoss, err := r.peer.server.MayHideLostEntries(ctx); err != nil || mayHideLoss {
		return err
	}
	return r.server.MarkRestoreRecorded(ctx, restoreTime)
}
