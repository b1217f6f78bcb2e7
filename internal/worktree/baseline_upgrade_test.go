package worktree_test

import (
	"errors"
	"os"
	"slices"
	"strings"
	"testing"

	. "github.com/cuvela/bkv"

	"github.com/cuvela/bkv/internal/baseline"
	"github.com/cuvela/bkv/internal/filetree"
	"github.com/cuvela/bkv/internal/pipeline"
	"github.com/cuvela/bkv/internal/tree"
	"github.com/cuvela/bkv/internal/value"
)

// convertToRelease03 stores the only record as release 0.3 does. committedFiles, unless it is zero, is Record.Files
// before the staged imports. It adds the store's ID, because that of release 0.3 is inferred from file times; see removeStoreID.
func (w *workingDirectory) convertToRelease03(commit, committedFiles Hash) {
	ctx, objects, record := w.t.Context(), getWorktree(w.repository).Store, w.readRecord()
	mustSucceed(getWorktree(w.repository).WriteBaseline(ctx, func(index *baseline.Index) (err error) {
		id := strings.TrimPrefix(string(collectItems(tree.Scan(ctx, objects, index.Root, []byte("directory/")))[0].Key), "directory/")
		encoded := slices.Concat(record.Files[:], record.Initial[:], tree.EmptyRoot[:], tree.EmptyRoot[:], commit[:], tree.EmptyRoot[:], []byte{1})
		entries := []tree.Entry{{Key: []byte("directory/" + id), Value: mustReturn(value.WriteBytes(objects, encoded))}}
		if !committedFiles.IsZero() {
			entries = append(entries, tree.Entry{Key: []byte("uncommitted/" + id), Value: mustReturn(value.WriteBytes(objects, committedFiles[:]))})
		}
		index.Root, err = tree.Apply(ctx, objects, tree.EmptyRoot, pipeline.IterateSlice(entries))
		return errors.Join(err, index.SetStoreID(ctx, filetree.GetDirectoryID(objects.GetPackDirectory()), func(Hash) bool { return false }))
	}))
}

// removeStoreID completes convertToRelease03.
func (w *workingDirectory) removeStoreID() {
	ctx := w.t.Context()
	mustSucceed(getWorktree(w.repository).WriteBaseline(ctx, func(index *baseline.Index) (err error) {
		index.Root, err = tree.Apply(ctx, getWorktree(w.repository).Store, index.Root, pipeline.IterateSlice([]tree.Entry{{Key: []byte("store")}}))
		return err
	}))
}

func (w *workingDirectory) readRecord() baseline.Record {
	return mustReturn(getWorktree(w.repository).ReadRecord(w.t.Context(), w.path))
}

func TestRecordOfRelease03KeepsVersionsAndStagedImports(t *testing.T) {
	w := newWorkingDirectory(t)
	exportedCommit, committedFiles := mustReturn(w.repository.Resolve(t.Context(), "HEAD")), w.readRecord().Files
	w.commitValue("cal.csv", "pulled")
	w.writeFile("notes", "edited")
	w.importFiles(ImportOptions{}, "cal.csv:stale")
	w.convertToRelease03(exportedCommit, committedFiles)
	mustSucceed(w.repository.Reset(t.Context()))
	w.importFiles(ImportOptions{}, "cal.csv:stale")
	w.expectValue("notes", "edited")
}

// Release 0.3 did not record whether a version from another branch was exported or imported.
func TestRecordOfRelease03FromAnotherBranchConflicts(t *testing.T) {
	w := newWorkingDirectory(t)
	w.importOnTrialBranch("notes", "edited")
	w.convertToRelease03(mustReturn(w.repository.Resolve(t.Context(), "trial")), Hash{})
	w.importFiles(ImportOptions{}, "notes:conflict")
	mustReturn(w.exportFiles(ExportOptions{}))
	w.commitValue("notes", "pulled")
	w.importFiles(ImportOptions{}, "notes:stale")
}

func TestRecordOfRelease03GetsDirectoryIDs(t *testing.T) {
	for _, useDirectory := range []func(*workingDirectory){
		func(w *workingDirectory) { w.importFiles(ImportOptions{}) },
		func(w *workingDirectory) { mustReturn(w.exportFiles(ExportOptions{})) },
	} {
		w := newWorkingDirectory(t)
		copied := w.copyDirectory()
		w.commitValue("notes", "new")
		mustReturn(w.exportFiles(ExportOptions{}))
		w.convertToRelease03(mustReturn(w.repository.Resolve(t.Context(), "HEAD")), Hash{})
		useDirectory(w)
		mustSucceed(errors.Join(os.RemoveAll(w.path), os.Rename(copied.path, w.path)))
		w.importFiles(ImportOptions{}, "notes:conflict")
	}
}
