package bench

import (
	"fmt"
	"os"
	"strconv"
	"strings"
	"time"
)

// clockTick is the unit of the CPU times in /proc.
const clockTick = 10 * time.Millisecond

// ProcessStatus is part of /proc/PID/stat.
type ProcessStatus struct {
	ID, ParentID int
	Name         string
	// CPUTime includes that of the children for which the process has waited.
	CPUTime time.Duration
}

// ReadProcessStatus describes a process. It requires Linux.
func ReadProcessStatus(processID int) (ProcessStatus, error) {
	path := fmt.Sprintf("/proc/%d/stat", processID)
	data, err := os.ReadFile(path)
	if err != nil {
		return ProcessStatus{}, err
	}
	// The name is in parentheses, and may itself contain any character.
	_, text, _ := strings.Cut(string(data), "(")
	nameEnd := strings.LastIndexByte(text, ')')
	fields := strings.Fields(text[nameEnd+1:])
	if nameEnd < 0 || len(fields) < 15 {
		return ProcessStatus{}, fmt.Errorf("%s has the unexpected content %q", path, data)
	}
	parentID, err := strconv.Atoi(fields[1])
	// utime and stime are rounded down to ticks, which exceed what an sshd spends on a push. cutime and cstime follow them.
	cpuTime := max(sumClockTicks(fields[11:13]), readMainThreadTime(processID)) + sumClockTicks(fields[13:15])
	return ProcessStatus{ID: processID, ParentID: parentID, Name: text[:nameEnd], CPUTime: cpuTime}, err
}

// readMainThreadTime returns the exact CPU time of the first thread of a process, or 0 if that has exited.
func readMainThreadTime(processID int) (cpuTime time.Duration) {
	data, _ := os.ReadFile(fmt.Sprintf("/proc/%d/schedstat", processID))
	_, _ = fmt.Sscan(string(data), &cpuTime)
	return cpuTime
}

func sumClockTicks(fields []string) (total time.Duration) {
	for _, field := range fields {
		tickCount, _ := strconv.ParseInt(field, 10, 64) // The kernel writes only decimal numbers here.
		total += time.Duration(tickCount) * clockTick
	}
	return total
}
