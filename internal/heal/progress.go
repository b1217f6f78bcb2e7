package heal

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/cuvela/bkv/internal/backend"
	"github.com/cuvela/bkv/internal/catchup"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/replica"
	"github.com/cuvela/bkv/internal/slice"
)

// copyProgress is the file with the backlog of a server, in moves. It is zero without one.
type copyProgress struct {
	MissedCount int64
	// StartCount is the largest MissedCount of this backlog, and StartTime and Time are when that and the last one were found.
	StartCount      int64
	StartTime, Time time.Time
}

const (
	copyFileName = "copy"
	// minReportedMoveCount is the backlog below which a file would cost more than the copy.
	minReportedMoveCount = 64
	// comparingPercent is the progress of a stale member that has been caught up, and whose files are being compared.
	comparingPercent = 99
)

// newProgressWriter returns the catchup.Copier.AfterWindow of one catch-up of m. A failed request only leaves an older estimate.
func newProgressWriter(session *replica.Session, m *replica.Member) func(context.Context, int64) {
	var progress copyProgress
	return func(ctx context.Context, missedCount int64) {
		if progress.StartCount == 0 {
			if missedCount == 0 {
				return
			} else if progress, _ = readDerivedFile[copyProgress](ctx, m, copyFileName); progress.StartCount == 0 && missedCount < minReportedMoveCount {
				return
			}
		}
		progress.MissedCount, progress.Time = missedCount, session.Config.Environment.Now()
		if missedCount == 0 {
			progress = copyProgress{}
		} else if missedCount > progress.StartCount {
			progress.StartCount, progress.StartTime = missedCount, progress.Time
		}
		_ = writeDerivedFile(ctx, m, copyFileName, progress)
	}
}

// ReadProgress returns how far the healing and the scrub of m have come. isBehind says whether m lacks a head, or is out of service.
func ReadProgress(ctx context.Context, m *replica.Member, isBehind bool) (result backend.RepairProgress, _ error) {
	scrub, err := readScrubProgress(ctx, m)
	result = backend.RepairProgress{ScrubbedPercent: scrub.Percent, LastScrubTime: cmp.Or(scrub.LastHashServerTime, scrub.LastHashEnd)}
	if err == nil && scrub.hasLosses() { // A late write of the file can follow the repair of those slices.
		var absent *catchup.Absent
		absent, err = catchup.ReadAbsent(ctx, m)
		countListed := func(addresses []slice.Address) int {
			return len(addresses) - len(slices.DeleteFunc(addresses, absent.HasSlice))
		}
		result.MissingCommitCount = max(scrub.LostCount-countListed(scrub.Lost), scrub.LastLostCount-countListed(scrub.LastLost))
	}
	if err != nil || !isBehind {
		result.ReplicatedPercent = 100
		return result, err
	}
	lost, err := readLostHeads(ctx, m)
	if result.MissingCommitCount += len(lost); err != nil {
		return result, err
	}
	progress, err := readDerivedFile[copyProgress](ctx, m, copyFileName)
	if copiedCount := progress.StartCount - progress.MissedCount; copiedCount > 0 {
		result.ReplicatedPercent = int(100 * copiedCount / progress.StartCount)
		result.RemainingSeconds = int64(progress.Time.Sub(progress.StartTime).Seconds() * float64(progress.MissedCount) / float64(copiedCount))
	} else if err == nil && progress.StartCount == 0 && isStale(m) {
		var position returnProgress
		if position, err = readDerivedFile[returnProgress](ctx, m, returnFileName); position.Epoch == m.GetMembership().Epoch && position.NextDirectory != "" {
			result.ReplicatedPercent = comparingPercent
		}
	}
	return result, err
}

// reportLostSlices adds a problem if the scrub of m has found data without an intact copy.
func (t *task) reportLostSlices(ctx context.Context, m *replica.Member) error {
	progress, err := readScrubProgress(ctx, m)
	if err != nil || len(progress.Lost) == 0 {
		return err
	}
	absent, err := catchup.ReadAbsent(ctx, m)
	for _, address := range slices.DeleteFunc(progress.Lost, absent.HasSlice) {
		t.addProblem(m, getDataPath(m, address), object.Hash{}, "%s has no intact copy; run `bkv repair` in a clone that has its commits", address)
	}
	return err
}
