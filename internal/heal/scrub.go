package heal

import (
	"context"
	"encoding/json"
	"maps"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"github.com/docker/go-units"

	"github.com/cuvela/bkv/internal/catchup"
	"github.com/cuvela/bkv/internal/codec"
	"github.com/cuvela/bkv/internal/commitlog"
	"github.com/cuvela/bkv/internal/packstore"
	"github.com/cuvela/bkv/internal/replica"
	"github.com/cuvela/bkv/internal/slice"
	"github.com/cuvela/bkv/internal/sliceutil"
)

// ScrubLimitSetting names the setting of a remote with the bytes that each clone's bounded steps may read in a day for the scrub.
const ScrubLimitSetting = "scrub-bytes-per-day"

const (
	// defaultScrubLimit lets 600 clones hash two copies of 1.5 TB in 20 days.
	defaultScrubLimit = 256 << 20
	// A pass begins at the earliest so long after the previous one has begun.
	hashPassInterval    = 7 * 24 * time.Hour
	listingPassInterval = 24 * time.Hour
	maxTemporaryFileAge = time.Hour
	// listedFileSize and scrubbedMoveSize are about what one name of a listing, and one move with its links, cost to read.
	listedFileSize, scrubbedMoveSize = 129, 2 << 10

	scrubLease, scrubFileName, digestsFileName = "scrub", "scrub", "digests"
)

// scrubProgress is the file with the two passes over one server: one compares the listings, and the other hashes.
type scrubProgress struct {
	// Epoch starts both passes again after a return to service.
	Epoch codec.ID
	// NextDirectory is empty between two passes of the listings.
	ListingStart  time.Time
	NextDirectory string

	hashPass
	LastHashEnd time.Time
	// LastLostCount is the LostCount at LastHashEnd, which is reported until the next pass has ended.
	LastLostCount int

	// storedCounts are LostCount and LastLostCount as they were last read or written.
	storedCounts [2]int
}

// lostFileName is a copy of scrubProgress outside the derived files, so that their deletion hides no lost slice from the status.
const lostFileName = "../lost-slices"

// write stores p, and its copy if the number of lost slices has changed.
func (p *scrubProgress) write(ctx context.Context, m *replica.Member) error {
	if counts := [2]int{p.LostCount, p.LastLostCount}; counts != p.storedCounts {
		if err := writeDerivedFile(ctx, m, lostFileName, p); err != nil {
			return err
		}
		p.storedCounts = counts
	}
	return writeDerivedFile(ctx, m, scrubFileName, p)
}

func readScrubProgress(ctx context.Context, m *replica.Member) (scrubProgress, error) {
	progress, err := readDerivedFile[scrubProgress](ctx, m, scrubFileName)
	if err == nil && progress.Epoch.IsZero() {
		progress, err = readDerivedFile[scrubProgress](ctx, m, lostFileName)
	}
	isMalformed := slices.ContainsFunc(slices.Concat(progress.Pending, progress.Lost), func(address slice.Address) bool {
		decoded, isValid := slice.DecodeMarker(slice.EncodeMarker(address))
		return !isValid || decoded != address
	})
	if epoch := m.GetMembership().Epoch; progress.Epoch != epoch || isMalformed {
		progress = scrubProgress{Epoch: epoch}
	}
	progress.storedCounts = [2]int{progress.LostCount, progress.LastLostCount}
	return progress, err
}

// RecordLostSlices adds the slices for which the scrub of m has found no intact copy to the clone's evidence of corruption.
func RecordLostSlices(ctx context.Context, session *replica.Session, m *replica.Member) error {
	progress, err := readScrubProgress(ctx, m)
	session.UpdateCorruptions(sliceutil.Map(progress.Lost, func(address slice.Address) replica.Corruption {
		return replica.Corruption{URL: m.URL, Address: address}
	}), nil)
	return err
}

// scrubBudget is a clone's file with the bytes that it has read on Day.
type scrubBudget struct {
	Day       int64
	ByteCount int64

	limit int64
	spent atomic.Int64
}

func (t *task) readScrubBudget() *scrubBudget {
	budget, day := &scrubBudget{limit: defaultScrubLimit}, t.Config.Environment.Now().Unix()/(24*60*60)
	if files := t.Config.Files; files != nil {
		if data, err := files.ReadFile(t.getLocalFileName("scrub")); err != nil || json.Unmarshal(data, budget) != nil || budget.Day != day {
			budget.Day, budget.ByteCount = day, 0
		}
	}
	if limit, err := units.RAMInBytes(t.GetSnapshot().Settings[ScrubLimitSetting]); t.duration == 0 {
		budget.limit = math.MaxInt64
	} else if err == nil {
		budget.limit = limit
	}
	return budget
}

func (b *scrubBudget) getRemaining() int64 { return b.limit - b.ByteCount - b.spent.Load() }

func (t *task) writeScrubBudget(budget *scrubBudget) {
	if budget.ByteCount += budget.spent.Load(); budget.spent.Load() > 0 && t.Config.Files != nil && t.duration > 0 {
		encoded, _ := json.Marshal(budget)                                        // no field can fail
		_ = t.Config.Files.WriteFile(t.getLocalFileName("scrub"), encoded, false) // the clone then reads more today
	}
}

// scrub continues the passes over m that are due, within budget.
func (t *task) scrub(ctx context.Context, m *replica.Member, budget *scrubBudget) error {
	progress, err := readScrubProgress(ctx, m)
	if err != nil || budget.getRemaining() <= 0 {
		return err
	}
	now, isExpired := t.Config.Environment.Now(), t.startTimer()
	if progress.NextDirectory == "" && (t.runsEveryPass() || now.Sub(progress.ListingStart).Abs() >= listingPassInterval) {
		progress.ListingStart, progress.NextDirectory = now, "000"
	}
	if !progress.IsHashing && now.Sub(progress.HashStart).Abs() >= hashPassInterval {
		progress.hashPass = newHashPass(now)
		if err := checkWitnesses(ctx, m); err != nil {
			return err
		}
	} else if t.duration == 0 {
		progress.retryLost()
	}
	// Each batch is stored, as the step may yield to a transfer at any time.
	finishBatch := func(byteCount int64) (continues bool, _ error) {
		budget.spent.Add(byteCount)
		return !isExpired() && budget.getRemaining() > 0, progress.write(ctx, m)
	}
	continues, lastHashEnd := true, progress.LastHashEnd
	if progress.NextDirectory != "" {
		continues, err = t.compareListings(ctx, m, &progress, finishBatch)
	}
	if err == nil && continues && progress.IsHashing {
		lostCount := progress.LostCount
		if err = t.hashMoves(ctx, m, &progress, budget.getRemaining, finishBatch); progress.LostCount > lostCount {
			m.Warnf("%s has no intact copy; run `bkv repair` in a clone that has its commits", progress.Lost[0])
			t.UpdateCorruptions(sliceutil.Map(progress.Lost, func(address slice.Address) replica.Corruption {
				return replica.Corruption{URL: m.URL, Address: address}
			}), nil)
		}
	}
	if err == nil && t.duration == 0 && !progress.LastHashEnd.Equal(lastHashEnd) { // A bounded step cannot tell which slices no move reaches.
		err = t.settleUnreached(ctx, m)
	}
	t.hasMore.CompareAndSwap(false, err == nil && (progress.IsHashing || progress.NextDirectory != "") && budget.getRemaining() > 0)
	return err
}

type batchFinisher = func(byteCount int64) (continues bool, err error)

// compareListings copies to m what its short or missing files lack, removes old temporary files, and stores its bucket digests.
func (t *task) compareListings(ctx context.Context, m *replica.Member, progress *scrubProgress, finishBatch batchFinisher) (continues bool, _ error) {
	names, err := m.GetPacks().ListDirectoryNames(ctx)
	if err != nil {
		return false, err
	}
	digests, err := readDerivedFile[map[string]codec.ID](ctx, m, digestsFileName)
	if digests == nil {
		digests = map[string]codec.ID{}
	}
	var ownTime, peerTime time.Time
	if err == nil {
		ownTime, err = readServerTime(ctx, t.Session, m)
	}
	if err == nil {
		err = m.GetPacks().RemoveTemporaryFiles(ctx, replica.BucketDirectory, ownTime.Add(-maxTemporaryFileAge))
	}
	peer := m.GetPeer()
	hasPeer := peer != nil && peer.GetError() == nil
	if err == nil && hasPeer {
		peerTime, err = readServerTime(ctx, t.Session, peer)
		err = catchup.WrapSourceError(err)
	}
	start, _ := slices.BinarySearch(names, progress.NextDirectory)
	byteCount := int64(len(names)) * listedFileSize
	for batchSize := 8; err == nil; batchSize = min(2*batchSize, directoryBatchSize) {
		batch := names[start:min(start+batchSize, len(names))]
		var result comparison
		if hasPeer {
			result, _, err = t.copyRanges(ctx, m, batch, selectDamaged(peerTime, t.Config.Environment.LockTimeout))
		}
		if err == nil {
			err = replica.RunParallel(ctx, batch, func(ctx context.Context, name string) error {
				return m.GetPacks().RemoveTemporaryFiles(ctx, packstore.PackDirectory+"/"+name, ownTime.Add(-maxTemporaryFileAge))
			})
		}
		if err != nil {
			break
		}
		maps.Copy(digests, result.digests)
		if start, progress.NextDirectory = start+len(batch), ""; start < len(names) {
			progress.NextDirectory = names[start]
		}
		if continues, err = finishBatch(byteCount + int64(result.fileCount)*listedFileSize); err == nil && (!continues || start == len(names)) {
			return continues, writeDerivedFile(ctx, m, digestsFileName, digests)
		}
		byteCount = 0
	}
	return false, err
}

// checkWitnesses reports a loss unless m has the position of the newest recent witness of each ref, and each entry that the clone
// has cached as durable. A command checks only the last witness.
func checkWitnesses(ctx context.Context, m *replica.Member) error {
	if err := m.CheckCachedEntries(ctx); err != nil {
		return err
	}
	keeper := m
	if peer := getSource(m); peer != nil {
		keeper = peer
	}
	positions, err := keeper.ReadWitnessedPositions(ctx, m)
	if err != nil && keeper != m {
		return catchup.WrapSourceError(err)
	} else if err != nil {
		return err
	}
	return replica.RunParallel(ctx, sortRefs(positions), func(ctx context.Context, ref commitlog.RefID) error { return m.CheckPosition(ctx, ref, positions[ref]) })
}
