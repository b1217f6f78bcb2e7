package fetch

import (
	"bytes"
	"context"
	"fmt"
	"slices"

	"github.com/cuvela/bkv/internal/codec"
	"github.com/cuvela/bkv/internal/transfer/download"
)

// downloadRestored reads the accepted losses and looks for copies of them once for each snapshot, since a repair that adds or restores
// one writes a new snapshot, and whenever a ref names a gap. It does nothing on a remote that has never needed such a repair.
func (r *reading) downloadRestored(ctx context.Context) {
	losses := r.Config.Local.Graph.GetLosses()
	wasRepaired := r.GetSnapshot().CollectionCount > 0 || len(r.GetSnapshot().Losses) > 0
	if losses == nil || (!wasRepaired && losses.IsEmpty()) || !r.IsEveryServerUsable() {
		return
	}
	heads := r.listHeads(r.ListUsable(), r.refs.ListNames())
	// With the count, a clone whose list is corrupt or deleted reads it again.
	encodeState := func() []byte { return fmt.Append(nil, r.GetSnapshot().ID, " ", losses.CountEntries()) }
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
