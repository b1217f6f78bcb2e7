package bench

import (
	"fmt"
	"os"
	"os/exec"
	"strings"
	"time"
)

// ReadAnonymousMemory returns the anonymous resident bytes of p, or 0 without /proc or after its exit.
func (p *Process) ReadAnonymousMemory() int64 {
	status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", p.GetID()))
	_, field, _ := strings.Cut(string(status), "RssAnon:")
	var kibibytes int64
	if _, err := fmt.Sscan(field, &kibibytes); err != nil || p.HasExited() {
		return 0
	}
	return kibibytes << 10
}

// RunWithPeakMemory runs command and polls its anonymous resident memory, which contains the heap.
// Unlike the maximum resident size, that excludes mapped files. Without /proc, peakBytes is 0.
func RunWithPeakMemory(command *exec.Cmd) (result Result, peakBytes int64) {
	process := StartProcess(command)
	for command.Process != nil {
		peakBytes = max(peakBytes, process.ReadAnonymousMemory())
		select {
		case <-process.Done():
			return process.Wait(), peakBytes
		case <-time.After(5 * time.Millisecond):
		}
	}
	return process.Wait(), 0
}
