package download

import (
	"cmp"
	"context"
	"slices"

	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/objectcache"
	"github.com/cuvela/bkv/internal/objectwalk"
	"github.com/cuvela/bkv/internal/sliceutil"
)

// DownloadRestored reads the accepted losses, and closes the gaps whose commits the servers have again. A full clone also gets the other objects of its accepted
// losses that they have again. d.Cache must be the clone's store, and d has no other use.
func (d *Downloader) DownloadRestored(ctx context.Context) error {
	local := d.session.Config.Local
	d.isRestoring = true
	r, _, err := d.start(ctx)
	if err != nil {
		return err
	} else if d.readLosses(ctx, r); d.Losses.IsEmpty() {
		return r.GetFailure()
	}
	ignoreLoss := func(err error) error {
		if failure.IsUnavailable(err) {
			return nil
		}
		return err
	}
	// A lazy clone may have the commit of a gap without its history, so only the servers decide.
	overlay := objectcache.NewOverlay(nil)
	defer overlay.Close()
	commits := d.Losses.ListIncompleteCommits()
	gaps := slices.DeleteFunc(slices.Clone(commits), func(commit object.Hash) bool { return !d.Losses.IsGap(commit) })
	if err := ignoreLoss(NewDownloader(d.session, overlay, d.options).Prefetch(ctx, gaps)); err != nil {
		return err
	}
	var restored []object.Hash
	for _, gap := range gaps {
		_, _, err := overlay.Read(ctx, gap)
		if err == nil && local.Graph.Contains(gap) {
			err = d.DownloadClosures(ctx, local, []object.Hash{gap})
		}
		if err == nil {
			restored = append(restored, gap)
		} else if !failure.IsUnavailable(err) {
			return err
		}
	}
	if !local.IsLazy {
		err = ignoreLoss(d.Prefetch(ctx, d.Losses.ListLostObjects()))
	}
	for _, commit := range commits { // A restored node or chunk list leads to further objects.
		if err == nil && !local.IsLazy && objectcache.HasClosure(local.Graph, commit) {
			err = ignoreLoss(objectwalk.DownloadRemaining(ctx, d, d.Losses, commit))
		}
	}
	if err = cmp.Or(err, local.Store.Flush()); err != nil || len(restored) == 0 {
		return err
	}
	// The graph's index is valid only for one set of gaps, so its heads are added again.
	heads := sliceutil.Map(append(ListSeenHeads(d.session.Members...), d.options.Heads...), func(head Target) object.Hash { return head.Head })
	heads = slices.DeleteFunc(heads, func(head object.Hash) bool { return !local.Graph.Contains(head) })
	if err := d.Losses.CloseGaps(restored); err != nil {
		return err
	}
	return local.Graph.Add(ctx, heads...)
}
