package baseline

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"iter"

	"github.com/cuvela/bkv/internal/pipeline"
	"github.com/cuvela/bkv/internal/tree"
	"github.com/cuvela/bkv/internal/value"
)

// A pending copy is a set of keys that a branch is to get, with values that only the servers have. It waits outside the branch, where
// it cannot block a push.

// GetCopyPrefix returns what precedes the keys of the pending copies of branch in an Index.
func GetCopyPrefix(branch string) string {
	hash := sha256.Sum256([]byte(branch))
	return "copy/" + hex.EncodeToString(hash[:8]) + "/"
}

// ScanPendingCopies yields the entries of the pending copies of branch whose keys start with keyPrefix.
func (x *Index) ScanPendingCopies(ctx context.Context, branch, keyPrefix string) iter.Seq2[tree.Entry, error] {
	prefix := GetCopyPrefix(branch)
	return pipeline.Convert(tree.Scan(ctx, x.Objects, x.Root, []byte(prefix+keyPrefix)), func(entry tree.Entry) tree.Entry {
		return tree.Entry{Key: entry.Key[len(prefix):], Value: entry.Value}
	})
}

// SetPendingCopy adds the sorted entries to the pending copies of branch. Without isPending it removes them.
func (x *Index) SetPendingCopy(ctx context.Context, branch string, entries []tree.Entry, isPending bool) (err error) {
	prefix := GetCopyPrefix(branch)
	x.Root, err = tree.Apply(ctx, x.Objects, x.Root, pipeline.Convert(pipeline.IterateSlice(entries), func(entry tree.Entry) tree.Entry {
		if entry.Key = append([]byte(prefix), entry.Key...); !isPending {
			entry.Value = value.Ref{}
		}
		return entry
	}))
	return err
}
