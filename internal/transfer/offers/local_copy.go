package offers

import (
	"context"
	"slices"

	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/objectwalk"
	"github.com/cuvela/bkv/internal/pack"
)

// The leader's clone stores a merge, as the author of any other commit does. Later merges build on it without fetching it, so a
// repair may find no other copy.

// Write implements object.Writer for the objects that a merge creates. storeMerge stores the commit.
func (l *leader) Write(kind object.Kind, body []byte) (object.Hash, error) {
	hash, err := l.overlay.Write(kind, body)
	if err == nil && kind != object.KindCommit {
		err = l.session.Config.Local.Store.WriteRecord(hash, pack.AppendRecord(nil, kind, body))
	}
	return hash, err
}

// storeMerge makes the commit merged durable in the clone, if the leader has created it. A lazy clone gets the ancestors first, since
// it expects the history of each commit in its store. A full one would take each ancestor as proof that it has its slice.
func (l *leader) storeMerge(ctx context.Context, merged object.Hash, inputs []object.Hash) (err error) {
	clone, commits := l.session.Config.Local, []object.Hash{merged}
	if slices.Contains(inputs, merged) {
		return nil
	} else if clone.IsLazy {
		if commits, err = clone.Graph.Fork(l.fork.Config.Local.Reader).ListUnindexed(ctx, commits); err == nil {
			commits, err = objectwalk.ListAbsent(clone.Store, commits)
		}
	}
	for index := 0; err == nil && index < len(commits); index++ {
		var record []byte
		if record, err = l.overlay.AppendRecord(nil, commits[index]); err == nil {
			err = clone.Store.WriteRecord(commits[index], record)
		}
	}
	if err != nil {
		return err
	}
	return clone.Store.Flush()
}
