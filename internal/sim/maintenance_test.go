package sim

import (
	"fmt"
	"strings"
	"testing"
)

func TestNextTransferWarnsOfAFailedStep(t *testing.T) {
	runDirected(t, 1, func(w *world, lab *client) {
		reconnect := w.refuseConnections(lab, w.servers[0])
		failure := w.waitForExit(w.startCommand(lab, "step", runUpkeepStep)).err
		w.require(failure != nil, "the step succeeded without a server")
		reconnect()
		warnings := w.runCommand(lab, "fetch", fetchEverything).warnings
		w.require(strings.Contains(fmt.Sprint(warnings), failure.Error()), "the warnings %q lack %q", warnings, failure)
		warnings = w.runCommand(lab, "fetch", fetchEverything).warnings
		w.require(len(warnings) == 0, "the second fetch warned again: %q", warnings)
	})
}
