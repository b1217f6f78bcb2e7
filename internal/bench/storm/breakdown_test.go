package storm

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"
)

func TestMachineLogIsAppliedToThePhasesThatItCovers(t *testing.T) {
	const log = `{"time":"1970-01-01T00:00:10Z","cpu_seconds":100}
{"time":"1970-01-01T00:00:20Z","cpu_seconds":101}
{"time":"1970-01-01T00:00:30Z","cpu_seconds":105}
{"time":"1970-01-01T00:00:40Z","cpu_seconds":109}
{"time":"1970-01-01T00:00:50Z","cpu_seconds":200}
`
	path := filepath.Join(t.TempDir(), "cpu.jsonl")
	if err := os.WriteFile(path, []byte(log), 0o600); err != nil {
		t.Fatal(err)
	}
	samples := []Sample{{Start: time.Unix(21, 0), Seconds: 18}, {Start: time.Unix(22, 0), Seconds: 1}}
	if _, err := applyMachineLog(path, true, [][]Sample{samples}); err != nil {
		t.Fatal(err)
	}
	if seconds := summarizePhase(samples).total.ServerCPUSeconds; seconds != 8 {
		t.Errorf("server CPU seconds = %v; expected 8", seconds)
	}
	for _, uncovered := range []Sample{{Start: time.Unix(5, 0), Seconds: 10}, {Start: time.Unix(45, 0), Seconds: 10}} {
		if _, err := applyMachineLog(path, true, [][]Sample{{uncovered}}); err == nil {
			t.Errorf("no error for a phase from %v, which the log does not cover", uncovered.Start)
		}
	}
}

func TestBreakdownGivesThePercentilesOfEachEventAndTheCausesOfTheTail(t *testing.T) {
	const trace = `{"time":"1970-01-01T00:00:12Z","msg":"connection replaced"}
warning: not an event
{"time":"1970-01-01T00:00:13Z","msg":"connection replaced"}
`
	samples := []Sample{{Seconds: 1}, {Seconds: 4, Fault: connectionReset, Events: parseEvents([]byte(trace), time.Unix(10, 0))}}
	var output strings.Builder
	printEvents(&output, samples)
	text := strings.Join(strings.Fields(output.String()), " ")
	for _, expected := range []string{"connection replaced n=1 p50=2.000", "exit n=2", "p100=4.000 among_slowest=1", "the slowest 1 had 1 resets and 0 black holes"} {
		if !strings.Contains(text, expected) {
			t.Errorf("output %q lacks %q", text, expected)
		}
	}
}
