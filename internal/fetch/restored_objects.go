package fetch

import (
	"context"
	"maps"
	"slices"

	"github.com/cuvela/bkv/internal/mirror"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/remote"
)

// checkRestoredObjects calls DownloadRestored once in each epoch, since every repair starts one, and if a ref names a gap.
func checkRestoredObjects(ctx context.Context, session *mirror.Session, refs serverRefs) {
	losses := session.Local.Graph.GetLosses()
	if losses.IsEmpty() || !session.IsEveryServerUsable() {
		return
	}
	m := session.Members[0]
	epoch := m.GetSummary().Position.Epoch
	var heads []object.Hash
	for _, member := range session.Members {
		heads = append(heads, GetHeads(slices.Collect(maps.Values(refs[member])))...)
	}
	if m.State.RestoreCheckEpoch == epoch && !slices.ContainsFunc(heads, losses.IsGap) {
		return
	}
	if err := DownloadRestored(ctx, session, heads...); err != nil {
		m.Warnf("cannot look for restored copies of the accepted losses: %v", err)
		return
	}
	m.State.RestoreCheckEpoch = epoch
}

// DownloadRestored closes the gaps whose commits the servers have again. In a full clone, it also downloads the other objects
// of accepted losses that they have again. Those of heads that the graph has stay in it.
func DownloadRestored(ctx context.Context, session *mirror.Session, heads ...object.Hash) error {
	local, downloader := session.Local, NewQuietDownloader(session, session.Local.Store)
	entries, err := downloader.losses.ListEntries()
	if err != nil {
		return err
	}
	var gaps, incomplete []object.Hash
	for _, entry := range entries {
		switch {
		case entry.IsGap() && !entry.IsLocal:
			gaps = append(gaps, entry.Object)
		case entry.Object.IsZero() && entry.Ref == "" && local.Graph.Contains(entry.Commit):
			incomplete = append(incomplete, entry.Commit)
		}
	}
	if gaps, err = selectRestoredGaps(ctx, session, gaps, downloader); err != nil {
		return err
	}
	if !local.IsLazy {
		if err := downloader.Prefetch(ctx, downloader.losses.ListLostObjects()); err != nil && !remote.IsUnavailable(err) {
			return err
		}
		for _, commit := range incomplete { // a restored node or chunk list leads to further objects
			if err := DownloadRemaining(ctx, downloader, downloader.losses, commit); err != nil && !remote.IsUnavailable(err) {
				return err
			}
		}
	}
	if err := local.Store.Flush(); err != nil || len(gaps) == 0 {
		return err
	}
	indexed := slices.Clone(heads)
	for _, m := range session.Members {
		for _, ref := range m.State.Refs {
			indexed = append(indexed, ref.Head)
		}
	}
	indexed = slices.DeleteFunc(indexed, func(head object.Hash) bool { return !local.Graph.Contains(head) })
	if err := downloader.losses.CloseGaps(gaps); err != nil {
		return err
	}
	slices.SortFunc(indexed, object.Hash.Compare)
	return local.Graph.Add(ctx, indexed...) // other gaps make another index
}

// selectRestoredGaps returns those of gaps whose commits the servers have. It downloads the closure of each that the graph has.
func selectRestoredGaps(ctx context.Context, session *mirror.Session, gaps []object.Hash, downloader *Downloader,
) (restored []object.Hash, err error) {
	overlay := NewOverlay(nil) // a lazy clone may have such a commit without its history
	defer overlay.Close()
	if err := NewQuietDownloader(session, overlay).Prefetch(ctx, gaps); err != nil && !remote.IsUnavailable(err) {
		return nil, err
	}
	for _, gap := range gaps {
		if isRestored, _ := overlay.Has(gap); !isRestored { // an overlay without a base returns no error
			continue
		}
		if session.Local.Graph.Contains(gap) {
			err = downloader.getReader().DownloadClosures(ctx, getLocal(session), []object.Hash{gap})
		}
		if err == nil {
			restored = append(restored, gap)
		} else if !remote.IsUnavailable(err) {
			return nil, err
		}
		err = nil
	}
	return restored, nil
}
