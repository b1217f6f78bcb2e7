package store

import (
	"errors"
	"strings"
	"syscall"
	"testing"

	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/pack"
	"github.com/cuvela/bkv/internal/vfs"
)

func TestSubsetLacksTheObjectsOfAnother(t *testing.T) {
	shared, err := OpenTemporary(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	defer shared.Remove()
	var subsets [2]*Temporary
	for index := range subsets {
		if subsets[index], err = shared.OpenSubset(); err != nil {
			t.Fatal(err)
		}
		defer subsets[index].Remove()
	}
	body := []byte("body")
	hash := object.ComputeHash(object.KindCommit, body)
	if err := subsets[0].AddRecord(hash, pack.AppendPlainRecord(nil, object.KindCommit, body)); err != nil {
		t.Fatal(err)
	}
	if _, actual, err := subsets[0].Read(t.Context(), hash); err != nil || string(actual) != string(body) {
		t.Errorf("the subset with the object has returned %q and %v", actual, err)
	}
	if _, _, err := subsets[1].Read(t.Context(), hash); !errors.Is(err, object.ErrMissing) {
		t.Errorf("the other subset has returned %v, expected ErrMissing", err)
	}
}

func TestFullTemporaryDirectoryIsNamedInsteadOfTheClone(t *testing.T) {
	temporary, err := OpenTemporary("")
	if err != nil {
		t.Fatal(err)
	}
	defer temporary.Remove()
	temporary.Files.fsys.(*vfs.Memory).SetFaultHook(func(vfs.Operation, string) error { return syscall.ENOSPC })
	err = errors.Join(temporary.AddPlaceholder(object.Hash{1}), temporary.Flush())
	if err == nil || !strings.Contains(err.Error(), "TMPDIR") || strings.Contains(err.Error(), "clone") {
		t.Errorf("the error is %v, expected one that names TMPDIR", err)
	}
}
