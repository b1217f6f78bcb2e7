package cli

import (
	"time"

	"github.com/cuvela/bkv"
)

// A sync reads the notes and offers that other labs append while it runs. So slow syncs keep each other slow, even at a rate
// that the servers could sustain, until enough watchers pause. journal/overload.md has the measurements.
const (
	// minOverloadedSyncDuration exceeds the time that the replacement of a connection takes.
	minOverloadedSyncDuration = time.Second
	minOverloadedIndexBytes   = 64 << 10
	overloadPauseFactor       = 3
	maxOverloadPause          = 15 * time.Second
)

// getOverloadPauseLimit returns the bound of the random pause after a sync that took duration, or 0 for none.
func getOverloadPauseLimit(result bkv.SyncResult, duration time.Duration) time.Duration {
	if result.Merge.Status != bkv.MergeUpToDate || result.IndexBytes < max(minOverloadedIndexBytes, result.DataBytes) {
		return 0
	}
	return min(max(overloadPauseFactor*(duration-minOverloadedSyncDuration), 0), maxOverloadPause)
}
