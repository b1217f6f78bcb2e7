package bkv

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/cuvela/bkv/internal/knownissue"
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

func TestKnownIssueOverlappingExportIsKilled(t *testing.T) {
	w := newWorkingDirectory(t)
	w.commitValue("cal.csv", "id,gain\n1,11\n2,0\n3,0\n")
	finishSkipping := w.startExport("cal.csv", false)
	w.startExport("cal.csv", true)
	w.writeFile("cal.csv", "id,gain\n1,11\n2,0\n3,33\n")
	finishSkipping()
	w.commitValue("cal.csv", initialTable)
	knownissue.ExpectFailure(t, "TG7", "staged the outdated", w.checkImportOmits("cal.csv", "1,11"))
}

func TestKnownIssueDirectoryReplacedDuringItsFirstExport(t *testing.T) {
	w := newWorkingDirectory(t)
	w.commitValue("day/a", "new")
	backup, directory := createDirectory(t, map[string]string{"a": "old"}), filepath.Join(w.path, "day")
	mustSucceed(os.Mkdir(directory, 0o777))
	finishExport := w.startExport("day/a", true)
	mustSucceed(errors.Join(os.RemoveAll(directory), os.Rename(backup, directory)))
	finishExport()
	knownissue.ExpectFailure(t, "TG9", "staged the outdated", w.checkImportOmits("day/a", "old"))
}
