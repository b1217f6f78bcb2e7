package worktree_test

import (
	"context"
	"os"
	"path/filepath"
	"testing"

	. "github.com/cuvela/bkv"

	"github.com/cuvela/bkv/internal/filetree"
	"github.com/cuvela/bkv/internal/pipeline"
	"github.com/cuvela/bkv/internal/tree"
	"github.com/cuvela/bkv/internal/value"
	"github.com/cuvela/bkv/internal/worktree"
)

// startExport runs an export of the staged value of key up to the point at which its file is about to be renamed. If
// isWritten is set, it continues past the rename. The result completes that export.
func (w *workingDirectory) startExport(key string, isWritten bool) (finishExport func()) {
	x := w.startRecorder(key, isWritten)
	return func() { w.finishRecorder(x) }
}

func (w *workingDirectory) finishRecorder(x *worktree.ExportRecorder) {
	mustSucceed(x.RecordEnd(w.t.Context(), func(key string) bool { return filetree.IsAbsent(w.path, key) }))
}

// startRecorder is startExport, and returns the state of the export. Its ReleaseLock has the effect of a kill.
func (w *workingDirectory) startRecorder(key string, isWritten bool) *worktree.ExportRecorder {
	ctx := w.t.Context()
	snapshot := mustReturn(w.repository.OpenSnapshot(ctx, Staged))
	x := mustReturn(getWorktree(w.repository).OpenRecorder(w.t, w.path))
	x.GetMapping().Directories = &filetree.DirectoryLog{}
	x.GetMapping().Directories.AddDirectory(mustReturn(filetree.ResolveDirectory(filepath.Dir(filepath.Join(w.path, key)))))
	entries := pipeline.IterateSlice([]tree.Entry{{Key: []byte(key), Value: mustReturn(x.GetSnapshot().FindValue(ctx, key))}})
	mustSucceed(x.RecordPending(ctx, entries))
	if isWritten {
		w.writeFile(key, string(mustReturn(snapshot.Get(ctx, key))))
	} else {
		x.CorrectVersion(key, value.Ref{})
	}
	return x
}

func TestInterruptedExportLeavesEachVersionKnown(t *testing.T) {
	w := newWorkingDirectory(t)
	w.commitValue("notes", "second")
	w.commitValue("cal.csv", "second")
	w.startExport("notes", true)
	w.startExport("cal.csv", false)
	w.commitValue("notes", "third")
	w.importFiles(ImportOptions{}, "cal.csv:stale", "notes:stale")
	mustReturn(w.exportFiles(ExportOptions{}))
	expectFiles(t, w.path, map[string]string{RulesKey: tableRules, "cal.csv": "second", "notes": "third"})
}

func TestFileEditedDuringExportConflictsUntilItEnds(t *testing.T) {
	const pulledTable, mergedTable = "id,gain\n1,11\n2,0\n3,0\n", "id,gain\n1,11\n2,0\n3,33\n"
	for isWritten, editedTable := range map[bool]string{false: "id,gain\n1,0\n2,0\n3,33\n", true: mergedTable} {
		w := newWorkingDirectory(t)
		w.commitValue("cal.csv", pulledTable)
		finishExport := w.startExport("cal.csv", isWritten)
		w.writeFile("cal.csv", editedTable)
		for range 2 { // as after a kill
			w.importFiles(ImportOptions{}, "cal.csv:conflict")
			w.expectKeptByExport(ExportOptions{}, "cal.csv", editedTable)
		}
		finishExport()
		w.importFiles(ImportOptions{})
		w.expectValue("cal.csv", mergedTable)
	}
}

func TestSlowExportKeepsNewerRecordedVersion(t *testing.T) {
	for name, changeFile := range map[string]func(*workingDirectory){
		"second export": func(w *workingDirectory) {
			mustReturn(mustReturn(w.repository.OpenSnapshot(t.Context(), "HEAD~1")).ExportDirectory(t.Context(), w.path, ExportOptions{}))
		},
		"import and revert": func(w *workingDirectory) {
			w.importFiles(ImportOptions{})
			w.writeFile("notes", "withdrawn")
			w.importFiles(ImportOptions{})
			w.commitStaged()
			w.commitValue("notes", "second")
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorkingDirectory(t)
			w.commitValue("notes", "second")
			finishExport := w.startExport("notes", true)
			changeFile(w)
			finishExport()
			w.importFiles(ImportOptions{}, "notes:stale")
		})
	}
}

func TestResetAfterInterruptedExportDiscardsImport(t *testing.T) {
	w := newWorkingDirectory(t)
	w.commitValue("added", "1")
	w.writeFile("notes", "edited")
	w.importFiles(ImportOptions{})
	ctx, cancel := context.WithCancel(t.Context())
	snapshot := mustReturn(w.repository.OpenSnapshot(ctx, Staged))
	if _, err := snapshot.ExportDirectory(ctx, w.path, ExportOptions{AddProgress: func(int64) { cancel() }}); err == nil {
		t.Fatal("the canceled export succeeded")
	}
	mustSucceed(w.repository.Reset(t.Context()))
	w.expectKeptByExport(ExportOptions{}, "notes", "edited")
	w.importFiles(ImportOptions{})
	w.expectValue("notes", "edited")
}

// laterCancellation is a context that counts as canceled from the moment at which isCanceled returns true.
type laterCancellation struct {
	context.Context
	isCanceled func() bool
}

func (c laterCancellation) Err() error {
	if c.isCanceled() {
		return context.Canceled
	}
	return c.Context.Err()
}

func TestExportThatFailsAfterARenameHasRecordedIt(t *testing.T) {
	w := newWorkingDirectory(t)
	w.commitValue("notes", "second")
	ctx := laterCancellation{t.Context(), func() bool { return w.readFile("notes") == "second" }}
	if _, err := mustReturn(w.repository.OpenSnapshot(ctx, Staged)).ExportDirectory(ctx, w.path, ExportOptions{}); err == nil {
		t.Fatal("the canceled export succeeded")
	}
	w.commitValue("notes", "0")
	w.importFiles(ImportOptions{}, "notes:stale")
}

func TestSubdirectoryWhoseDeletionWasImportedCanReturn(t *testing.T) {
	w := newWorkingDirectory(t)
	for _, content := range []string{"1", "2"} {
		mustSucceed(os.Mkdir(filepath.Join(w.path, "current"), 0o777))
		w.writeFile("current/run.log", content)
		w.importFiles(ImportOptions{DeleteMissing: true})
		w.commitStaged()
		w.expectValue("current/run.log", content)
		mustSucceed(os.Rename(filepath.Join(w.path, "current"), filepath.Join(t.TempDir(), "old")))
		w.importFiles(ImportOptions{DeleteMissing: true})
		w.commitStaged()
	}
}

func TestFileEditedBetweenOverlappingExportsUndoesNoRevert(t *testing.T) {
	w := newWorkingDirectory(t)
	w.commitValue("cal.csv", "id,gain\n1,11\n2,0\n3,0\n")
	finishSkipping, finishWriting := w.startExport("cal.csv", false), w.startExport("cal.csv", true)
	w.writeFile("cal.csv", "id,gain\n1,11\n2,0\n3,33\n")
	finishSkipping()
	finishWriting()
	w.commitValue("cal.csv", initialTable)
	w.importFiles(ImportOptions{})
	w.expectValue("cal.csv", "id,gain\n1,0\n2,0\n3,33\n")
}
