package main

import "golang.org/x/sys/unix"

// growDescriptorTable sizes the kernel's descriptor table for 16,384 entries now. In a process with
// several threads, each doubling blocks every open and accept for an RCU grace period, and the first
// burst of clients would wait about 30 ms for each.
func growDescriptorTable() {
	var limit unix.Rlimit
	if unix.Getrlimit(unix.RLIMIT_NOFILE, &limit) != nil {
		return
	}
	if descriptor, err := unix.FcntlInt(uintptr(unix.Stdout), unix.F_DUPFD_CLOEXEC, int(min(limit.Cur, 1<<14))-1); err == nil {
		unix.Close(descriptor)
	}
}
