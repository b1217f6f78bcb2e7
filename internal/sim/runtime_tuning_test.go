package sim

import (
	"path/filepath"
	"testing"
)

// runtimeTuningSource is added to the runtime. lockThread and unlockThread only prevent preemption, as a lock does.
const runtimeTuningSource = `
func lockThread()   { acquirem() }
func unlockThread() { releasem(getg().m) }

func AdvanceClock(nanoseconds int64) bool {
	bubble := getg().bubble
	if next := bubble.timers.wakeTime(); next != 0 && next <= bubble.now+nanoseconds {
		return false
	}
	bubble.now += nanoseconds
	return true
}
`

// mustAddRuntimeTuning adds edits of the runtime in runtimeDirectory to sources. They make a schedule cheaper, and
// change no trace. journal/simulation.md has the gain of each.
func mustAddRuntimeTuning(t *testing.T, sources overlay, runtimeDirectory string) {
	const lockCall = `\b(lock|unlock)\((&(c|lastc)\.lock|\(\*mutex\)\(chanLock\)|&(gp\.)?bubble\.mu|&ts?\.mu|&t\.sendLock)\)`
	for _, edit := range []struct{ fileName, pattern, replacement string }{
		{"synctest.go", `\z`, runtimeTuningSource},
		// One thread at a time runs Go code. It has no other to wake, and needs no locks for channels and timers.
		{"proc.go", `procresize\(procs\)`, "procresize(min(procs, 1))"},
		{"proc.go", `func wakep\(\) \{`, "$0 if getg().m.p != 0 { return };"},
		{"chan.go", lockCall, "${1}Thread()"},
		{"select.go", lockCall, "${1}Thread()"},
		{"synctest.go", lockCall, "${1}Thread()"},
		{"time.go", lockCall, "${1}Thread()"},
		// The scheduler samples no latencies.
		{"proc.go", `gp\.tracking = true`, ""},
		// synctest.Wait returns at once if no other goroutine is runnable, and no timer is due.
		{"synctest.go", `func synctestWait\(\) \{`, "$0 if b := getg().bubble; b.running == 1 && b.active == 0 && AdvanceClock(0) { return };"},
		// Few goroutines outgrow a stack of 64 KiB.
		{"stack.go", `startingStackSize = uint32\(round2.*`, "startingStackSize = 64 << 10"},
		// Free memory stays mapped for the next run. The monitor thread then also uses no timer, which lockThread requires.
		{"mgcscavenge.go", `func \(s \*scavengerState\) wake\(\) \{`, "$0 return;"},
		// A span is zeroed as a whole, which overlaps the cache misses of its objects.
		{"mbitmap.go", `func \(s \*mspan\) initHeapBits\(\) \{`,
			"$0 if s.needzero != 0 && s.npages == 1 { memclrNoHeapPointers(unsafe.Pointer(s.base()), pageSize); s.needzero = 0 };"},
	} {
		if err := sources.replacePattern(filepath.Join(runtimeDirectory, edit.fileName), edit.pattern, edit.replacement); err != nil {
			t.Fatal(err)
		}
	}
}
