package worktree_test

import (
	"testing"

	. "github.com/cuvela/bkv"
)

// Release 0.3 did not record that an import was overwritten, so its record has a version that no commit has.
func TestExportKeepsImportThatRelease03Overwrote(t *testing.T) {
	t.Parallel()
	for _, isListedAsCommitted := range []bool{false, true} {
		w := newWorkingDirectory(t)
		committedFiles := w.readRecord().Files
		w.writeFile("notes", "only copy")
		w.importFiles(ImportOptions{})
		if isListedAsCommitted {
			committedFiles = Hash{}
		}
		w.convertToRelease03(committedFiles)
		mustSucceed(w.repository.PutBytes(t.Context(), "notes", []byte("other")))
		w.commitStaged()
		w.expectKeptByExport(ExportOptions{}, "notes", "only copy")
	}
}
