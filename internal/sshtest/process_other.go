//go:build !linux

package sshtest

import "os/exec"

// endWithParent does nothing: only Linux has a parent-death signal.
func endWithParent(*exec.Cmd) {}
