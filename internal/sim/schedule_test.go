package sim

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/lengthlog"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/remote"
)

// runSchedule is the script of a seeded run: a random workload under random faults, then recovery.
func runSchedule(w *world) {
	w.lockTimeout = drawElement(w, 500*time.Millisecond, time.Second, 2*time.Second)
	w.retryTimeout = 8 * time.Second
	w.sizes = remote.Sizes{
		Part:               drawElement(w, 300, 1000, 4000),
		Pack:               drawElement[int64](w, 2000, 1<<20, 1<<20),
		CheckpointInterval: drawElement[int64](w, 600, 1500, 5000),
		Reserve:            1000,
		EagerHistory:       drawElement[int64](w, 1, 2000, 0),
	}
	w.createRemote(1 + w.random.IntN(2))
	for _, s := range w.servers {
		s.latency, s.syncLatency = w.drawDuration(time.Millisecond, 100*time.Millisecond), w.drawDuration(time.Millisecond, 100*time.Millisecond)
		s.clockResolution = drawElement(w, 0, time.Second)
	}
	for range 2 + w.random.IntN(2) {
		c := w.addClient()
		c.isLazy, c.clockOffset = w.drawBool(0.3), drawElement[time.Duration](w, -1, 0, 1)*w.drawDuration(time.Second, 24*time.Hour)
		if c.urls = slices.Clone(c.urls); w.drawBool(0.3) {
			slices.Reverse(c.urls)
		}
	}
	if w.drawBool(0.5) {
		w.runCommand(w.clients[0], "first push", w.commitKeys(3), pushBranch)
	}

	if len(w.servers) == 2 && w.drawBool(0.25) {
		// The clients reach different servers, which splits the shared branch.
		for index, c := range w.clients {
			c.partitions[index%2] = partition{until: w.getElapsed() + w.drawDuration(time.Second, 10*time.Second), plan: delivery{isRefused: true}}
		}
	}

	w.rates, w.triggerBudget = w.drawRates(), 1+w.random.IntN(12)
	load := &workload{world: w, remainingCount: 4 + w.random.IntN(8), sharedRate: w.random.Float64(), maxDelay: drawElement(w, 50*time.Millisecond, 3*w.lockTimeout)}
	if w.drawBool(0.02) {
		load.remainingCount *= 4 // enough for merges of the object index, and for superseded checkpoints
	}
	if len(w.servers) == 2 && w.drawBool(0.35) {
		load.planDiskLoss()
	}
	for _, c := range w.clients {
		load.scheduleCommand(c)
	}
	w.runUntil("the workload to end", func() bool { return load.remainingCount == 0 && load.activeCount == 0 })

	w.rates = faultRates{}
	if first, last := w.servers[0], w.servers[len(w.servers)-1]; w.haveDiverged(first.getDurableHead(sharedRef), last.getDurableHead(sharedRef)) {
		w.countEvent("protocol: split pair left for the recovery")
	}
	w.checkRecovery()
	w.countRecords()
}

func (w *world) haveDiverged(first, second object.Hash) bool {
	return !first.IsZero() && !second.IsZero() && !w.history.containsCommit(first, second) && !w.history.containsCommit(second, first)
}

// createRemote adds serverCount servers, and initializes them as one remote.
func (w *world) createRemote(serverCount int) {
	var urls []string
	for range serverCount {
		urls = append(urls, w.addServer().url)
	}
	administrator := w.addClient()
	w.clients = nil
	w.requireSuccess(w.startProcess(administrator, "remote init", func(p *process) error { return bkv.InitRemote(p.ctx, urls, p.options.Remote) }))
}

// workload starts random commands, one at a time on each client.
type workload struct {
	*world
	remainingCount, activeCount int
	// sharedRate is the probability that a command works on the shared branch.
	sharedRate float64
	maxDelay   time.Duration
	// actions holds, by remainingCount, what happens soon after that command is scheduled.
	actions map[int]func()
}

func (l *workload) scheduleCommand(c *client) {
	if l.remainingCount == 0 {
		return
	}
	if action := l.actions[l.remainingCount]; action != nil {
		l.activeCount++
		l.scheduleEvent(l.drawDuration(time.Millisecond, time.Second), func() {
			action()
			l.activeCount--
		})
	}
	l.remainingCount, l.activeCount = l.remainingCount-1, l.activeCount+1
	l.scheduleEvent(l.drawDuration(time.Millisecond, l.maxDelay), func() {
		if c.isCloned && len(l.clients) < 4 && l.drawBool(0.08) {
			l.scheduleCommand(l.copyClient(c))
		}
		if c.isCloned && l.drawBool(0.05) {
			l.startCommand(c, "concurrent fetch", fetchEverything)
		}
		p := l.startRandomCommand(c)
		isFileKill := l.drawBool(l.rates.fileKill)
		if isFileKill {
			killAtFileOperation(p, 1+l.random.IntN(30))
		}
		p.onExit = func() {
			if isFileKill && p.isKilled.Load() && l.drawBool(0.5) {
				l.loseClientPower(c)
			}
			c.hasFailed, l.activeCount = p.err != nil, l.activeCount-1
			l.scheduleCommand(c)
		}
	})
}

func (l *workload) startRandomCommand(c *client) *process {
	branch := c.branch
	if l.drawBool(l.sharedRate) {
		branch = sharedBranch
	}
	start := func(name string, steps ...step) *process {
		return l.startCommand(c, name+" on "+branch, append([]step{switchTo(branch)}, steps...)...)
	}
	commit := l.commitKeys(drawElement(l.world, 1, 1, 1, 2, 3, 6, 20))
	switch choice := l.random.IntN(22); {
	case choice == 21 || (l.hasLostData() && l.drawBool(0.3)):
		return l.startCommand(c, "repair", repairRemote(l.drawBool(0.3)))
	case c.hasFailed && l.drawBool(0.4):
		return l.startCommand(c, "push again", drawElement(l.world, pushIfCommitted, syncBranch))
	case choice == 20:
		return l.startCommand(c, "verify", verifyRemote)
	case choice < 5:
		return start("commit, push", commit, pushBranch)
	case choice < 11:
		return start("commit, sync", commit, syncBranch)
	case choice < 12:
		return start("sync", syncBranch)
	case choice < 14:
		return start("commit, tag, push everything", commit, createTag, pushEverything)
	case choice < 16:
		return start("pull, commit, push", pullBranches(drawElement(l.world, "", "lab", sharedBranch)), commit, pushBranch)
	case choice < 18:
		return l.startCommand(c, "fetch, read", fetchEverything, readValues(7))
	case choice < 19:
		return l.startCommand(c, "list", listRemote)
	default:
		return l.startCommand(c, "maintain", runCompleteUpkeep)
	}
}

// checkRecovery requires that, without further faults and without a manual step, every commit gets
// saved and the servers become clean.
func (w *world) checkRecovery() {
	w.intercept = nil
	isIdle := w.drawBool(0.5)
	if isIdle {
		w.runUntilIdle() // otherwise late requests land during the recovery
	}
	w.runFor(time.Second)
	for _, s := range w.servers {
		s.capacity, s.downUntil = math.MaxInt, 0
	}
	for _, c := range w.clients {
		c.partitions = [2]partition{}
	}
	w.tracef("RECOVERY")
	w.isRecovering = true
	if w.hasLostData() {
		w.checkRepair(!isIdle)
	}
	for _, c := range w.clients {
		if c.isCloned {
			w.runCommand(c, "sync all branches", verifyClone, syncAllBranches)
		}
	}
	for _, head := range w.history.committed {
		w.requireHolders(head, w.countHolders(head), len(w.servers))
	}

	w.runUntilIdle()
	w.runFor(3 * maxClockOffset)
	reader := w.addClient()
	reader.isLazy = w.drawBool(0.5)
	stride := 1
	if reader.isLazy {
		stride = 5
	}
	w.runCommand(reader, "clone, read, push", readValues(stride), switchTo(reader.branch), w.commitKeys(1), pushBranch)
	w.runUntilIdle()
	for pushCount := 0; pushCount < maxSweepPushCount && slices.ContainsFunc(w.servers, awaitsSweep); pushCount++ {
		w.countEvent("command: push while a sweep is awaited")
		w.requireSuccess(w.startPush(reader, 1))
		w.runUntilIdle()
	}
	w.checkSavedHeads()
	for _, s := range w.servers {
		s.auditor.restartAudit()
		if leftover := findLeftover(s); leftover != "" {
			w.failf("liveness: server%d still has %s", s.index, leftover)
		}
		if s.auditor == nil {
			w.checkRepairedServer(s)
		}
	}
}

func syncAllBranches(p *process, r *bkv.Repository) error {
	branches, err := r.ListBranches()
	for _, branch := range branches {
		if err == nil {
			err = switchTo(branch.Name)(p, r)
		}
		if err == nil {
			err = syncBranch(p, r)
		}
	}
	return err
}

// Up to maxSweptPackCount packs, every lone push removes all uncommitted bytes. Beyond that, those
// without a lock wait for a random step of upkeep, which comes within maxSweepPushCount pushes.
const (
	maxSweptPackCount = 64
	maxSweepPushCount = 4000
)

func awaitsSweep(s *server) bool {
	return strings.Contains(findLeftover(s), "packs/") && len(newLogState().applyPrefix(s.disk.getData(lengthsPath)).tables.Packs) > maxSweptPackCount
}

// findLeftover describes a lock of s or else bytes beyond a committed length. It is empty if there are none.
func findLeftover(s *server) string {
	state := newLogState().applyPrefix(s.disk.getData(lengthsPath))
	for _, name := range s.disk.listPaths() {
		if strings.HasPrefix(name, "locks/") {
			return name
		}
		id, isPack := parsePackPath(name)
		if committed := getCommittedLength(state.tables.Packs[id], name); isPack && int64(len(s.disk[name].data)) > committed {
			return fmt.Sprintf("%d bytes in %s, of which %d are committed", len(s.disk[name].data), name, committed)
		}
	}
	return ""
}

// countRecords adds the entries of the servers' length records to the coverage.
func (w *world) countRecords() {
	kindNames := map[lengthlog.Kind]string{
		lengthlog.KindBarrier: "barrier", lengthlog.KindSeal: "seal", lengthlog.KindStale: "stale mark",
		lengthlog.KindPeerStale: "stale mark for the other server", lengthlog.KindRestored: "repair finished",
	}
	outcomeNames := map[lengthlog.Outcome]string{lengthlog.Voided: "voided", lengthlog.Refused: "refused", lengthlog.Accepted: "accepted"}
	for _, s := range w.servers {
		state := newLogState()
		for _, record := range state.extendTo(s.disk.getData(lengthsPath)) {
			name, outcome := kindNames[record.Kind], state.tables.Apply(&record)
			switch {
			case record.Kind != lengthlog.KindCommit:
			case len(record.Updates) == 0 && outcome == lengthlog.Accepted:
				name = "commit of lengths only"
			case record.Mergeable && outcome == lengthlog.Refused:
				name = "commit offered for merging"
			default:
				name = "commit " + outcomeNames[outcome]
			}
			if name != "" {
				w.countEvent("entry: " + name)
			}
		}
	}
}
