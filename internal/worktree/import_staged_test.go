package worktree_test

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	. "github.com/cuvela/bkv"
)

// overwriteImport stages content as the value of key by the only means that may replace a staged import: another directory's.
func (w *workingDirectory) overwriteImport(key, content string) {
	(&workingDirectory{w.t, w.repository, createDirectory(w.t, map[string]string{key: content})}).importFiles(ImportOptions{Force: true})
}

// correctImport expects a put of content to be refused until the staged import of key is committed, and then commits it.
func (w *workingDirectory) correctImport(key, content string) {
	w.t.Helper()
	before := readAllValues(w.t, w.repository, Staged)
	if err := w.repository.PutBytes(w.t.Context(), key, []byte(content)); !errors.Is(err, ErrInvalid) {
		w.t.Fatalf("PutBytes = %v, expected ErrInvalid", err)
	}
	expectStaged(w.t, w.repository, before)
	w.commitStaged()
	w.commitValue(key, content)
}

func TestOnlyAnImportReplacesAStagedImport(t *testing.T) {
	t.Parallel()
	w, ctx := newWorkingDirectory(t), t.Context()
	w.writeFile("notes", "imported")
	w.importFiles(ImportOptions{})
	otherPath := filepath.Join(t.TempDir(), "notes")
	mustSucceed(os.WriteFile(otherPath, nil, 0o666))
	for name, err := range map[string]error{
		"another file": w.repository.PutFile(ctx, "notes", otherPath, strings.NewReader("")),
		"JSON Lines":   getError(w.repository.ImportJSONLines(ctx, strings.NewReader(`{"key":"notes","value":"1"}`+"\n"+`{"commit":"c"}`), ImportOptions{})),
	} {
		if !errors.Is(err, ErrInvalid) {
			t.Errorf("%s: %v, expected ErrInvalid", name, err)
		}
	}
	mustSucceed(errors.Join(w.repository.PutBytes(ctx, "notes", []byte("imported")), w.repository.PutBytes(ctx, "cal.csv", []byte(initialTable)),
		w.repository.PutFile(ctx, "notes", filepath.Join(w.path, "notes"), strings.NewReader("same file"))))
	mustReturn(w.repository.ImportJSONLines(ctx, strings.NewReader(`{"commit":"c"}`+"\n"+`{"key":"notes","value":"later"}`), ImportOptions{}))
	w.expectValue("notes", "later")
}

func TestEditMergesAfterCorrectionsOfAnImport(t *testing.T) {
	t.Parallel()
	w := newWorkingDirectory(t)
	w.writeFile("cal.csv", initialTable+"4,0\n")
	w.importFiles(ImportOptions{})
	w.correctImport("cal.csv", "id,gain\n1,11\n2,0\n3,0\n4,0\n")
	w.commitValue("cal.csv", "id,gain\n1,11\n2,0\n3,0\n4,44\n")
	w.writeFile("cal.csv", initialTable+"4,0\n5,0\n")
	w.importFiles(ImportOptions{})
	w.expectValue("cal.csv", "id,gain\n1,11\n2,0\n3,0\n4,44\n5,0\n")
}

func TestPutCannotDropTheDeletionOfASecondImport(t *testing.T) {
	t.Parallel()
	w := newWorkingDirectory(t)
	for _, row := range []string{"4,0\n", "5,0\n"} {
		w.writeFile("cal.csv", initialTable+row)
		w.importFiles(ImportOptions{})
	}
	if err := w.repository.PutBytes(t.Context(), "cal.csv", []byte(initialTable+"4,0\n5,0\n")); !errors.Is(err, ErrInvalid) {
		t.Fatalf("PutBytes = %v, expected ErrInvalid", err)
	}
	w.overwriteImport("cal.csv", initialTable+"4,0\n5,0\n")
	w.commitStaged()
	w.writeFile("cal.csv", initialTable+"5,0\n6,0\n")
	w.importFiles(ImportOptions{}, "cal.csv:conflict")
}

func TestEditMergesAfterACorrectionOfAForcedImport(t *testing.T) {
	t.Parallel()
	w := newWorkingDirectory(t)
	w.path = createDirectory(t, map[string]string{"cal.csv": initialTable + "4,0\n"})
	w.importFiles(ImportOptions{Force: true})
	w.correctImport("cal.csv", "id,gain\n1,11\n2,0\n3,0\n4,0\n")
	w.writeFile("cal.csv", initialTable+"4,0\n5,0\n")
	w.importFiles(ImportOptions{})
	w.expectValue("cal.csv", "id,gain\n1,11\n2,0\n3,0\n4,0\n5,0\n")
}

func TestExportKeepsFileWhoseImportWasDroppedWithItsCommit(t *testing.T) {
	t.Parallel()
	w := newWorkingDirectory(t)
	w.writeFile("result", "only copy")
	w.importFiles(ImportOptions{})
	w.commitStaged()
	mustReturn(w.repository.ResetTo(t.Context(), "HEAD~1", ResetOptions{}))
	w.expectKeptByExport(ExportOptions{DeleteMissing: true}, "result", "only copy")
}
