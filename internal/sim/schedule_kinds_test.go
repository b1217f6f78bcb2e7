package sim

import (
	"flag"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cuvela/bkv"
)

// The first seeds of the schedules.
const (
	firstDefaultSeed       = 5_000_000_000_000
	firstFailedSyncSeed    = 6_000_000_000_000
	firstLossSeed          = 7_000_000_000_000
	firstReportSeed        = 8_000_000_000_000
	firstRestoreReportSeed = 8_500_000_000_000
	firstLastCopySeed      = 9_000_000_000_000
	firstCorruptRecordSeed = 9_500_000_000_000
)

// listScheduleKinds returns the kinds of schedule, by ascending first seed.
func listScheduleKinds() []scheduleKind {
	return []scheduleKind{
		{0, faultSelection{}.wrapScript(runSchedule), []string{
			"entry: void", "protocol: head marked", "protocol: mark released", "entry: repeat", "protocol: move copied", "protocol: pack file rolled back", "protocol: side or range file written",
			"protocol: index file written", "protocol: split heads fetched", "protocol: offer file appended", "protocol: unsaved upload collected",
			"command: push (partial)", "command: push (unknown)", "command: read (partial)", "command: clone (lazy: true)",
			"command: reflog", "command: date (checked)", "command: date (refused)",
			"fault: unsynced bytes lost", "fault: interleaved append", "fault: file with an unsynced entry lost", "fault: unsynced replace",
			"fault: zeroed reply", "fault: copied repository", "fault: serial connection dead", "fault: hung disk", "fault: derived files damaged",
			"format: delta record committed", "reuse: copied value omitted", "merge: conflict", "recovery: maintenance after an idle day",
		}, quickSeedCount},
		{firstFailedSyncSeed, faultSelection{failsSyncs: true}.wrapScript(runSchedule),
			[]string{"fault: failed fsync", "protocol: member flagged", "protocol: member returned to service"}, quickSeedCount},
		{firstLossSeed, faultSelection{losesData: true}.wrapScript(runSchedule), []string{
			"fault: announced restore", "fault: restore under open connections", "fault: no server intact", "fault: " + lossOldDisk,
			"fault: " + lossEmptyDisk, "fault: " + lossBitRot, "fault: " + lossCopiedFiles, "fault: " + lossOldPacks, "fault: " + lossShortPack,
			"recovery: healed by a new clone", "recovery: healed by maintenance alone", "recovery: server destroyed after healing",
		}, quickSeedCount},
		{firstReportSeed, faultSelection{losesData: true}.wrapScript(runReportSchedule), reportCoverage, quickSeedCount},
		{firstRestoreReportSeed, faultSelection{losesData: true}.wrapScript(runRestoreReportSchedule), restoreReportCoverage, quickSeedCount},
		{firstLastCopySeed, faultSelection{losesData: true}.wrapScript(runLastCopySchedule),
			[]string{"fault: lost end of the record", "fault: objects lost on every server"}, quickSeedCount},
		{firstCorruptRecordSeed, faultSelection{losesData: true}.wrapScript(runCorruptRecordSchedule), []string{"fault: corrupt record on every server"}, 1},
		{firstGCSeed, func(w *world) { faultSelection{losesData: w.drawBool(0.6)}.wrapScript(runGCSchedule)(w) }, gcCoverage, quickSeedCount},
		{firstClockSeed, faultSelection{}.wrapScript(runClockSchedule), clockCoverage, quickSeedCount},
		{firstLostPushSeed, faultSelection{}.wrapScript(runLostPushSchedule), lostPushCoverage, quickSeedCount},
	}
}

// quickSeedCount is the number of seeds from which a run must reach the required coverage of its kind.
const quickSeedCount = 100

func TestFailedSyncSchedules(t *testing.T) {
	runSchedules(t, firstFailedSyncSeed, firstFailedSyncSeed+200)
}

func TestLossSchedules(t *testing.T) {
	runSchedules(t, firstLossSeed, firstLossSeed+400)
}

func TestReportSchedules(t *testing.T) {
	runSchedules(t, firstReportSeed, firstReportSeed+200)
}

func TestRestoreReportSchedules(t *testing.T) {
	runSchedules(t, firstRestoreReportSeed, firstRestoreReportSeed+30)
}

func TestLastCopySchedules(t *testing.T) {
	runSchedules(t, firstLastCopySeed, firstLastCopySeed+200)
}

func TestCorruptRecordSchedules(t *testing.T) {
	runSchedules(t, firstCorruptRecordSeed, firstCorruptRecordSeed+100)
}

func TestReplayOfLosses(t *testing.T) {
	checkReplay(t, firstLossSeed, firstLossSeed+20)
}

var omittedFaultsFlag = flag.String("omit", "",
	"what the schedules omit, to find the cause of a failure: a list with commas of zeroed-reply, old-remote, thresholds, or fields of backend.Sizes")

func isOmittedByFlag(name string) bool {
	return slices.Contains(strings.Split(*omittedFaultsFlag, ","), name)
}

// faultSelection selects the faults that a schedule has beside those of single requests, processes and links.
type faultSelection struct{ failsSyncs, losesData bool }

// wrapScript returns script with the selected faults.
func (f faultSelection) wrapScript(script func(*world)) func(*world) {
	return func(w *world) {
		w.forbidsLosses, w.adjustWorkload = !f.losesData, f.adjustWorkload
		w.announcementRate = drawElement(w, 0, 0.5, 1)
		script(w)
	}
}

func (f faultSelection) adjustWorkload(load *workload) {
	w := load.world
	w.rates.unsyncedReplace = w.rates.unsynced
	if isOmittedByFlag("zeroed-reply") {
		w.rates.zeroedReply = 0
	}
	if f.failsSyncs {
		rates := w.rates
		w.rates = faultRates{}
		w.runCommand(w.clients[0], "clone for the repair")
		w.rates, w.rates.failedSync = rates, drawElement(w, 0.003, 0.01, 0.05)
	}
	collectionRate := drawElement(w, 0, 0, 0.15)
	// Syncs combine their commits through offers only if several meet on one branch.
	syncRate := drawElement(w, 0, 0, 0, 0.8)
	if syncRate > 0 {
		load.remainingCount, load.maxDelay = load.remainingCount+10, 50*time.Millisecond
	}
	if w.hasOnlyFullClones || (f.losesData && len(w.servers) == 2) {
		load.planLosses(w.hasOnlyFullClones)
	}
	load.startExtraCommand = func(c *client) *process {
		if w.drawBool(0.05) {
			return w.startCommand(c, "reflog, date", checkReflog, w.drawDateQuery())
		} else if w.drawBool(collectionRate) {
			if w.processCount%2 == 0 {
				return w.startCommand(c, unretainedCollection, collectUnretainedGarbage)
			}
			return w.startCommand(c, "remote gc", collectGarbage)
		} else if w.drawBool(syncRate) {
			steps := []step{leaveConflicts, switchTo(sharedBranch), load.drawCommit(c), syncBranch}
			return w.startCommand(c, "commit, sync on "+sharedBranch, steps[w.random.IntN(2):]...)
		}
		return nil
	}
}

func collectGarbage(p *process, r *bkv.Repository) error {
	freedBytes, err := r.CollectRemoteGarbage(p.ctx, bkv.RemoteGCOptions{IncludeRetained: true})
	if freedBytes > 0 {
		p.addCheck(func() { p.world.countEvent("protocol: unsaved upload collected") })
	}
	return err
}
