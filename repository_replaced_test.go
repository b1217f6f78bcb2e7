package bkv

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"testing"
)

func TestReplacedRepositoryIsNotWritten(t *testing.T) {
	for name, restore := range map[string]func(backup, directory string){
		"directory": func(backup, directory string) {
			mustSucceed(errors.Join(os.Rename(directory, directory+".old"), os.Rename(backup, directory)))
		},
		"each file": func(backup, directory string) {
			mustSucceed(fs.WalkDir(os.DirFS(backup), ".", func(path string, entry fs.DirEntry, err error) error {
				if err != nil || entry.IsDir() {
					return err
				}
				return os.Rename(filepath.Join(backup, path), filepath.Join(directory, path))
			}))
		},
	} {
		t.Run(name, func(t *testing.T) {
			ctx, backup := t.Context(), t.TempDir()
			running := mustReturn(Init(t.TempDir(), Options{}))
			defer running.Close()
			mustSucceed(running.PutBytes(ctx, "first", []byte("1")))
			mustSucceed(os.CopyFS(backup, os.DirFS(running.Directory())))
			mustSucceed(running.PutBytes(ctx, "second", []byte("2")))
			restore(backup, running.Directory())
			if err := running.PutBytes(ctx, "third", []byte("3")); !errors.Is(err, ErrReplaced) {
				t.Errorf("PutBytes = %v, expected ErrReplaced", err)
			}
			restored := mustReturn(Open(running.Directory(), Options{}))
			defer restored.Close()
			mustReturn(restored.Verify(ctx))
			expectStaged(t, restored, map[string]string{"first": "1"})
		})
	}
}
