package sshtest

import (
	"os/exec"
	"syscall"
)

// endWithParent keeps sshd from outliving a test that panics or is killed.
func endWithParent(command *exec.Cmd) {
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
}
