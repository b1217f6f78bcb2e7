package worktree_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	. "github.com/cuvela/bkv"

	"github.com/cuvela/bkv/internal/store"
	"github.com/cuvela/bkv/internal/worktree"
)

const (
	tableRules   = "[[rule]]\npattern = \"*.csv\"\nmerge = \"csv\"\nkey = \"id\"\n"
	initialTable = "id,gain\n1,0\n2,0\n3,0\n"
)

// workingDirectory is a directory that is exported from a repository and imported into it.
type workingDirectory struct {
	t          *testing.T
	repository *Repository
	path       string
}

// newWorkingDirectory commits cal.csv, which a rule merges, and notes, which none does, and exports them.
func newWorkingDirectory(t *testing.T) *workingDirectory {
	repository := initWithValues(t, map[string]string{RulesKey: tableRules, "cal.csv": initialTable, "notes": "0"})
	mustReturn(repository.Commit(t.Context(), "base"))
	w := &workingDirectory{t, repository, t.TempDir()}
	mustReturn(w.exportFiles(ExportOptions{}))
	return w
}

func (w *workingDirectory) exportFiles(options ExportOptions) (ExportResult, error) {
	return mustReturn(w.repository.OpenSnapshot(w.t.Context(), Staged)).ExportDirectory(w.t.Context(), w.path, options)
}

// importFiles expects the skipped files that expectedSkipped lists as "PATH:CAUSE", in key order.
func (w *workingDirectory) importFiles(options ImportOptions, expectedSkipped ...string) ImportResult {
	w.t.Helper()
	result, err := w.repository.ImportDirectory(w.t.Context(), w.path, options)
	var skipped []string
	var expectedErr error
	for _, file := range result.Skipped {
		skipped = append(skipped, file.Path+":"+string(file.Cause))
		if file.Cause.IsFailure() {
			expectedErr = ErrIncomplete
		}
	}
	if !slices.Equal(skipped, expectedSkipped) || !errors.Is(err, expectedErr) {
		w.t.Fatalf("ImportDirectory = %v and skipped %q, expected %q", err, skipped, expectedSkipped)
	}
	return result
}

func (w *workingDirectory) readFile(name string) string {
	return string(mustReturn(os.ReadFile(filepath.Join(w.path, name))))
}

func (w *workingDirectory) writeFile(name, content string) {
	mustSucceed(os.WriteFile(filepath.Join(w.path, name), []byte(content), 0o666))
}

// commitValue commits a change that the directory has not seen, as a pull does.
func (w *workingDirectory) commitValue(key, content string) {
	mustSucceed(w.repository.PutBytes(w.t.Context(), key, []byte(content)))
	w.commitStaged()
}

func (w *workingDirectory) commitStaged() {
	mustSucceed(w.repository.Update(w.t.Context(), func(batch *Batch) error {
		_, err := batch.Commit(w.t.Context(), "edit")
		return err
	}))
}

func (w *workingDirectory) expectValue(key, expected string) {
	w.t.Helper()
	expectValue(w.t, w.repository, Staged, key, expected)
}

func TestImportKeepsChangesThatFilesHaveNotSeen(t *testing.T) {
	w := newWorkingDirectory(t)
	w.commitValue("cal.csv", "id,gain\n1,11\n2,0\n3,0\n")
	mustSucceed(w.repository.Delete(t.Context(), "notes"))
	w.commitValue("added", "1")
	w.importFiles(ImportOptions{DeleteMissing: true}, "added:stale", "cal.csv:stale", "notes:stale")

	w.writeFile("cal.csv", "id,gain\n1,0\n2,0\n3,33\n")
	w.writeFile("notes", "edited")
	w.writeFile("added", "2")
	if result := w.importFiles(ImportOptions{}, "added:conflict", "notes:conflict"); result.MergedCount != 1 {
		t.Errorf("result = %+v, expected 1 merged file", result)
	}
	expectStaged(t, w.repository, map[string]string{RulesKey: tableRules, "added": "1", "cal.csv": "id,gain\n1,11\n2,0\n3,33\n"})

	w.writeFile("cal.csv", "id,gain\n1,12\n2,0\n3,33\n")
	w.importFiles(ImportOptions{}, "added:conflict", "cal.csv:conflict", "notes:conflict")
	w.importFiles(ImportOptions{Force: true})
	expectFiles(t, w.path, readAllValues(t, w.repository, Staged))
}

func TestImportWithoutExportRecordsVersions(t *testing.T) {
	w := &workingDirectory{t, mustInit(t), createDirectory(t, map[string]string{"day/a": "1", "day/b": "1"})}
	w.importFiles(ImportOptions{Prefix: "lab/"})
	w.commitStaged()
	w.commitValue("lab/day/a", "2")
	w.commitValue("lab/day/b", "2")

	// The same files have the same keys under a subdirectory, and other keys under another prefix.
	w.path = filepath.Join(w.path, "day")
	mustSucceed(os.Remove(filepath.Join(w.path, "b")))
	w.importFiles(ImportOptions{Prefix: "lab/day/", DeleteMissing: true}, "a:stale", "b:conflict")
	w.importFiles(ImportOptions{Prefix: "copy/"})
	expectStaged(t, w.repository, map[string]string{"lab/day/a": "2", "lab/day/b": "2", "copy/a": "1"})
}

func TestPutFileSettlesConflict(t *testing.T) {
	w := newWorkingDirectory(t)
	w.commitValue("notes", "theirs")
	w.writeFile("notes", "both")
	mustSucceed(w.repository.PutFile(t.Context(), "notes", filepath.Join(w.path, "notes"), strings.NewReader("both")))
	w.writeFile("notes", "later")
	w.importFiles(ImportOptions{})
	w.expectValue("notes", "later")
}

func TestDiscardedImportIsStagedAgain(t *testing.T) {
	ctx := t.Context()
	for name, discard := range map[string]func(*Repository){
		"reset":   func(r *Repository) { mustSucceed(r.Reset(ctx)) },
		"restore": func(r *Repository) { mustReturn(r.Restore(ctx, "HEAD", []string{"notes", "new"}, nil)) },
		"rm":      func(r *Repository) { mustSucceed(r.Delete(ctx, "new")) },
		"other branch": func(r *Repository) {
			mustReturn(r.CreateBranch(ctx, "other", "HEAD"))
			mustReturn(r.Commit(ctx, "import"))
			mustReturn(r.Switch(ctx, "other"))
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorkingDirectory(t)
			w.writeFile("notes", "edited")
			w.writeFile("new", "1")
			w.importFiles(ImportOptions{})
			discard(w.repository)
			w.importFiles(ImportOptions{})
			expectFiles(t, w.path, readAllValues(t, w.repository, Staged))
		})
	}
}

func TestExportKeepsEditedFiles(t *testing.T) {
	w := newWorkingDirectory(t)
	edited := map[string]string{RulesKey: "# edited", "cal.csv": "edited", "notes": "edited", "added": "edited"}
	for name, content := range edited {
		w.writeFile(name, content)
	}
	mustSucceed(w.repository.Delete(t.Context(), "notes"))
	w.commitValue("cal.csv", "new")
	w.commitValue("added", "new")
	for range 2 { // a skipped file keeps its recorded version
		if result, err := w.exportFiles(ExportOptions{DeleteMissing: true}); err == nil || result.SkippedCount != 4 {
			t.Errorf("ExportDirectory = %+v, %v; expected 4 skipped keys", result, err)
		}
		expectFiles(t, w.path, edited)
	}
	mustReturn(w.exportFiles(ExportOptions{DeleteMissing: true, Force: true}))
	expectFiles(t, w.path, readAllValues(t, w.repository, Staged))
}

func TestExportKeepsFileEditedDuringExport(t *testing.T) {
	w := newWorkingDirectory(t)
	w.commitValue("notes", "new")
	_, err := w.exportFiles(ExportOptions{Prefix: "notes", AddProgress: func(int64) { w.writeFile("notes", "edited") }})
	if actual := w.readFile("notes"); err == nil || actual != "edited" {
		t.Errorf("ExportDirectory = %v and left %q, expected an error and the edit", err, actual)
	}
}

func TestCorruptBaselineBlocksOnlyUnforcedTransfers(t *testing.T) {
	w := newWorkingDirectory(t)
	missingRoot := Hash{1, 2, 3}
	mustSucceed(getWorktree(w.repository).Store.UpdateRefs(nil, store.WithMetadata(worktree.BaselineMetadata, missingRoot[:])))
	w.commitValue("notes", "new")
	if _, err := w.repository.ImportDirectory(t.Context(), w.path, ImportOptions{}); !errors.Is(err, ErrCorrupt) {
		t.Errorf("ImportDirectory = %v, expected ErrCorrupt", err)
	}
	mustReturn(w.exportFiles(ExportOptions{Force: true}))
	w.importFiles(ImportOptions{})
	w.expectValue("notes", "new")
}

// TestRandomEditsOfFileAndKeyAreAllKept edits row 1 in the key and row 3 in the file, between random commands.
func TestRandomEditsOfFileAndKeyAreAllKept(t *testing.T) {
	runInFuture(t, func(t *testing.T) {
		w, random := newWorkingDirectory(t), rand.New(rand.NewPCG(11, 12))
		setGain := func(table string, row, gain int) string {
			lines := strings.Split(table, "\n")
			lines[row] = fmt.Sprintf("%d,%d", row, gain)
			return strings.Join(lines, "\n")
		}
		var keyGain, fileGain int
		for step := 1; step <= 300; step++ {
			switch random.IntN(6) {
			case 0:
				keyGain = step
				w.commitStaged() // a put cannot replace a staged import
				w.commitValue("cal.csv", setGain(string(mustReturn(w.repository.Get(t.Context(), Staged, "cal.csv"))), 1, step))
			case 1:
				fileGain = random.IntN(3) // also returns to earlier versions
				w.writeFile("cal.csv", setGain(w.readFile("cal.csv"), 3, fileGain))
			case 2:
				if result, err := w.exportFiles(ExportOptions{}); err != nil && result.SkippedCount == 0 {
					t.Fatal(err)
				}
			case 3:
				mustReturn(w.repository.ImportDirectory(t.Context(), w.path, ImportOptions{}))
				w.expectValue("cal.csv", setGain(setGain(initialTable, 1, keyGain), 3, fileGain))
			case 4:
				w.commitStaged()
			case 5:
				mustSucceed(w.repository.Reset(t.Context()))
			}
		}
	})
}
