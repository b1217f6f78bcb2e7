package filetree

import (
	"fmt"
	"os"
	"testing"
	"testing/synctest"
	"time"
)

func TestFullTableKeepsAnOldFileUntilItIsImported(t *testing.T) {
	info, err := os.Stat(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	synctest.Test(t, func(t *testing.T) {
		var recent RecentFiles
		// runImport returns the number of sightings that remain from earlier imports, and then finds fileCount files.
		runImport := func(delay time.Duration, fileCount int) int {
			time.Sleep(delay)
			recent.dropExpired("directory", time.Second)
			keptCount := len(recent.sightings)
			for index := range fileCount {
				recent.addSighting("directory", fmt.Sprint(index), info)
			}
			return keptCount
		}
		runImport(0, maxSightingCount)
		runImport(time.Minute, maxSightingCount)
		if keptCount := runImport(time.Second, 0); keptCount != maxSightingCount {
			t.Errorf("the second pass finds %d sightings, expected all", keptCount)
		}
		if keptCount := runImport(time.Second, 0); keptCount != 0 {
			t.Errorf("the table keeps %d sightings of imported files", keptCount)
		}
	})
}
