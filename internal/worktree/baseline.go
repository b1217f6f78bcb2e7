package worktree

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/cuvela/bkv/internal/baseline"
	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/filetree"
	"github.com/cuvela/bkv/internal/lazy"
	"github.com/cuvela/bkv/internal/repo"
	"github.com/cuvela/bkv/internal/store"
	"github.com/cuvela/bkv/internal/tree"
	"github.com/cuvela/bkv/internal/value"
)

const (
	// baselineMetadata holds the root of the baseline.Index. It is unset until a directory is imported or exported.
	baselineMetadata = "baseline"
	// baselineLock serializes changes to baselineMetadata. It is separate from WriteLock, and taken after it,
	// so that an export does not wait for a batch.
	baselineLock = "baseline"
)

// baselineEdit changes the record of exported and imported versions.
type baselineEdit func(*baseline.Index) error

func (w *Worktree) readBaselineIndex() (*baseline.Index, error) {
	index := &baseline.Index{Objects: w.Store, Root: tree.EmptyRoot, Locks: w.Store}
	root, err := w.Store.GetMetadata(baselineMetadata)
	copy(index.Root[:], root)
	return index, err
}

// updateBaseline applies edits. It passes their result, unless nothing has changed, to write, which can make
// other changes durable in the same step.
func (w *Worktree) updateBaseline(ctx context.Context, edits []baselineEdit,
	write func(...store.UpdateOption) error) error {
	if index, err := w.readBaselineIndex(); err == nil && index.HasLegacyImports(ctx) {
		edits = append([]baselineEdit{func(index *baseline.Index) error { return w.migrateImports(ctx, index) }}, edits...)
	}
	if len(edits) == 0 {
		return write()
	}
	unlock, err := w.AcquireLock(ctx, baselineLock)
	if err != nil {
		return err
	}
	defer unlock()
	index, err := w.readBaselineIndex()
	if err != nil {
		return err
	}
	oldRoot := index.Root
	if err := w.detectRestore(ctx, index); err != nil && !errors.Is(err, failure.ErrCorrupt) { // openBaseline reports corruption
		return err
	}
	for _, edit := range edits {
		if err := edit(index); err != nil {
			return explainCorruptBaseline(err)
		}
	}
	if index.Root == oldRoot {
		return write()
	}
	return write(store.WithMetadata(baselineMetadata, index.Root[:]), store.WithCondition(func(state store.State) error {
		currentRoot := tree.EmptyRoot
		if copy(currentRoot[:], state.GetMetadata(baselineMetadata)); currentRoot != oldRoot {
			return repo.ErrLockLost
		}
		return nil
	}))
}

// detectRestore applies Index.SetStoreID. The directory of the packs identifies the store, since a backup may be restored into
// an emptied .bkv.
func (w *Worktree) detectRestore(ctx context.Context, index *baseline.Index) error {
	id := filetree.GetDirectoryID(w.Store.GetPackDirectory())
	return index.SetStoreID(ctx, id, func(commit Hash) bool {
		return filetree.IsCopyWithTimes(w.Store.GetManifestLockPath()) || (id.BirthTime != 0 && !w.isRecordOriginal(ctx, commit, id.BirthTime))
	})
}

// isRecordOriginal reports whether release 0.3 is known to have written a record with commit after the store's birthTime, which
// is in nanoseconds since the Unix epoch.
func (w *Worktree) isRecordOriginal(ctx context.Context, commit Hash, birthTime int64) bool {
	// A copy creates the lock files consecutively. One that omits them has a pack before they are created again.
	manifestLockPath := w.Store.GetManifestLockPath()
	if filetree.GetDirectoryID(manifestLockPath).BirthTime <= filetree.GetDirectoryID(w.Store.GetFirstPackPath()).BirthTime &&
		filetree.HasFileBornBetween(repo.GetStoreDirectory(w.Directory), manifestLockPath, w.Store.GetNamedLockPath(baselineLock)) {
		return true
	}
	ctx = lazy.WithoutDownloads(ctx)
	recorded, err := w.LoadCommit(ctx, commit)
	if err != nil {
		return false
	}
	commitTime, err := w.FindEarliestTime(ctx, recorded, map[Hash]time.Time{})
	const maxBirthTimeLag = time.Second                                     // file systems use a coarse clock
	copyTime := max(birthTime, filetree.GetLastWriteTime(manifestLockPath)) // a copy over an earlier one keeps birthTime
	return err == nil && commitTime.After(time.Unix(0, copyTime).Add(maxBirthTimeLag))
}

// migrateImports applies Index.MigrateImports to the stored staged tree. Unreadable data is left to the next import or export to report.
func (w *Worktree) migrateImports(ctx context.Context, index *baseline.Index) error {
	head, err := w.ReadHead(ctx)
	if err == nil {
		merger := w.newFileMerger(ctx, head, &directoryBaseline{}, Hash{}, false)
		err = index.MigrateImports(ctx, w.Objects, head.StagedTree, func(imported baseline.LegacyImport) bool {
			// A value contains an edit if merging that edit again changes nothing.
			outcome, err := merger.mergeContents(ctx, imported.Key, [3]value.Ref{imported.Previous, imported.Staged, imported.File})
			return err == nil && outcome.staged == imported.Staged
		})
	}
	if errors.Is(err, failure.ErrCorrupt) || errors.Is(err, failure.ErrUnreachable) {
		return nil
	}
	return err
}

// writeBaseline durably applies edit.
func (w *Worktree) writeBaseline(ctx context.Context, edit baselineEdit) error {
	return w.updateBaseline(ctx, []baselineEdit{edit}, func(options ...store.UpdateOption) error {
		if len(options) == 0 {
			return nil
		}
		return w.Store.UpdateRefs(nil, options...)
	})
}

func explainCorruptBaseline(err error) error {
	if !errors.Is(err, failure.ErrCorrupt) {
		return err
	}
	return fmt.Errorf("the record of exported and imported versions is corrupt; "+
		"`bkv import DIRECTORY --force --exclude '*'` discards it, and changes no key or file: %w", err)
}

// editExistingBaseline adds edit to b, unless the repository has no record yet. A corrupt
// record does not fail the batch; the next import or export reports it.
func (b *Batch) editExistingBaseline(edit baselineEdit) {
	if index, err := b.worktree.readBaselineIndex(); err == nil && index.Root == tree.EmptyRoot {
		return
	}
	b.baselineEdits = append(b.baselineEdits, func(index *baseline.Index) error {
		if err := edit(index); !errors.Is(err, failure.ErrCorrupt) {
			return err
		}
		return nil
	})
}

// discardImports makes the next import stage again each file whose uncommitted import b overwrites.
func (b *Batch) discardImports(ctx context.Context) {
	b.editExistingBaseline(func(index *baseline.Index) error {
		return index.DiscardImports(ctx, b.worktree.describeHead(b.before), b.before.StagedTree, b.after.StagedTree)
	})
}

func (w *Worktree) describeHead(head repo.Head) baseline.Head {
	return baseline.Head{Reader: w.Objects, Commit: head.Commit, Tree: head.Tree}
}

// commitImports makes b record the commit that contains the staged imports. Besides a new commit, that is the current
// one whenever nothing is staged, as after a merge that has brought the same values.
func (b *Batch) commitImports(ctx context.Context) {
	AddEdit := func(head repo.Head) {
		b.editExistingBaseline(func(index *baseline.Index) error { return index.CommitImports(ctx, b.worktree.describeHead(head)) })
	}
	if !b.before.HasStagedChanges() {
		laterEdits := b.baselineEdits
		b.baselineEdits = nil
		AddEdit(b.before)
		b.baselineEdits = append(b.baselineEdits, laterEdits...)
	}
	if b.after.Commit != b.before.Commit || !b.after.HasStagedChanges() {
		AddEdit(b.after)
	}
}

// directoryBaseline is the record of one directory during an import or an export.
type directoryBaseline struct {
	mapping baseline.Mapping
	// index is the state from which the record was read.
	index *baseline.Index
	// stored is the record as it was last read or written, without the versions that are in doubt. record is the
	// working copy.
	stored, record baseline.Record
	// hasRecord is unset at the first use of the directory.
	hasRecord bool
}

// openBaseline reads the record of the files under directory whose keys start with prefix. root is the
// tree that a new record starts from. With dropCorrupt, a corrupt record is replaced by a new one.
func (w *Worktree) openBaseline(ctx context.Context, directory, prefix string, root Hash,
	dropCorrupt bool) (*directoryBaseline, error) {
	mapping, err := baseline.NewMapping(w.Directory, directory, prefix)
	if err != nil {
		return nil, err
	}
	index, err := w.readBaselineIndex()
	if err != nil {
		return nil, err
	}
	if dropCorrupt {
		drop := func(index *baseline.Index) error { return index.DropCorrupt(ctx) }
		oldRoot := index.Root
		if err = drop(index); err == nil && index.Root != oldRoot {
			err = w.writeBaseline(ctx, drop)
		}
		if err != nil {
			return nil, err
		}
	}
	head, err := w.ReadHead(ctx)
	if err != nil {
		return nil, err
	}
	// The next change of the record stores these three edits; see updateBaseline and Batch.commitImports.
	if index.Root != tree.EmptyRoot {
		err = w.detectRestore(ctx, index)
	}
	if err == nil && index.HasLegacyImports(ctx) {
		err = w.migrateImports(ctx, index)
	}
	if err == nil && !head.HasStagedChanges() {
		err = index.CommitImports(ctx, w.describeHead(head))
	}
	if err != nil {
		return nil, explainCorruptBaseline(err)
	}
	record, err := index.ReadRecord(ctx, mapping, root)
	if err == nil {
		err = record.ForgetReplacedDirectories(ctx, w.Store, mapping)
	}
	if err != nil {
		return nil, explainCorruptBaseline(err)
	}
	opened := &directoryBaseline{mapping: mapping, index: index, stored: record}
	if opened.hasRecord, err = index.HasRecord(ctx, mapping); err != nil {
		return nil, explainCorruptBaseline(err)
	}
	opened.record, err = opened.stored.RecoverExport(ctx, w.Store, mapping)
	return opened, explainCorruptBaseline(err)
}

// getRecorded returns the value of key, or zero, in the tree of a baseline.Record that root addresses.
func (w *Worktree) getRecorded(ctx context.Context, root Hash, key string) (value.Ref, error) {
	ref, _, err := tree.Get(ctx, w.Store, root, []byte(key))
	return ref, explainCorruptBaseline(err)
}
