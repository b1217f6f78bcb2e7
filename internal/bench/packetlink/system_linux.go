package packetlink

import (
	"fmt"
	"os"
	"runtime"
	"strconv"
	"time"

	"golang.org/x/sys/unix"
)

// isolatedVariable holds the ID of the process that isolateProcess has restarted.
const isolatedVariable = "BKV_BENCH_ISOLATED_PROCESS"

func isolateProcess() error {
	processID := strconv.Itoa(os.Getpid())
	if os.Getenv(isolatedVariable) == processID {
		return nil
	}
	executable, err := os.Executable()
	if err != nil {
		return err
	}
	if err := os.Setenv(isolatedVariable, processID); err != nil {
		return err
	}
	runtime.LockOSThread()
	if err := enterNewNamespace(); err != nil {
		return err
	}
	return unix.Exec(executable, os.Args, os.Environ())
}

// enterNewNamespace moves the calling thread to a new network namespace.
func enterNewNamespace() error {
	if err := unix.Unshare(unix.CLONE_NEWNET); err != nil {
		return fmt.Errorf("create a network namespace, which requires root: %w", err)
	}
	return nil
}

// openTUNQueue adds a queue to a device, which it creates if necessary. Each read and each write is one IP packet.
func openTUNQueue(name string) (*os.File, error) {
	request, err := unix.NewIfreq(name)
	if err != nil {
		return nil, err
	}
	request.SetUint16(unix.IFF_TUN | unix.IFF_NO_PI | unix.IFF_MULTI_QUEUE)
	descriptor, err := unix.Open("/dev/net/tun", unix.O_RDWR|unix.O_CLOEXEC, 0)
	if err != nil {
		return nil, err
	}
	if err := unix.IoctlIfreq(descriptor, unix.TUNSETIFF, request); err != nil {
		unix.Close(descriptor)
		return nil, err
	}
	return os.NewFile(uintptr(descriptor), name), nil
}

// waitUntilReadable blocks the calling thread. Go's own poller would depend on threads of normal priority.
func waitUntilReadable(device *os.File, timeout time.Duration) bool {
	timespec := unix.NsecToTimespec(timeout.Nanoseconds())
	readyCount, err := unix.Ppoll([]unix.PollFd{{Fd: int32(device.Fd()), Events: unix.POLLIN}}, &timespec, nil)
	return err == nil && readyCount > 0
}

func sleepThread(duration time.Duration) {
	timespec := unix.NsecToTimespec(duration.Nanoseconds())
	_ = unix.Nanosleep(&timespec, nil) // An interruption only shortens one batch.
}

func raiseThreadPriority() {
	// Statistics.LateCount shows the effect of a failure.
	_ = unix.SchedSetAttr(0, &unix.SchedAttr{Policy: unix.SCHED_FIFO, Priority: 1}, 0)
}

func getThreadCPUTime() time.Duration {
	var usage unix.Rusage
	_ = unix.Getrusage(unix.RUSAGE_THREAD, &usage) // It fails only for invalid arguments.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
