//go:build linux || windows

package filetree

import (
	"os"
	"path/filepath"
	"testing"
)

func TestIncompleteLineIsNotReadUntilItsWriterClosesIt(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	path := filepath.Join(directory, "run.csv")
	mustSucceed(t, os.WriteFile(path, []byte("sample,value\n1,0.9"), 0o666))
	reader, err := os.Open(path)
	mustSucceed(t, err)
	defer reader.Close()
	writer, err := os.OpenFile(path, os.O_WRONLY|os.O_APPEND, 0)
	mustSucceed(t, err)
	if contents, skipped := readFiles(t, directory); contents["run.csv"] != "sample,value\n" {
		t.Errorf("with a writer: read %q and skipped %q, expected only the complete line", contents, skipped)
	}
	_, err = writer.WriteString("7")
	mustSucceed(t, err, writer.Close())
	if contents, skipped := readFiles(t, directory); contents["run.csv"] != "sample,value\n1,0.97" {
		t.Errorf("with only a reader: read %q and skipped %q, expected the whole file", contents, skipped)
	}
}
