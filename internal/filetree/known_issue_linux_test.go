package filetree

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/cuvela/bkv/internal/knownissue"
	"github.com/cuvela/bkv/internal/value"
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
// This export has no retention directory in a repository, as if that were on another file system or full.
func TestWriteOfASuspendedOpenIsKeptInTheOutputDirectory(t *testing.T) {
	for _, operation := range []string{"replace", "delete"} {
		directory := createRacedDirectory(t)
		resolved, err := os.OpenFile(filepath.Join(directory, racedName), unix.O_PATH, 0)
		mustSucceed(t, err)
		defer resolved.Close()
		exportRace{operation: operation, hasExchange: true}.runExport(t, directory)
		mustSucceed(t, os.WriteFile(fmt.Sprint("/proc/self/fd/", resolved.Fd()), []byte(writtenContent), 0o666))
		next, err := OpenDestination(directory)
		mustSucceed(t, err)
		mustSucceed(t, next.RetainDisplaced(t.TempDir()), next.Close(), findWrittenContent(t, directory))
		if paths := next.ListPreserved(); len(paths) != 1 {
			t.Errorf("%s: the next export reports %q, expected the written file", operation, paths)
		}
	}
}

// The suspended open completes, and its program finishes, between the check of the displaced file and the end of the export.
func TestWriteBeforeTheProbeOfItsBatchIsReported(t *testing.T) {
	directory := createRacedDirectory(t)
	d, err := OpenDestination(directory)
	mustSucceed(t, err)
	resolved, err := os.OpenFile(filepath.Join(directory, racedName), unix.O_PATH, 0)
	mustSucceed(t, err, os.Chtimes(resolved.Name(), time.Time{}, time.Now().Add(-time.Hour)))
	version := hashFile(t.Context(), d.root.OpenFile, racedName)
	mustSucceed(t, d.removeObsolete(t.Context(), racedName, DeleteOptions{GetDeletable: func(context.Context, string) (value.Ref, error) { return version, nil }}))
	mustSucceed(t, os.WriteFile(fmt.Sprint("/proc/self/fd/", resolved.Fd()), []byte(writtenContent), 0o666), resolved.Close())
	if mustSucceed(t, d.Close(), findWrittenContent(t, directory)); len(d.ListPreserved()) != 1 {
		t.Errorf("the export reports %q, expected the written file", d.ListPreserved())
	}
}

func TestFileThatOnlyAReaderHadOpenIsReleasedByTheNextExport(t *testing.T) {
	directory := createRacedDirectory(t)
	reader, err := os.Open(filepath.Join(directory, racedName))
	mustSucceed(t, err)
	defer reader.Close()
	exportRace{operation: "replace", hasExchange: true}.runExport(t, directory)
	next, err := OpenDestination(directory)
	mustSucceed(t, err)
	mustSucceed(t, next.RetainDisplaced(t.TempDir()), next.Close())
	if entries, _ := os.ReadDir(directory); len(entries) != 1 || len(next.ListPreserved()) > 0 {
		t.Errorf("the directory has %v and the export reports %q, expected only the exported file", entries, next.ListPreserved())
	}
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

func TestProbeWithoutAWatchReportsAReference(t *testing.T) {
	isReferenced, err := removeDirectoryAndProbe(filepath.Join(t.TempDir(), "absent"))
	if !isReferenced || err != nil {
		t.Errorf("removeDirectoryAndProbe = %t, %v; expected true, so that the next export checks the files", isReferenced, err)
	}
}
