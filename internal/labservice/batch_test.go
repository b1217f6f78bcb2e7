package labservice

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/cuvela/bkv"
	. "github.com/cuvela/bkv/internal/remotetest"
)

// listScanSizes returns the nonzero sizes that the commits of the lab declare, newest first.
func (l *testLab) listScanSizes() (sizes []int64) {
	for _, commit := range CollectItems(l.repository.Log(l.t.Context(), "HEAD")) {
		var size int64
		if _, trailer, found := strings.Cut(commit.Message, "Scan-Size: "); found {
			MustReturn(fmt.Sscan(trailer, &size))
			sizes = append(sizes, size)
		}
	}
	return sizes
}

// saveBatch returns the result of one scan, after which it syncs.
func (l *testLab) saveBatch() error {
	scanErr := l.scanFiles()
	MustSucceed(l.syncBranch())
	return scanErr
}

func TestConflictingFilesAreNoBacklog(t *testing.T) {
	const fileCount = 6
	for _, fileSize := range []int{300_000, 1_200_000} { // below and above a batch
		runWithOldFiles(t, func(t *testing.T) {
			l := newTestLab(t, newTestRemote(t, 1), "max-size = '4M'")
			for index := range fileCount {
				CommitKey(t, l.repository, fmt.Sprint(testPrefix, "run", index), "another value")
				l.writeFile(fmt.Sprint("run", index), generateBytes(index, fileSize))
			}
			for index := range 4 * fileCount {
				name := fmt.Sprint("small", index)
				l.writeFile(name, "1")
				if err := l.saveBatch(); err == nil && index > 0 {
					t.Fatalf("scan %d reports no conflict", index)
				} else if index > 2*fileCount {
					l.expectValue(name, "1")
				}
			}
			if sizes, logCount := l.listScanSizes(), strings.Count(l.log.String(), "msg=skipped"); len(sizes) > 0 || logCount != fileCount {
				t.Errorf("small commits declare the sizes %v, and %d conflicts are logged %d times", sizes, fileCount, logCount)
			}
		})
	}
}

func TestFilesThatHaveFailedAreAnnouncedAndCommittedInBatches(t *testing.T) {
	const fileCount, fileSize = 12, 300_000
	runWithOldFiles(t, func(t *testing.T) {
		l := newTestLab(t, newTestRemote(t, 1), "max-size = '4M'")
		CommitKey(t, l.repository, "first", "1")
		for index := range fileCount {
			l.writeFile(fmt.Sprint("run", index), "1")
		}
		l.saveFiles()
		for index := range fileCount {
			MustSucceed(l.repository.Put(t.Context(), fmt.Sprint(testPrefix, "run", index), strings.NewReader("staged")))
			l.writeFile(fmt.Sprint("run", index), generateBytes(index, fileSize))
		}
		for range fileCount + 1 {
			l.expectScanError("staged change")
			MustSucceed(l.syncBranch())
		}
		MustSucceed(l.repository.Reset(t.Context()))
		MustReturn(l.repository.CollectGarbage(t.Context(), bkv.GCOptions{}))
		for range fileCount {
			_ = l.saveBatch() // the deferred files are still failed
		}
		l.expectUnsaved()
		if sizes := l.listScanSizes(); len(sizes) != 1 || sizes[0] < fileCount*fileSize*9/10 || strings.Count(l.log.String(), "modified_count=3") != fileCount/3 {
			t.Errorf("the commits declare %v, expected %d bytes once, in batches of 3 files:\n%s", sizes, fileCount*fileSize, &l.log)
		}
	})
}

// The files of the first batch compress to randomSize, and the later ones do not compress.
func TestScanAboveMaxPushSizeIsRefusedOnceAfterACompressibleBatch(t *testing.T) {
	const fileCount, fileSize = 24, 300_000
	for _, test := range []struct{ randomSize, maxPushSize, expectedCount int }{
		{fileSize * 2 / 3, 6_000_000, 1}, {0, 6_000_000, 1}, {0, 1_500_000, 1}, {fileSize / 2, 2_000_000, 1}, {0, fileCount * fileSize, 0},
	} {
		runWithOldFiles(t, func(t *testing.T) {
			l := newTestLab(t, newTestRemote(t, 1), "max-size = '4M'")
			SaveNewCommit(t, l.repository, "first")
			MustReturn(l.repository.ConfigureRemote(t.Context(), "", "max-push-size", fmt.Sprint(test.maxPushSize)))
			for index := range fileCount {
				l.writeFile(fmt.Sprint("run", index), generateBytes(fileCount+index, test.randomSize)+strings.Repeat(string(rune('a'+index)), fileSize-test.randomSize))
			}
			refusalCount := 0
			for batchIndex := range fileCount {
				MustSucceed(l.scanFiles())
				if err := l.syncBranch(); err != nil && !strings.Contains(err.Error(), "--allow-large") {
					t.Fatal(err)
				} else if err != nil {
					refusalCount++
					MustReturn(l.repository.Push(t.Context(), bkv.PushOptions{AllowLarge: true}))
					MustSucceed(l.syncBranch())
				}
				if batchIndex == 0 { // The order of a listing is unknown, so the later files get their content now.
					for index, file := range l.listUnsavedFiles().Files {
						l.writeFile(file.Path, generateBytes(index, fileSize))
					}
				}
			}
			if l.expectUnsaved(); refusalCount != test.expectedCount {
				t.Errorf("%+v: %d syncs were refused", test, refusalCount)
			}
		})
	}
}

// newLabWithLogBacklog returns a lab that has saved the first batch of 12 MB of compressible files, under a max-push-size of 3 MB.
func newLabWithLogBacklog(t *testing.T) *testLab {
	l := newTestLab(t, newTestRemote(t, 1), "max-size = '4M'")
	SaveNewCommit(t, l.repository, "first")
	MustReturn(l.repository.ConfigureRemote(t.Context(), "", "max-push-size", "3000000"))
	for index := range 40 {
		l.writeFile(fmt.Sprint("log", index), generateLog(index))
	}
	l.saveFiles()
	return l
}

func generateLog(index int) string {
	return strings.Repeat(fmt.Sprintf("sensor %02d\n", index), 30_000)
}

func TestOneIncompressibleBatchDoesNotRefuseACompressibleScan(t *testing.T) {
	runWithOldFiles(t, func(t *testing.T) {
		l := newLabWithLogBacklog(t)
		for index, file := range l.listUnsavedFiles().Files { // the order of a listing is unknown
			l.writeFile(file.Path, generateBytes(index, 300_000))
		}
		l.saveFiles()
		for index, file := range l.listUnsavedFiles().Files {
			l.writeFile(file.Path, generateLog(40+index))
		}
		for range 12 {
			l.saveFiles()
		}
		l.expectUnsaved()
	})
}

func TestNewFilesDuringABacklogDoNotCountWithIt(t *testing.T) {
	runWithOldFiles(t, func(t *testing.T) {
		l := newLabWithLogBacklog(t)
		var err error
		for index := 0; index < 30 && err == nil; index++ {
			if index < 15 {
				l.writeFile(fmt.Sprint("image", index), generateBytes(index, 300_000))
			}
			MustSucceed(l.scanFiles())
			err = l.syncBranch()
		}
		if err != nil {
			t.Fatal(err)
		}
		l.expectUnsaved()
	})
}

func TestDirectoryThatIsRenamedOverAnotherIsImported(t *testing.T) {
	runWithOldFiles(t, func(t *testing.T) {
		l := newTestLab(t, newTestRemote(t, 1), "")
		startRun := func(index int) {
			if MustSucceed(os.RemoveAll(l.getPath("previous"))); index > 0 {
				l.renameFile("current", "previous")
			}
			l.writeFile("current/result", fmt.Sprintln(index))
			l.writeFile("current/run.log", fmt.Sprintln(index))
		}
		for index := range 5 {
			startRun(index)
			l.saveFiles()
		}
		l.expectValue("previous/result", "3\n")
		l.expectValue("previous/run.log", "3\n")
		CommitKey(t, l.repository, testPrefix+"previous/result", "corrected")
		startRun(5)
		l.expectScanError("previous/result")
		l.expectValue("previous/result", "corrected")
	})
}
