package worktree

import (
	"context"
	"fmt"

	"github.com/cuvela/bkv/internal/segment"
	"github.com/cuvela/bkv/internal/tree"
)

// keepReplacedLines passes to addEdit a copy, under a new key, of the append-only value that key had before the import.
func (d *directoryImporter) keepReplacedLines(ctx context.Context, key string, addEdit func(tree.Entry) error) error {
	before := d.batch.before.StagedTree
	manifest, _, err := tree.Get(ctx, d.target.Objects, before, []byte(key))
	if err != nil || manifest.Size != segment.ManifestSize {
		return err
	}
	copyKey := fmt.Sprintf("%s.replaced-%s-%.8s", key, d.worktree.GetTime().UTC().Format("20060102T150405Z"), manifest.Hash)
	description := fmt.Sprintf("the file of key %q no longer starts with its imported lines, and no other file of its directory does", key)
	if tree.ValidateKey(segment.GetKey(copyKey, 0)) != nil {
		d.addWarning(description + "; only the history has them, since that key is too long for a copy")
		return nil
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
