package worktree

import (
	"context"
	"errors"
	"fmt"
	"iter"

	"github.com/cuvela/bkv/internal/baseline"
	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/filetree"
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

// ReadBaselineRoot returns the root of the baseline.Index.
func (w *Worktree) ReadBaselineRoot() (Hash, error) {
	state, err := w.Store.GetState()
	return getBaselineRoot(state), err
}

func getBaselineRoot(state store.State) Hash {
	root := tree.EmptyRoot
	copy(root[:], state.GetMetadata(baselineMetadata))
	return root
}

// readBaselineIndex identifies the store by the directory of its packs, since a backup may be restored into an emptied .bkv.
func (w *Worktree) readBaselineIndex() (*baseline.Index, error) {
	root, err := w.ReadBaselineRoot()
	return &baseline.Index{
		Objects: w.Store, Root: root, Locks: &w.Store.Files, ReadStoredRoot: w.ReadBaselineRoot,
		StoreID: filetree.GetDirectoryID(w.Store.Files.GetPackDirectory()),
	}, err
}

// replaceBaselineRoot returns the options that store newRoot in place of oldRoot.
func replaceBaselineRoot(oldRoot, newRoot Hash) []store.UpdateOption {
	return []store.UpdateOption{store.WithMetadata(baselineMetadata, newRoot[:]), store.WithCondition(func(state store.State) error {
		if getBaselineRoot(state) != oldRoot {
			return repo.ErrLockLost
		}
		return nil
	})}
}

// updateBaseline applies edits. It passes their result, unless nothing has changed, to write, which can make
// other changes durable in the same step.
func (w *Worktree) updateBaseline(ctx context.Context, edits []baselineEdit,
	write func(...store.UpdateOption) error) error {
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
	index.ReadStoredRoot = nil
	index.WriteAhead = func(edits iter.Seq2[tree.Entry, error]) error {
		root, err := tree.Apply(ctx, w.Store, oldRoot, edits)
		if err == nil {
			err = w.Store.UpdateRefs(nil, replaceBaselineRoot(oldRoot, root)...)
		}
		if err == nil {
			oldRoot = root
		}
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
	return write(replaceBaselineRoot(oldRoot, index.Root)...)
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
	if root, err := b.worktree.ReadBaselineRoot(); err == nil && root == tree.EmptyRoot {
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

// checkImportsAreKept refuses a change of the staged tree from earlierTree that replaces an uncommitted import. No later
// import could tell which of the file's edits the new value contains. A corrupt record is left to the next import to report.
func (b *Batch) checkImportsAreKept(ctx context.Context, earlierTree Hash) error {
	if b.mayReplaceImports || earlierTree == b.after.StagedTree || b.after.Commit != b.before.Commit || !b.before.HasStagedChanges() {
		return nil
	}
	index, err := b.worktree.readBaselineIndex()
	if err != nil {
		return err
	}
	key, err := index.FindOverwrittenImport(ctx, b.worktree.describeHead(b.before), earlierTree, b.after.StagedTree)
	if key != nil {
		return failure.Errorf(failure.ErrInvalid, "key %q has an imported file that is not committed yet; "+
			"run `bkv commit` first, or discard that import with `bkv restore KEY`", key)
	} else if errors.Is(err, failure.ErrCorrupt) {
		return nil
	}
	return err
}

func (w *Worktree) describeHead(head repo.Head) baseline.Head {
	return baseline.Head{Reader: w.Objects, Commit: head.Commit, Tree: head.Tree}
}

// commitImports makes b record the commit that contains the staged imports. Besides a new commit, that is the current
// one whenever nothing is staged, as after a merge that has brought the same values.
func (b *Batch) commitImports(ctx context.Context) {
	addEdit := func(head repo.Head) {
		b.editExistingBaseline(func(index *baseline.Index) error { return index.CommitImports(ctx, b.worktree.describeHead(head)) })
	}
	if !b.before.HasStagedChanges() {
		laterEdits := b.baselineEdits
		b.baselineEdits = nil
		addEdit(b.before)
		b.baselineEdits = append(b.baselineEdits, laterEdits...)
	}
	if (b.after.Commit != b.before.Commit && !b.isPartialCommit) || !b.after.HasStagedChanges() {
		addEdit(b.after)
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
	unmarked       baseline.Unmarked
	listings       baseline.Listings
}

// baselineOptions configures openBaseline.
type baselineOptions struct {
	// dropsCorrupt replaces a corrupt record by a new one.
	dropsCorrupt bool
	isExclusive  bool
	// directories, if not nil, has the directories whose files the command has read.
	directories *filetree.DirectoryLog
}

// openBaseline reads the record of the files under directory whose keys start with prefix. root is the
// tree that a new record starts from.
func (w *Worktree) openBaseline(ctx context.Context, directory, prefix string, root Hash,
	options baselineOptions) (*directoryBaseline, error) {
	mapping, err := baseline.NewMapping(w.Directory, directory, prefix)
	if err != nil {
		return nil, err
	}
	index, err := w.readBaselineIndex()
	if err != nil {
		return nil, err
	}
	if options.dropsCorrupt {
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
	if !head.HasStagedChanges() { // the next change of the record stores this edit; see Batch.commitImports
		err = index.CommitImports(ctx, w.describeHead(head))
	}
	if err != nil {
		return nil, explainCorruptBaseline(err)
	}
	mapping.IsExclusive, mapping.Directories = options.isExclusive, options.directories
	opened := &directoryBaseline{mapping: mapping, index: index}
	if opened.stored, err = index.ReadRecord(ctx, mapping, root); err == nil {
		opened.unmarked, err = index.ForgetReplacedDirectories(ctx, &opened.stored, mapping)
	}
	if err == nil {
		opened.listings, err = opened.stored.ReadListings(ctx, w.Store, mapping)
	}
	if err != nil {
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
