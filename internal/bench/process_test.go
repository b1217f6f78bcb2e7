//go:build unix

package bench

import (
	"os/exec"
	"strings"
	"testing"
	"time"
)

func TestTruncatedOutputIsAnError(t *testing.T) {
	// The background job writes until the pipe is closed.
	command := exec.Command("sh", "-c", "while echo line; do sleep 1; done &")
	command.WaitDelay = time.Millisecond
	if err := StartProcess(command).Wait().Err(); err == nil || !strings.Contains(err.Error(), exec.ErrWaitDelay.Error()) {
		t.Errorf("error = %v; expected %v", err, exec.ErrWaitDelay)
	}
}
