package worktree_test

import (
	"errors"
	"iter"
	"os"
	"path/filepath"
	"testing"
	"time"

	. "github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/baseline"
	"github.com/cuvela/bkv/internal/filetree"
	"github.com/cuvela/bkv/internal/pipeline"
	"github.com/cuvela/bkv/internal/tree"
	"github.com/cuvela/bkv/internal/worktree"
)

func readMarker(directory string) filetree.Marker {
	state, _ := filetree.ReadDirectoryState(directory)
	return state.Marker
}

// takeSnapshot returns a function that restores the files and markers of w in place, so that inodes and birth times stay.
func (w *workingDirectory) takeSnapshot(subdirectories ...string) (restore func()) {
	copied, markers := w.copyDirectory(), map[string]filetree.Marker{}
	for _, subdirectory := range subdirectories {
		markers[filepath.Join(w.path, subdirectory)] = readMarker(filepath.Join(w.path, subdirectory))
	}
	return func() {
		for _, key := range []string{"notes", "day/a"} {
			if content, err := os.ReadFile(filepath.Join(copied.path, key)); err == nil {
				w.writeFile(key, string(content))
			}
		}
		if errorsByPath := mustReturn(filetree.WriteMarkers(w.t.Context(), markers)); len(errorsByPath) > 0 {
			w.t.Fatal(errorsByPath)
		}
	}
}

func TestImportOfAnotherCloneMakesEachDifferenceAConflict(t *testing.T) {
	t.Parallel()
	urls, ctx := mustInitRemote(t), t.Context()
	first := &workingDirectory{t, mustClone(t, urls), createDirectory(t, map[string]string{"gain": "1.00"})}
	first.importFiles(ImportOptions{})
	first.commitStaged()
	mustReturn(first.repository.Push(ctx, PushOptions{}))
	second := &workingDirectory{t, mustClone(t, urls), first.path}
	second.importFiles(ImportOptions{})
	second.writeFile("gain", "9.80")
	second.importFiles(ImportOptions{})
	second.commitStaged()
	mustReturn(second.repository.Revert(ctx, "HEAD", PickOptions{}))
	mustReturn(second.repository.Push(ctx, PushOptions{}))
	first.importFiles(ImportOptions{}, "gain:conflict")
	first.expectValue("gain", "1.00")
}

func TestCloneThatIsRolledBackInPlaceUndoesNoRevert(t *testing.T) {
	t.Parallel()
	w := newWorkingDirectory(t)
	earlierRoot := Hash(mustReturn(getWorktree(w.repository).Store.GetMetadata(worktree.BaselineMetadata)))
	w.writeFile("notes", "withdrawn")
	w.importFiles(ImportOptions{})
	w.commitStaged()
	w.commitValue("notes", "0")
	mustSucceed(getWorktree(w.repository).WriteBaseline(t.Context(), func(index *baseline.Index) error {
		index.Root = earlierRoot
		return nil
	}))
	w.importFiles(ImportOptions{}, "notes:conflict")
}

func TestRestoredSnapshotUndoesNoLaterVersion(t *testing.T) {
	t.Parallel()
	for name, recordVersion := range map[string]func(*workingDirectory){
		"import": func(w *workingDirectory) { w.writeFile("day/a", "1.07"); w.importFiles(ImportOptions{}) },
		"export": func(w *workingDirectory) { w.commitValue("day/a", "1.07"); mustReturn(w.exportFiles(ExportOptions{})) },
	} {
		for _, subdirectories := range [][]string{{".", "day"}, {"day"}} {
			t.Run(name, func(t *testing.T) {
				w := newWorkingDirectory(t)
				w.commitValue("day/a", "1.00")
				mustReturn(w.exportFiles(ExportOptions{}))
				restore := w.takeSnapshot(subdirectories...)
				recordVersion(w)
				restore()
				w.importFiles(ImportOptions{}, "day/a:conflict")
			})
		}
	}
}

func TestRestoredSnapshotDeletesNoLaterSubdirectory(t *testing.T) {
	t.Parallel()
	w := newWorkingDirectory(t)
	restore := w.takeSnapshot(".")
	mustSucceed(os.Mkdir(filepath.Join(w.path, "later"), 0o777))
	w.writeFile("later/a", "1")
	w.importFiles(ImportOptions{})
	restore()
	mustSucceed(os.RemoveAll(filepath.Join(w.path, "later")))
	w.importFiles(ImportOptions{DeleteMissing: true}, "later/a:conflict")
}

// OverlayFS copies a directory with its attributes at the first write, as a move to another disk does.
func TestCurrentCopyWithMarkersKeepsItsVersions(t *testing.T) {
	t.Parallel()
	w := newWorkingDirectory(t)
	restore := w.takeSnapshot(".")
	w.replaceDirectory(".", w.copyDirectory())
	restore()
	w = w.copyClone()
	w.commitValue("cal.csv", "pulled")
	mustReturn(w.exportFiles(ExportOptions{}))
	w.writeFile("notes", "edited")
	w.importFiles(ImportOptions{})
	expectFiles(t, w.path, readAllValues(t, w.repository, Staged))
}

func TestCrashAfterAMarkerIsWrittenKeepsTheVersions(t *testing.T) {
	t.Parallel()
	errCrash := errors.New("crash")
	for _, isRelease04 := range []bool{false, true} {
		w, ctx := newWorkingDirectory(t), t.Context()
		if isRelease04 {
			w.convertToRelease04(Hash{})
		}
		mapping := mustReturn(baseline.NewMapping(w.repository.Directory(), w.path, ""))
		versions := mustReturn(tree.Apply(ctx, getWorktree(w.repository).Store, tree.EmptyRoot,
			pipeline.IterateSlice([]tree.Entry{{Key: []byte("notes"), Value: baseline.Unknown}})))
		for range 3 {
			before := readMarker(w.path)
			err := getWorktree(w.repository).WriteBaseline(ctx, func(index *baseline.Index) error {
				return errors.Join(index.AddClaims(ctx, mapping, versions), errCrash)
			})
			if !errors.Is(err, errCrash) || readMarker(w.path) == before {
				t.Fatalf("WriteBaseline = %v and left the marker %x, expected a crash after a new marker", err, before)
			}
		}
		w.writeFile("notes", "edited")
		w.importFiles(ImportOptions{})
		w.expectValue("notes", "edited")
	}
}

func TestCrashAfterAFirstMarkerLeavesNoForeignDirectory(t *testing.T) {
	t.Parallel()
	w, ctx, errCrash := newWorkingDirectory(t), t.Context(), errors.New("crash")
	w.commitValue("day/new", "1")
	mustSucceed(w.repository.Delete(ctx, "day/new")) // only a search of the history would refuse the file
	w.commitStaged()
	w.importFiles(ImportOptions{})
	mustSucceed(os.Mkdir(filepath.Join(w.path, "day"), 0o777))
	w.writeFile("day/new", "2")
	mapping := mustReturn(baseline.NewMapping(w.repository.Directory(), w.path, ""))
	versions := mustReturn(tree.Apply(ctx, getWorktree(w.repository).Store, tree.EmptyRoot,
		pipeline.IterateSlice([]tree.Entry{{Key: []byte("day/new"), Value: baseline.Unknown}})))
	if err := getWorktree(w.repository).WriteBaseline(ctx, func(index *baseline.Index) error {
		return errors.Join(index.AddClaims(ctx, mapping, versions), errCrash)
	}); !errors.Is(err, errCrash) {
		t.Fatalf("WriteBaseline = %v, expected the crash", err)
	}
	w.importFiles(ImportOptions{})
	w.expectValue("day/new", "2")
}

func TestRecreatedFileReplacesNoExportedVersion(t *testing.T) {
	t.Parallel()
	w := newWorkingDirectory(t)
	mustSucceed(errors.Join(os.RemoveAll(w.path), os.Mkdir(w.path, 0o777)))
	w.writeFile("notes", "an edit of an older copy")
	w.importFiles(ImportOptions{AcceptRecreated: true, CommitMessage: "scan"}, "notes:conflict")
}

func TestPrefixesOfOneCloneShareADirectory(t *testing.T) {
	t.Parallel()
	w := &workingDirectory{t, mustInit(t), t.TempDir()}
	for _, content := range []string{"1", "2", "3"} {
		w.writeFile("gain", content)
		for _, prefix := range []string{"first/", "second/"} {
			w.importFiles(ImportOptions{Prefix: prefix})
			w.expectValue(prefix+"gain", content)
		}
	}
}

func TestOnlyAChangeReplacesAMarkerAndOnlyInTheNamedDirectory(t *testing.T) {
	t.Parallel()
	parent := createDirectory(t, map[string]string{"results/a": "1"})
	w := &workingDirectory{t, mustInit(t), filepath.Join(parent, "results")}
	w.importFiles(ImportOptions{Prefix: "results/"})
	w.commitStaged()
	marker := readMarker(w.path)
	w.importFiles(ImportOptions{Prefix: "results/"})
	mustReturn(w.exportFiles(ExportOptions{Prefix: "results/", StripPrefix: true}))
	if marker == (filetree.Marker{}) || readMarker(w.path) != marker || readMarker(parent) != (filetree.Marker{}) {
		t.Errorf("the markers are %x, then %x, and %x in the parent", marker, readMarker(w.path), readMarker(parent))
	}
}

func TestAbsentSiblingDirectoryKeepsItsVersions(t *testing.T) {
	t.Parallel()
	parent := createDirectory(t, map[string]string{"a/gain": "1", "b/gain": "1"})
	a := &workingDirectory{t, mustInit(t), filepath.Join(parent, "a")}
	b := &workingDirectory{t, a.repository, filepath.Join(parent, "b")}
	b.importFiles(ImportOptions{Prefix: "b/"})
	mustSucceed(os.Rename(b.path, b.path+"-unmounted"))
	a.importFiles(ImportOptions{Prefix: "a/"})
	mustSucceed(os.Rename(b.path+"-unmounted", b.path))
	b.writeFile("gain", "2")
	b.importFiles(ImportOptions{Prefix: "b/"})
	b.expectValue("b/gain", "2")
}

// removeMarker has the effect of `rsync -aX` from a directory without one.
func (w *workingDirectory) removeMarker() {
	mustReturn(filetree.WriteMarkers(w.t.Context(), map[string]filetree.Marker{w.path: {}}))
}

func TestEditUnderARemovedMarkerNeedsOneDeclaration(t *testing.T) {
	t.Parallel()
	w := newWorkingDirectory(t)
	if filetree.GetDirectoryID(w.path) == (filetree.DirectoryID{}) {
		t.Skip("the file system has neither birth times nor stable inodes")
	}
	w.removeMarker()
	w.writeFile("notes", "1")
	for _, name := range []string{"first", "second"} { // a recorded change does not make the directory trusted again
		w.writeFile(name, "new")
		w.importFiles(ImportOptions{}, "notes:conflict")
	}
	w.importFiles(ImportOptions{Exclusive: true})
	w.removeMarker()
	w.writeFile("notes", "2")
	w.importFiles(ImportOptions{})
	w.expectValue("notes", "2")

	copied := w.copyDirectory()
	w.writeFile("notes", "3")
	w.importFiles(ImportOptions{})
	w.replaceDirectory(".", copied)
	w.importFiles(ImportOptions{}, "notes:conflict")
}

func TestLaterBatchOfAForeignSubdirectoryRestoresNoDeletedKey(t *testing.T) {
	w := &workingDirectory{t, mustInit(t), createDirectory(t, map[string]string{"first": "1"})}
	w.commitValue("day/deleted", "1")
	mustSucceed(w.repository.Delete(t.Context(), "day/deleted"))
	w.commitStaged()
	w.importFiles(ImportOptions{CommitMessage: "scan"})
	mustSucceed(os.Mkdir(filepath.Join(w.path, "day"), 0o777))
	w.writeFile("day/deleted", "1")
	w.writeFile("day/new", "1")
	mustReturn(mustInit(t).ImportDirectory(t.Context(), filepath.Join(w.path, "day"), ImportOptions{}))
	w.importFiles(ImportOptions{CommitMessage: "scan", ReserveSpace: func(path string, _ int64, _ time.Time) error {
		return map[string]error{"day/deleted": ErrBatchFull}[path]
	}}, "day/deleted:deferred")
	w.importFiles(ImportOptions{CommitMessage: "scan"}, "day/deleted:conflict")
}

func TestSubdirectoryThatAnotherCloneImportedRestoresNoDeletedKey(t *testing.T) {
	t.Parallel()
	w := newWorkingDirectory(t)
	other := &workingDirectory{t, mustInit(t), filepath.Join(w.path, "day")}
	mustSucceed(os.Mkdir(other.path, 0o777))
	other.writeFile("a", "withdrawn")
	other.importFiles(ImportOptions{Prefix: "day/"})
	w.commitValue("day/a", "withdrawn")
	w.commitDeletion("day/a")
	w.importFiles(ImportOptions{}, "day/a:conflict")
}

func TestCrashAfterTheMarkerOfARecreatedDirectoryLeavesItRecreated(t *testing.T) {
	t.Parallel()
	w, ctx, errCrash := &workingDirectory{t, mustInit(t), t.TempDir()}, t.Context(), errors.New("crash")
	options := ImportOptions{AcceptRecreated: true, CommitMessage: "scan"}
	w.writeFile("notes", "first run")
	w.importFiles(options)
	mustSucceed(errors.Join(os.RemoveAll(w.path), os.Mkdir(w.path, 0o777)))
	w.writeFile("notes", "second run")
	mapping := mustReturn(baseline.NewMapping(w.repository.Directory(), w.path, ""))
	versions := mustReturn(tree.Apply(ctx, getWorktree(w.repository).Store, tree.EmptyRoot,
		pipeline.IterateSlice([]tree.Entry{{Key: []byte("notes"), Value: baseline.Unknown}})))
	for range 2 {
		before := readMarker(w.path)
		if err := getWorktree(w.repository).WriteBaseline(ctx, func(index *baseline.Index) error {
			return errors.Join(index.AddClaims(ctx, mapping, versions), errCrash)
		}); !errors.Is(err, errCrash) || readMarker(w.path) == before {
			t.Fatalf("WriteBaseline = %v and left the marker %x, expected a crash after a new marker", err, before)
		}
	}
	w.importFiles(options)
	w.expectValue("notes", "second run")
}

func TestDirectoryThatIsRecreatedWhileItIsMarkedCountsAsRecreated(t *testing.T) {
	t.Parallel()
	w, ctx := &workingDirectory{t, mustInit(t), t.TempDir()}, t.Context()
	options, names := ImportOptions{AcceptRecreated: true, CommitMessage: "scan"}, []string{"a", "b"}
	writeFiles := func(content string) {
		for _, name := range names {
			mustSucceed(os.MkdirAll(filepath.Join(w.path, name), 0o777))
			w.writeFile(name+"/result", content)
		}
	}
	writeFiles("first run")
	w.importFiles(options)
	// Both directories disappear before their new markers, and return as the first failure is reported.
	mapping, earlierDirectory := mustReturn(baseline.NewMapping(w.repository.Directory(), w.path, "")), t.TempDir()
	mapping.ReportUnmarked = func(string, error) { writeFiles("second run") }
	mustSucceed(getWorktree(w.repository).WriteBaseline(ctx, func(index *baseline.Index) error {
		writeAhead := index.WriteAhead
		index.WriteAhead = func(edits iter.Seq2[tree.Entry, error]) error {
			for _, name := range names {
				mustSucceed(os.Rename(filepath.Join(w.path, name), filepath.Join(earlierDirectory, name)))
			}
			return writeAhead(edits)
		}
		files := mustReturn(index.ReadRecord(ctx, mapping, tree.EmptyRoot)).Files
		return index.StageImport(ctx, mapping, baseline.Import{
			Versions: files, Committed: files, Commit: mustReturn(w.repository.Resolve(ctx, "HEAD")), Merged: tree.EmptyRoot, MergeInputs: tree.EmptyRoot,
		})
	}))
	w.importFiles(options)
	w.expectValue("a/result", "second run")
	w.expectValue("b/result", "second run")
}

func TestDirectoryThatGetsTheMarkerOfItsPredecessorCountsAsRecreated(t *testing.T) {
	t.Parallel()
	w, ctx := &workingDirectory{t, mustInit(t), t.TempDir()}, t.Context()
	options := ImportOptions{AcceptRecreated: true, CommitMessage: "scan"}
	for _, content := range []string{"first run", "second run"} {
		for _, name := range []string{"new", "restored", "shared"} {
			w.writeFile(name, content)
		}
		w.importFiles(options)
	}
	mapping := mustReturn(baseline.NewMapping(w.repository.Directory(), w.path, ""))
	mapping.Directories = &filetree.DirectoryLog{}
	mapping.Directories.AddDirectory(mustReturn(filetree.ResolveDirectory(w.path)))
	mustSucceed(getWorktree(w.repository).WriteBaseline(ctx, func(index *baseline.Index) error {
		writeAhead := index.WriteAhead
		index.WriteAhead = func(edits iter.Seq2[tree.Entry, error]) error {
			mustSucceed(errors.Join(os.Rename(w.path, filepath.Join(t.TempDir(), "earlier")), os.Mkdir(w.path, 0o777)))
			return writeAhead(edits)
		}
		files := mustReturn(index.ReadRecord(ctx, mapping, tree.EmptyRoot)).Files
		imported := baseline.Import{
			Versions: files, Committed: files, Commit: mustReturn(w.repository.Resolve(ctx, "HEAD")), Merged: tree.EmptyRoot, MergeInputs: tree.EmptyRoot,
		}
		// The first edit marks the new directory, and the second notices the replacement.
		return errors.Join(index.StageImport(ctx, mapping, imported), index.StageImport(ctx, mapping, imported))
	}))
	w.commitValue("shared", "corrected")
	w.writeFile("new", "third run")
	w.writeFile("restored", "first run")
	w.writeFile("shared", "third run")
	w.importFiles(options, "restored:conflict", "shared:conflict")
	w.expectValue("new", "third run")
}

func TestDirectoryThatIsRecreatedDuringItsFirstImportCountsAsRecreated(t *testing.T) {
	t.Parallel()
	w := &workingDirectory{t, mustInit(t), t.TempDir()}
	w.writeFile("result", "first run")
	w.importFiles(ImportOptions{AcceptRecreated: true, CommitMessage: "scan", PrepareCommit: func(_, message string) (string, error) {
		mustSucceed(errors.Join(os.Rename(w.path, filepath.Join(t.TempDir(), "earlier")), os.Mkdir(w.path, 0o777)))
		w.writeFile("result", "second run")
		return message, nil
	}})
	w.importFiles(ImportOptions{AcceptRecreated: true, CommitMessage: "scan"})
	w.expectValue("result", "second run")
}
