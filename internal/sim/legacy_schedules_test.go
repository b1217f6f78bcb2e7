package sim

import "testing"

// The seeds from each of these on run another kind of schedule, so that those below keep their workload.
const (
	firstFailedSyncSeed    = 1_000_000_000_000
	firstReportSeed        = 2_000_000_000_000
	firstRestoreReportSeed = 2_500_000_000_000
	firstLastCopySeed      = 3_000_000_000_000
	firstCorruptRecordSeed = 4_000_000_000_000
)

// listLegacySchedules returns the kinds of schedule of formats 1 and 2, by ascending first seed.
func listLegacySchedules() []scheduleKind {
	return []scheduleKind{
		{0, func(w *world) { runSchedule(w); w.countRecords() }, legacyCoverage, 400},
		{firstFailedSyncSeed, runFailedSyncSchedule, []string{
			"fault: failed fsync", "fault: failed fsync with a lost reply", "recovery: failed fsync without a loss", "recovery: entry copy read",
		}, 200},
		{firstReportSeed, runReportSchedule, reportCoverage, 200},
		{firstRestoreReportSeed, runRestoreReportSchedule, reportCoverage, 200},
		{firstLastCopySeed, runLegacyLastCopySchedule, []string{"fault: lost end of the record", "fault: objects lost on every server"}, 200},
		{firstCorruptRecordSeed, runCorruptRecordSchedule, []string{"fault: corrupt record on every server"}, 1},
	}
}

var legacyCoverage = []string{
	"entry: seal", "entry: commit voided", "entry: commit refused", "entry: commit of lengths only", "entry: commit offered for merging",
	"protocol: pack file rolled back", "protocol: checkpoint written", "protocol: index file written", "protocol: split heads fetched",
	"command: push (partial)", "command: push (unknown)", "command: clone (lazy: true)",
	"fault: unsynced bytes lost", "fault: interleaved append", "fault: derived files damaged", "fault: copied repository",
	"fault: old disk", "fault: empty disk", "fault: bit rot", "entry: repair finished",
	"fault: " + lossCopiedFiles, "fault: " + lossMissingPack, "fault: " + lossShortPack, "fault: repeated loss",
	"fault: restore under open connections", "fault: no server intact", "fault: local file corrupted",
	"fault: serial connection dead", "fault: client of the first release", "command: read (partial)",
	"fault: hung disk", "fault: file with an unsynced entry lost", "fault: lock change reverted",
	"fault: " + lossOldPacks, "command: push of equal size", "recovery: server destroyed after healing", "recovery: repair verified",
	"protocol: keepalive answered", "fault: push after an unnoticed restore", "recovery: push while a disk hangs",
	"reuse: renamed value omitted", "reuse: copied value omitted", "reuse: reverted value omitted",
	"format: delta record committed", "format: delta record of a delta committed",
	"format: columnar record committed", "format: plain record of a numeric value committed", "format: upgrade verified",
	"merge: conflict", "merge: by the rule for " + logKey, "recovery: healed by a new clone",
}

func TestFailedSyncSchedules(t *testing.T) {
	runSchedules(t, firstFailedSyncSeed, firstFailedSyncSeed+200)
}

// In these schedules a seal voids the repetition, so only the entry copy commits the slice.
func TestFailedSyncBeforeASeal(t *testing.T) {
	for _, seed := range []uint64{firstFailedSyncSeed + 611, firstFailedSyncSeed + 686} {
		runSchedules(t, seed, seed+1)
	}
}

func TestReportSchedules(t *testing.T) { runSchedules(t, firstReportSeed, firstReportSeed+200) }

func TestRestoreReportSchedules(t *testing.T) {
	runSchedules(t, firstRestoreReportSeed, firstRestoreReportSeed+30)
}

func TestLastCopySchedules(t *testing.T) { runSchedules(t, firstLastCopySeed, firstLastCopySeed+200) }

func TestCorruptRecordSchedules(t *testing.T) {
	runSchedules(t, firstCorruptRecordSeed, firstCorruptRecordSeed+100)
}

// In this schedule a server seems to have every saved commit, although its heads lack an object.
func TestAcceptedLossKeepsTheCommitsOfAServerThatSeemsIntact(t *testing.T) {
	const seed = firstLastCopySeed + 1_100_029
	runSchedules(t, seed, seed+1)
}
