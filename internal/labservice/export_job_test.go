package labservice

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cuvela/bkv"
	. "github.com/cuvela/bkv/internal/remotetest"
)

// runExport runs a new job once, and expects an error that contains expectedError, or none if that is empty.
func (l *testLab) runExport(config ExportConfig, expectedError string) {
	l.t.Helper()
	job := &exportJob{generation: l.job.generation, config: config, poller: Poller{Repository: l.repository}}
	if err := job.exportFiles(l.t.Context()).err; (err == nil) != (expectedError == "") || !strings.Contains(fmt.Sprint(err), expectedError) {
		l.t.Fatalf("the export returned %v, expected %q", err, expectedError)
	}
}

// expectFile takes an empty expected content for an absent file.
func (l *testLab) expectFile(name, expected string) {
	l.t.Helper()
	if actual, _ := os.ReadFile(l.getPath(name)); string(actual) != expected {
		l.t.Fatalf("the file %s has %q, expected %q", name, actual, expected)
	}
}

// approveValue pushes a new value of key, or its deletion if content is empty, to branch.
func approveValue(t *testing.T, analyst *bkv.Repository, branch, key, content string) {
	if content == "" {
		MustSucceed(analyst.Delete(t.Context(), key))
		MustReturn(analyst.Commit(t.Context(), "delete"))
	} else {
		CommitKey(t, analyst, key, content)
	}
	MustReturn(analyst.Push(t.Context(), bkv.PushOptions{Branches: []string{"main:" + branch}}))
}

func TestExportJobReplacesOnlyADirectoryWithoutFiles(t *testing.T) {
	runWithOldFiles(t, func(t *testing.T) {
		l := newTestLab(t, newTestRemote(t, 1), "")
		analyst, config := l.remote.OpenClone(false), ExportConfig{Directory: l.directory, Branch: "approved", Prefix: testPrefix}
		approveValue(t, analyst, "approved", testPrefix+"gain/1/old", "1")
		l.runExport(config, "")
		l.renameFile("gain/1/old", "gain/.foreign")
		approveValue(t, analyst, "approved", testPrefix+"gain/1/old", "")
		approveValue(t, analyst, "approved", testPrefix+"gain", "1.07")
		l.runExport(config, "of the other type")
		l.expectFile("gain/.foreign", "1")
		MustReturn(os.Stat(l.getPath("gain/1")))
		MustSucceed(errors.Join(os.Remove(l.getPath("gain/.foreign")), os.Mkdir(l.getPath("gain/incoming"), 0o777)))
		l.runExport(config, "of the other type")
		MustSucceed(os.Remove(l.getPath("gain/incoming")))
		l.runExport(config, "")
		l.expectFile("gain", "1.07")
	})
}

func TestExportJobKeepsImportedFilesAndEdits(t *testing.T) {
	runWithOldFiles(t, func(t *testing.T) {
		l := newTestLab(t, newTestRemote(t, 1), "")
		analyst, config := l.remote.OpenClone(false), ExportConfig{Directory: l.directory, Branch: "approved", Prefix: testPrefix}
		approveValue(t, analyst, "approved", testPrefix+"old", "1")
		approveValue(t, analyst, "approved", testPrefix+"gain", "1.00")
		l.runExport(config, "")
		MustReturn(l.repository.Merge(t.Context(), []string{"origin/approved"}, bkv.MergeOptions{}))
		l.writeFile("factory.cfg", "serial")
		l.writeFile("gain", "1.07 edited")
		l.saveFiles()
		approveValue(t, analyst, "approved", testPrefix+"old", "")
		l.runExport(config, "a committed edit that the exported branch lacks")
		l.expectFile("factory.cfg", "serial")
		l.expectFile("gain", "1.07 edited")
		l.expectFile("old", "")

		// The branch receives the edit without its commit, and then with it.
		approveValue(t, analyst, "approved", testPrefix+"gain", "1.07 edited")
		l.runExport(config, "")
		approveValue(t, analyst, "approved", testPrefix+"gain", "1.10")
		l.runExport(config, "")
		l.expectFile("gain", "1.10")
		MustReturn(analyst.Fetch(t.Context(), bkv.FetchOptions{}))
		MustReturn(analyst.Merge(t.Context(), []string{"origin/" + testBranch}, bkv.MergeOptions{Resolutions: []bkv.Resolution{{Key: testPrefix + "gain", Take: bkv.TakeOurs}}}))
		approveValue(t, analyst, "approved", testPrefix+"factory.cfg", "corrected")
		l.runExport(config, "")
		l.expectFile("factory.cfg", "corrected")

		config.IsForced = true
		l.writeFile("gain", "edited again")
		approveValue(t, analyst, "approved", testPrefix+"gain", "")
		l.runExport(config, "was edited")
		l.expectFile("gain", "edited again")
	})
}

func TestNestedExportJobsKeepEachOthersFiles(t *testing.T) {
	runWithOldFiles(t, func(t *testing.T) {
		l := newTestLab(t, newTestRemote(t, 1), "")
		analyst, technician := l.remote.OpenClone(false), l.remote.OpenClone(false)
		approveValue(t, analyst, "approved", "calibration/gain", "1")
		approveValue(t, technician, "overrides", "calibration/local/offset", "2")
		outer := ExportConfig{Directory: l.directory, Branch: "approved", Prefix: "calibration/"}
		inner := ExportConfig{Directory: filepath.Join(l.directory, "local"), Branch: "overrides", Prefix: "calibration/local/"}
		l.runExport(inner, "")
		l.runExport(outer, "")
		l.expectFile("local/offset", "2")
		approveValue(t, analyst, "approved", "calibration/local/offset", "3")
		for range 2 {
			l.runExport(outer, "another export")
			l.expectFile("local/offset", "2")
			l.runExport(inner, "")
		}
	})
}

// deferHistory fetches a branch of another clone with a long history, which the lab does not download.
func (l *testLab) deferHistory(branch string) {
	analyst := l.remote.OpenClone(false)
	PushLongHistory(l.t, analyst)
	MustReturn(analyst.Push(l.t.Context(), bkv.PushOptions{Branches: []string{"main:" + branch}}))
	MustReturn(l.repository.Fetch(l.t.Context(), bkv.FetchOptions{Branches: []string{branch}, Lazy: true, DeferHistory: true}))
}

func TestLazyExportKeepsFileWhoseImportWasDropped(t *testing.T) {
	runWithOldFiles(t, func(t *testing.T) {
		l := newTestLab(t, newTestRemote(t, 1), "")
		l.writeFile("a", "1")
		l.saveFiles()
		l.writeFile("private", "the only copy")
		MustSucceed(l.scanFiles())
		MustReturn(l.repository.ResetTo(t.Context(), "HEAD~1", bkv.ResetOptions{}))
		l.deferHistory("approved")
		snapshot := MustReturn(l.repository.OpenSnapshot(t.Context(), "HEAD"))
		if result, _ := snapshot.ExportDirectory(t.Context(), l.directory, bkv.ExportOptions{Prefix: testPrefix, StripPrefix: true, DeleteMissing: true}); result.SkippedCount != 1 {
			t.Errorf("the result is %+v, expected one kept file", result)
		}
		l.expectFile("private", "the only copy")
	})
}

func TestResetDropsANewCommitOfflineBesideADeferredHistory(t *testing.T) {
	runWithOldFiles(t, func(t *testing.T) {
		l := newTestLab(t, newTestRemote(t, 1), "")
		resetBranch := func(revision string, expectedErr error) {
			t.Helper()
			if _, err := l.repository.ResetTo(t.Context(), revision, bkv.ResetOptions{}); !errors.Is(err, expectedErr) {
				t.Fatalf("the reset to %s returned %v, expected %v", revision, err, expectedErr)
			}
		}
		CommitKey(t, l.repository, "first", "1")
		l.deferHistory("approved")
		CommitKey(t, l.repository, "saved", "1")
		MustSucceed(l.syncBranch())
		l.setOutage(true)
		CommitKey(t, l.repository, "secret", "1")
		CommitKey(t, l.repository, "mistake", "1")
		resetBranch("HEAD~1", nil)
		CommitKey(t, l.repository, "log", "1")
		resetBranch("HEAD~3", bkv.ErrInvalid)
		resetBranch("HEAD~2", nil)

		// A head that was fetched after a commit may contain it.
		CommitKey(t, l.repository, "later", "1")
		l.setOutage(false)
		l.deferHistory("other")
		l.setOutage(true)
		resetBranch("HEAD~1", bkv.ErrUnreachable)
	})
}

func TestLazyCollectionFreesADroppedCommitWithItsTree(t *testing.T) {
	runWithOldFiles(t, func(t *testing.T) {
		lab, ctx := newTestLab(t, newTestRemote(t, 1), "").repository, t.Context()
		SaveNewCommit(t, lab, "saved")
		restored, dropped := CommitKey(t, lab, "restored", "1"), CommitKey(t, lab, "secret", "1")
		MustReturn(lab.ResetTo(ctx, "HEAD~2", bkv.ResetOptions{}))
		MustReturn(lab.CreateBranch(ctx, "restored", restored.String()))
		MustReturn(lab.CollectGarbage(ctx, bkv.GCOptions{}))
		ExpectValue(t, lab, "restored", "restored", "1")
		if _, err := lab.CreateBranch(ctx, "other", dropped.String()); !errors.Is(err, bkv.ErrRevisionNotFound) {
			t.Errorf("a branch at the freed commit returned %v, expected ErrRevisionNotFound", err)
		}
	})
}

func TestLazyCollectionFreesTheUnpushedCommitsOfADeletedBranch(t *testing.T) {
	runWithOldFiles(t, func(t *testing.T) {
		remote, ctx := newTestRemote(t, 1), t.Context()
		author := remote.OpenClone(false)
		for index := range 3 { // the history that the lab defers
			SaveNewCommit(t, author, fmt.Sprint("old", index))
		}
		lab := remote.OpenClone(true)
		saved := MustReturn(lab.SwitchToNewBranch(ctx, "draft", "origin/main")).Commit
		shared := CommitKey(t, lab, "shared", "1")
		MustReturn(lab.CreateBranch(ctx, "kept", "HEAD"))
		dropped := []bkv.Hash{CommitKey(t, lab, "draft", "1"), CommitKey(t, lab, "draft", "2")}
		MustReturn(lab.Switch(ctx, "main"))
		for index := range 3 {
			SaveNewCommit(t, author, fmt.Sprint("new", index))
		}
		MustReturn(lab.Pull(ctx, bkv.PullOptions{}))
		MustReturn(lab.DeleteBranch(ctx, "draft", true))
		MustReturn(lab.CollectGarbage(ctx, bkv.GCOptions{}))
		ExpectValue(t, lab, shared.String(), "shared", "1")
		MustReturn(lab.CreateBranch(ctx, "saved", saved.String()))
		for _, commit := range dropped {
			if _, err := lab.CreateBranch(ctx, "other", commit.String()); !errors.Is(err, bkv.ErrRevisionNotFound) {
				t.Errorf("a branch at the freed commit returned %v, expected ErrRevisionNotFound", err)
			}
		}
	})
}

func TestExportWritesTheKeysBesideALostValue(t *testing.T) {
	runWithOldFiles(t, func(t *testing.T) {
		l := newTestLab(t, newTestRemote(t, 1), "")
		analyst, lost := l.remote.OpenClone(false), generateBytes(1, 3000)
		for _, entry := range [][2]string{{"a", "1"}, {"b", lost}, {"c", "3"}} {
			approveValue(t, analyst, "approved", entry[0], entry[1])
		}
		for _, record := range l.remote.FindCopies(0, lost) {
			record.EditBytes(func(data []byte) { data[len(data)/2] ^= 1 })
		}
		ExpectRepair(t, l.repository, bkv.RepairOptions{AcceptLoss: true}, nil)
		l.runExport(ExportConfig{Directory: l.directory, Branch: "approved"}, `skipped key "b"`)
		l.expectFile("a", "1")
		l.expectFile("c", "3")
	})
}

func TestExportKeepsAnEditThatIsCommittedWhileItRuns(t *testing.T) {
	runWithOldFiles(t, func(t *testing.T) {
		ctx, l := t.Context(), newTestLab(t, newTestRemote(t, 1), "")
		analyst := l.remote.OpenClone(false)
		approveValue(t, analyst, "approved", testPrefix+"first", "1")
		approveValue(t, analyst, "approved", testPrefix+"gain", "1.00")
		l.runExport(ExportConfig{Directory: l.directory, Branch: "approved", Prefix: testPrefix}, "")
		MustReturn(l.repository.Merge(ctx, []string{"origin/approved"}, bkv.MergeOptions{}))
		l.writeFile("gain", "1.05 edited")
		time.Sleep(time.Minute)
		MustReturn(l.repository.ImportDirectory(ctx, l.directory, bkv.ImportOptions{Prefix: testPrefix}))

		// The export has read its record when it finds the file "first" unchanged.
		commitEdit := sync.OnceFunc(func() { MustReturn(l.repository.Commit(ctx, "edit")) })
		result, _ := MustReturn(l.repository.OpenSnapshot(ctx, "origin/approved")).ExportDirectory(ctx, l.directory, bkv.ExportOptions{
			Prefix: testPrefix, StripPrefix: true, DeleteMissing: true, KeepUnrecorded: true, AddProgress: func(int64) { commitEdit() },
		})
		l.expectFile("gain", "1.05 edited")
		if result.SkippedCount != 1 {
			t.Errorf("the result is %+v, expected one kept file", result)
		}
	})
}
