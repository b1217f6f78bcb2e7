package worktree_test

import (
	"strings"
	"testing"

	. "github.com/cuvela/bkv"
)

func TestExportKeepsImportThatRelease03OverwroteAndCommitted(t *testing.T) {
	w := newWorkingDirectory(t)
	w.writeFile("notes", "only copy")
	w.importFiles(ImportOptions{})
	mustSucceed(w.repository.Put(t.Context(), "notes", strings.NewReader("other")))
	files := w.readRecord().Files
	w.commitStaged()
	if w.readRecord().Files != files {
		t.Fatal("the commit has changed Record.Files, which release 0.3 kept")
	}
	w.convertToRelease03(mustReturn(w.repository.Resolve(t.Context(), "HEAD")), Hash{})
	w.expectKeptByExport(ExportOptions{}, "notes", "only copy")
}

func TestExportReplacesOutdatedFileOfRelease03(t *testing.T) {
	w := newWorkingDirectory(t)
	w.commitValue("notes", "pulled")
	w.convertToRelease03(mustReturn(w.repository.Resolve(t.Context(), "HEAD")), Hash{})
	if mustReturn(w.exportFiles(ExportOptions{})); w.readFile("notes") != "pulled" {
		t.Errorf("the file is %q, expected the pulled value", w.readFile("notes"))
	}
}

// Release 0.3 recorded only the commit of its last export, which may precede that of another prefix.
func TestExportReplacesFileThatRelease03ExportedFromALaterCommit(t *testing.T) {
	w := newWorkingDirectory(t)
	oldCommit := mustReturn(w.repository.Resolve(t.Context(), "HEAD"))
	w.commitValue("notes", "exported")
	mustReturn(w.exportFiles(ExportOptions{}))
	w.convertToRelease03(oldCommit, Hash{})
	w.commitValue("notes", "pulled")
	if mustReturn(w.exportFiles(ExportOptions{})); w.readFile("notes") != "pulled" {
		t.Errorf("the file is %q, expected the pulled value", w.readFile("notes"))
	}
}
