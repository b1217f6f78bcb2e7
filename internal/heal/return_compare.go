package heal

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"math"
	"slices"
	"strings"
	"sync"

	"github.com/cuvela/bkv/internal/catchup"
	"github.com/cuvela/bkv/internal/codec"
	"github.com/cuvela/bkv/internal/packstore"
	"github.com/cuvela/bkv/internal/replica"
	"github.com/cuvela/bkv/internal/slice"
	"github.com/cuvela/bkv/internal/sliceutil"
)

// returnComparison is the position of completeFiles and rewriteRecentAppends.
type returnComparison struct {
	// NextDirectory is the first pack directory that has not been compared, and NextRecentDirectory that of rewriteRecentAppends.
	NextDirectory, NextRecentDirectory string
	// Digests has the bucket digest of each of the member's pack directories after its comparison.
	Digests map[string]codec.ID
	// Unreadable are slices of the listings that have no intact copy. Search is the walk that tells whether a move reaches one.
	Unreadable []slice.Address
	Search     hashPass

	// copyBatchSize, or 0, and pacer are those of the next copies of completeDirectories.
	copyBatchSize int64
	pacer         catchup.Pacer
}

const (
	// unreachedFileName has the slices of the other member that have no intact copy, and that no move on this one has reached.
	unreachedFileName = "unreached"
	maxUnreachedCount = 4096
	// The copies between two checks of a step's time limit double from minCopyBatchSize.
	minCopyBatchSize, maxCopyBatchSize = 4 << 20, 64 << 20
)

// completeFiles copies to m the slices that the listings show only on the other member, and hashes those that a loss may have
// touched. A member that this task has hashed needs neither.
func (t *task) completeFiles(ctx context.Context, m *replica.Member, progress *returnProgress) ([]brokenRef, error) {
	peer := getSource(m)
	if peer == nil || progress.isHashed {
		return nil, nil
	}
	names, err := peer.Files.GetPacks().ListDirectoryNames(ctx)
	if err != nil {
		return nil, catchup.WrapSourceError(err)
	}
	c, err := t.getCopier(ctx, m)
	earlier := maps.Clone(progress.Digests)
	if err == nil {
		err = t.forEachDirectoryBatch(ctx, m, names, progress, &progress.NextDirectory, func(batch []string, isExpired func() bool) error {
			for _, name := range batch {
				delete(earlier, name)
			}
			return t.completeDirectories(ctx, m, c, batch, progress, isExpired)
		})
	}
	if err == nil && len(earlier) > 0 {
		err = t.recheckDirectories(ctx, m, c, earlier, progress)
	}
	isLost := false
	if err == nil && len(progress.Unreadable) > 0 {
		isLost, err = t.reachesUnreadable(ctx, m, progress)
	}
	if err == nil && !isLost && progress.HadPacks && progress.HashReason == "" {
		replica.TracePhase(t.session, "hash newest")
		isLost, err = t.hashNewest(ctx, m, c, progress)
	}
	if err != nil || !isLost {
		return nil, err
	} else if progress.HashReason == "" {
		progress.HashReason = reasonLostSlice
		if err := progress.store(ctx, m); err != nil {
			return nil, err
		}
	}
	return t.hashMember(ctx, m)
}

// forEachDirectoryBatch passes the pack directories names, from *next on, to visit, and stores progress between the batches. The last
// batch stays, so every step that may end the return visits it.
func (t *task) forEachDirectoryBatch(ctx context.Context, m *replica.Member, names []string, progress *returnProgress, next *string,
	visit func(batch []string, isExpired func() bool) error,
) error {
	start, _ := slices.BinarySearch(names, *next)
	isExpired, batchSize := t.startReturnTimer(), t.getDirectoryBatchSize()
	if t.duration == 0 {
		batchSize *= 8 // The copies of each batch take about 15 round trips.
	}
	getBatchSize := t.newBatchSizer(batchSize)
	for remaining := names[start:]; len(remaining) > 0; {
		batch := remaining[:min(getBatchSize(), len(remaining))]
		remaining = remaining[len(batch):]
		if *next = batch[0]; batch[0] != names[start] {
			if err := progress.store(ctx, m); err != nil {
				return err
			} else if isExpired() {
				return catchup.ErrStopped
			}
		}
		if err := visit(batch, isExpired); errors.Is(err, catchup.ErrStopped) {
			return errors.Join(progress.store(ctx, m), err)
		} else if err != nil {
			return err
		}
	}
	return nil
}

// completeDirectories is completeFiles for the pack directories names. The copied files are its progress.
func (t *task) completeDirectories(ctx context.Context, m *replica.Member, c *catchup.Copier, names []string, progress *returnProgress, isExpired func() bool) error {
	result, err := t.compareDirectories(ctx, m, names, nil)
	initialBytes, listings := c.CopiedBytes.Load(), result.listings
	for missing := result.missing; err == nil && len(missing) > 0; {
		size := max(progress.copyBatchSize, minCopyBatchSize)
		if isExpired() && c.CopiedBytes.Load() > initialBytes {
			return catchup.ErrStopped
		} else if t.duration == 0 {
			size = math.MaxInt64 / 2
		}
		batch := takePacks(missing, size)
		if missing = missing[len(batch):]; len(missing) > 0 {
			progress.copyBatchSize = min(2*size, maxCopyBatchSize)
		}
		var unreadable []slice.Address
		unreadable, err = t.hashShortPacks(ctx, m, c, slices.Clone(batch), listings, &progress.returnHash)
		headers := make([]*slice.Header, len(batch))
		if err == nil {
			err = t.rewritePacedSlices(ctx, m, c, &progress.pacer, batch, headers)
		}
		if err == nil {
			progress.Unreadable = sliceutil.RemoveDuplicates(slices.Concat(progress.Unreadable, unreadable, selectUnreadable(batch, headers)))
		}
	}
	if err != nil || t.duration == 0 {
		return err
	}
	var changed []string
	for _, address := range result.missing {
		changed = append(changed, packstore.GetDirectoryName(address.Pack))
	}
	if result, err = listDirectories(ctx, m, slices.Compact(changed)); err != nil {
		return err
	} else if maps.Copy(listings, result.listings); progress.Digests == nil {
		progress.Digests = map[string]codec.ID{}
	}
	for name, directory := range listings {
		progress.Digests[name] = directory.ComputeDigest()
	}
	return nil
}

// recheckDirectories compares those of the pack directories of earlier steps again that no longer have their digest: m may have lost
// more since. A deleted file changes the time of its directory, so it begins with the latest. What its time limit leaves is the scrub's.
func (t *task) recheckDirectories(ctx context.Context, m *replica.Member, c *catchup.Copier, digests map[string]codec.ID, progress *returnProgress) error {
	byTime, err := m.Files.GetPacks().ListRecentDirectoryNames(ctx, math.MaxInt64)
	if err != nil {
		return err
	}
	ranks := map[string]int{} // A directory that has vanished has rank 0.
	for index, name := range byTime {
		ranks[name] = index + 1
	}
	maps.DeleteFunc(digests, func(name string, _ codec.ID) bool {
		return len(name) != 3 || strings.Trim(name, "0123456789abcdef") != ""
	}) // untrusted
	names := slices.SortedFunc(maps.Keys(digests), func(a, b string) int { return cmp.Or(ranks[a]-ranks[b], cmp.Compare(a, b)) })
	isExpired := t.startReturnTimer()
	for batch := range slices.Chunk(names, replica.MaxParallelCount) {
		result, err := listDirectories(ctx, m, batch)
		if err == nil {
			err = t.completeDirectories(ctx, m, c, slices.DeleteFunc(batch, func(name string) bool {
				return result.listings[name].ComputeDigest() == digests[name]
			}), progress, isExpired)
		}
		if err != nil || isExpired() {
			return err
		}
	}
	return nil
}

// takePacks returns the first of addresses, which are sorted by location: those of whole packs that have about size bytes.
func takePacks(addresses []slice.Address, size int64) []slice.Address {
	for index, address := range addresses {
		if index+1 < len(addresses) && addresses[index+1].Pack != address.Pack {
			if size -= address.GetEnd(); size <= 0 {
				return addresses[:index+1]
			}
		}
	}
	return addresses
}

// selectUnreadable returns those of addresses whose header is nil.
func selectUnreadable(addresses []slice.Address, headers []*slice.Header) (unreadable []slice.Address) {
	for index, header := range headers {
		if header == nil {
			unreadable = append(unreadable, addresses[index])
		}
	}
	return unreadable
}

// reachesUnreadable reports whether a move on m reaches one of progress.Unreadable, or another slice without a header. An upload that
// was never saved is no reason to hash the store, so it walks only the headers, and only once for each slice.
func (t *task) reachesUnreadable(ctx context.Context, m *replica.Member, progress *returnProgress) (bool, error) {
	unreached, err := readDerivedFile[[]slice.Address](ctx, m, unreachedFileName)
	if err != nil {
		return false, err
	}
	pass := scrubProgress{hashPass: progress.Search}
	pass.isUnreadable = map[slice.Address]bool{}
	for _, address := range progress.Unreadable {
		if !slices.Contains(unreached, address) {
			pass.isUnreadable[address] = true
		}
	}
	if len(pass.isUnreadable) == 0 {
		return false, nil
	} else if pass.HashStart.IsZero() || !pass.hasWellFormedAddresses() {
		isUnreadable := pass.isUnreadable
		pass.hashPass = newHashPass(t.session.Config.Environment.Now())
		pass.isUnreadable = isUnreadable
	}
	isExpired := t.startReturnTimer()
	if pass.LostCount == 0 {
		err = t.hashMoves(ctx, m, &pass, func() int64 { return math.MaxInt64 }, func(int64) (bool, error) {
			progress.Search = pass.hashPass
			return pass.LostCount == 0 && !isExpired(), progress.store(ctx, m)
		})
	}
	if err != nil || pass.LostCount > 0 {
		return err == nil, err
	} else if pass.IsHashing {
		return false, catchup.ErrStopped
	}
	if err := addUnreached(ctx, m, progress.Unreadable); err != nil {
		return false, err
	}
	progress.Unreadable, progress.Search = nil, hashPass{}
	return false, progress.store(ctx, m)
}

// addUnreached adds addresses to the file unreachedFileName of m.
func addUnreached(ctx context.Context, m *replica.Member, addresses []slice.Address) error {
	stored, err := readDerivedFile[[]slice.Address](ctx, m, unreachedFileName)
	next := sliceutil.RemoveDuplicates(slices.Concat(stored, addresses))
	if err != nil || len(next) == len(stored) {
		return err
	}
	return writeDerivedFile(ctx, m, unreachedFileName, next[max(len(next)-maxUnreachedCount, 0):])
}

// rewriteRecentAppends makes the bytes durable that a listing or a hash may have counted on m (I3). An append whose writer has given up
// lands without an fsync, and the loss may have removed the side file that replaced it. No append follows it in its pack, so this
// writes the last slice of each data file again that the kernel may not have written back yet.
func (t *task) rewriteRecentAppends(ctx context.Context, m *replica.Member, progress *returnProgress) error {
	packs := m.Files.GetPacks()
	names, err := packs.ListDirectoryNames(ctx)
	c, copierErr := t.getCopier(ctx, m)
	if err = errors.Join(err, copierErr); err != nil {
		return err
	}
	return t.forEachDirectoryBatch(ctx, m, names, progress, &progress.NextRecentDirectory, func(batch []string, isExpired func() bool) error {
		now, err := readServerTime(ctx, t.session, m)
		if err != nil {
			return err
		}
		var mutex sync.Mutex
		var addresses []slice.Address
		if err := replica.RunParallel(ctx, batch, func(ctx context.Context, name string) error {
			recent, err := packs.ListRecentAppends(ctx, name, now.Add(-replica.WritebackDelay))
			mutex.Lock()
			defer mutex.Unlock()
			addresses = append(addresses, recent...)
			return err
		}); err != nil {
			return err
		}
		slices.SortFunc(addresses, catchup.CompareLocations)
		c.ShouldStop = isExpired
		defer func() { c.ShouldStop = nil }()
		_, err = c.CopySlices(ctx, slices.DeleteFunc(addresses, c.Absent.HasSlice))
		return err
	})
}
