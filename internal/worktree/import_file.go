package worktree

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/cuvela/bkv/internal/baseline"
	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/filetree"
	"github.com/cuvela/bkv/internal/pipeline"
	"github.com/cuvela/bkv/internal/repo"
	"github.com/cuvela/bkv/internal/tree"
	"github.com/cuvela/bkv/internal/value"
)

// PutFile implements the method of package bkv that has the same name.
func (w *Worktree) PutFile(ctx context.Context, key, filePath string, content io.Reader) error {
	info, err := os.Stat(filePath)
	if err != nil || !info.Mode().IsRegular() {
		return w.Update(ctx, func(batch *Batch) error { return batch.Put(ctx, key, content) })
	}
	if err := filetree.ProtectStore(repo.GetStoreDirectory(w.Directory), filePath, info); err != nil {
		return fmt.Errorf("%s: %w", filePath, err)
	}
	index, err := w.readBaselineIndex()
	if err != nil {
		return err
	}
	mapping, found, err := w.findMapping(ctx, index, filePath, key)
	if err != nil && !errors.Is(err, failure.ErrCorrupt) { // the next import reports a corrupt record
		return err
	}
	return w.Update(ctx, func(batch *Batch) error {
		file := tree.Entry{Key: []byte(key)}
		if batch.mayReplaceImports = found; found {
			batch.editExistingBaseline(func(index *baseline.Index) error { return w.recordFile(ctx, index, mapping, file, batch.after.Commit) })
		}
		return batch.setValue(key, func() (_ value.Ref, err error) {
			file.Value, err = value.Write(w.Objects, pipeline.NewContextReader(ctx, content))
			return file.Value, err
		})
	})
}

// ProtectInput closes the repository to the users who cannot read input, if that is a regular file such as an *os.File.
// A file without a name is a shell's temporary file, whose mode says nothing about its content.
func (w *Worktree) ProtectInput(input io.Reader) error {
	file, isFile := input.(interface{ Stat() (fs.FileInfo, error) })
	if !isFile {
		return nil
	}
	info, err := file.Stat()
	if err != nil || !info.Mode().IsRegular() || filetree.IsUnlinked(info) {
		return err
	}
	var path string
	if named, hasName := input.(interface{ Name() string }); hasName {
		path = named.Name()
	}
	if err := filetree.ProtectStore(repo.GetStoreDirectory(w.Directory), path, info); err != nil {
		return fmt.Errorf("%s: %w", info.Name(), err)
	}
	return nil
}

// recordFile records file as an imported version of mapping. commit is the current one.
func (w *Worktree) recordFile(ctx context.Context, index *baseline.Index, mapping baseline.Mapping, file tree.Entry, commit Hash) error {
	versions, err := tree.Apply(ctx, w.Store, tree.EmptyRoot, pipeline.IterateSlice([]tree.Entry{file}))
	if err != nil {
		return err
	}
	return index.StageImport(ctx, mapping, baseline.Import{
		Versions: versions, Commit: commit, Committed: tree.EmptyRoot, Merged: tree.EmptyRoot, MergeInputs: tree.EmptyRoot,
	})
}

// findMapping returns the recorded mapping that gives the file at filePath its key. Names match in any Unicode normalization form.
func (w *Worktree) findMapping(ctx context.Context, index *baseline.Index, filePath, key string) (_ baseline.Mapping, found bool, _ error) {
	directory, err := filetree.ResolveDirectory(filepath.Dir(filePath))
	for name, prefix := filepath.Base(filePath), key; err == nil; name, directory = filepath.Base(directory)+"/", filepath.Dir(directory) {
		forms := filetree.ListNormalForms(name)
		formIndex := slices.IndexFunc(forms, func(form string) bool { return strings.HasSuffix(prefix, form) })
		if formIndex < 0 {
			break
		}
		prefix = strings.TrimSuffix(prefix, forms[formIndex])
		mapping, err := baseline.NewMapping(w.Directory, directory, prefix)
		if err != nil {
			return mapping, false, err
		}
		if found, err := index.HasRecord(ctx, mapping); found || err != nil {
			return mapping, found, err
		}
	}
	return baseline.Mapping{}, false, err
}
