package filetree

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/cuvela/bkv/internal/knownissue"
)

// createRacedDirectory returns a directory whose file racedName has recordedContent.
func createRacedDirectory(t *testing.T) string {
	directory := t.TempDir()
	mustSucceed(t, os.Mkdir(filepath.Join(directory, "day"), 0o777), os.WriteFile(filepath.Join(directory, racedName), []byte(recordedContent), 0o666))
	return directory
}

// findWrittenContent returns an error unless a file under directory has writtenContent.
func findWrittenContent(t *testing.T, directory string) error {
	failure := errors.New("no file has the written content")
	mustSucceed(t, filepath.WalkDir(directory, func(path string, _ fs.DirEntry, err error) error {
		if content, _ := os.ReadFile(path); string(content) == writtenContent {
			failure = nil
		}
		return err
	}))
	return failure
}

// An O_PATH descriptor is in the state of an open call that has resolved its path, and has no write access yet.
// This export has no retention directory, as if that were on another file system.
func TestKnownIssueSuspendedOpenWritesToTheReplacedFile(t *testing.T) {
	directory := createRacedDirectory(t)
	resolved, err := os.OpenFile(filepath.Join(directory, racedName), unix.O_PATH, 0)
	mustSucceed(t, err)
	defer resolved.Close()
	exportRace{operation: "replace", hasExchange: true}.runExport(t, directory)
	mustSucceed(t, os.WriteFile(fmt.Sprint("/proc/self/fd/", resolved.Fd()), []byte(writtenContent), 0o666))
	knownissue.ExpectFailure(t, "UF5", "no file has the written content", findWrittenContent(t, directory))
}

func TestKnownIssueRenameBeforeAReplacementWithoutExchangeIsLost(t *testing.T) {
	directory := createRacedDirectory(t)
	finishWrite, _, _ := exportRace{operation: "replace", writer: "by renaming", writeStep: 3}.runExport(t, directory)
	if finishWrite == nil {
		t.Fatal("the export did not reach writeStep")
	}
	finishWrite()
	knownissue.ExpectFailure(t, "UF5", "no file has the written content", findWrittenContent(t, directory))
}
