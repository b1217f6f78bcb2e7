package sim

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/backend"
	"github.com/cuvela/bkv/internal/transport"
	"github.com/cuvela/bkv/internal/transport/dial"
	"github.com/cuvela/bkv/internal/vfs"
)

// repositoryDirectory is where each client's in-memory disk has its repository.
const repositoryDirectory = "/repository"

// client is a machine with one repository.
type client struct {
	name string
	// branch is the branch that only this client, and copies of its directory, commit to.
	branch           string
	disk             *vfs.Memory
	urls             []string
	isLazy, isCloned bool
	clockOffset      time.Duration
	// forbidsPartial turns RemoteOptions.AllowPartial off.
	forbidsPartial bool
	// repeatsOwnPush makes the next random command a push that can commit early.
	repeatsOwnPush bool
	// hasCorruptFile is set once a local file has been corrupted, and hasCorruptObjects while that may
	// make commands fail.
	hasCorruptFile, hasCorruptObjects bool
	// ownTags are the full names of the contested tags that the client may have created itself.
	ownTags []string
	// fetched are the heads of branches that a full clone has fetched.
	fetched []savedHead
	// savedHeads are the heads that its pushes have reported as saved, since its last power loss.
	savedHeads []savedHead
	// concurrentFetches are the fetches that were started beside another command.
	concurrentFetches []*process
	// unsavedPushes are the client's last processes, as far as each was a push that was refused or interrupted.
	unsavedPushes []*process
	// lastProcessBeforePowerLoss is the number of the last process that started before the last power loss.
	lastProcessBeforePowerLoss int
	// syncCount counts the syncs that have begun.
	syncCount atomic.Int64
	// hasFailed is set if the last command of the workload did.
	hasFailed bool
	// partitions holds, by server index, the fault of the link to that server.
	partitions [2]partition
}

func (w *world) addClient() *client {
	name := fmt.Sprintf("lab%d", len(w.clients))
	c := &client{name: name, branch: name, disk: vfs.NewMemory()}
	for _, s := range w.servers {
		c.urls = append(c.urls, s.url)
	}
	w.clients = append(w.clients, c)
	return c
}

// copyClient returns a new machine with a copy of original's repository directory.
func (w *world) copyClient(original *client) *client {
	w.countEvent("fault: copied repository")
	c := w.addClient()
	w.tracef("FAULT %s is a copy of %s", c.name, original.name)
	c.branch, c.disk, c.urls, c.isLazy, c.isCloned = original.branch, original.disk.Clone(), original.urls, original.isLazy, original.isCloned
	c.forbidsPartial = original.forbidsPartial
	c.hasCorruptFile, c.hasCorruptObjects = original.hasCorruptFile, original.hasCorruptObjects
	c.ownTags = slices.Clone(original.ownTags)
	return c
}

// process is one command on a client.
type process struct {
	world  *world
	client *client
	number int
	// startTime is the true time of its start.
	startTime time.Time
	// name is also the author of the process's commits and length record entries.
	name       string
	command    string
	ctx        context.Context
	cancel     context.CancelFunc
	fileSystem *vfs.Memory
	options    bkv.Options
	isKilled   atomic.Bool
	exited     chan struct{}
	// onExit, if not nil, is called by the scheduler after the process's checks have run.
	onExit func()

	// The fields that the scheduler owns.
	requestCount int
	pausedUntil  time.Duration
	zeroedPaths  map[string]bool
	// hasReadRecord is set, by server index, once a read of the length record has been answered.
	hasReadRecord [2]bool
	// missedStatCounts are, by server index, the stats without a result. Each may have been the reading of that server's clock.
	missedStatCounts [2]int
	// hasMetFault is set, by server index, once a request was held, delayed, cut or refused.
	hasMetFault [2]bool
	// entryPaths has the records to which the process has sent an entry.
	entryPaths map[string]bool
	// snapshotCount is that of the world when the process started.
	snapshotCount int
	// overlapsFetch is set if a concurrent fetch was running in the clone when the process started.
	overlapsFetch bool
	// mustAdmit makes a repair admit the servers, as an operator would who has replaced or restored one.
	mustAdmit bool
	// savedCount is the length of history.saved when the process started.
	savedCount int
	isFinished bool
	// lastProcessAtExit is the number of the last process that had started when this one finished.
	lastProcessAtExit int

	// The fields that the process owns until it exits.
	err    error
	status bkv.PushStatus
	mutex  sync.Mutex
	random *rand.ChaCha8
	// partialURL is the only server that the last read of heads has used, if that returned ErrPartial.
	partialURL      string
	leavesConflicts bool
	resolutionCount int
	// lostTags are the full names of the tags that acceptReusedTags has found.
	lostTags []string
	// checks are run by the scheduler when the process has exited.
	checks   []func()
	warnings []string
}

// startProcess runs main as a new process on c.
func (w *world) startProcess(c *client, command string, main func(*process) error) *process {
	w.processCount++
	p := &process{
		world: w, client: c, command: command, number: w.processCount, startTime: time.Now(), name: fmt.Sprintf("%s.%d", c.name, w.processCount),
		fileSystem: c.disk.NewProcess(), exited: make(chan struct{}), savedCount: len(w.history.saved), snapshotCount: w.snapshotCount,
		entryPaths:    map[string]bool{},
		overlapsFetch: slices.ContainsFunc(c.concurrentFetches, func(fetch *process) bool { return !fetch.isFinished }),
	}
	p.mustAdmit = slices.ContainsFunc(w.servers, func(s *server) bool {
		return s.auditor.needsAdmitOption() || (w.admitsEachRestore && s.hasLostData)
	})
	var seed [32]byte
	binary.LittleEndian.PutUint64(seed[:], w.random.Uint64())
	p.random = rand.NewChaCha8(seed)
	p.ctx, p.cancel = context.WithCancel(context.Background())
	p.options = p.newOptions()
	w.tracef("START %s %s (lazy: %t)", p.name, command, c.isLazy)
	w.processes, w.hasAcceptedLoss = append(w.processes, p), w.hasAcceptedLoss || strings.Contains(command, "--accept-loss")
	// The start is an event, so that the caller can still set up faults.
	started := make(chan struct{})
	w.scheduleEvent(0, func() { close(started) })
	go func() {
		defer w.wakeScheduler()
		defer close(p.exited)
		select {
		case <-started:
			p.err = main(p)
		case <-p.ctx.Done():
		}
	}()
	return p
}

func (p *process) newOptions() bkv.Options {
	w, sizes := p.world, p.world.sizes
	// The values are far below the default, and would have no deltas or reuse paths. Schedules with large parts send some whole,
	// and a third of them have the default.
	if sizes.ReadBack = 1; sizes.Part > 1000 && w.hasDefaultReadBack {
		sizes.ReadBack = 0
	} else if sizes.Part > 1000 {
		sizes.ReadBack = 600
	}
	options := bkv.Options{Author: p.name, GetTime: func() time.Time { return time.Now().Add(p.client.clockOffset) }}
	options.Remote.LockTimeout, options.Remote.RetryTimeout = w.lockTimeout, w.retryTimeout
	options.Remote.AllowPartial = !p.client.forbidsPartial
	options.Remote.OnWarning = func(message string) {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		p.warnings = append(p.warnings, message)
	}
	options.Remote.StartUpkeep = func(_, _ string, delay time.Duration) error {
		p.addCheck(func() {
			if !w.killsBackgroundSteps {
				w.scheduleEvent(delay.Truncate(time.Second), func() { w.startCommand(p.client, "upkeep", runUpkeepStep) })
			}
		})
		return nil
	}
	setUnexportedField(&options, "fileSystem", p.fileSystem)
	setUnexportedField(&options.Remote, "adjustEnvironment", func(environment *backend.Environment) {
		environment.Dial, environment.Random, environment.Sizes = p.dialServer, p, sizes
		environment.IsSerial = func(url string) bool { return w.getServer(url).isSerial }
		environment.GetProbe = func(url string) backend.Probe {
			if w.getServer(url).isSerial {
				return dial.Probe
			}
			return nil
		}
		environment.Now = options.GetTime
	})
	return options
}

// setUnexportedField sets an injection point that the public API does not offer.
func setUnexportedField(structPointer any, name string, value any) {
	field := reflect.ValueOf(structPointer).Elem().FieldByName(name)
	reflect.NewAt(field.Type(), field.Addr().UnsafePointer()).Elem().Set(reflect.ValueOf(value))
}

// Read implements io.Reader with the process's seeded random bytes.
func (p *process) Read(buffer []byte) (int, error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.random.Read(buffer)
}

func (p *process) dialServer(url string, onReceive func(int)) (transport.Transport, error) {
	c := &connection{process: p, server: p.world.getServer(url), onReceive: onReceive}
	if c.server.isSerial {
		return serialConnection{c}, nil
	}
	return c, nil
}

func (w *world) getServer(url string) *server {
	return w.servers[slices.IndexFunc(w.servers, func(s *server) bool { return s.url == url })]
}

// addCheck reports something that the process has seen or done. A killed process reports nothing.
func (p *process) addCheck(check func()) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if !p.isKilled.Load() {
		p.checks = append(p.checks, check)
	}
}

func (p *process) hasExited() bool {
	select {
	case <-p.exited:
		return true
	default:
		return false
	}
}

// terminate makes every further operation of p fail. Its requests in flight can still land.
func (p *process) terminate() {
	p.isKilled.Store(true)
	p.fileSystem.Kill()
	p.cancel()
}

func (w *world) killProcess(p *process) {
	if !p.isFinished {
		w.tracef("FAULT %s is killed", p.name)
		p.terminate()
	}
}

// pauseProcess withholds the requests and replies of p for duration.
func (w *world) pauseProcess(p *process, duration time.Duration) {
	w.tracef("FAULT %s is paused for %s", p.name, duration)
	w.countEvent("fault: process paused")
	p.pausedUntil = max(p.pausedUntil, w.getElapsed()+duration)
}

// loseClientPower kills the processes of c, and loses a random part of its unsynced writes.
func (w *world) loseClientPower(c *client) {
	w.tracef("FAULT %s loses power", c.name)
	w.countEvent("fault: client power loss")
	for _, p := range w.processes {
		if p.client == c {
			p.terminate()
		}
	}
	c.lastProcessBeforePowerLoss, c.savedHeads = w.processCount, nil
	c.disk = c.disk.Crash(rand.New(rand.NewPCG(w.random.Uint64(), 0)))
}

func (w *world) finishProcess(p *process) {
	p.isFinished, p.lastProcessAtExit = true, w.processCount
	p.cancel()
	if p.isKilled.Load() {
		p.err = errProcessKilled
		w.countEvent("fault: process killed")
	}
	w.tracef("EXIT %s %s failed=%t", p.name, p.status, p.err != nil)
	if w.traceOutput != nil && !p.isKilled.Load() && (p.err != nil || len(p.warnings) > 0) {
		fmt.Fprintf(w.traceOutput, "\terror: %v\n\twarnings: %q\n", p.err, p.warnings)
	}
	for _, check := range p.checks {
		check()
	}
	p.recordUnsavedPush()
	if !w.hasExpectedResult(p) {
		w.failf("unexpected error: %s: %v", p.name, p.err)
	}
	w.checkFailureCause(p)
	if p.onExit != nil {
		p.onExit()
	}
}

// hasExpectedResult reports whether the faults of the run can explain the error of p, if it has one.
func (w *world) hasExpectedResult(p *process) bool {
	err := p.err
	matches := func(class error) bool { return errors.Is(err, class) }
	if matches(bkv.ErrCorrupt) {
		return w.hasLostData() || w.hasHadFailedSync() || p.client.hasCorruptObjects
	}
	overlapsLoss := slices.ContainsFunc(w.servers, func(s *server) bool { return p.number <= s.lastProcessBeforeLoss })
	if overlapsLoss && (matches(transport.ErrRejected) || matches(fs.ErrNotExist)) && strings.Contains(err.Error(), "probe the storage") {
		return true // a restore has removed what the probe wrote
	}
	if matches(bkv.ErrExists) && strings.Contains(err.Error(), "another client is creating a store") {
		return p.mustAdmit // two operators have raced
	}
	if matches(transport.ErrSyncFailed) {
		return w.interceptSync != nil || w.hasHadFailedSync()
	}
	if matches(bkv.ErrConflict) {
		return p.leavesConflicts
	}
	return err == nil || slices.ContainsFunc([]error{errProcessKilled, bkv.ErrUnreachable, bkv.ErrPartial, bkv.ErrRefused, transport.ErrNoSpace}, matches)
}

func (w *world) hasLostData() bool {
	return slices.ContainsFunc(w.servers, func(s *server) bool { return s.hasLostData })
}

// isIdle reports whether no process runs on c.
func (w *world) isIdle(c *client) bool {
	return !slices.ContainsFunc(w.processes, func(p *process) bool { return p.client == c })
}

// waitForExit runs the world until p has exited, and returns p.
func (w *world) waitForExit(p *process) *process {
	w.runUntil(p.name+" to exit", func() bool { return p.isFinished })
	return p
}

// requireSuccess runs the world until p has exited, which must be without an error.
func (w *world) requireSuccess(p *process) *process {
	if w.waitForExit(p).err != nil {
		w.failf("liveness: %s failed: %v", p.name, p.err)
	}
	return p
}

// recordUnsavedPush updates client.unsavedPushes at the exit of p. Any other command may have saved their uploads.
func (p *process) recordUnsavedPush() {
	if p.status == bkv.PushUnknown || p.status == bkv.PushRefused {
		p.client.unsavedPushes = append(p.client.unsavedPushes, p)
	} else {
		p.client.unsavedPushes = nil
	}
}

// mustCheckUploadOf reports whether sender is p, or an earlier unsaved push that the clone's state still lists.
// That state is not synced.
func (p *process) mustCheckUploadOf(sender *process) bool {
	hasState := !p.client.hasCorruptFile && sender.number > p.client.lastProcessBeforePowerLoss
	return sender == p || (hasState && slices.Contains(p.client.unsavedPushes, sender))
}
