package staging

import (
	"bytes"
	"iter"

	"github.com/cuvela/bkv/internal/pipeline"
	"github.com/cuvela/bkv/internal/tree"
)

// AddDeletions yields edits, and a deletion for each key of existing that edits does not name and
// for which isMissing returns true. Both inputs and the result are in ascending key order.
func AddDeletions(edits, existing iter.Seq2[tree.Entry, error],
	isMissing func(string) bool) iter.Seq2[tree.Entry, error] {
	return func(yield func(tree.Entry, error) bool) {
		// Pulling groups instead of entries saves a coroutine switch for each key.
		keys := pipeline.Convert(existing, func(entry tree.Entry) []byte { return entry.Key })
		pullKeys, stop := iter.Pull2(pipeline.Group(keys, 1024, func([]byte) int64 { return 1 }))
		defer stop()
		var group [][]byte
		// deleteBefore deletes the existing keys below limit, or all of them if limit is nil.
		deleteBefore := func(limit []byte) bool {
			for ; ; group = group[1:] {
				if len(group) == 0 {
					var err error
					if group, err, _ = pullKeys(); err != nil {
						yield(tree.Entry{}, err)
						return false
					}
				}
				if len(group) == 0 || (limit != nil && bytes.Compare(group[0], limit) > 0) {
					return true
				}
				isDeleted := !bytes.Equal(group[0], limit) && isMissing(string(group[0]))
				if isDeleted && !yield(tree.Entry{Key: group[0]}, nil) {
					return false
				}
			}
		}
		for edit, err := range edits {
			if err != nil {
				yield(edit, err)
				return
			}
			if !deleteBefore(edit.Key) || !yield(edit, nil) {
				return
			}
		}
		deleteBefore(nil)
	}
}
