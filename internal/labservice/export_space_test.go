package labservice

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/cuvela/bkv/internal/pipeline"
	. "github.com/cuvela/bkv/internal/remotetest"
)

func TestExportThatExceedsTheDiskOfTheCloneProceedsInParts(t *testing.T) {
	const fileCount, fileSize = 40, 500_000
	runWithOldFiles(t, func(t *testing.T) {
		ctx, l, capacity := t.Context(), newTestLab(t, newTestRemote(t, 2), "max-size = '4M'"), int64(10_000_000)
		analyst, directory := l.remote.OpenClone(false), t.TempDir()
		for index := range fileCount {
			MustSucceed(analyst.PutBytes(ctx, fmt.Sprint("calibration/", index), []byte(generateBytes(index, fileSize))))
		}
		approveValue(t, analyst, "approved", "calibration/gain", "1")
		l.limitDisk(&capacity)
		measureSpace := readSpace
		readSpace = func(path string) (freeBytes, totalBytes int64) {
			if freeBytes, totalBytes = measureSpace(path); freeBytes < 0 {
				t.Errorf("the clone exceeds its disk by %d bytes", -freeBytes)
			}
			return freeBytes, totalBytes
		}
		job := &exportJob{generation: l.job.generation, config: ExportConfig{Directory: directory, Branch: "approved", Prefix: "calibration/"}, poller: Poller{Repository: l.repository}}
		runCount := 1
		for ; job.exportFiles(ctx).err != nil && runCount < 20; runCount++ {
			time.Sleep(time.Second)
		}
		for index := range fileCount {
			if content, err := os.ReadFile(filepath.Join(directory, fmt.Sprint(index))); string(content) != generateBytes(index, fileSize) || runCount < 2 {
				t.Fatalf("after %d runs, file %d has %d bytes: %v", runCount, index, len(content), err)
			}
		}

		MustSucceed(analyst.PutBytes(ctx, "calibration/oversized", []byte(generateBytes(fileCount, 12_000_000))))
		approveValue(t, analyst, "approved", "calibration/gain", "2")
		var err error
		for range 3 {
			time.Sleep(time.Minute)
			err = job.exportFiles(ctx).err
		}
		if gain, _ := os.ReadFile(filepath.Join(directory, "gain")); string(gain) != "2" || !strings.Contains(fmt.Sprint(err), "free space there") {
			t.Errorf("beside an oversized value, the gain is %q and the export returned %v", gain, err)
		}
		l.writeFile("result", "1")
		l.saveFiles()
	})
}

func TestSmallExportPassesTheReserveOfALargeClone(t *testing.T) {
	runWithOldFiles(t, func(t *testing.T) {
		l, capacity := newTestLab(t, newTestRemote(t, 1), "max-size = '200M'"), int64(20_000_000)
		CommitRandomValues(t, l.repository, "unsaved", 18, 1_000_000)
		l.limitDisk(&capacity)
		approveValue(t, l.remote.OpenClone(false), "approved", "calibration/gain", "1.07")
		l.runExport(ExportConfig{Directory: l.directory, Branch: "approved", Prefix: "calibration/"}, "")
		l.expectFile("gain", "1.07")
	})
}

func TestOversizedValueDoesNotExcludeACompressibleOne(t *testing.T) {
	const maxAttemptCount = 120 // in each, it is the first with a chance of one in four
	pipeline.UseSmallBuffers()  // as a watcher does, which then writes three values at a time
	runWithOldFiles(t, func(t *testing.T) {
		ctx, l, capacity := t.Context(), newTestLab(t, newTestRemote(t, 1), "max-size = '4M'"), int64(10_000_000)
		analyst := l.remote.OpenClone(false)
		var compressible strings.Builder
		for index := range 48 { // the chunks differ
			compressible.WriteString(generateBytes(index, 90_000) + strings.Repeat("0", 160_000))
		}
		for index := range 3 {
			MustSucceed(analyst.PutBytes(ctx, fmt.Sprint("calibration/oversized", index), []byte(generateBytes(100+index, 12_000_000))))
		}
		approveValue(t, analyst, "approved", "calibration/table", compressible.String())
		l.limitDisk(&capacity)
		job := &exportJob{generation: l.job.generation, config: ExportConfig{Directory: l.directory, Branch: "approved", Prefix: "calibration/"}, poller: Poller{Repository: l.repository}}
		for range maxAttemptCount {
			time.Sleep(time.Minute)
			if err := job.exportFiles(ctx).err; err == nil {
				t.Fatal("the export of an oversized value has succeeded")
			} else if content, _ := os.ReadFile(l.getPath("table")); string(content) == compressible.String() {
				return
			}
		}
		t.Errorf("after %d attempts, the compressible value is not exported", maxAttemptCount)
	})
}
