package watchers

import (
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cuvela/bkv/internal/bench"
)

func TestMachinesShareOneZipfDistribution(t *testing.T) {
	// The weights 1, 1/2, 1/3 and 1/4 have the sum 25/12.
	for machineIndex, expected := range [][]float64{{12, 4}, {6, 3}} {
		options := Options{WatcherCount: 4, CommitRate: 25, ZipfExponent: 1, Machines: bench.Machines{MachineCount: 2, MachineIndex: machineIndex}}
		isClose := func(left, right float64) bool { return math.Abs(left-right) < 1e-9 }
		if rates := options.computeRates(); !slices.EqualFunc(rates, expected, isClose) {
			t.Errorf("machine %d: rates = %v, expected %v", machineIndex, rates, expected)
		}
	}
}

func TestCommitIsSavedByTheFirstSuccessfulSyncThatContainsIt(t *testing.T) {
	const output = `{"time":"1970-01-01T00:00:01Z","msg":"synced","commit":"first"}
{"time":"1970-01-01T00:00:02Z","msg":"sync failed","commit":"second","exit_code":5}
{"time":"1970-01-01T00:00:03Z","msg":"warning","commit":"second"}
{"time":"1970-01-01T00:00:04Z","msg":"synced","commit":"merge"}
{"time":"1970-01-01T00:00:05Z","msg":"synced","commit":"third"`
	var log eventLog
	writer := lineWriter{handleLine: func(line []byte) error { _, err := log.addLine(line); return err }}
	for chunk := range slices.Chunk([]byte(output), 7) {
		if _, err := writer.Write(chunk); err != nil {
			t.Fatal(err)
		}
	}
	parents := map[string][]string{"second": {"first"}, "merge": {"foreign", "second"}, "third": {"merge"}}
	saveTimes := computeSaveTimes(log.listSyncs(), parents)
	if _, found := saveTimes["third"]; found || saveTimes["first"].Unix() != 1 || saveTimes["second"].Unix() != 4 {
		t.Errorf("save times = %v, expected first at 1 s, second at 4 s and no third", saveTimes)
	}
	if failures := listFailures(log.listSyncs()); len(failures) != 1 {
		t.Errorf("failures = %q, expected 1", failures)
	}
}

func TestUnsavedCommitFailsTheRunAndCountsInThePercentiles(t *testing.T) {
	samples := []*Sample{{IsSaved: true, Seconds: 1}, {Commit: "lost", Time: time.Unix(10, 0)}}
	var output strings.Builder
	err := printReport(&output, Results{End: time.Unix(70, 0), DurationSeconds: 1, Samples: samples})
	if err == nil || !strings.Contains(err.Error(), "commit lost was not saved") {
		t.Errorf("error = %v, expected it to name the unsaved commit", err)
	}
	if expected := "failures=1 p50=1.000 p99=60.000"; !strings.Contains(output.String(), expected) {
		t.Errorf("output %q lacks %q", output.String(), expected)
	}
}
