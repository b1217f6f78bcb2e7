//go:build unix

package cli

import (
	"os/exec"
	"syscall"
)

// backgroundNiceness lowers the CPU priority of a detached process.
const backgroundNiceness = 10

// startDetached starts command in a session of its own, at low priority.
func startDetached(command *exec.Cmd) error {
	command.SysProcAttr = &syscall.SysProcAttr{Setsid: true}
	if err := command.Start(); err != nil {
		return err
	}
	_ = syscall.Setpriority(syscall.PRIO_PGRP, command.Process.Pid, backgroundNiceness) // normal priority works too
	return nil
}
