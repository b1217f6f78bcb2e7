package bench

import (
	"fmt"
	"os"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sys/unix"
)

// startSSHDAccounting returns a function that gives the cumulative CPU time of every sshd that this process
// starts afterwards, with its descendants. A session's processes can outlive their parent, whose total
// then omits them, so this process adopts orphans.
func startSSHDAccounting() (getCPUTime func() time.Duration, err error) {
	if err := unix.Prctl(unix.PR_SET_CHILD_SUBREAPER, 1, 0, 0, 0); err != nil {
		return nil, fmt.Errorf("become a child subreaper: %w", err)
	}
	var reapedTime time.Duration
	return func() time.Duration {
		children := listProcessesByParent()
		var runningTime time.Duration
		for _, child := range children[os.Getpid()] {
			if !strings.HasPrefix(child.Name, "sshd") {
				continue
			}
			var usage unix.Rusage
			if reapedID, _ := unix.Wait4(child.ID, nil, unix.WNOHANG, &usage); reapedID == child.ID {
				reapedTime += time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
			} else {
				runningTime += sumTreeCPUTime(child, children)
			}
		}
		return reapedTime + runningTime
	}, nil
}

func listProcessesByParent() map[int][]ProcessStatus {
	children := map[int][]ProcessStatus{}
	entries, _ := os.ReadDir("/proc") // Without /proc, the CPU time is reported as 0.
	for _, entry := range entries {
		processID, err := strconv.Atoi(entry.Name())
		if err != nil {
			continue
		}
		if status, err := ReadProcessStatus(processID); err == nil {
			children[status.ParentID] = append(children[status.ParentID], status)
		}
	}
	return children
}

func sumTreeCPUTime(root ProcessStatus, children map[int][]ProcessStatus) time.Duration {
	total := root.CPUTime
	for _, child := range children[root.ID] {
		total += sumTreeCPUTime(child, children)
	}
	return total
}

// KillDescendants kills the processes that this one has started, and theirs. Unlike the end of an sshd's listener, that ends its sessions.
func KillDescendants() {
	for _, child := range listProcessesByParent()[os.Getpid()] {
		_ = unix.Kill(child.ID, unix.SIGSTOP) // A listener must not start a session after the next listing. An error means that it has exited.
	}
	children := listProcessesByParent()
	for queue := children[os.Getpid()]; len(queue) > 0; queue = append(queue[1:], children[queue[0].ID]...) {
		_ = unix.Kill(queue[0].ID, unix.SIGKILL) // An error means that it has exited.
	}
}
