package worktree_test

import (
	"encoding/binary"
	"os"
	"path/filepath"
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

func (w *workingDirectory) readRecord() baseline.Record {
	return mustReturn(getWorktree(w.repository).ReadRecord(w.t.Context(), w.path))
}

// replaceIndex stores encodedRecord in place of the only record, adds extraEntries, and deletes every binding.
func (w *workingDirectory) replaceIndex(encodedRecord []byte, extraEntries map[string][]byte) {
	ctx, objects := w.t.Context(), getWorktree(w.repository).Store
	mustSucceed(getWorktree(w.repository).WriteBaseline(ctx, func(index *baseline.Index) (err error) {
		entries := collectItems(tree.Scan(ctx, objects, index.Root, []byte("directory/")))
		entries[0].Value = mustReturn(value.WriteBytes(objects, encodedRecord))
		for key, content := range extraEntries {
			key = strings.Replace(key, "ID", strings.TrimPrefix(string(entries[0].Key), "directory/"), 1)
			entries = append(entries, tree.Entry{Key: []byte(key), Value: mustReturn(value.WriteBytes(objects, content))})
		}
		slices.SortFunc(entries, func(a, b tree.Entry) int { return slices.Compare(a.Key, b.Key) })
		index.Root, err = tree.Apply(ctx, objects, tree.EmptyRoot, pipeline.IterateSlice(entries))
		return err
	}))
}

// convertToRelease03 stores the only record as release 0.3 does. committedFiles, unless it is zero, is Record.Files before the staged imports.
func (w *workingDirectory) convertToRelease03(committedFiles Hash) {
	record, commit, empty := w.readRecord(), mustReturn(w.repository.Resolve(w.t.Context(), "HEAD")), tree.EmptyRoot[:]
	extraEntries := map[string][]byte{}
	if !committedFiles.IsZero() {
		extraEntries["uncommitted/ID"] = committedFiles[:]
	}
	w.replaceIndex(slices.Concat(record.Files[:], record.Initial[:], empty, empty, commit[:], empty, []byte{1}), extraEntries)
}

// convertToRelease04 stores the only record as release 0.4 does, and replaces the directory by a copy without markers.
// legacyCommit is zero unless release 0.3 has created the record.
func (w *workingDirectory) convertToRelease04(legacyCommit Hash) {
	ctx, objects, record := w.t.Context(), getWorktree(w.repository).Store, w.readRecord()
	w.replaceDirectory(".", w.copyDirectory())
	encodeID := func(path string) []byte {
		id := filetree.GetDirectoryID(path)
		if id == (filetree.DirectoryID{}) {
			w.t.Skip("the file system has neither birth times nor stable inodes")
		}
		return mustReturn(binary.Append(nil, binary.LittleEndian, []uint64{uint64(id.BirthTime), id.Inode}))
	}
	record.Commit, record.Directories = legacyCommit, mustReturn(tree.Apply(ctx, objects, record.Directories,
		pipeline.Convert(tree.Scan(ctx, objects, record.Directories, nil), func(entry tree.Entry) tree.Entry {
			entry.Value.Hash = Hash(append(encodeID(filepath.Join(w.path, string(entry.Key))), make([]byte, 16)...))
			return entry
		})))
	extraEntries := map[string][]byte{"store": encodeID(objects.Files.GetPackDirectory())}
	if record.Staged != tree.EmptyRoot {
		extraEntries["staged/ID"] = []byte{1}
	}
	const recordSize = 433
	w.replaceIndex(mustReturn(binary.Append(nil, binary.LittleEndian, record))[:recordSize], extraEntries)
}

// replaceDirectory moves subdirectory of source to its path in w.
func (w *workingDirectory) replaceDirectory(subdirectory string, source *workingDirectory) {
	mustSucceed(os.RemoveAll(filepath.Join(w.path, subdirectory)))
	mustSucceed(os.Rename(filepath.Join(source.path, subdirectory), filepath.Join(w.path, subdirectory)))
}

// copyClone returns w with a backup of its clone.
func (w *workingDirectory) copyClone() *workingDirectory {
	directory := w.t.TempDir()
	mustSucceed(os.CopyFS(directory, os.DirFS(w.repository.Directory())))
	copied := &workingDirectory{w.t, mustReturn(Open(directory, Options{})), w.path}
	w.t.Cleanup(func() { mustSucceed(copied.repository.Close()) })
	return copied
}

func TestRecordOfRelease04KeepsVersionsAndStagedImports(t *testing.T) {
	t.Parallel()
	w := newWorkingDirectory(t)
	w.commitValue("cal.csv", "pulled")
	w.writeFile("notes", "edited")
	w.importFiles(ImportOptions{}, "cal.csv:stale")
	w.convertToRelease04(Hash{})
	mustSucceed(w.repository.Reset(t.Context()))
	for _, content := range []string{"edited", "edited again"} {
		w.writeFile("notes", content)
		w.importFiles(ImportOptions{}, "cal.csv:stale")
		w.expectValue("notes", content)
	}
}

func TestRecordOfRelease04WithoutDirectoryIDsKeepsItsVersions(t *testing.T) {
	t.Parallel()
	w := newWorkingDirectory(t)
	w.convertToRelease04(Hash{})
	record := w.readRecord()
	record.Directories, record.StartTime = tree.EmptyRoot, 1
	w.replaceIndex(mustReturn(binary.Append(nil, binary.LittleEndian, record)), map[string][]byte{"store": make([]byte, 16)})
	w.writeFile("notes", "edited")
	w.importFiles(ImportOptions{})
	w.expectValue("notes", "edited")
}

func TestRecordOfRelease04GetsMarkersAtItsFirstUse(t *testing.T) {
	t.Parallel()
	for _, useDirectory := range []func(*workingDirectory){
		func(w *workingDirectory) { w.importFiles(ImportOptions{}) },
		func(w *workingDirectory) { mustReturn(w.exportFiles(ExportOptions{})) },
	} {
		w := newWorkingDirectory(t)
		w.commitValue("day/a", "1")
		mustReturn(w.exportFiles(ExportOptions{}))
		w.convertToRelease04(Hash{})
		useDirectory(w)
		for _, directory := range []string{".", "day"} {
			if readMarker(filepath.Join(w.path, directory)) == (filetree.Marker{}) {
				t.Errorf("%q has no marker", directory)
			}
		}
		w.writeFile("day/a", "2")
		w.importFiles(ImportOptions{})
		w.expectValue("day/a", "2")
	}
}

func TestRecordOfRelease04IsTrustedOnlyForItsDirectoryAndStore(t *testing.T) {
	t.Parallel()
	for name, invalidate := range map[string]func(*workingDirectory){
		"replaced directory": func(w *workingDirectory) { w.replaceDirectory(".", w.copyDirectory()) },
		"restored clone":     func(w *workingDirectory) { *w = *w.copyClone() },
		"other clone": func(w *workingDirectory) {
			(&workingDirectory{w.t, mustInit(w.t), w.path}).importFiles(ImportOptions{})
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorkingDirectory(t)
			w.convertToRelease04(Hash{})
			invalidate(w)
			w.writeFile("notes", "edited")
			w.importFiles(ImportOptions{}, "notes:conflict")
		})
	}
}

// Release 0.3 did not record that an import was overwritten, and release 0.4 has adopted such records.
func TestExportReplacesVersionOfRelease03OnlyIfItsCommitHasIt(t *testing.T) {
	t.Parallel()
	for _, isCommitted := range []bool{true, false} {
		w := newWorkingDirectory(t)
		commit := mustReturn(w.repository.Resolve(t.Context(), "HEAD"))
		if w.commitValue("notes", "pulled"); isCommitted {
			w.convertToRelease04(commit)
			mustReturn(w.exportFiles(ExportOptions{}))
			expectFiles(t, w.path, readAllValues(t, w.repository, Staged))
		} else {
			w.convertToRelease04(mustReturn(w.repository.Resolve(t.Context(), "HEAD")))
			w.expectKeptByExport(ExportOptions{}, "notes", "0")
		}
	}
}

func TestRecordOfRelease03NeedsOneForcedImport(t *testing.T) {
	t.Parallel()
	w := newWorkingDirectory(t)
	committedFiles := w.readRecord().Files
	w.writeFile("notes", "only copy")
	w.importFiles(ImportOptions{})
	w.convertToRelease03(committedFiles)
	w.commitValue("notes", "other")
	w.expectKeptByExport(ExportOptions{}, "notes", "only copy")
	w.importFiles(ImportOptions{}, "notes:conflict")
	w.writeFile("cal.csv", "edited") // it was equal to its key, so it has a version again
	w.importFiles(ImportOptions{}, "notes:conflict")
	w.importFiles(ImportOptions{Force: true})
	w.writeFile("notes", "later")
	w.importFiles(ImportOptions{})
	expectFiles(t, w.path, readAllValues(t, w.repository, Staged))
}

func TestBackupOfRelease03UndoesNoRevert(t *testing.T) {
	t.Parallel()
	w := &workingDirectory{t, mustClone(t, mustInitRemote(t)), t.TempDir()}
	w.commitValue("gain", "1.00")
	mustReturn(w.exportFiles(ExportOptions{}))
	w.convertToRelease03(Hash{})
	w.replaceDirectory(".", w.copyDirectory()) // release 0.3 writes no marker
	w.writeFile("gain", "9.80")
	w.commitValue("gain", "9.80")
	mustReturn(w.repository.Revert(t.Context(), "HEAD", PickOptions{}))
	w.copyClone().importFiles(ImportOptions{}, "gain:conflict")
	w.importFiles(ImportOptions{}, "gain:conflict")
}
