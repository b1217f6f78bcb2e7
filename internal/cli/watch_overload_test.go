package cli

import (
	"testing"
	"time"

	"github.com/cuvela/bkv"
)

func TestOnlyASlowSyncAmongManyOthersCausesAPause(t *testing.T) {
	for name, test := range map[string]struct {
		status                bkv.MergeStatus
		indexBytes, dataBytes int64
		duration, expected    time.Duration
	}{
		"overload":            {bkv.MergeUpToDate, 300_000, 10_000, 2 * time.Second, 3 * time.Second},
		"severe overload":     {bkv.MergeUpToDate, 300_000, 10_000, time.Minute, maxOverloadPause},
		"replaced connection": {bkv.MergeUpToDate, 300_000, 10_000, 700 * time.Millisecond, 0},
		"slow link":           {bkv.MergeUpToDate, 25_000, 10_000, 5 * time.Second, 0},
		"large push":          {bkv.MergeUpToDate, 300_000, 9_000_000, 5 * time.Second, 0},
		"pull":                {bkv.MergeFastForward, 300_000, 10_000, 5 * time.Second, 0},
	} {
		var result bkv.SyncResult
		result.Merge.Status, result.IndexBytes, result.DataBytes = test.status, test.indexBytes, test.dataBytes
		if actual := getOverloadPauseLimit(result, test.duration); actual != test.expected {
			t.Errorf("%s: the limit is %s, expected %s", name, actual, test.expected)
		}
	}
}
