package indexer

import "testing"

// SetMaxEntryCount sets maxEntryCount until the end of t, which must not be parallel.
func SetMaxEntryCount(t *testing.T, entryCount int) {
	previous := maxEntryCount
	maxEntryCount = entryCount
	t.Cleanup(func() { maxEntryCount = previous })
}
