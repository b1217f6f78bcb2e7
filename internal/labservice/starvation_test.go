package labservice

import (
	"fmt"
	"testing"
	"time"

	"github.com/cuvela/bkv"
	. "github.com/cuvela/bkv/internal/remotetest"
)

// The change times of these files are always after the start of the backlog, like those of files that keep growing.
func TestEachFileThatChangesInEveryIntervalGetsCommitted(t *testing.T) {
	for _, test := range []struct {
		sizes         []int
		intervalCount int
	}{{[]int{10, 10, 10, 1_500_000, 10, 10}, 1}, {[]int{600_000, 600_000, 600_000, 10}, 3}, {[]int{400_000, 400_000, 400_000, 400_000}, 3}} {
		runWithRecentFiles(t, func(t *testing.T) {
			l := newTestLab(t, newTestRemote(t, 1), "max-size = '4M'")
			contents := make([]string, len(test.sizes))
			for interval := range test.intervalCount {
				for index, size := range test.sizes {
					contents[index] += generateBytes(10*interval+index, size) + "\n"
					l.writeFile(fmt.Sprint(index, ".log"), contents[index])
				}
				l.saveFiles()
				l.saveFiles() // not a full scan
				time.Sleep(l.job.Interval)
			}
			if values := ReadAllValues(t, l.repository, "HEAD"); len(values) != len(test.sizes) {
				t.Errorf("%+v: only %d files have a key", test, len(values))
			}
		})
	}
}

func TestOrdinaryFileOfASegmentedKeyIsReadOnce(t *testing.T) {
	runWithOldFiles(t, func(t *testing.T) {
		ctx, l := t.Context(), newTestLab(t, newTestRemote(t, 1), "")
		l.writeFile("run.log", generateBytes(1, 1000)+"\n")
		l.saveFiles()
		l.writeFile("run.log", generateBytes(1, 1000)+"\n") // only its times change
		for _, expectedBytes := range []int64{1001, 0} {
			var readBytes int64
			MustReturn(l.repository.ImportDirectory(ctx, l.directory, bkv.ImportOptions{
				Prefix: testPrefix, UseStatCache: true, AddProgress: func(byteCount int64) { readBytes += byteCount },
			}))
			if readBytes != expectedBytes {
				t.Fatalf("the scan has read %d bytes, expected %d", readBytes, expectedBytes)
			}
		}
		l.expectUnsaved()
	})
}
