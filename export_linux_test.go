package bkv

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"golang.org/x/sys/unix"
)

// An O_PATH descriptor is in the state of an open call that has resolved its path, and has no write access yet.
func TestNextExportReportsTheWriteOfASuspendedOpen(t *testing.T) {
	t.Parallel()
	for _, isDeleted := range []bool{false, true} {
		ctx, store, directory := t.Context(), t.TempDir(), t.TempDir()
		repository := mustReturn(Init(store, Options{}))
		defer repository.Close()
		exportFiles := func() error {
			_, err := mustReturn(repository.OpenSnapshot(ctx, Staged)).ExportDirectory(ctx, directory, ExportOptions{DeleteMissing: true})
			return err
		}
		commitKey(t, repository, "gain", "1.00")
		commitKey(t, repository, "offset", "0")
		mustSucceed(exportFiles())
		resolved := mustReturn(os.OpenFile(filepath.Join(directory, "gain"), unix.O_PATH, 0))
		defer resolved.Close()
		if commitKey(t, repository, "gain", "9.80"); isDeleted {
			mustSucceed(repository.Delete(ctx, "gain"))
		}
		commitKey(t, repository, "offset", "1")
		mustSucceed(exportFiles())
		mustSucceed(os.WriteFile(fmt.Sprint("/proc/self/fd/", resolved.Fd()), []byte("late"), 0o666))

		err := exportFiles()
		paths := mustReturn(filepath.Glob(filepath.Join(store, ".bkv", "displaced", "*")))
		if len(paths) != 1 || string(mustReturn(os.ReadFile(paths[0]))) != "late" || !strings.Contains(fmt.Sprint(err), paths[0]) {
			t.Fatalf("the export returned %v and retained %q, expected it to name and retain only the written file", err, paths)
		}
		mustSucceed(exportFiles())
		mustReturn(os.Stat(paths[0]))
	}
}
