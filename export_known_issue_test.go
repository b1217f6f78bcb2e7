package bkv

import (
	"fmt"
	"strings"
	"testing"

	"github.com/cuvela/bkv/internal/knownissue"
)

// Release 0.3 left the same record after an import that it merged and committed, whose file an export must replace.
func TestKnownIssueExportReplacesImportThatRelease03OverwroteAndCommitted(t *testing.T) {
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

	_, _ = w.exportFiles(ExportOptions{}) // A kept file would be an error.
	var failure error
	if content := w.readFile("notes"); content != "only copy" {
		failure = fmt.Errorf("the export has replaced the only copy of the edit with %q", content)
	}
	knownissue.ExpectFailure(t, "TW5", "replaced the only copy", failure)
}
