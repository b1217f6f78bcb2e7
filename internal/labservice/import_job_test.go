package labservice

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cuvela/bkv"
	. "github.com/cuvela/bkv/internal/remotetest"
)

func generateBytes(seed, size int) string {
	data := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{byte(seed), byte(seed >> 8)}).Read(data) // it never fails
	return string(data)
}

func TestFileIsListedUntilItsCurrentBytesAreOnEveryServer(t *testing.T) {
	runWithOldFiles(t, func(t *testing.T) {
		l := newTestLab(t, newTestRemote(t, 2), "")
		l.writeConfig("", "exclude = ['*.tmp']")
		l.restartService()
		l.writeFile("a", "1")
		l.writeFile("b.tmp", "1")
		l.writeFile("day/run.log", "1\n")
		l.expectUnsaved("a:unimported", "day/run.log:unimported")
		MustSucceed(l.scanFiles())
		l.expectUnsaved("a:unsaved", "day/run.log:unsaved")
		l.remote.Servers[1].IsDown.Store(true)
		if err := l.syncBranch(); !errors.Is(err, bkv.ErrPartial) {
			t.Fatalf("the sync returned %v, expected ErrPartial", err)
		}
		l.expectUnsaved("a:unsaved", "day/run.log:unsaved")
		l.setOutage(false)
		MustSucceed(l.syncBranch())
		l.expectUnsaved()

		// No scan has seen these changes.
		l.writeFile("day/run.log", "1\n2\n")
		l.writeFile("c", "1")
		l.expectUnsaved("c:unimported", "day/run.log:unimported")
		l.saveFiles()
		CommitKey(t, l.repository, testPrefix+"a", "corrected")
		l.saveFiles()
		l.expectUnsaved() // the history has the file a
	})
}

func TestLinkFailsTheJobUntilItIsExcluded(t *testing.T) {
	runWithOldFiles(t, func(t *testing.T) {
		l := newTestLab(t, newTestRemote(t, 1), "")
		if err := os.Symlink(t.TempDir(), l.getPath("2027")); err != nil {
			t.Skip(err)
		}
		l.writeFile("a", "1")
		l.expectScanError(`skipped "2027"`)
		l.expectScanError(`skipped "2027"`)
		MustSucceed(l.syncBranch())
		l.expectUnsaved("2027:not-regular")
		if count := strings.Count(l.log.String(), "path=2027"); count != 1 {
			t.Errorf("the log names the link %d times, expected once:\n%s", count, &l.log)
		}
		l.writeConfig("", "exclude = ['/2027']")
		l.restartService()
		l.saveFiles()
		l.expectUnsaved()
	})
}

func TestFileThatStaysTooRecentFailsTheJob(t *testing.T) {
	runWithRecentFiles(t, func(t *testing.T) {
		l := newTestLab(t, newTestRemote(t, 1), "")
		for index := range 60 {
			l.writeFile("summary", fmt.Sprint(index%2, strings.Repeat("x", 100-index)))
			if err := l.scanFiles(); index < 30 && err != nil {
				t.Fatalf("scan %d returned %v", index, err)
			}
		}
		l.writeFile("summary", "last")
		l.expectScanError("more often than min-age")
		time.Sleep(defaultMinAge)
		MustSucceed(l.scanFiles())
		l.expectValue("summary", "last")
	})
}

func TestFileThatIsRenamedMoreOftenThanMinAgeIsImported(t *testing.T) {
	runWithRecentFiles(t, func(t *testing.T) {
		l := newTestLab(t, newTestRemote(t, 1), "")
		l.writeFile("table.0", "rows")
		for number := range 4 {
			l.renameFile(fmt.Sprint("table.", number), fmt.Sprint("table.", number+1))
			MustSucceed(l.scanFiles())
		}
		if values := ReadAllValues(t, l.repository, "HEAD"); len(values) != 1 || values[testPrefix+"table.4"] != "rows" {
			t.Errorf("the commit has %q, expected only the name that the file had after min-age", values)
		}
	})
}

func TestFileFromBeforeACorrectionOfTheClockIsImportedOnce(t *testing.T) {
	runWithRecentFiles(t, func(t *testing.T) {
		l := newTestLab(t, newTestRemote(t, 1), "")
		l.writeFile("a", "1")
		for range 4 {
			MustSucceed(l.scanFiles())
		}
		l.expectValue("a", "1")
		l.expectUnsaved("a:unsaved") // only an entry of the stat cache shows that
	})
}

func TestLogThatRotatesAtEachScanLosesNoLine(t *testing.T) {
	for _, rotatedName := range []string{"pump.log.1", "pump.log-20270110", "pump.1.log"} {
		runWithRecentFiles(t, func(t *testing.T) {
			l := newTestLab(t, newTestRemote(t, 1), "")
			for index := range 5 {
				lines := strings.Repeat(fmt.Sprintln("sample", index), index+1)
				l.writeFile("pump.log", lines)
				l.renameFile("pump.log", rotatedName)
				MustSucceed(l.scanFiles())
				l.expectValue(rotatedName, lines)
			}
		})
	}
}

func TestRecreatedLogKeepsItsSavedLines(t *testing.T) {
	runWithOldFiles(t, func(t *testing.T) {
		l := newTestLab(t, newTestRemote(t, 2), "")
		january := generateBytes(1, 20_000) + "\n"
		for _, content := range []string{"header\n", "header\n" + january} {
			l.writeFile("run.log", content)
			l.saveFiles()
		}
		MustReturn(l.repository.CollectGarbage(t.Context(), bkv.GCOptions{MaxSize: 1}))
		l.setOutage(true)
		l.writeFile("run.log", "header\nfebruary\n")
		MustSucceed(l.scanFiles())
		l.setOutage(false)
		l.renameFile("run.log", "run.log.1") // a rotation needs no copy
		l.writeFile("run.log", "march\n")
		l.saveFiles()
		values := ReadAllValues(t, l.remote.OpenClone(false, testBranch), "HEAD")
		for key, content := range values {
			if strings.HasPrefix(key, testPrefix+"run.log.replaced-") && content == "header\n"+january && len(values) == 3 && strings.Contains(l.log.String(), key) {
				return
			}
		}
		t.Errorf("the branch has %.20q, expected one copy of the first log, which this log names:\n%s", values, &l.log)
	})
}

func TestLogThatIsEditedInPlaceGetsNoCopy(t *testing.T) {
	runWithOldFiles(t, func(t *testing.T) {
		l := newTestLab(t, newTestRemote(t, 1), "")
		for count := 10; count < 13; count++ {
			lines := strings.Repeat("sample\n", count)
			l.writeFile("preallocated.log", lines+strings.Repeat("\x00", 1000+count-len(lines)))
			l.writeFile("footer.log", lines+"end\n")
			l.saveFiles()
		}
		if values := ReadAllValues(t, l.repository, "HEAD"); len(values) != 2 || strings.Count(l.log.String(), "level=WARN") != 2 {
			t.Errorf("the commit has %.20q, expected no copy, and a warning for each changed footer:\n%s", values, &l.log)
		}
	})
}

func TestImportIsBoundToItsFirstBranch(t *testing.T) {
	runWithOldFiles(t, func(t *testing.T) {
		l := newTestLab(t, newTestRemote(t, 1), "")
		l.writeFile("a", "1")
		l.saveFiles()
		MustSucceed(SwitchTo(t.Context(), l.repository, "approved"))
		approved := MustReturn(l.repository.GetCurrentBranch())
		l.writeFile("b", "2")
		for range 2 {
			l.expectScanError("it commits only to branch lab/17")
			l.restartService()
		}
		ExpectRevision(t, l.repository, "approved", approved.Commit)
		l.expectUnsaved("b:unimported")
		l.writeConfig("", "branch = 'approved'")
		l.restartService()
		l.saveFiles()
		l.expectValue("b", "2")
	})
}

func TestScanCommitsNothingOnceTheConfigHasChanged(t *testing.T) {
	runWithOldFiles(t, func(t *testing.T) {
		l := newTestLab(t, newTestRemote(t, 1), "")
		l.writeFile("a", "1")
		l.writeFile("private/.env", "secret")
		relativePath := MustReturn(filepath.Rel(l.repository.Directory(), l.getPath("private")))
		l.writeConfig("", fmt.Sprintf("exclude = ['%s']", relativePath))
		l.expectScanError(errConfigChanged.Error())
		l.restartService()
		l.saveFiles()
		if values := ReadAllValues(t, l.repository, "HEAD"); len(values) != 1 {
			t.Errorf("the commit has %q, expected only the file a", values)
		}
	})
}

func TestImportsOfOneDirectoryHaveSeparateStates(t *testing.T) {
	directory := t.TempDir()
	MustSucceed(os.Mkdir(getStorePath(directory, ""), 0o777))
	config := MustReturn(parseConfig([]byte(strings.Repeat("[[import]]\ndirectory = 'a'\n", 2)), directory))
	states := &stateFile{path: getStatePath(directory), jobs: config.ReadStates(directory)}
	second := states.listJobs()[1]
	second.Error = "failure"
	MustSucceed(states.storeJob(1, second))
	if jobs := config.ReadStates(directory); jobs[0].Error != "" || jobs[1].Error != "failure" {
		t.Errorf("the states are %+v, expected an error in only the second", jobs)
	}
}

func TestRenamedDirectoryIsImportedOfflineAfterEviction(t *testing.T) {
	runWithOldFiles(t, func(t *testing.T) {
		l := newTestLab(t, newTestRemote(t, 2), "")
		for index := range 5 {
			l.writeFile(fmt.Sprint("run.active/", index), fmt.Sprint(index))
			l.saveFiles()
		}
		MustReturn(l.repository.CollectGarbage(t.Context(), bkv.GCOptions{MaxSize: 1}))
		l.setOutage(true)
		l.renameFile("run.active", "run")
		MustSucceed(l.scanFiles())
		l.expectValue("run/4", "4")
	})
}

func TestRecreatedDirectoryConflictsOnlyIfItWouldUndoAChange(t *testing.T) {
	runWithOldFiles(t, func(t *testing.T) {
		l := newTestLab(t, newTestRemote(t, 2), "")
		startRun := func(number int, content string) {
			MustSucceed(os.RemoveAll(l.getPath("current") + ".old"))
			if number > 0 {
				l.renameFile("current", "current.old")
			}
			l.writeConfig("", "exclude = ['*.old']")
			l.restartService()
			l.writeFile(fmt.Sprint("current/start", number), "the first file gives the directory a marker")
			l.saveFiles()
			for _, name := range []string{"current/data", "current/run.log"} {
				l.writeFile(name, content)
			}
		}
		for number, content := range []string{"first\n", "second run\n"} {
			startRun(number, content)
			l.saveFiles()
			l.expectValue("current/data", content)
			l.expectValue("current/run.log", content)
		}
		l.writeFile("current/run.log", "second run\nmore\n")
		l.saveFiles()
		MustReturn(l.repository.CollectGarbage(t.Context(), bkv.GCOptions{MaxSize: 1}))
		startRun(2, "first\n")
		l.writeFile("current/run.log", "second run\n")
		l.expectScanError("an earlier value")
		l.expectUnsaved("current/data:conflict", "current/run.log:conflict")

		CommitKey(t, l.repository, testPrefix+"current/data", "corrected")
		startRun(3, "the fourth run\n")
		l.expectScanError("does not know which is newer")
		MustSucceed(l.syncBranch())
		l.expectUnsaved("current/data:conflict")

		MustReturn(l.remote.OpenClone(false).ImportDirectory(t.Context(), l.directory, bkv.ImportOptions{}))
		l.writeFile("current/run.log", "the fourth run\nmore\n")
		l.expectScanError("does not know which is newer")
		l.expectValue("current/run.log", "the fourth run\n")
	})
}

func TestLogContinuesAfterItsDiskWasMountedLate(t *testing.T) {
	runWithOldFiles(t, func(t *testing.T) {
		l := newTestLab(t, newTestRemote(t, 1), "")
		disk, mountPoint := filepath.Join(t.TempDir(), "disk"), filepath.Join(t.TempDir(), "mount-point")
		MustSucceed(os.Mkdir(mountPoint, 0o777))
		for boot := range 3 {
			lines := strings.Repeat("line\n", boot+1)
			l.writeFile("run.log", lines)
			l.writeFile("logs/table.csv", lines)
			l.saveFiles()
			l.expectValue("run.log", lines)
			l.expectValue("logs/table.csv", lines)
			MustSucceed(errors.Join(os.Rename(l.directory, disk), os.Rename(mountPoint, l.directory)))
			l.writeFile("startup", lines)
			l.saveFiles()
			MustSucceed(errors.Join(os.Rename(l.directory, mountPoint), os.Rename(disk, l.directory)))
		}
	})
}

func TestOutageAfterAPullDelaysOnlyFilesWithoutLocalEntries(t *testing.T) {
	for _, hasPrefetched := range []bool{true, false} {
		runWithOldFiles(t, func(t *testing.T) {
			l := newTestLab(t, newTestRemote(t, 2), "")
			l.writeFile("a.log", "1\n")
			l.saveFiles()
			analyst := l.remote.OpenClone(false, testBranch)
			CommitKeys(t, analyst, testPrefix+"runs", 0, 3000)
			ExpectPush(t, analyst, bkv.PushSaved, nil)
			if hasPrefetched {
				MustSucceed(l.syncBranch())
			} else {
				MustReturn(l.repository.Sync(t.Context(), bkv.SyncOptions{}))
				MustReturn(l.repository.Get(t.Context(), "HEAD", testPrefix+"a.log"))
			}
			l.setOutage(true)
			l.writeFile("runs/01500b", "result")
			l.writeFile("a.log", "1\n2\n")
			if hasPrefetched {
				MustSucceed(l.scanFiles())
			} else {
				l.expectScanError(`skipped "runs/01500b"`)
				l.expectValue("a.log", "1\n2\n")
				l.setOutage(false)
				MustSucceed(l.syncBranch())
				l.saveFiles()
			}
			l.expectValue("runs/01500b", "result")
		})
	}
}

func TestFirstImportOnALongHistoryAsksTheKeyIndex(t *testing.T) {
	const maxReadBytes = 150_000
	runWithOldFiles(t, func(t *testing.T) {
		remote := newTestRemote(t, 2)
		analyst := remote.OpenClone(false, testBranch)
		CommitKeys(t, analyst, "lab/19", 0, 17_000) // a smaller remote has no index
		CommitKey(t, analyst, testPrefix+"old/deleted", "1")
		MustSucceed(analyst.Delete(t.Context(), testPrefix+"old/deleted"))
		MustSucceed(analyst.Update(t.Context(), func(batch *bkv.Batch) (err error) {
			for index := 0; index < 3000 && err == nil; index++ {
				MustSucceed(batch.PutBytes(GetTestKey("lab/18", index%500), fmt.Append(nil, index)))
				_, err = batch.Commit(t.Context(), "result")
			}
			return err
		}))
		ExpectPush(t, analyst, bkv.PushSaved, nil)
		MustReturn(analyst.PerformMaintenance(t.Context(), bkv.MaintenanceOptions{}))
		var readBytes, readCount atomic.Int64
		l := newTestLab(t, remote.WithTransport(0, countReads(&readBytes, &readCount)).WithTransport(1, countReads(&readBytes, &readCount)), "")
		l.writeFile("old/deleted", "1")
		for index := range 300 {
			l.writeFile(fmt.Sprint("new/", index), "2")
		}
		l.setOutage(true)
		l.expectScanError("must first")
		l.setOutage(false)
		MustSucceed(l.syncBranch())
		readBytes.Store(0)
		l.expectScanError(`skipped "old/deleted": its key was deleted`)
		if l.expectValue("new/299", "2"); readBytes.Load() > maxReadBytes {
			t.Errorf("the import read %d bytes, expected at most %d", readBytes.Load(), maxReadBytes)
		}
	})
}

func TestBacklogIsSavedInBatchesThatFitTheDisk(t *testing.T) {
	const fileCount, fileSize, maxSize = 24, 500_000, 4 << 20
	runWithOldFiles(t, func(t *testing.T) {
		l, capacity := newTestLab(t, newTestRemote(t, 2), fmt.Sprint("max-size = ", maxSize)), int64(10<<20)
		l.limitDisk(&capacity)
		CommitKey(t, l.repository, testPrefix+"conflict", "another value")
		l.writeFile("conflict", generateBytes(100, 1_200_000))
		l.writeFile("huge", generateBytes(101, 11<<20))
		for index := range fileCount {
			l.writeFile(fmt.Sprint("run", index), generateBytes(index, fileSize))
		}
		for range 2 * fileCount {
			for range 3 { // the later scans wait for the sync
				l.expectScanError("skipped")
			}
			if MustSucceed(l.syncBranch()); l.repository.MeasureSize() > maxSize+maxSize/2 {
				t.Fatalf("the clone has %d bytes, with a max-size of %d", l.repository.MeasureSize(), maxSize)
			}
		}
		l.expectUnsaved("conflict:conflict", "huge:no-space")
	})
}

func TestOutageLeavesRoomForTheCollection(t *testing.T) {
	const fileCount, maxSize = 24, 4 << 20
	runWithOldFiles(t, func(t *testing.T) {
		l, capacity := newTestLab(t, newTestRemote(t, 2), fmt.Sprint("max-size = ", maxSize)), int64(10<<20)
		l.limitDisk(&capacity)
		l.job.FinishSync(t.Context(), time.Now(), bkv.ErrUnreachable)
		for index := range fileCount {
			l.writeFile(fmt.Sprint("run", index), generateBytes(index, 500_000))
			_ = l.scanFiles() // the last files do not fit
		}
		l.expectScanError("does not fit")
		if freeBytes := capacity - l.repository.MeasureSize(); freeBytes < maxSize/2 || freeBytes > maxSize {
			t.Fatalf("the outage has left %d bytes free, expected between half of max-size and all of it", freeBytes)
		}
		for range fileCount {
			MustSucceed(l.syncBranch())
			time.Sleep(l.job.Interval)
			_, _ = l.job.disk.limitSize(t.Context()), l.scanFiles()
		}
		l.expectUnsaved()
	})
}

func TestFileOfALostValueIsListedUntilItIsSentAgain(t *testing.T) {
	for _, name := range []string{"result", "run.log"} {
		runWithOldFiles(t, func(t *testing.T) {
			l, content := newTestLab(t, newTestRemote(t, 1), ""), generateBytes(1, 3000)
			l.writeFile(name, content)
			l.saveFiles()
			l.writeFile("other", "1")
			l.saveFiles()
			MustReturn(l.repository.CollectGarbage(t.Context(), bkv.GCOptions{MaxSize: 1}))
			for _, record := range l.remote.FindCopies(0, content) {
				record.EditBytes(func(data []byte) { data[len(data)/2] ^= 1 })
			}
			ExpectRepair(t, l.repository, bkv.RepairOptions{AcceptLoss: true}, nil)
			MustSucceed(l.syncBranch())
			l.expectUnsaved("other:unimported", name+":unimported")
			l.expectScanError("have lost its value")
			if l.expectUnsaved(name + ":lost"); !l.job.NeedsSync() {
				t.Error("the job requests no sync")
			}
			MustSucceed(l.syncBranch())
			MustSucceed(l.scanFiles())
			l.expectUnsaved()
			ExpectValue(t, l.remote.OpenClone(true, testBranch), "HEAD", testPrefix+name, content)
		})
	}
}

func TestFirstBatchAnnouncesTheWholeScan(t *testing.T) {
	const fileCount, fileSize = 12, 300_000
	runWithOldFiles(t, func(t *testing.T) {
		l := newTestLab(t, newTestRemote(t, 1), "max-size = '4M'")
		l.writeFile("first", "1")
		l.saveFiles()
		for index := range fileCount {
			l.writeFile(fmt.Sprint("run", index), generateBytes(index, fileSize))
		}
		expectScanSize := func(expected int64) {
			t.Helper()
			MustSucceed(l.scanFiles())
			_, trailer, _ := strings.Cut(CollectItems(l.repository.Log(t.Context(), "HEAD"))[0].Message, "Scan-Size: ")
			var actual int64
			if _, _ = fmt.Sscan(trailer, &actual); actual < expected*9/10 || actual > expected*11/10 { // no trailer is 0
				t.Fatalf("the commit announces %d bytes, expected about %d", actual, expected)
			}
		}
		expectScanSize(fileCount * fileSize)
		expectScanSize(0)
		MustReturn(l.repository.ResetTo(t.Context(), "HEAD~2", bkv.ResetOptions{}))
		expectScanSize(fileCount / 2 * fileSize)
	})
}
