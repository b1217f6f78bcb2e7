package fetch

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/lengthlog"
	"github.com/cuvela/bkv/internal/loss"
	"github.com/cuvela/bkv/internal/mirror"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/objectcache"
	"github.com/cuvela/bkv/internal/remote"
	"github.com/cuvela/bkv/internal/remote/download"
)

// minSplitCount is the number of objects from which a download uses both servers.
const minSplitCount = 256

// Downloader is an object.Reader that downloads into a cache what the cache lacks, from either
// server (I6a). It is safe for concurrent use, also concurrently with the session's operations.
type Downloader struct {
	session *mirror.Session
	cache   Cache
	sources []*source
	// losses are the accepted losses, which d reads whenever a download fails.
	losses *loss.Set
	// walkedHeads are the heads whose recent history a lazy fetch has read from one server.
	walkedHeads map[object.Hash]bool
	// preferred, if not nil, is asked first, so that an object that its slices have failed to supply is found corrupt there.
	preferred *mirror.Member
	// isQuiet suppresses the warnings of corruption, for a caller that reports it in another way.
	isQuiet bool
}

type source struct {
	*mirror.Member
	finder *download.Finder
	// hasFailed puts the server last until it serves a request again.
	hasFailed atomic.Bool
	// lossListSize is the size at which the accepted losses of the server were last read.
	lossListSize atomic.Int64
}

var _ object.Reader = (*Downloader)(nil)

// NewDownloader returns a Downloader. It performs no I/O.
func NewDownloader(session *mirror.Session, cache Cache) *Downloader {
	d := &Downloader{session: session, cache: cache, walkedHeads: map[object.Hash]bool{}}
	d.losses = cmp.Or(session.Local.Graph.GetLosses(), loss.NewSet())
	for _, m := range session.Members {
		next := &source{Member: m, finder: download.NewFinder(m.Server)}
		next.hasFailed.Store(m.GetError() != nil)
		d.sources = append(d.sources, next)
	}
	return d
}

// NewQuietDownloader returns a Downloader that does not warn of corruption.
func NewQuietDownloader(session *mirror.Session, cache Cache) *Downloader {
	d := NewDownloader(session, cache)
	d.isQuiet = true
	return d
}

// GetFinder returns the Finder through which d downloads from m.
func (d *Downloader) GetFinder(m *mirror.Member) *download.Finder {
	return d.sources[slices.Index(d.session.Members, m)].finder
}

// DownloadRecords passes a record of each of missing to the cache. It may be a delta.
func (d *Downloader) DownloadRecords(ctx context.Context, missing []object.Hash) error {
	order := d.sortSources(d.preferred)
	if len(missing) < minSplitCount || len(order) == 1 || order[1].hasFailed.Load() {
		return d.download(ctx, order, missing, nil)
	}
	// The split is by hash, so that only half of each server's index is read.
	var halves [2][]object.Hash
	for _, hash := range missing {
		halves[hash[0]>>7] = append(halves[hash[0]>>7], hash)
	}
	// An object without a copy must not cancel the other half, since callers take whatever is then absent for lost.
	var unavailableErrors [2]error
	group, ctx := errgroup.WithContext(ctx)
	for index, sources := range [][]*source{order, {order[1], order[0]}} {
		group.Go(func() error {
			err := d.download(ctx, sources, halves[index], nil)
			if remote.IsUnavailable(err) {
				unavailableErrors[index], err = err, nil
			}
			return err
		})
	}
	err := group.Wait()
	return cmp.Or(err, unavailableErrors[0], unavailableErrors[1])
}

// sortSources returns the sources with first, or else one that has not failed, in front.
func (d *Downloader) sortSources(first *mirror.Member) []*source {
	order := slices.Clone(d.sources)
	if last := order[len(order)-1]; last.Member == first || (first == nil && order[0].hasFailed.Load()) {
		slices.Reverse(order)
	}
	return order
}

// downloadHeads downloads the head commits of refs on m, which are usually in the refs' own slices.
func (d *Downloader) downloadHeads(ctx context.Context, m *mirror.Member, refs []lengthlog.Ref) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxParallelRefCount)
	for _, ref := range refs {
		group.Go(func() error {
			missing, err := ListAbsent(d.cache, []object.Hash{ref.Head})
			if err != nil || len(missing) == 0 {
				return err
			}
			return d.download(ctx, d.sortSources(m), missing, []lengthlog.Slice{ref.Slice})
		})
	}
	return group.Wait()
}

// download asks each source in turn for what is still missing. hints are slices on the first.
func (d *Downloader) download(
	ctx context.Context, order []*source, missing []object.Hash, hints []lengthlog.Slice,
) error {
	var requestErr, corruption error
	var responsive []*source
	startTime := time.Now()
	isAccepted := func() bool {
		_ = d.readLosses(ctx, responsive) // without them, the download fails as if none had been accepted
		responsive = nil
		return len(d.losses.SelectUnaccepted(missing)) == 0
	}
	var reports []corruptionReport
	defer func() { d.reportCorruption(reports, missing) }()
	for _, next := range order {
		// While the first server was silent, this one was tried too. Refusals of an earlier outage prove nothing.
		if errors.Is(requestErr, failure.ErrUnreachable) && next.Client.HasRefusedSince(startTime) {
			break
		}
		if next.GetError() != nil && len(responsive) > 0 && isAccepted() {
			break // the request would wait for a server that is down
		}
		var serverCorruption error
		err := d.session.RunMonitored(ctx, next.Member, func(ctx context.Context, _ *mirror.Member) (err error) {
			missing, serverCorruption, err = next.finder.Download(ctx, missing, hints, d.cache.WriteRecord)
			return err
		})
		if len(missing) == 0 && err == nil {
			next.hasFailed.Store(false)
			return nil
		}
		if next.hasFailed.Store(true); err != nil {
			requestErr = fmt.Errorf("%s: %w", next.URL, err)
		} else if serverCorruption != nil {
			corruption = fmt.Errorf("%s: %w; run `bkv repair`", next.URL, serverCorruption)
			if !d.isQuiet {
				reports = append(reports, corruptionReport{next, serverCorruption, slices.Clone(missing)})
			}
		}
		if err == nil {
			responsive = append(responsive, next)
		}
		hints = nil
	}
	if err := context.Cause(ctx); err != nil {
		return err
	}
	// A request can fail after another has supplied the last object.
	if len(missing) > 0 && isAccepted() {
		return objectcache.NewAcceptedLossError(missing[0])
	}
	// The server that did not answer may have an intact copy.
	if requestErr != nil {
		return fmt.Errorf("cannot download data that this clone does not hold: %w", requestErr)
	}
	if corruption != nil {
		return failure.Errorf(ErrNoIntactCopy, "%w", corruption)
	}
	return failure.Errorf(failure.ErrCorrupt, "%w on %s; run `bkv verify` on the remote",
		object.NewMissingError(d.losses.SelectUnaccepted(missing)[0]), order[0].URL)
}

// corruptionReport says that a server has not supplied hashes, and has a corrupt copy of some.
type corruptionReport struct {
	*source
	err    error
	hashes []object.Hash
}

// reportCorruption warns of reports and stores them, without those of missing whose loss has been accepted.
func (d *Downloader) reportCorruption(reports []corruptionReport, missing []object.Hash) {
	isAccepted := map[object.Hash]bool{}
	for _, hash := range missing {
		isAccepted[hash] = d.losses.IsAccepted(hash)
	}
	for _, report := range reports {
		if hashes := slices.DeleteFunc(report.hashes, func(hash object.Hash) bool { return isAccepted[hash] }); len(hashes) > 0 {
			report.Warnf("%v", report.err)
			d.session.AddCorruptObjects(report.Member, hashes)
		}
	}
}
