package cli

import (
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"slices"
	"time"

	"github.com/cuvela/bkv/internal/pipeline"
)

const (
	// memoryLimit makes the garbage collector keep the heap below 512 MiB.
	memoryLimit = 400 << 20
	// stepMemoryLimit keeps a push, a merge, and a command that runs repair steps, below 256 MiB.
	stepMemoryLimit = 200 << 20
	// serviceMemoryLimit keeps a watcher below 64 MiB.
	serviceMemoryLimit = 32 << 20
	// That limit includes the stacks and the runtime's own memory. It rises to serviceHeadroom above the live heap, up to
	// maxServiceMemoryLimit, or a watcher that heals a server would spend most of its time in the collector.
	serviceHeadroom, maxServiceMemoryLimit = 26 << 20, 48 << 20
	// bulkGCPercent trades memory, up to memoryLimit, for fewer collections.
	bulkGCPercent = 400
	// tuningDelay spares a short command the tuning, which stops the world.
	tuningDelay = 10 * time.Millisecond
	// A push or sync counts as short until it has run for shortTransferTime, and has used shortTransferCPUTime.
	shortTransferTime    = 3 * time.Second
	shortTransferCPUTime = 400 * time.Millisecond
	// shortTransferGCPercent puts the first collection at a heap of 24 MiB.
	shortTransferGCPercent = 600
)

// tuneRuntime configures the runtime for the named command, unless GOMEMLIMIT, GOGC or GOMAXPROCS does.
//
// A short push or sync mostly waits for the network, and hundreds may share a machine. It runs on one
// thread and does not collect garbage, which halves its CPU time (journal/push-storm.md).
func tuneRuntime(commandName string) {
	setGCPercent := func(percent int) {
		if os.Getenv("GOGC") == "" {
			debug.SetGCPercent(percent)
		}
	}
	delay, threadCount := tuningDelay, runtime.GOMAXPROCS(0)
	isTransfer := commandName == "push" || commandName == "sync"
	if isTransfer {
		delay = shortTransferTime
		setGCPercent(shortTransferGCPercent)
		if os.Getenv("GOMEMLIMIT") == "" { // a fast link fills the heap before the delay has passed
			debug.SetMemoryLimit(min(stepMemoryLimit, debug.SetMemoryLimit(-1)))
		}
		if os.Getenv("GOMAXPROCS") == "" {
			runtime.GOMAXPROCS(1)
		}
	}
	if commandName == "agent" && os.Getenv("GOMAXPROCS") == "" {
		threadCount = 1 // A reply passes through several goroutines, and waking a thread for each costs more than their work.
	}
	time.AfterFunc(delay, func() {
		for isTransfer && !hasUsedCPUTime(shortTransferCPUTime) {
			time.Sleep(shortTransferCPUTime / 2)
		}
		runtime.GOMAXPROCS(pipeline.SelectBufferSize(threadCount, min(threadCount, 2))) // each thread has its buffers
		if commandName != "maintain" {                                                  // its large buffers would overshoot the limit on a busy machine
			setGCPercent(bulkGCPercent)
		}
		if os.Getenv("GOMEMLIMIT") == "" {
			applyMemoryLimit(commandName)
		}
	})
}

// limitServiceMemory lowers the memory limit for a process that shares a small machine with an instrument.
func limitServiceMemory() {
	if os.Getenv("GOMEMLIMIT") == "" {
		debug.SetMemoryLimit(serviceMemoryLimit)
		pipeline.UseSmallBuffers()
	}
}

// applyMemoryLimit sets the memory limit of the named command. After each collection, it raises the limit while
// the live heap is close to it, as the collector would then run without a pause. An idle agent thus needs no timer.
func applyMemoryLimit(commandName string) {
	limit := int64(memoryLimit)
	if slices.Contains([]string{"repair", "copy", "maintain", "sync", "push", "merge", "pull"}, commandName) {
		limit = stepMemoryLimit
	}
	limit = min(limit, debug.SetMemoryLimit(-1)) // see limitServiceMemory
	debug.SetMemoryLimit(limit)
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	var adjustLimit func(struct{})
	adjustLimit = func(struct{}) {
		defer runtime.AddCleanup(new(*byte), adjustLimit, struct{}{})
		metrics.Read(samples)
		liveBytes := int64(samples[0].Value.Uint64())
		if limit == serviceMemoryLimit {
			debug.SetMemoryLimit(max(limit, min(liveBytes+serviceHeadroom, maxServiceMemoryLimit), liveBytes*6/5))
		} else if liveBytes > limit*7/8 {
			debug.SetMemoryLimit(liveBytes * 8 / 5)
		} else if liveBytes < limit/2 {
			debug.SetMemoryLimit(limit)
		}
	}
	adjustLimit(struct{}{})
}
