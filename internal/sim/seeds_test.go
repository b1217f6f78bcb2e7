package sim

import (
	"bytes"
	"encoding/json"
	"flag"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"runtime"
	"runtime/debug"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/pack"
)

var (
	seedsFlag         = flag.String("seeds", fmt.Sprintf("%d:%d", firstDefaultSeed, firstDefaultSeed+200), "the seeds of TestSchedules, as FIRST:END with END excluded")
	workersFlag       = flag.Int("workers", max(2, runtime.GOMAXPROCS(0)/4), "the number of worker processes of TestSchedules")
	seedFlag          = flag.Int64("seed", -1, "the seed whose trace TestTrace prints")
	workerTimeoutFlag = flag.Duration("worker-timeout", 10*time.Minute, "the real time after which a batch of seeds counts as a crash")
	workerFlag        = flag.Bool("worker", false, "make TestWorker run -seeds and print each outcome as JSON")
)

// A worker process runs a batch of seeds. Large batches amortize its page faults, and the small ones at the end of a
// range keep every core busy.
const minBatchSize, maxBatchSize = 50, 250

func TestMain(m *testing.M) {
	// The process-wide compressor's channels must be created outside any synctest bubble.
	if _, _, err := pack.DecodeRecord(pack.AppendRecord(nil, object.KindBlob, make([]byte, 1024))); err != nil {
		panic(err)
	}
	// With one thread, and no collection during a run, goroutines run in a reproducible order.
	runtime.GOMAXPROCS(1)
	debug.SetGCPercent(-1)
	debug.SetMemoryLimit(2 << 30)
	os.Exit(m.Run())
}

func parseSeedRange(t *testing.T) (first, end uint64) {
	if _, err := fmt.Sscanf(*seedsFlag, "%d:%d", &first, &end); err != nil || first >= end {
		t.Fatalf("-seeds is %q, expected FIRST:END with FIRST < END", *seedsFlag)
	}
	return first, end
}

// TestWorker is the entry point of the worker processes.
func TestWorker(t *testing.T) {
	if !*workerFlag {
		t.Skip("runs only in a worker process of TestSchedules")
	}
	encoder := json.NewEncoder(os.Stdout)
	for seed, end := parseSeedRange(t); seed < end; seed++ {
		if err := encoder.Encode(runWorld(t, seed, nil, getSchedule(seed))); err != nil {
			t.Fatal(err)
		}
	}
}

// runWorker runs the seeds from first to end in executable. A crash is the violation of its seed.
func runWorker(executable string, environment []string, first, end uint64) (outcomes []outcome) {
	for first < end {
		command := exec.Command(executable, "-test.run=^TestWorker$", "-test.timeout="+workerTimeoutFlag.String(), "-omit="+*omittedFaultsFlag, "-worker", fmt.Sprintf("-seeds=%d:%d", first, end))
		command.Env = append(os.Environ(), environment...)
		output, err := command.CombinedOutput()
		decoder := json.NewDecoder(bytes.NewReader(output))
		for result := (outcome{}); decoder.Decode(&result) == nil; result = (outcome{}) {
			outcomes, first = append(outcomes, result), first+1
		}
		if first < end {
			outcomes = append(outcomes, outcome{Seed: first, Violation: fmt.Sprintf("crash: %v: %.3000s", err, output[decoder.InputOffset():])})
			first++
		}
	}
	return outcomes
}

// TestSchedules runs the seeds of -seeds, and prints how often each fault and protocol event happened.
func TestSchedules(t *testing.T) {
	first, end := parseSeedRange(t)
	runSchedules(t, first, end)
}

func runSchedules(t *testing.T, first, end uint64) {
	var (
		workers        errgroup.Group
		mutex          sync.Mutex
		coverage       = map[string]int{}
		scheduleCounts = map[string]int{}
		failureCount   int
		executable     = mustGetSimulator(t)
		start          = time.Now()
	)
	defer debug.SetGCPercent(debug.SetGCPercent(100))
	workers.SetLimit(*workersFlag)
	for next := first; next < end; {
		batchSize := min(max((end-next)/uint64(2**workersFlag), minBatchSize), maxBatchSize)
		batchFirst, batchEnd := next, min(next+batchSize, end)
		next = batchEnd
		workers.Go(func() error {
			outcomes := runWorker(executable, nil, batchFirst, batchEnd)
			mutex.Lock()
			defer mutex.Unlock()
			for _, result := range outcomes {
				for name, count := range result.Coverage {
					coverage[name] += count
					scheduleCounts[name]++
				}
				if result.Violation != "" {
					failureCount++
					t.Errorf("seed %d: %s", result.Seed, result.Violation)
				}
			}
			return nil
		})
	}
	_ = workers.Wait() // the workers report through t
	var report strings.Builder
	for _, name := range slices.Sorted(maps.Keys(coverage)) {
		percentage := 100 * float64(scheduleCounts[name]) / float64(end-first)
		fmt.Fprintf(&report, "\n%12d in %5.1f%% of schedules: %s", coverage[name], percentage, name)
	}
	t.Logf("%d schedules, %d failed, in %s%s", end-first, failureCount, time.Since(start).Round(time.Second), &report)
	kind := getScheduleKind(first)
	for _, name := range kind.requiredCoverage {
		if end-first >= kind.minSeedCount && coverage[name] == 0 {
			t.Errorf("no schedule reached %q", name)
		}
	}
}

// TestTrace replays the seed of -seed, and prints every event.
func TestTrace(t *testing.T) {
	if *seedFlag < 0 {
		t.Skip("needs -seed")
	}
	if seedRuntime == nil {
		command := exec.Command(mustGetSimulator(t), "-test.run=^TestTrace$", "-omit="+*omittedFaultsFlag, fmt.Sprint("-seed=", *seedFlag))
		if command.Stdout = os.Stdout; command.Run() != nil {
			t.Fail()
		}
		return
	}
	var trace strings.Builder // a write to a file would let other goroutines run
	result := runWorld(t, uint64(*seedFlag), &trace, getSchedule(uint64(*seedFlag)))
	if fmt.Print(trace.String()); result.Violation != "" {
		t.Fatal(result.Violation)
	}
}

// TestReplay checks that a seed gives the same trace in two processes, whatever ran before it.
func TestReplay(t *testing.T) {
	first, end := parseSeedRange(t)
	checkReplay(t, first, first+max((end-first)/8, 2))
}

func checkReplay(t *testing.T, first, end uint64) {
	executable, hashes := mustGetSimulator(t), map[uint32]bool{}
	expected := runWorker(executable, nil, first, end)[1:]
	for index, result := range runWorker(executable, nil, first+1, end) {
		if result.TraceHash != expected[index].TraceHash {
			t.Errorf("seed %d: trace hash %x, expected %x", result.Seed, result.TraceHash, expected[index].TraceHash)
		}
		if hashes[result.TraceHash] {
			t.Errorf("seed %d has the trace hash of another seed", result.Seed)
		}
		hashes[result.TraceHash] = true
	}
}
