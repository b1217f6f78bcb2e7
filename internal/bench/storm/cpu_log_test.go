package storm

import (
	"os"
	"path/filepath"
	"testing"
	"time"
)

func TestCPULogIsAppliedToThePhasesThatItCovers(t *testing.T) {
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
	if err := applyCPULog(path, [][]Sample{samples}); err != nil {
		t.Fatal(err)
	}
	if seconds := summarizePhase(samples).total.ServerCPUSeconds; seconds != 8 {
		t.Errorf("server CPU seconds = %v; expected 8", seconds)
	}
	for _, uncovered := range []Sample{{Start: time.Unix(5, 0), Seconds: 10}, {Start: time.Unix(45, 0), Seconds: 10}} {
		if applyCPULog(path, [][]Sample{{uncovered}}) == nil {
			t.Errorf("no error for a phase from %v, which the log does not cover", uncovered.Start)
		}
	}
}
