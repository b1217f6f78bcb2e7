package download

import (
	"context"
	"errors"
	"io/fs"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/cuvela/bkv/internal/ancestry"
	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/replica"
	"github.com/cuvela/bkv/internal/slice"
	"github.com/cuvela/bkv/internal/sliceutil"
)

const (
	// AncestryDirectory has the files of a server's ancestry index.
	AncestryDirectory = "buckets/ancestry/"
	// ManifestName is that of the only one that is replaced.
	ManifestName    = "manifest"
	maxManifestSize = 4 << 20
	// ancestryLifetime is the time after which unused indexes, or the failure to use them, are forgotten.
	ancestryLifetime = time.Minute
)

var errIndexUnreachable = errors.New("the server of an ancestry index has failed")

// ancestryCache has the indexes that the queries of a Downloader share.
type ancestryCache struct {
	// slot guards the other fields. Its holder sends requests, so a wait for a mutex would stop a simulated clock.
	slot       *semaphore.Weighted
	createSlot sync.Once
	// pair is zero if the servers have no usable indexes.
	pair    ancestry.Pair
	expiry  time.Time
	isRetry bool
}

// ReadAncestryFile is an ancestry.ReadFunc for the index of m.
func ReadAncestryFile(ctx context.Context, m *replica.Member, name string, offset, length int64) (data []byte, err error) {
	if name == ManifestName {
		data, err = m.Client.ReadReplaceable(ctx, m.Files.GetPath(AncestryDirectory+name), 0, maxManifestSize)
	} else {
		data, err = m.Client.ReadImmutable(ctx, m.Files.GetPath(AncestryDirectory+name), offset, length)
	}
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	return data, err
}

// QueryAncestry implements graph.AncestryReader.
func (d *Downloader) QueryAncestry(ctx context.Context, query func(ancestry.Pair) error) (isAnswered bool) {
	var err error
	for pair := (ancestry.Pair{}); ; {
		if pair = d.getAncestry(ctx, pair, err); pair[0] == nil {
			return false
		} else if err = query(pair); err == nil {
			return true
		}
	}
}

// getAncestry returns the indexes, or zero. failed is a pair on which a query has ended with err. It is opened once more, since
// maintenance may have replaced a segment, or only one server may have failed. After that, only a corrupt index is dropped alone.
func (d *Downloader) getAncestry(ctx context.Context, failed ancestry.Pair, err error) ancestry.Pair {
	c, now := &d.ancestry, d.session.Config.Environment.Now()
	c.createSlot.Do(func() { c.slot = semaphore.NewWeighted(1) })
	_ = c.slot.Acquire(context.WithoutCancel(ctx), 1) // It cannot fail. A cancelled caller must still discard the pair.
	defer c.slot.Release(1)
	switch hasFailed := err != nil && c.pair == failed; {
	case hasFailed && (c.isRetry || !errors.Is(err, failure.ErrCorrupt) && !errors.Is(err, errIndexUnreachable)):
		if c.pair = failed.DropCorrupt(err); errors.Is(err, ancestry.ErrDisagreement) && !d.options.IsQuiet {
			d.session.Members[0].Files.Warnf("%v, so history is downloaded instead; delete %s on both", err, AncestryDirectory)
		}
	case hasFailed || !now.Before(c.expiry):
		c.pair, c.isRetry, c.expiry = d.openAncestry(ctx), hasFailed, now.Add(ancestryLifetime)
	case c.pair[0] != nil:
		c.expiry = now.Add(ancestryLifetime)
	}
	if ctx.Err() != nil { // That says nothing about the servers, but an Index keeps the error.
		c.pair, c.expiry = ancestry.Pair{}, time.Time{}
	}
	return c.pair
}

// openAncestry returns the indexes of those servers that answer and have one.
func (d *Downloader) openAncestry(ctx context.Context) (pair ancestry.Pair) {
	r, _, err := d.start(ctx)
	if err != nil {
		return pair
	}
	indexes := make([]*ancestry.Index, len(r.servers))
	_ = replica.RunParallel(ctx, sliceutil.ListIndexes(indexes), func(ctx context.Context, index int) error { // No call fails.
		s := r.servers[index]
		if s.hasFailed.Load() || s.member.Files.GetDirectory() == "" {
			return nil
		}
		readFile := func(ctx context.Context, name string, offset, length int64) (data []byte, _ error) {
			err := r.run(ctx, s, func(ctx context.Context) (err error) {
				data, err = ReadAncestryFile(ctx, s.member, name, offset, length)
				return err
			})
			if failed := r.getFailure(s); failed != nil {
				err = errors.Join(err, failed, errIndexUnreachable)
			}
			return data, err
		}
		manifest, err := readFile(ctx, ManifestName, 0, 0)
		if opened := ancestry.Open(manifest, readFile, d); err == nil && opened.GetCommitCount() > 0 {
			indexes[index] = opened
		}
		return nil
	})
	copy(pair[:], slices.DeleteFunc(indexes, func(opened *ancestry.Index) bool { return opened == nil }))
	return pair
}

// FetchSliceCommits stores the commits in the uploads of targets, and follows no other link.
func (d *Downloader) FetchSliceCommits(ctx context.Context, targets []Target) error {
	r, f, err := d.start(ctx)
	var walk Walk
	for walk.Add(targets...); err == nil && !walk.IsDone(); {
		var links []Target
		links, _, err = readCommits(ctx, r, walk.TakeRound(maxRoundCount), func(commits []slice.Record) error { return storeRecords(commits, d.Cache.WriteRecord) })
		f.addCommitLinks(links)
		walk.Add(slices.DeleteFunc(links, func(link Target) bool { return !link.IsPart() || link.Address.CommitLength == 0 })...)
	}
	return err
}
