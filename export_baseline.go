package bkv

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"iter"
	"slices"
	"sync"
	"syscall"

	"github.com/cuvela/bkv/internal/baseline"
	"github.com/cuvela/bkv/internal/filetree"
	"github.com/cuvela/bkv/internal/staging"
	"github.com/cuvela/bkv/internal/tree"
	"github.com/cuvela/bkv/internal/value"
)

// exportRecorder protects the edited files of a directory during an export, and records the versions that
// the export writes.
type exportRecorder struct {
	*directoryBaseline
	snapshot  *Snapshot
	directory string
	// strippedPrefix starts each key, and is not part of its path.
	strippedPrefix string
	isForced       bool
	hasWriter      func(relativePath string) bool
	origins        originFinder

	mutex sync.Mutex
	// corrections are the edits that turn Record.Exporting into what the export has done.
	corrections *staging.Sorter
	// correctionErr is the first error of corrections.
	correctionErr error
}

// errForeignRepository prevents files in a repository that its owner could not replace.
var errForeignRepository = fmt.Errorf("root does not write to another user's repository: %w", fs.ErrPermission)

// isUnwritable reports whether err says that the repository can be read, but not written.
func isUnwritable(err error) bool {
	matchesErr := func(cause error) bool { return errors.Is(err, cause) }
	return slices.ContainsFunc([]error{fs.ErrPermission, syscall.EROFS, syscall.ENOSPC, syscall.EDQUOT}, matchesErr)
}

// recordStart durably records that entries are about to be written, so that a crash leaves no file whose
// version is unknown.
func (x *exportRecorder) recordStart(ctx context.Context, entries iter.Seq2[tree.Entry, error]) (err error) {
	repository := x.snapshot.repository
	if filetree.IsForeignToRoot(getStoreDirectory(repository.directory)) {
		return errForeignRepository
	}
	x.record.IsExported = true
	if x.record.Exporting, err = tree.Apply(ctx, repository.store, tree.EmptyRoot, entries); err != nil {
		return err
	}
	if files, err := x.overlayFiles(ctx, x.record.Exporting); err != nil || files == x.stored.Files {
		return err
	}
	return x.writeRecord(ctx)
}

// recordEnd durably records the result of a complete export.
func (x *exportRecorder) recordEnd(ctx context.Context) error {
	written, err := tree.Apply(ctx, x.snapshot.repository.store, x.record.Exporting, x.corrections.Drain())
	if err := cmp.Or(x.correctionErr, err); err != nil {
		return err
	}
	if x.record.Files, err = x.overlayFiles(ctx, written); err != nil {
		return err
	}
	x.record.Exporting = tree.EmptyRoot
	if x.record == x.stored {
		return nil
	}
	x.record.Commit = x.snapshot.commit
	return x.writeRecord(ctx)
}

// overlayFiles returns Record.Files with the versions of the tree exported.
func (x *exportRecorder) overlayFiles(ctx context.Context, exported Hash) (Hash, error) {
	files, err := baseline.Overlay(ctx, x.snapshot.repository.store, tree.EmptyRoot, x.record.Files, exported)
	return files, explainCorruptBaseline(err)
}

func (x *exportRecorder) writeRecord(ctx context.Context) error {
	err := x.snapshot.repository.writeBaseline(ctx, func(index *baseline.Index) error {
		return index.UpdateRecord(ctx, x.mapping, x.stored, x.record)
	})
	x.stored = x.record
	return err
}

// correctVersion records that the file of key was deleted, if version is baseline.Absent, or was not
// written, if version is zero.
func (x *exportRecorder) correctVersion(key string, version value.Ref) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	x.correctionErr = cmp.Or(x.correctionErr, x.corrections.Add(tree.Entry{Key: []byte(key), Value: version}))
}

// isEdited reports whether the existing file of entry has changes that writing entry would destroy. A zero
// value in entry stands for the deletion of the file.
func (x *exportRecorder) isEdited(ctx context.Context, entry tree.Entry) (bool, error) {
	if x.isForced {
		return false, nil
	}
	relativePath := string(entry.Key[len(x.strippedPrefix):])
	if x.hasWriter(relativePath) {
		return true, nil // its later writes would go to an unlinked file
	}
	repository := x.snapshot.repository
	base, err := repository.getRecorded(ctx, x.record.Files, string(entry.Key))
	if err != nil || (base.IsZero() && entry.Value.IsZero()) {
		return false, err
	}
	hasContent := func(version value.Ref) bool { return filetree.HasContent(ctx, x.directory, relativePath, version) }
	if base.IsZero() {
		if base, _, err = tree.Get(ctx, repository.objects, x.record.Initial, entry.Key); err != nil {
			return false, err
		}
		if base == entry.Value {
			// A file of unknown origin is replaced, unless it may be an edited copy from another directory.
			outdated, err := x.origins.findOutdated(ctx, []tree.Change{{Key: entry.Key, Old: entry.Value}})
			versions := outdated[string(entry.Key)]
			return len(versions) > 0 && !slices.ContainsFunc(versions, hasContent), cmp.Or(err, ctx.Err())
		}
	}
	return !hasContent(base), ctx.Err()
}
