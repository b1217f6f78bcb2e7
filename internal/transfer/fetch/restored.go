package fetch

import (
	"bytes"
	"context"
	"fmt"
	"slices"

	"github.com/cuvela/bkv/internal/codec"
	"github.com/cuvela/bkv/internal/loss"
	"github.com/cuvela/bkv/internal/transfer/download"
)

// downloadRestored reads the accepted losses and looks for copies of them once for each snapshot, since a repair that adds or restores
// one writes a new snapshot. It also does whenever a ref names a gap, or a push has brought a lost object.
// It does nothing on a remote that has never needed such a repair.
func (r *reading) downloadRestored(ctx context.Context) {
	losses := r.Config.Local.Graph.GetLosses()
	wasRepaired := r.GetSnapshot().CollectionCount > 0 || len(r.GetSnapshot().Losses) > 0
	if losses == nil || (!wasRepaired && losses.IsEmpty()) || !r.IsEveryServerUsable() {
		return
	}
	heads := r.listHeads(r.ListUsable(), r.refs.ListNames())
	// With the count, a clone whose list is corrupt or deleted reads it again.
	encodeState := func() []byte {
		return fmt.Append(nil, r.GetSnapshot().ID, " ", losses.CountEntries(), " ", r.countRestoredObjects(losses))
	}
	fileName := fmt.Sprint("checked-losses-", codec.ComputeDigest([]byte(r.Config.Name)))
	if checked, _ := r.Config.Files.ReadFile(fileName); bytes.Equal(checked, encodeState()) && !slices.ContainsFunc(getHashes(heads), losses.IsGap) {
		return
	}
	if err := download.NewDownloader(r.Session, r.Config.Local.Store, download.Options{Heads: heads, IsQuiet: true}).DownloadRestored(ctx); err != nil {
		r.Members[0].Files.Warnf("cannot look for restored copies of the accepted losses: %v", err)
	} else {
		_ = r.Config.Files.WriteFile(fileName, encodeState(), false) // The next fetch then looks again.
	}
}

// countRestoredObjects returns the number of accepted losses that a full clone has. Each may be a node whose children it lacks.
func (r *reading) countRestoredObjects(losses *loss.Set) (count int) {
	if r.Config.Local.IsLazy {
		return 0
	}
	for _, hash := range losses.ListLostObjects() {
		if isStored, _ := r.Config.Local.Store.Has(hash); isStored {
			count++
		}
	}
	return count
}
