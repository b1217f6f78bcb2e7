package cli

import (
	"os"
	"runtime/debug"
	"time"
)

const (
	// memoryLimit makes the garbage collector keep the heap below 512 MiB.
	memoryLimit = 400 << 20
	// bulkGCPercent trades memory, up to memoryLimit, for fewer collections.
	bulkGCPercent = 400
	// tuningDelay spares a short command the tuning, which stops the world.
	tuningDelay = 10 * time.Millisecond
)

// tuneGarbageCollector configures the runtime for the named command, unless GOMEMLIMIT or GOGC does.
func tuneGarbageCollector(commandName string) {
	time.AfterFunc(tuningDelay, func() {
		if os.Getenv("GOMEMLIMIT") == "" {
			debug.SetMemoryLimit(memoryLimit)
		}
		// Hundreds of push or sync processes may share a machine, so they keep a small heap.
		if os.Getenv("GOGC") == "" && commandName != "push" && commandName != "sync" && commandName != "maintain" {
			debug.SetGCPercent(bulkGCPercent)
		}
	})
}
