package worktree

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/cuvela/bkv/internal/baseline"
	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/pipeline"
	"github.com/cuvela/bkv/internal/segment"
	"github.com/cuvela/bkv/internal/tree"
	"github.com/cuvela/bkv/internal/value"
)

// An import commits only values that the clone has, so that no loss on the servers can block its push. The copy of any other value is
// pending until a sync has pushed it.

// replacedInfix follows the key of an append-only file in that of a copy.
const replacedInfix = ".replaced-"

// keepReplacedLines copies to a new key the value that the append-only file of key had before the import. It passes that copy to
// addEdit, or makes it pending.
func (d *directoryImporter) keepReplacedLines(ctx context.Context, key string, addEdit func(tree.Entry) error) error {
	before, branch := d.batch.before.StagedTree, d.batch.before.Branch
	// It is an ordinary value if another import, without AppendOnly, has stored the file.
	manifest, _, err := tree.Get(ctx, d.target.Objects, before, []byte(key))
	if err != nil || manifest.Size == 0 {
		return err
	}
	copyKey := fmt.Sprintf("%s%s%s-%.8s", key, replacedInfix, d.worktree.GetTime().UTC().Format("20060102T150405Z"), manifest.Hash)
	description := fmt.Sprintf("the file of key %q no longer starts with its imported lines, and no other file of its directory does", key)
	if tree.ValidateKey(segment.GetKey(baseline.GetCopyPrefix(branch)+copyKey, 0)) != nil {
		d.addWarning(description + "; only the history has them, since that key is too long for a copy")
		return nil
	}
	entries := []tree.Entry{{Key: []byte(copyKey), Value: manifest}}
	for entry, err := range tree.Scan(ctx, d.target.Objects, before, []byte(segment.GetPrefix(key))) {
		if err != nil {
			return err
		} else if segment.IsKey(entry.Key) {
			entries = append(entries, tree.Entry{Key: append([]byte(copyKey), entry.Key[len(key):]...), Value: entry.Value})
		}
	}
	if d.worktree.hasValues(ctx, entries) {
		d.addWarning(fmt.Sprintf("%s; they now have the key %q", description, copyKey))
		for index := 0; err == nil && index < len(entries); index++ {
			err = addEdit(entries[index])
		}
		return err
	}
	for pending, err := range d.index.ScanPendingCopies(ctx, branch, key+replacedInfix) {
		if err != nil || (pending.Value == manifest && !segment.IsKey(pending.Key)) { // a reset has dropped that import
			return explainCorruptBaseline(err)
		}
	}
	d.addWarning(fmt.Sprintf("%s; the next sync gives them the key %q", description, copyKey))
	d.batch.baselineEdits = append(d.batch.baselineEdits, func(index *baseline.Index) error { return index.SetPendingCopy(ctx, branch, entries, true) })
	return ctx.Err()
}

// hasValues reports whether the store has every object of the values of entries.
func (w *Worktree) hasValues(ctx context.Context, entries []tree.Entry) bool {
	walker := value.NewWalker(w.Store, value.IgnoreReplaced(func(hash Hash, _ object.Kind) error {
		if found, _ := w.Store.Has(hash); !found {
			return object.ErrMissing
		}
		return nil
	}))
	return !slices.ContainsFunc(entries, func(entry tree.Entry) bool { return walker.AddValue(ctx, entry.Value, nil) != nil }) && walker.Flush(ctx) == nil
}

// PushPendingCopies passes to push, for each pending copy of branch, a child of head or of the previous copy that adds its keys. It drops
// with a warning a copy that no push can save, and keeps the others after an error.
func (w *Worktree) PushPendingCopies(ctx context.Context, branch string, head Hash, push func(commit Hash) error, warn func(string)) error {
	if copies, err := w.listPendingCopies(ctx, branch); len(copies) == 0 {
		return err
	}
	unpin, err := w.Store.PinObjects(ctx)
	if err != nil {
		return err
	}
	defer unpin()
	copies, err := w.listPendingCopies(ctx, branch)
	for index := 0; err == nil && index < len(copies); index++ {
		entries := copies[index]
		var commit Hash
		if commit, err = w.writeCopyCommit(ctx, head, entries); err == nil && commit != head {
			err = push(commit)
		}
		if err == nil {
			head = commit
		} else if failure.IsUnavailable(err) || errors.Is(err, failure.ErrInvalid) {
			warn(fmt.Sprintf("the key %q is not added, and only the history has its lines: %v", entries[0].Key, err))
		} else {
			return err
		}
		err = w.writeBaseline(ctx, func(index *baseline.Index) error { return index.SetPendingCopy(ctx, branch, entries, false) })
	}
	return err
}

// listPendingCopies returns the sorted entries of each pending copy of branch.
func (w *Worktree) listPendingCopies(ctx context.Context, branch string) (copies [][]tree.Entry, _ error) {
	index, err := w.readBaselineIndex()
	if err != nil {
		return nil, err
	}
	for entry, err := range index.ScanPendingCopies(ctx, branch, "") {
		if err != nil {
			return nil, explainCorruptBaseline(err)
		} else if last := len(copies) - 1; last >= 0 && strings.HasPrefix(string(entry.Key), segment.GetPrefix(string(copies[last][0].Key))) {
			copies[last] = append(copies[last], entry)
		} else {
			copies = append(copies, []tree.Entry{entry})
		}
	}
	return copies, nil
}

// writeCopyCommit returns a child of parent with entries, or parent if that has them.
func (w *Worktree) writeCopyCommit(ctx context.Context, parent Hash, entries []tree.Entry) (Hash, error) {
	before, err := w.ReadTree(ctx, parent)
	if err != nil {
		return parent, err
	}
	root, err := tree.Apply(ctx, w.Objects, before, pipeline.IterateSlice(entries))
	if err != nil || root == before {
		return parent, err
	}
	commit, err := w.WriteCommit(ctx, root, parent, fmt.Sprintf("Keep the replaced lines as %q", entries[0].Key))
	if err == nil {
		err = w.Store.Flush()
		w.Objects.IndexCommits(ctx, commit)
	}
	return commit, cmp.Or(err, ctx.Err())
}
