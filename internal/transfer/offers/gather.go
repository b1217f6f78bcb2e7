package offers

import (
	"context"
	"slices"
	"sync"

	"github.com/cuvela/bkv/internal/backend"
	"github.com/cuvela/bkv/internal/commitlog"
	"github.com/cuvela/bkv/internal/pack"
	"github.com/cuvela/bkv/internal/replica"
	"github.com/cuvela/bkv/internal/slice"
	"github.com/cuvela/bkv/internal/sliceutil"
	"github.com/cuvela/bkv/internal/transfer/download"
)

const (
	// maxSliceSize and maxTotalSize bound one call of downloadSmallSlices.
	maxSliceSize, maxTotalSize = 1 << 20, 8 << 20
	// minBulkCount is the number of offers from which the recent slices cost less than the lookups of a merge.
	minBulkCount = 16
	// maxLinkDepth reaches the offers of a large merge that two small ones have followed.
	maxLinkDepth = 4
	// maxExtensionCount bounds the polls with which a leader extends its batch.
	maxExtensionCount = 8
)

// gatherOffers downloads the offers, and reads the branch. In a crowd it adds to the batch the offers that arrive meanwhile, since a
// leader of their own would take several more round trips. It returns the offers whose commits the clone lacks.
func (l *leader) gatherOffers(ctx context.Context) (targets []download.Target, refs replica.Refs, err error) {
	var downloads sync.WaitGroup
	defer downloads.Wait()
	for pollCount, idleCount, hasRecentSlices := 0, 0, false; ; pollCount++ {
		// The head may have nodes of any offer that another leader has merged since the clone's fetch.
		var next []download.Target
		for _, o := range l.queue.offers {
			if isStored, _ := l.session.Config.Local.Store.Has(o.Head); !isStored && (o.receipt != nil || slices.Contains(l.batch, o)) {
				next = append(next, download.Target{Link: slice.Link{Address: o.Address, Commit: slice.Abbreviate(o.Head)}, Head: o.Head})
			}
		}
		if idleCount++; len(next) > len(targets) {
			idleCount = 0
		}
		targets = next
		downloads.Go(func() { l.downloadSmallSlices(ctx, next) })
		if len(l.batch) >= minBulkCount && !hasRecentSlices {
			hasRecentSlices = true
			downloads.Go(func() { l.downloadRecentSlices(ctx) })
		}
		if len(l.batch) < minCrowdCount || idleCount > 1 || pollCount == maxExtensionCount || l.getHost().GetError() != nil || l.sendItem(ctx, l.queue, nil) != nil {
			refs, err = l.fork.ReadRefs(ctx, backend.Patterns{l.name})
			return targets, refs, err
		}
		l.batch = l.selectBatch()
	}
}

// downloadRecentSlices follows the links from the last move, for up to maxTotalSize bytes. Those slices have the nodes that the offers
// replace. The object index may not cover them yet, and a search would then take several round trips for each level of the tree.
func (l *leader) downloadRecentSlices(ctx context.Context) {
	clone, remaining := l.session.Config.Local, int64(maxTotalSize)
	targets := sliceutil.Map(l.session.ListUsable(), func(m *replica.Member) download.Target {
		record := m.GetCachedRecord(commitlog.GetRefID(l.name))
		return download.NewTarget(record.Ref, record.GetMove())
	})
	for range maxLinkDepth {
		targets = slices.DeleteFunc(targets, func(t download.Target) bool {
			if t.Address.Length > min(remaining, maxSliceSize) || (!clone.IsLazy && clone.Graph.ContainsPrefix(t.Commit[:])) {
				return true
			}
			remaining -= t.Address.Length
			return false
		})
		count := len(targets)
		if targets = l.downloadSmallSlices(ctx, targets); count >= minBulkCount {
			return
		}
	}
}

// downloadSmallSlices stores all objects of the small ones of targets with one read of each, which saves their lookups. It returns their links.
func (l *leader) downloadSmallSlices(ctx context.Context, targets []download.Target) []download.Target {
	var extents []*download.Extent
	links := make([][]download.Target, len(targets))
	for index, target := range targets {
		if target.Address.IsZero() || target.Address.Length > min(maxSliceSize, maxTotalSize/int64(len(targets))) {
			continue
		} else if _, isRequested := l.isDownloaded.LoadOrStore(target.Address, true); isRequested {
			continue
		}
		extents = append(extents, &download.Extent{Address: target.Address, Length: target.Address.Length, Consume: func(data []byte) error {
			header, _, records, err := slice.Decode(target.Address, data)
			if err != nil {
				return err
			}
			links[index] = sliceutil.Map(header.Links, target.Follow)
			for entry := range pack.ScanRecords(records) {
				if !entry.Hash.IsZero() && err == nil {
					err = l.overlay.WriteRecord(entry.Hash, records[entry.Offset:][:entry.Length])
				}
			}
			return err
		}})
	}
	_ = download.NewReader(l.fork, l.fork.ListUsable()...).Read(ctx, extents)
	return slices.Concat(links...)
}
