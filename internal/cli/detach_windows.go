package cli

import (
	"os/exec"

	"golang.org/x/sys/windows"
)

// startDetached starts command without a console, at low priority.
func startDetached(command *exec.Cmd) error {
	command.SysProcAttr = &windows.SysProcAttr{CreationFlags: windows.DETACHED_PROCESS | windows.CREATE_NEW_PROCESS_GROUP | windows.BELOW_NORMAL_PRIORITY_CLASS}
	return command.Start()
}
