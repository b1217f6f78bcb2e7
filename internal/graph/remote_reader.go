package graph

import (
	"context"
	"math/bits"

	"github.com/cuvela/bkv/internal/object"
)

// maxSerialDownloadCount is the number of sequential downloads after which a query downloads history in bulk.
const maxSerialDownloadCount = 8

// RemoteReader is an object.Reader that downloads the commits that it lacks. A query learns of a parent only from its
// child, so without PrefetchHistory it would take one download for each generation.
type RemoteReader interface {
	object.Reader
	// NeedsDownload reports whether reading hash would download it.
	NeedsDownload(hash object.Hash) bool
	// PrefetchHistory downloads commits and their ancestors with a generation above minGeneration. It reports no
	// error, since the Read of a commit that it has missed does.
	PrefetchHistory(ctx context.Context, commits []object.Hash, minGeneration int64)
}

// historyPrefetcher counts the sequential downloads of one query.
type historyPrefetcher struct {
	downloadCount uint
	// minGeneration, if above 0, is the generation at which the query ends.
	minGeneration uint32
}

// prefetch precedes the read of commits, whose generations are at most generation. It calls PrefetchHistory at download
// maxSerialDownloadCount and each doubling of that. Without p.minGeneration, each call covers 8 times the generations.
func (p *historyPrefetcher) prefetch(ctx context.Context, reader object.Reader, commits []object.Hash, generation uint32) error {
	if remote, isRemote := reader.(RemoteReader); isRemote {
		var absent []object.Hash
		for _, hash := range commits {
			if remote.NeedsDownload(hash) {
				absent = append(absent, hash)
			}
		}
		if len(absent) > 0 && ctx.Value(localOnlyKey{}) != nil {
			return errNeedsDownload
		} else if len(absent) > 0 {
			if p.downloadCount++; p.downloadCount >= maxSerialDownloadCount && bits.OnesCount(p.downloadCount) == 1 {
				remote.PrefetchHistory(ctx, absent, p.getMinGeneration(generation))
			}
		}
	}
	if len(commits) < 2 { // Read loads one commit just as fast
		return nil
	}
	return reader.Prefetch(ctx, commits)
}

func (p *historyPrefetcher) getMinGeneration(generation uint32) int64 {
	if p.minGeneration > 0 {
		return int64(p.minGeneration)
	}
	count := int64(min(p.downloadCount, 1<<11))
	return max(int64(generation)-count*count*count, 0)
}
