package heal_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/cuvela/bkv"
	. "github.com/cuvela/bkv/internal/remotetest"
)

// The scrub's copy is always newer than the upload. If a collection frees only the older file, the next scrub writes it again.
func TestNightlyCollectionFreesAnUnsavedUploadThatTheScrubCopies(t *testing.T) {
	const day = 24 * time.Hour
	runOnBothSizes(t, func(t *testing.T, f *fixture) {
		f.newLab("main").save(1)
		_, value := f.killPush("main", 2, valueSize, isRefEntry)
		path, _ := f.findValue(0, value)
		packName := strings.TrimSuffix(filepath.Base(path), "data")
		for _, path := range f.listFiles(1, strings.TrimSuffix(packName, ".")) { // The upload has reached only server 0.
			MustSucceed(os.Remove(path))
		}
		wasCopied := false
		for nightCount := 0; len(f.listFiles(0, packName))+len(f.listFiles(1, packName)) > 0; nightCount++ {
			if nightCount == 3 {
				t.Fatalf("the upload is still stored after %d collections", nightCount)
			}
			time.Sleep(day / 2)
			f.runSteps()
			wasCopied = wasCopied || len(f.listFiles(1, packName)) > 0
			time.Sleep(day/2 + time.Hour)
			MustReturn(newOperator(f.Remote).CollectRemoteGarbage(t.Context(), bkv.RemoteGCOptions{OlderThan: day}))
		}
		if !wasCopied {
			t.Error("the scrub has not copied the upload to server 1")
		}
		time.Sleep(2 * day)
		f.runSteps()
		if paths := append(f.listFiles(0, packName), f.listFiles(1, packName)...); len(paths) > 0 {
			t.Errorf("the scrub has written %q after the collection", paths)
		}
		f.expectHealed()
	})
}
