package storm

import (
	"strings"
	"testing"

	"github.com/cuvela/bkv/internal/bench"
)

func TestPercentilesIncludeFailuresAndOmitSignalledProcesses(t *testing.T) {
	line := formatPhase([]Sample{
		{Seconds: 1},
		{Seconds: 2, Fault: connectionReset},
		{Seconds: 9, Fault: connectionBlackHoled, ExitCode: bench.ExitPartial, IsFalsePartial: true, Error: "partial"},
		{Seconds: 70, Fault: signalPaused},
	})
	const expected = "n=4 p50=2.000 p99=9.000 max=9.000 failures=1 false_partials=1"
	if !strings.Contains(line, expected) {
		t.Errorf("line = %q; expected it to contain %q", line, expected)
	}
}
