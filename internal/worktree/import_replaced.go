package worktree

import (
	"context"
	"fmt"

	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/segment"
	"github.com/cuvela/bkv/internal/tree"
	"github.com/cuvela/bkv/internal/value"
)

// keepReplacedLines passes to addEdit a copy, under a new key, of the value that the append-only file of key had before the import.
func (d *directoryImporter) keepReplacedLines(ctx context.Context, key string, addEdit func(tree.Entry) error) error {
	before := d.batch.before.StagedTree
	// It is an ordinary value if another import, without AppendOnly, has stored the file.
	manifest, _, err := tree.Get(ctx, d.target.Objects, before, []byte(key))
	if err != nil || manifest.Size == 0 {
		return err
	}
	copyKey := fmt.Sprintf("%s.replaced-%s-%.8s", key, d.worktree.GetTime().UTC().Format("20060102T150405Z"), manifest.Hash)
	description := fmt.Sprintf("the file of key %q no longer starts with its imported lines, and no other file of its directory does", key)
	if tree.ValidateKey(segment.GetKey(copyKey, 0)) != nil {
		d.addWarning(description + "; only the history has them, since that key is too long for a copy")
		return nil
	}
	if d.mayHaveLostObject(ctx, before, key, manifest) { // no push could save the copy
		d.addWarning(description + "; only the history has them, since they may be among the objects that the remote has lost")
		return ctx.Err()
	}
	d.addWarning(fmt.Sprintf("%s; they now have the key %q", description, copyKey))
	for entry, err := range tree.Scan(ctx, d.target.Objects, before, []byte(segment.GetPrefix(key))) {
		if err == nil && segment.IsKey(entry.Key) {
			err = addEdit(tree.Entry{Key: append([]byte(copyKey), entry.Key[len(key):]...), Value: entry.Value})
		}
		if err != nil {
			return err
		}
	}
	return addEdit(tree.Entry{Key: []byte(copyKey), Value: manifest})
}

// mayHaveLostObject reports whether the remote has accepted a loss, and this clone cannot rule out that it is one of manifest or of the
// segments of key in root.
func (d *directoryImporter) mayHaveLostObject(ctx context.Context, root Hash, key string, manifest value.Ref) bool {
	losses := d.target.Losses
	if losses.IsEmpty() {
		return false
	}
	walker := value.NewWalker(d.target.Objects, value.IgnoreReplaced(func(hash Hash, _ object.Kind) error {
		if losses.IsLost(hash) {
			return object.ErrMissing
		}
		return nil
	}))
	for entry, err := range tree.Scan(ctx, d.target.Objects, root, []byte(segment.GetPrefix(key))) {
		if err != nil || walker.AddValue(ctx, entry.Value, nil) != nil {
			return true
		}
	}
	return walker.AddValue(ctx, manifest, nil) != nil || walker.Flush(ctx) != nil
}
