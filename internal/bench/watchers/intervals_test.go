package watchers

import (
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cuvela/bkv/internal/bench"
)

func newCommitRecord(lab int, seconds int64, commit string) record {
	return record{Kind: kindCommit, Lab: lab, Time: seconds * 1000, Commit: commit}
}

func newSuccessRecord(lab int, seconds int64, commit string) record {
	return record{Kind: kindSync, Lab: lab, Time: seconds * 1000, Commit: commit}
}

// newFailureRecord describes a sync that has taken 2 s.
func newFailureRecord(lab int, seconds int64, exitCode int, message string) record {
	return record{Kind: kindSync, Lab: lab, Time: seconds * 1000, Seconds: 2, ExitCode: exitCode, Message: message}
}

// buildResults returns a finished run of five labs from 100 to 400 s.
func buildResults(records ...record) (results Results) {
	results.addMachine(slices.Concat([]record{{Kind: kindStart, Time: 100_000, Message: "lab-", WatcherCount: 5}}, records,
		[]record{{Kind: kindLoadEnd, Time: 390_000}, {Kind: kindDrainEnd, Time: 400_000}, {Kind: kindCheck, Time: 500_000}}))
	return results
}

func formatIntervals(t *testing.T, results Results, events ...string) string {
	t.Helper()
	intervals, err := results.splitAtEvents(events)
	if err != nil {
		t.Fatal(err)
	}
	var output strings.Builder
	results.printTimeline(&output, 100*time.Second, intervals, nil)
	results.printIntervals(&output, intervals, nil)
	return strings.Join(strings.Fields(output.String()), " ")
}

func checkContains(t *testing.T, text string, expectedTexts ...string) {
	t.Helper()
	for _, expected := range expectedTexts {
		if !strings.Contains(text, expected) {
			t.Errorf("%q lacks %q", text, expected)
		}
	}
}

func TestCommitIsSavedByTheFirstSuccessThatNamesItOrALaterCommit(t *testing.T) {
	results := buildResults(
		newSuccessRecord(0, 110, "a"), newCommitRecord(0, 111, "a"), // The sync ends before the import exits.
		newCommitRecord(0, 120, "b"), newSuccessRecord(0, 121, "a"), newCommitRecord(0, 122, "c"),
		record{Kind: kindSync, Time: 123_000, Commit: "c", ExitCode: bench.ExitPartial}, newSuccessRecord(1, 124, "c"),
		newSuccessRecord(0, 125, "c"), newSuccessRecord(0, 126, "c"),
		newCommitRecord(0, 130, "d"), newSuccessRecord(0, 132, "merge"), record{Kind: kindSave, Time: 132_000, Commit: "d"},
		newCommitRecord(0, 140, "e"))
	var delays []float64
	for _, sample := range results.Samples {
		delays = append(delays, results.getDelay(sample))
	}
	if expected := []float64{0, 5, 3, 2, 260}; !slices.Equal(delays, expected) || results.Samples[4].IsSaved {
		t.Errorf("delays = %v, expected %v with the last commit unsaved", delays, expected)
	}
}

func TestRecoveryIsTheEndOfEachLabsOutages(t *testing.T) {
	results := buildResults(
		// Lab 0 commits during the outage, and fails again later.
		newCommitRecord(0, 150, "a"), newFailureRecord(0, 153, bench.ExitPartial, ""), newSuccessRecord(0, 210, "a"),
		newFailureRecord(0, 250, bench.ExitPartial, ""), newSuccessRecord(0, 260, "a"),
		// Lab 1 has nothing to save.
		newFailureRecord(1, 160, bench.ExitUnreachable, ""), newFailureRecord(1, 190, bench.ExitUnreachable, ""), newSuccessRecord(1, 230, "old"),
		// The sync of lab 2 hangs without failing.
		newCommitRecord(2, 195, "b"), newSuccessRecord(2, 220, "b"),
		// Lab 3 never notices the outage, and lab 4 never recovers from the next.
		newCommitRecord(3, 290, "c"), newSuccessRecord(3, 294, "c"),
		newFailureRecord(4, 310, bench.ExitPartial, ""))
	summary := results.summarizeInterval(interval{start: time.Unix(200, 0), end: time.Unix(300, 0)})
	if !slices.Equal(summary.firstRecoveries, []float64{10, 30, 20}) || !slices.Equal(summary.lastRecoveries, []float64{60, 30, 20}) {
		t.Errorf("first recoveries = %v, last = %v; expected [10 30 20] and [60 30 20]", summary.firstRecoveries, summary.lastRecoveries)
	}
	summary = results.summarizeInterval(interval{start: time.Unix(300, 0), end: time.Unix(401, 0)})
	if !slices.Equal(summary.lastRecoveries, []float64{math.Inf(1)}) {
		t.Errorf("recoveries = %v; expected one that is unfinished", summary.lastRecoveries)
	}
	checkContains(t, formatIntervals(t, results, "restore=300", "return=200.0", "later=900"),
		"0 2 25.00 60.00 0 1 2 3 0 start 100 1 4.00 4.00 5 1 0 0 0 return 200 0 0.00 0.00 0 1 0 1 0 restore",
		"interval return from=100 to=200 commits n=1 unsaved=0 p50=4.000 p99=4.000 max=4.000 "+
			"first_recovery labs=3 half=20.0 p90=30.0 p99=30.0 all=30.0 last_recovery relapsed=1 half=30.0 p90=60.0 p99=60.0 all=60.0",
		"interval restore from=200 to=300 commits n=0", "all=unfinished")
}

func TestInvalidEventIsRejected(t *testing.T) {
	results := buildResults()
	for _, event := range []string{"return", "return=soon", "return=99"} {
		if _, err := results.splitAtEvents([]string{event}); err == nil {
			t.Errorf("no error for the event %q", event)
		}
	}
}

func TestIntervalGroupsMessagesAndCountsLabsAboveTheMemoryLimit(t *testing.T) {
	records := []record{
		{Kind: kindMemory, Lab: 1, Time: 110_000, Mebibytes: 70}, {Kind: kindMemory, Lab: 1, Time: 111_000, Mebibytes: 90},
		{Kind: kindMemory, Lab: 2, Time: 111_000, Mebibytes: 65}, {Kind: kindMemory, Lab: 3, Time: 112_000, Mebibytes: 64},
		newFailureRecord(0, 120, bench.ExitPartial, `sftp://store1:22/a: read "/a/heads/ef" on 10.0.0.1:40001 after 1.5s at 0123abcdef`),
		newFailureRecord(1, 125, bench.ExitPartial, `sftp://store1:22/a: stat "/a/state" on 10.0.0.1:40002 after 30s at fedcba3210`),
		{Kind: kindWarning, Time: 130_000, Message: "warning: sftp://store2/a has lost data"},
	}
	for _, letter := range "abcdefghij" {
		records = append(records, slices.Repeat([]record{newFailureRecord(0, 140, bench.ExitUnreachable, "other "+string(letter))}, 2)...)
	}
	text := formatIntervals(t, buildResults(records...))
	checkContains(t, text, "max_mib=90 lab=lab-1 over_64_mib=2", "partial=2 failed=20 distinct_messages=12",
		"n=2 from=20 to=25 exit 5: sftp://store1:22/a: REQUEST on 10.0.0.1:N after Ns at N",
		"n=1 from=30 to=30 warning: sftp://store2/a has lost data")
	if strings.Contains(text, "other j") {
		t.Errorf("%q has more than %d frequent messages", text, maxMessageCount)
	}
}

func TestFailedCheckPrecedesTheOtherErrors(t *testing.T) {
	var results Results
	results.addMachine([]record{{Kind: kindStart}, {Kind: kindError, Message: "timeout"}, {Kind: kindCheck, Message: "data loss"}})
	var output strings.Builder
	err := printReport(&output, results)
	if err == nil || err.Error() != "2 failures; the first: data loss" {
		t.Errorf("error = %v; expected 2 failures, with the loss first", err)
	}
}
