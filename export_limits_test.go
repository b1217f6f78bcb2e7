package bkv

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/cuvela/bkv/internal/vfs"
)

func TestExportWithAFullRepositoryDiskChangesNoRecordedFile(t *testing.T) {
	for name, options := range map[string]ExportOptions{"plain": {}, "forced": {Force: true}, "deletion": {Prefix: "old/", DeleteMissing: true}} {
		t.Run(name, func(t *testing.T) {
			disk := vfs.NewMemory()
			w := &workingDirectory{t, mustReturn(Init(t.TempDir(), Options{fileSystem: disk})), t.TempDir()}
			defer w.repository.Close()
			expected := map[string]string{"gain": "1.00", "old/a": "1", "old/b": "1"}
			for key, content := range expected {
				w.commitValue(key, content)
			}
			mustReturn(w.exportFiles(ExportOptions{}))
			w.commitValue("gain", "9.80")
			w.commitDeletion("old/a")
			disk.SetFaultHook(func(operation vfs.Operation, _ string) error {
				if operation == vfs.OperationWrite {
					return syscall.ENOSPC
				}
				return nil
			})
			if _, err := w.exportFiles(options); !errors.Is(err, syscall.ENOSPC) {
				t.Errorf("ExportDirectory = %v, expected ENOSPC", err)
			}
			expectFiles(t, w.path, expected)
			w.path = t.TempDir()
			if result := mustReturn(w.exportFiles(ExportOptions{})); len(result.Warnings) != 1 || w.readFile("gain") != "9.80" {
				t.Errorf("the export to a new directory = %+v, expected its files and one warning", result)
			}
		})
	}
}

func TestKeyWhoseFullPathIsTooLongStopsNoExport(t *testing.T) {
	w := &workingDirectory{t, mustInit(t), t.TempDir()}
	longKey := strings.Repeat(strings.Repeat("d", 200)+"/", 20) + strings.Repeat("f", 76)
	if _, err := os.Lstat(filepath.Join(w.path, longKey)); !errors.Is(err, syscall.ENAMETOOLONG) {
		t.Skip("the operating system accepts such a path")
	}
	for _, content := range []string{"old", "new"} {
		w.commitValue(longKey, content)
		w.commitValue("z", content)
		if result, err := w.exportFiles(ExportOptions{}); err == nil || result.SkippedCount != 1 || w.readFile("z") != content {
			t.Errorf("ExportDirectory skipped %d keys and left z = %q, expected 1 and %q", result.SkippedCount, w.readFile("z"), content)
		}
	}
}
