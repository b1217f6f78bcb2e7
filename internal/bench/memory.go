package bench

import (
	"fmt"
	"os"
	"os/exec"
	"strings"
	"time"
)

// RunWithPeakMemory runs command and polls its anonymous resident memory, which contains the heap.
// Unlike the maximum resident size, that excludes mapped files. Without /proc, peakBytes is 0.
func RunWithPeakMemory(command *exec.Cmd) (result Result, peakBytes int64) {
	process := StartProcess(command)
	for command.Process != nil {
		status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", command.Process.Pid)) // the process may have exited
		_, field, _ := strings.Cut(string(status), "RssAnon:")
		var kibibytes int64
		if _, err := fmt.Sscan(field, &kibibytes); err == nil {
			peakBytes = max(peakBytes, kibibytes<<10)
		}
		select {
		case <-process.Done():
			return process.Wait(), peakBytes
		case <-time.After(5 * time.Millisecond):
		}
	}
	return process.Wait(), 0
}
