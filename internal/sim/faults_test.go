package sim

import (
	"math"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/cuvela/bkv/internal/vfs"
)

// faultRates are the probabilities, for each request, of its own faults and of those that it triggers.
type faultRates struct {
	late, dropped, split, torn, unsynced, slowSync, lostReply, errorReply, zeroedReply float64
	kill, pause, clientPowerLoss, serverPowerLoss                                      float64
	fullDisk, hungDisk, partition, clockStep, derivedDamage                            float64
	// unsyncedCommit is the probability that a commit entry stays unsynced, and its author is killed.
	unsyncedCommit float64
	// failedSync fails an fsync, and unsyncedReplace interrupts a replace before the fsync of its directory.
	failedSync, unsyncedReplace float64
	// fileKill is the probability that a process is killed at one of its local file operations.
	fileKill float64
}

// drawRates enables a random subset of the faults, so that runs differ in which ones interact.
func (w *world) drawRates() (rates faultRates) {
	share := drawElement(w, 0.25, 0.5, 0.9)
	draw := func(maximum float64) float64 {
		if !w.drawBool(share) {
			return 0
		}
		return maximum * math.Pow(0.1, w.random.Float64())
	}
	return faultRates{
		late: draw(0.15), dropped: draw(0.1), split: draw(0.6), torn: draw(0.2), unsynced: draw(0.3), slowSync: draw(0.4),
		lostReply: draw(0.1), errorReply: draw(0.15), zeroedReply: draw(0.1),
		kill: draw(0.03), pause: draw(0.03), clientPowerLoss: draw(0.01), serverPowerLoss: draw(0.08),
		fullDisk: draw(0.01), partition: draw(0.02), clockStep: draw(0.02), derivedDamage: draw(0.05), fileKill: draw(0.5),
		unsyncedCommit: draw(1), hungDisk: draw(0.01),
	}
}

// partition is a fault of the link between a client and one server.
type partition struct {
	until time.Duration
	plan  delivery
	// isQueued delays the requests until the partition ends.
	isQueued bool
}

// drawDelivery decides what happens to r, and starts the faults that r triggers.
func (w *world) drawDelivery(r *request) (plan delivery) {
	w.triggerFaults(r)
	if link := r.process.client.partitions[r.server.index]; link.until > w.getElapsed() {
		if link.isQueued {
			link.plan.delay = link.until - w.getElapsed()
		}
		return link.plan
	}
	drawFault := func(name string, rate float64) bool {
		isDrawn := w.drawBool(rate)
		if isDrawn {
			w.countEvent("fault: " + name)
		}
		return isDrawn
	}
	drawLongDelay := func() time.Duration {
		return w.drawDuration(r.server.latency, drawElement(w, time.Second, 10*time.Second, 5*time.Minute))
	}
	rates := w.rates
	if r.server.isSerial { // each of these faults also affects the requests that follow
		rates.late, rates.dropped, rates.lostReply = rates.late/4, rates.dropped/4, rates.lostReply/4
	}
	if isCommitAppend(r) && drawFault("commit entry left unsynced", rates.unsyncedCommit/2) {
		w.scheduleEvent(r.server.latency, func() { w.killProcess(r.process) })
		if w.drawBool(0.7) {
			w.scheduleEvent(w.drawDuration(4*r.server.latency, 4*time.Second), func() { w.loseServerPower(r.server) })
		}
		return delivery{isUnsynced: true, isReplyLost: true}
	}
	if drawFault("late request", rates.late) {
		plan.delay = drawLongDelay()
	}
	plan.isDropped = drawFault("dropped request", rates.dropped)
	plan.isReplyLost = drawFault("lost reply", rates.lostReply)
	plan.isReplyError = drawFault("error reply after applying", rates.errorReply)
	if r.operation == operationAppend {
		if drawFault("split append", rates.split) {
			plan.pieceCount, plan.pieceGap = 2+w.random.IntN(3), drawLongDelay()
		}
		plan.isTorn = drawFault("torn append", rates.torn)
		plan.isUnsynced = drawFault("unsynced append", rates.unsynced)
		if drawFault("slow sync", rates.slowSync) {
			plan.syncDelay = drawLongDelay()
		}
		if r.isBulk && plan.pieceCount > 1 {
			rates.failedSync *= 20 // few appends have several handles
		}
		plan.failsSync = !r.isUnsynced && w.drawBool(rates.failedSync)
	}
	if r.operation == operationReplace {
		plan.isUnsynced = drawFault("unsynced replace", rates.unsyncedReplace)
	}
	// Two damaged replies for one file cannot be told from a damaged file, and the probe rightly refuses
	// a server for one.
	p := r.process
	mayBeZeroed := r.operation == operationRead && !p.zeroedPaths[r.path] && !strings.Contains(r.path, ".bkv-probe")
	if mayBeZeroed && drawFault("zeroed reply", rates.zeroedReply) {
		if plan.isReplyZeroed = true; p.zeroedPaths == nil {
			p.zeroedPaths = map[string]bool{}
		}
		p.zeroedPaths[r.path] = true
	}
	return plan
}

// triggerFaults starts faults shortly after r was sent, so that they fall on every step of the protocol.
func (w *world) triggerFaults(r *request) {
	if w.triggerBudget == 0 || w.rates == (faultRates{}) {
		return // before the closures below are allocated
	}
	p, s, rates := r.process, r.server, &w.rates
	trigger := func(rate float64, start func()) {
		if !r.isWrite() {
			rate /= 4 // most requests are reads, and most of those change no outcome
		}
		if w.triggerBudget > 0 && w.drawBool(rate) {
			w.triggerBudget--
			w.scheduleEvent(w.drawDuration(s.latency/8, 4*s.latency), start)
		}
	}
	trigger(rates.kill, func() { w.killProcess(p) })
	trigger(rates.pause, func() { w.pauseProcess(p, w.drawDuration(w.lockTimeout/2, 3*w.lockTimeout)) })
	trigger(rates.clientPowerLoss, func() { w.loseClientPower(p.client) })
	trigger(rates.serverPowerLoss, func() { w.loseServerPower(s) })
	trigger(rates.fullDisk, func() { w.fillDisk(s, w.random.IntN(2000), w.drawDuration(100*time.Millisecond, 20*time.Second)) })
	trigger(rates.hungDisk, func() { w.hangDisk(s, w.drawDuration(500*time.Millisecond, 30*time.Second)) })
	trigger(rates.partition, func() { w.startPartition(p.client, s, w.drawDuration(500*time.Millisecond, 15*time.Second)) })
	trigger(rates.clockStep, func() {
		w.countEvent("fault: server clock step")
		s.clockOffset = drawElement[time.Duration](w, -1, 1) * w.drawDuration(time.Second, maxClockOffset)
		s.clockSteps = append(s.clockSteps, clockStep{w.processCount, s.clockOffset})
	})
	trigger(rates.derivedDamage, func() { w.damageDerivedFiles(s) })
}

const maxClockOffset = 10 * time.Minute

// clockStep has set the offset of a server's clock after the start of the process with the number lastProcess.
type clockStep struct {
	lastProcess int
	offset      time.Duration
}

func (w *world) loseServerPower(s *server) {
	if w.isRecovering {
		return
	}
	s.losePower(w.random, w.drawDuration(time.Millisecond, 5*time.Second))
	w.checkSavedHeads()
}

// fillDisk leaves freeBytes on the disk of s, until space is added after duration.
func (w *world) fillDisk(s *server, freeBytes int, duration time.Duration) {
	w.tracef("FAULT server%d has %d bytes free for %s", s.index, freeBytes, duration)
	w.countEvent("fault: full disk")
	s.capacity = s.disk.getUsedBytes() + freeBytes
	w.scheduleEvent(duration, func() { s.capacity = math.MaxInt })
}

// hangDisk blocks the file operations of s for duration. Its connections stay open, and it accepts new ones.
func (w *world) hangDisk(s *server, duration time.Duration) {
	w.tracef("FAULT the disk of server%d hangs for %s", s.index, duration)
	w.countEvent("fault: hung disk")
	s.hungUntil = max(s.hungUntil, w.getElapsed()+duration)
}

func (w *world) startPartition(c *client, s *server, duration time.Duration) {
	w.tracef("FAULT %s is partitioned from server%d for %s", c.name, s.index, duration)
	w.countEvent("fault: partition")
	link := drawElement(w,
		partition{plan: delivery{isDropped: true, isReplyLost: true}},
		partition{plan: delivery{isReplyLost: true}},
		partition{isQueued: true},
		partition{plan: delivery{isRefused: true}})
	link.until = w.getElapsed() + duration
	c.partitions[s.index] = link
}

// damageDerivedFiles deletes, shortens or changes one derived file, or all of them.
func (w *world) damageDerivedFiles(s *server) {
	names := s.disk.listNonemptyFiles("buckets/")
	if len(names) == 0 {
		return
	}
	if w.drawBool(0.7) {
		names = []string{drawElement(w, names...)}
	}
	w.tracef("FAULT server%d has damage in %v", s.index, names)
	w.countEvent("fault: derived files damaged")
	for _, name := range names {
		f := s.disk[name]
		switch offset := w.random.IntN(len(f.data)); w.random.IntN(3) {
		case 0:
			delete(s.disk, name)
		case 1:
			f.data, f.durableLength = f.data[:offset], offset
		default:
			f.data[offset] ^= 1 << w.random.IntN(8)
		}
	}
}

// killAtFileOperation kills p at the given one of its local operations that change the disk.
func killAtFileOperation(p *process, operationNumber int) {
	var count atomic.Int64
	p.fileSystem.SetFaultHook(func(operation vfs.Operation, _ string) error {
		isWrite := slices.Contains([]vfs.Operation{vfs.OperationWrite, vfs.OperationSync, vfs.OperationRename, vfs.OperationSyncDirectory}, operation)
		if isWrite && count.Add(1) == int64(operationNumber) {
			p.terminate()
		}
		return nil
	})
}
