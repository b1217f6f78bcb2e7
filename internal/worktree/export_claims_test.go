package worktree_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	. "github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/baseline"
	"github.com/cuvela/bkv/internal/pipeline"
	"github.com/cuvela/bkv/internal/tree"
	"github.com/cuvela/bkv/internal/worktree"
)

// checkImportOmits imports w, and returns an error if key then contains text.
func (w *workingDirectory) checkImportOmits(key, text string) error {
	if _, err := w.repository.ImportDirectory(w.t.Context(), w.path, ImportOptions{}); !errors.Is(err, ErrIncomplete) {
		mustSucceed(err)
	}
	if actual := readAllValues(w.t, w.repository, Staged)[key]; strings.Contains(actual, text) {
		return fmt.Errorf("the import staged the outdated %q", actual)
	}
	return nil
}

func TestKilledOverlappingExportUndoesNoRevert(t *testing.T) {
	for _, isKilled := range []bool{true, false} {
		w := newWorkingDirectory(t)
		w.commitValue("cal.csv", "id,gain\n1,11\n2,0\n3,0\n")
		finishSkipping := w.startExport("cal.csv", false)
		if writing := w.startRecorder("cal.csv", true); isKilled {
			writing.ReleaseLock()
		}
		w.writeFile("cal.csv", "id,gain\n1,11\n2,0\n3,33\n")
		finishSkipping()
		w.commitValue("cal.csv", initialTable)
		mustSucceed(w.checkImportOmits("cal.csv", "1,11"))
	}
}

func TestFileThatKilledExportsHaveDeletedAndWrittenKeepsItsVersion(t *testing.T) {
	for isWritten, expectedSkipped := range map[bool]string{true: "notes:stale", false: "notes:conflict"} {
		w := newWorkingDirectory(t)
		deleting := mustReturn(getWorktree(w.repository).OpenRecorder(t, w.path))
		mustSucceed(deleting.RecordPending(t.Context(), pipeline.IterateSlice([]tree.Entry{{Key: []byte("notes"), Value: baseline.Absent}})))
		mustSucceed(os.Remove(filepath.Join(w.path, "notes")))
		deleting.ReleaseLock()
		w.startRecorder("notes", false).ReleaseLock()
		w.commitValue("notes", "second")
		w.startRecorder("notes", isWritten).ReleaseLock()
		w.commitValue("notes", "third")
		w.importFiles(ImportOptions{DeleteMissing: true}, expectedSkipped)
		mustReturn(w.exportFiles(ExportOptions{}))
		expectFiles(t, w.path, map[string]string{RulesKey: tableRules, "cal.csv": initialTable, "notes": "third"})
	}
}

func TestFileThatIsRestoredAfterAKilledExportKeepsItsVersion(t *testing.T) {
	w := newWorkingDirectory(t)
	mustSucceed(os.Remove(filepath.Join(w.path, "notes")))
	w.startRecorder("notes", false).ReleaseLock()
	mustReturn(w.exportFiles(ExportOptions{}))
	w.commitValue("notes", "second")
	mustReturn(w.exportFiles(ExportOptions{}))
	expectFiles(t, w.path, map[string]string{RulesKey: tableRules, "cal.csv": initialTable, "notes": "second"})
}

func TestFileThatKilledExportsHaveTurnedIntoADirectoryAndBackKeepsItsVersion(t *testing.T) {
	w := newWorkingDirectory(t)
	deleting, path := mustReturn(getWorktree(w.repository).OpenRecorder(t, w.path)), filepath.Join(w.path, "notes")
	mustSucceed(deleting.RecordPending(t.Context(), pipeline.IterateSlice([]tree.Entry{{Key: []byte("notes"), Value: baseline.Absent}})))
	mustSucceed(errors.Join(os.Remove(path), os.Mkdir(path, 0o777)))
	deleting.ReleaseLock()
	w.commitValue("notes", "second")
	w.startRecorder("notes", false).ReleaseLock()
	mustSucceed(os.Remove(path))
	w.writeFile("notes", "second")
	w.commitValue("notes", "third")
	mustReturn(w.exportFiles(ExportOptions{}))
	expectFiles(t, w.path, map[string]string{RulesKey: tableRules, "cal.csv": initialTable, "notes": "third"})
}

func TestDirectoryReplacedDuringItsFirstExportGetsNoVersions(t *testing.T) {
	w := newWorkingDirectory(t)
	w.commitValue("day/a", "new")
	backup, directory := createDirectory(t, map[string]string{"a": "old"}), filepath.Join(w.path, "day")
	mustSucceed(os.Mkdir(directory, 0o777))
	finishExport := w.startExport("day/a", true)
	mustSucceed(errors.Join(os.RemoveAll(directory), os.Rename(backup, directory)))
	finishExport()
	mustSucceed(w.checkImportOmits("day/a", "old"))
}

// Forced exports of successive values start, rename, end and are killed in any order. Nobody edits the file.
func TestOverlappingExportsNeverLookLikeAnEdit(t *testing.T) {
	type runningExport struct {
		recorder  *worktree.ExportRecorder
		content   string
		isRenamed bool
	}
	runSeed := func(t *testing.T, seed uint64) {
		random, w := rand.New(rand.NewPCG(seed, 0)), newWorkingDirectory(t)
		var exports []*runningExport
		current := "0"
		for step := range 12 {
			index := random.IntN(len(exports) + 1)
			if index == len(exports) {
				if random.IntN(2) == 0 {
					current = fmt.Sprint("value ", step)
					w.commitValue("notes", current)
				}
				exports = append(exports, &runningExport{recorder: w.startRecorder("notes", false), content: current})
			} else if export := exports[index]; !export.isRenamed && random.IntN(3) > 0 {
				w.writeFile("notes", export.content)
				export.isRenamed = true
				export.recorder.CorrectVersion("notes", mustReturn(export.recorder.GetSnapshot().FindValue(t.Context(), "notes")))
			} else {
				if exports = slices.Delete(exports, index, index+1); random.IntN(2) == 0 {
					w.finishRecorder(export.recorder)
				}
				export.recorder.ReleaseLock()
			}
			if random.IntN(4) == 0 || step == 11 {
				if _, err := w.repository.ImportDirectory(t.Context(), w.path, ImportOptions{}); !errors.Is(err, ErrIncomplete) {
					mustSucceed(err)
				}
				if actual := readAllValues(t, w.repository, Staged)["notes"]; actual != current {
					t.Fatalf("step %d: the import replaced %q with %q", step, current, actual)
				}
			}
		}
		for _, export := range exports {
			export.recorder.ReleaseLock()
		}
		mustReturn(w.exportFiles(ExportOptions{Force: true}))
		w.writeFile("notes", "edited") // no claim is left
		w.importFiles(ImportOptions{})
		w.expectValue("notes", "edited")
	}
	seeds := []uint64{38, 238} // a running export's claim must stay, and a late rename follows another export's end
	for seed := range *fileModelSeedCount {
		seeds = append(seeds, seed)
	}
	for _, seed := range seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			runInFuture(t, func(t *testing.T) { runSeed(t, seed) })
		})
	}
}

func TestDirectoryReplacedAfterItsFileWasFirstReadGetsNoVersions(t *testing.T) {
	for name, readFile := range map[string]func(w *workingDirectory, addProgress func(int64)){
		"import": func(w *workingDirectory, addProgress func(int64)) {
			mustReturn(w.repository.ImportDirectory(t.Context(), w.path, ImportOptions{AddProgress: addProgress}))
		},
		"export": func(w *workingDirectory, addProgress func(int64)) {
			mustReturn(w.exportFiles(ExportOptions{AddProgress: addProgress}))
		},
	} {
		for _, replacedPath := range []string{".", "day/7"} {
			t.Run(name+" "+replacedPath, func(t *testing.T) {
				w := &workingDirectory{t, mustInit(t), createDirectory(t, map[string]string{"day/7/a": "new"})}
				w.commitValue("day/7/a", "new")
				backup := createDirectory(t, map[string]string{"day/7/a": "old"})
				replaceDirectory := sync.OnceFunc(func() {
					directory := filepath.Join(w.path, replacedPath)
					mustSucceed(errors.Join(os.Rename(directory, filepath.Join(t.TempDir(), "moved")), os.Rename(filepath.Join(backup, replacedPath), directory)))
				})
				readFile(w, func(int64) { replaceDirectory() })
				w.importFiles(ImportOptions{}, "day/7/a:conflict")
			})
		}
	}
}
