package sim

import (
	"bufio"
	"cmp"
	"container/heap"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"io"
	"math"
	"math/rand/v2"
	"runtime"
	"runtime/pprof"
	"slices"
	"sync"
	"testing"
	"testing/cryptotest"
	"testing/synctest"
	"time"

	"github.com/cuvela/bkv/internal/backend"
)

// maxWaitTime is the simulated time after which a condition that runUntil awaits counts as never met.
const maxWaitTime = time.Hour

// maxRequestCount is the number of requests after which a process counts as one that never ends.
const maxRequestCount = 150_000

// world is one run. Its fields belong to the goroutine that calls runUntil, which handles one event
// at a time while every simulated process is blocked. Processes only add to the inbox.
type world struct {
	// killsBackgroundSteps keeps maintenance from repairing what a directed test examines.
	killsBackgroundSteps bool

	seed      uint64
	random    *rand.Rand
	startTime time.Time
	events    eventQueue
	timer     *time.Timer

	servers   []*server
	clients   []*client
	processes []*process // those that are running
	history   *history

	lockTimeout, retryTimeout time.Duration
	sizes                     backend.Sizes
	// lacksMarkFeature makes the remote of a schedule one that release 0.5 has created.
	lacksMarkFeature bool
	// hasDefaultReadBack selects the default of Sizes.ReadBack for a schedule with large parts.
	hasDefaultReadBack bool
	// intercept, if not nil, sees each request first, and returns true to take over its delivery.
	intercept func(*request) bool
	// interceptSync, if not nil, sees each append before its fsync, and returns true if it has sent the reply.
	interceptSync func(*request) bool
	// rates are the probabilities of the faults of single requests.
	rates faultRates
	// triggerBudget is the number of faults that requests can still trigger.
	triggerBudget int
	// numericRate is the probability that a new value is one that the columnar codec encodes.
	numericRate float64
	// revisionRate is the probability that a commit revises a value, which gives it a delta.
	revisionRate float64
	// hasOnlyFullClones is set if every server may lose data, so that the clones must have all objects.
	hasOnlyFullClones bool
	// tagRate is the probability that a command pushes a tag whose name other clients use too.
	tagRate float64
	// forbidsLosses keeps a schedule from changing a disk.
	forbidsLosses bool
	// admitsEachRestore makes each repair after a loss an admission, as the manual asks of an operator who knows of it.
	admitsEachRestore bool
	// announcementRate is the probability that a restore gives the store directory a new name.
	announcementRate float64
	// adjustWorkload, if not nil, plans the losses of each workload, and may add faults and commands.
	adjustWorkload func(*workload)
	// hasAcceptedLoss is set once a repair with --accept-loss has started.
	hasAcceptedLoss bool
	// isRecovering is set once no further fault may start.
	isRecovering bool

	// snapshotCount counts the snapshots that the servers have accepted.
	snapshotCount int

	processCount int
	coverage     map[string]int
	hashInput    *bufio.Writer // writes to the hash of the trace
	traceOutput  io.Writer

	inboxMutex sync.Mutex
	requests   []*request
	wakeup     chan struct{}
}

// outcome is the result of one run.
type outcome struct {
	Seed uint64
	// Violation is empty if every check passed.
	Violation string
	TraceHash uint32
	Coverage  map[string]int
}

// violation is the panic value that ends a run.
type violation string

// runWorld runs script in a new world. traceOutput, if not nil, receives every event.
func runWorld(t *testing.T, seed uint64, traceOutput io.Writer, script func(*world)) (result outcome) {
	synctest.Test(t, func(t *testing.T) {
		cryptotest.SetGlobalRandom(t, seed) // the probe draws its file names from crypto/rand
		if seedRuntime != nil {
			seedRuntime(seed)
		}
		traceHash := crc32.NewIEEE()
		w := &world{
			seed: seed, random: rand.New(rand.NewPCG(seed, 0)), startTime: time.Now(), timer: time.NewTimer(time.Hour),
			history: newHistory(), lockTimeout: 3 * time.Second, sizes: backend.Sizes{Reserve: 2000},
			coverage: map[string]int{}, hashInput: bufio.NewWriter(traceHash), traceOutput: traceOutput, wakeup: make(chan struct{}, 1),
		}
		defer func() {
			recovered := recover()
			message, isViolation := recovered.(violation)
			if recovered != nil && !isViolation {
				panic(recovered)
			}
			_ = w.hashInput.Flush() // a write to a hash cannot fail
			result = outcome{Seed: seed, Violation: string(message), TraceHash: traceHash.Sum32(), Coverage: w.coverage}
			for _, p := range w.processes {
				p.terminate()
				<-p.exited
			}
		}()
		script(w)
	})
	runtime.GC() // TestMain turns automatic collection off
	return result
}

// failf ends the run with a violation.
func (w *world) failf(format string, args ...any) {
	w.tracef("VIOLATION "+format, args...)
	panic(violation(fmt.Sprintf(format, args...)))
}

// tracef adds an event to the trace. The hash covers its time and format, and the caller adds the rest.
func (w *world) tracef(format string, args ...any) {
	w.addToHash(append(binary.AppendVarint(w.hashInput.AvailableBuffer(), int64(w.getElapsed())), format...))
	if w.traceOutput != nil {
		fmt.Fprintf(w.traceOutput, "%11.6f %s\n", w.getElapsed().Seconds(), fmt.Sprintf(format, args...))
	}
}

// printTrace adds a remark to the printed trace, and not to its hash.
func (w *world) printTrace(format string, args ...any) {
	if w.traceOutput != nil {
		fmt.Fprintf(w.traceOutput, "%11.6f     %s\n", w.getElapsed().Seconds(), fmt.Sprintf(format, args...))
	}
}

func (w *world) addToHash(data []byte) {
	_, _ = w.hashInput.Write(data) // a write to a hash cannot fail
}

// countEvent records that something happened which the coverage report lists.
func (w *world) countEvent(name string) { w.coverage[name]++ }

func (w *world) getElapsed() time.Duration { return time.Since(w.startTime) }

func (w *world) drawBool(probability float64) bool {
	return probability > 0 && w.random.Float64() < probability
}

// drawDuration returns a duration in [low, high) whose logarithm is uniform.
func (w *world) drawDuration(low, high time.Duration) time.Duration {
	return time.Duration(float64(low) * math.Pow(float64(high)/float64(low), w.random.Float64()))
}

func drawElement[T any](w *world, elements ...T) T { return elements[w.random.IntN(len(elements))] }

type event struct {
	time     time.Duration
	sequence int
	run      func()
}

// eventQueue is a heap of events by time, then by the order in which they were scheduled.
type eventQueue struct {
	events         []event
	scheduledCount int
}

func (q *eventQueue) Len() int      { return len(q.events) }
func (q *eventQueue) Swap(i, j int) { q.events[i], q.events[j] = q.events[j], q.events[i] }
func (q *eventQueue) Push(item any) { q.events = append(q.events, item.(event)) }

func (q *eventQueue) Less(i, j int) bool {
	return cmp.Or(cmp.Compare(q.events[i].time, q.events[j].time), q.events[i].sequence-q.events[j].sequence) < 0
}

func (q *eventQueue) Pop() any {
	last := q.events[len(q.events)-1]
	q.events = q.events[:len(q.events)-1]
	return last
}

// scheduleEvent makes runUntil call run after delay.
func (w *world) scheduleEvent(delay time.Duration, run func()) {
	w.events.scheduledCount++
	heap.Push(&w.events, event{time: w.getElapsed() + max(delay, 0), sequence: w.events.scheduledCount, run: run})
}

// wakeScheduler tells runUntil that a process has sent a request or has exited.
func (w *world) wakeScheduler() {
	select {
	case w.wakeup <- struct{}{}:
	default:
	}
}

// runUntil handles events until isDone returns true. description names what it waits for.
func (w *world) runUntil(description string, isDone func() bool) {
	deadline := w.getElapsed() + maxWaitTime
	for {
		synctest.Wait()
		if w.drainInbox() {
			continue
		}
		if isDone() {
			return
		}
		next := deadline
		if w.events.Len() > 0 {
			next = min(next, w.events.events[0].time)
		}
		switch now := w.getElapsed(); {
		case now >= deadline:
			if w.traceOutput != nil {
				_ = pprof.Lookup("goroutine").WriteTo(w.traceOutput, 1) // the trace is in memory
			}
			w.failf("liveness: timeout while waiting for %s", description)
		case next <= now:
			heap.Pop(&w.events).(event).run()
		case !advanceClock(int64(next - now)):
			w.timer.Reset(next - now)
			select {
			case <-w.timer.C:
			case <-w.wakeup:
			}
		}
	}
}

// drainInbox handles new requests and exits, in an order that does not depend on the order in which
// the goroutines ran. It reports whether there were any.
func (w *world) drainInbox() bool {
	select {
	case <-w.wakeup:
	default:
	}
	w.inboxMutex.Lock()
	requests := w.requests
	w.requests = nil
	w.inboxMutex.Unlock()
	slices.SortStableFunc(requests, compareRequests)
	for _, r := range requests {
		w.acceptRequest(r)
	}
	index := slices.IndexFunc(w.processes, (*process).hasExited)
	if index >= 0 {
		p := w.processes[index]
		w.processes = slices.Delete(w.processes, index, index+1)
		w.finishProcess(p)
	}
	return index >= 0 || len(requests) > 0
}

// runFor handles the events of the next duration of simulated time.
func (w *world) runFor(duration time.Duration) {
	for ; duration >= maxWaitTime; duration -= maxWaitTime / 2 { // runUntil would take the delay itself for a timeout.
		w.runFor(maxWaitTime / 2)
	}
	hasElapsed := false
	w.scheduleEvent(duration, func() { hasElapsed = true })
	w.runUntil("a delay", func() bool { return hasElapsed })
}

// runUntilIdle returns once no process runs and no request is in flight.
func (w *world) runUntilIdle() {
	w.runUntil("all processes to exit", func() bool { return len(w.processes) == 0 && w.events.Len() == 0 })
}

func (w *world) runForDays(dayCount time.Duration) {
	for range dayCount * 48 {
		w.runFor(30 * time.Minute)
	}
}
