package worktree

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"iter"
	"slices"
	"sync"
	"syscall"

	"github.com/cuvela/bkv/internal/baseline"
	"github.com/cuvela/bkv/internal/filetree"
	"github.com/cuvela/bkv/internal/lazy"
	"github.com/cuvela/bkv/internal/pipeline"
	"github.com/cuvela/bkv/internal/repo"
	"github.com/cuvela/bkv/internal/sliceutil"
	"github.com/cuvela/bkv/internal/staging"
	"github.com/cuvela/bkv/internal/store"
	"github.com/cuvela/bkv/internal/tree"
	"github.com/cuvela/bkv/internal/value"
)

// exportRecorder protects the edited files of a directory during an export, and records the versions that
// the export writes.
type exportRecorder struct {
	*directoryBaseline
	worktree *Worktree
	snapshot *repo.Snapshot
	names    *filetree.NameMap
	// selected is the tree of the exported keys, and pending that of the entries that this export has added to Record.Exporting.
	selected, pending Hash
	// followedBefore is Record.Followed before this export.
	followedBefore Hash
	// wasEmpty is set if the directory had no files before the export.
	wasEmpty bool
	// recordSelection, if not nil, edits the record once selected is set.
	recordSelection func() error
	// unlockExport, once it is set, ends the lock that shows this export as running.
	unlockExport func()
	// unwritableErr, once it is set, ends the recording.
	unwritableErr error

	mutex sync.Mutex
	// corrections are the edits that turn selected into what the export has done.
	corrections *staging.Sorter
	// foundVersions holds the files that the export records without having written them.
	foundVersions *staging.Sorter
	// isDroppedByCommit memoizes isDropped.
	isDroppedByCommit sync.Map
	// correctionErr is the first error of the two sorters.
	correctionErr error
}

// isUnwritable reports whether err says that the repository can be read, but not written.
func isUnwritable(err error) bool {
	matchesErr := func(cause error) bool { return errors.Is(err, cause) }
	return slices.ContainsFunc([]error{fs.ErrPermission, syscall.EROFS, syscall.ENOSPC, syscall.EDQUOT}, matchesErr)
}

// runRecording calls record, unless the repository has turned out to be unwritable. That is no error of the export.
func (x *exportRecorder) runRecording(record func() error) error {
	if x.unwritableErr != nil {
		return nil
	}
	err := record()
	if isUnwritable(err) {
		x.unwritableErr = err
		return nil
	}
	return err
}

// recordStart stores entries as the selection of the export. It also records the pending deletion of each recorded file that is
// not among entries, and for which isDeletable returns true.
func (x *exportRecorder) recordStart(ctx context.Context, entries iter.Seq2[tree.Entry, error], isDeletable func(key string) bool) (err error) {
	if x.selected, err = tree.Apply(ctx, x.worktree.Store, tree.EmptyRoot, entries); err != nil {
		return err
	}
	if x.recordSelection != nil {
		if err := x.recordSelection(); err != nil {
			return explainCorruptBaseline(err)
		}
	}
	if x.record.Exporting != tree.EmptyRoot {
		if err := x.writeRecord(ctx, func(index *baseline.Index) error { return index.DropUnusedClaims(ctx, x.mapping) }); err != nil {
			return err
		}
	}
	obsolete := pipeline.Filter(tree.Diff(ctx, x.worktree.Store, x.record.Files, x.selected, nil), func(change tree.Change) bool {
		return change.New.IsZero() && change.Old != baseline.Absent && isDeletable(string(change.Key))
	})
	return explainCorruptBaseline(x.recordPending(ctx, pipeline.Convert(obsolete, func(change tree.Change) tree.Entry {
		return tree.Entry{Key: change.Key, Value: baseline.Absent}
	})))
}

// recordPending durably records that files are about to get versions, so that a crash leaves none whose version is wrong.
func (x *exportRecorder) recordPending(ctx context.Context, versions iter.Seq2[tree.Entry, error]) error {
	localStore := x.worktree.Store
	added, err := tree.Apply(ctx, localStore, tree.EmptyRoot, versions)
	if err != nil {
		return err
	}
	for _, root := range []*Hash{&x.pending, &x.record.Exporting} {
		if *root, err = baseline.Overlay(ctx, localStore, tree.EmptyRoot, *root, added); err != nil {
			return err
		}
	}
	if x.record == x.stored && added == tree.EmptyRoot {
		return nil
	}
	return x.writeRecord(ctx, func(index *baseline.Index) (err error) {
		if x.unlockExport == nil {
			if x.unlockExport, err = index.LockExport(x.mapping); err != nil {
				return err
			}
		}
		return index.AddClaims(ctx, x.mapping, added)
	})
}

// releaseLock shows that the export changes no further file.
func (x *exportRecorder) releaseLock() {
	if x.unlockExport != nil {
		x.unlockExport()
		x.unlockExport = nil
	}
}

// recordEnd durably records the result of a complete export. isAbsent reports whether key has no file.
func (x *exportRecorder) recordEnd(ctx context.Context, isAbsent func(key string) bool) error {
	localStore := x.worktree.Store
	written, err := tree.Apply(ctx, localStore, x.selected, pipeline.Filter(tree.Scan(ctx, localStore, x.pending, nil),
		func(version tree.Entry) bool {
			return version.Value == baseline.Absent && isAbsent(string(version.Key))
		}))
	if err == nil {
		written, err = tree.Apply(ctx, localStore, written, x.corrections.Drain())
	}
	if err := cmp.Or(x.correctionErr, err); err != nil {
		return err
	}
	// A directory may have been replaced meanwhile: by a user, or by this export if it has recreated a deleted one.
	earlierFiles := x.record.Files
	for _, record := range []*baseline.Record{&x.stored, &x.record} {
		if _, err := x.index.ForgetReplacedDirectories(ctx, record, x.mapping); err != nil {
			return err
		}
	}
	if written, err = x.record.DropUnconfirmed(ctx, localStore, x.mapping, earlierFiles, written); err != nil {
		return err
	}
	if x.record.Files, err = baseline.Overlay(ctx, localStore, tree.EmptyRoot, x.record.Files, written); err != nil {
		return err
	}
	if x.record.HasBindings && x.record == x.stored && x.pending == tree.EmptyRoot {
		return nil
	}
	found, err := tree.Apply(ctx, localStore, tree.EmptyRoot, x.foundVersions.Drain())
	if err != nil {
		return err
	}
	return x.writeRecord(ctx, func(index *baseline.Index) error {
		x.releaseLock()
		if x.wasEmpty {
			if err := index.RecordListing(ctx, x.mapping, x.listings, nil); err != nil {
				return err
			}
		}
		return cmp.Or(index.RecordFound(ctx, x.mapping, found, x.snapshot.Commit), index.ReleaseClaims(ctx, x.mapping, x.pending, written),
			index.DropUnusedClaims(ctx, x.mapping))
	})
}

// writeRecord durably stores the changes of the record, and then those of edit.
func (x *exportRecorder) writeRecord(ctx context.Context, edit baselineEdit) error {
	err := x.worktree.writeBaseline(ctx, func(index *baseline.Index) error {
		if err := index.UpdateRecord(ctx, x.mapping, x.stored, x.record); err != nil {
			return err
		}
		return edit(index)
	})
	x.stored = x.record
	return err
}

// correctVersion records that the file of key was deleted, if version is baseline.Absent, or was not
// written, if version is zero or baseline.Unknown.
func (x *exportRecorder) correctVersion(key string, version value.Ref) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	x.correctionErr = cmp.Or(x.correctionErr, x.corrections.Add(tree.Entry{Key: []byte(key), Value: version}))
}

// addKeptFile handles a file that differs from the value of key, and is not replaced. Without a version, it would count as a new
// file once key is deleted.
func (x *exportRecorder) addKeptFile(ctx context.Context, key string) {
	var version value.Ref
	if recorded, err := x.worktree.getRecorded(ctx, x.record.Files, key); err == nil && recorded.IsZero() {
		version = baseline.Unknown
	}
	x.correctVersion(key, version)
}

// addUnchangedFile handles a file that already has the value of entry, and may be the source of that value. If the value is only
// staged, the file stays out of the record, because after `reset` it is the only copy.
func (x *exportRecorder) addUnchangedFile(ctx context.Context, entry tree.Entry) error {
	recorded, err := x.worktree.getRecorded(ctx, x.record.Files, string(entry.Key))
	if err != nil {
		return err
	}
	if !x.snapshot.CommittedRoot.IsZero() && x.snapshot.CommittedRoot != x.snapshot.Root {
		committed, _, err := tree.Get(ctx, x.worktree.Objects, x.snapshot.CommittedRoot, entry.Key)
		if err != nil || committed != entry.Value {
			x.correctVersion(string(entry.Key), value.Ref{})
			return err
		}
	}
	if recorded != entry.Value {
		x.mutex.Lock()
		defer x.mutex.Unlock()
		x.correctionErr = cmp.Or(x.correctionErr, x.foundVersions.Add(entry))
	}
	return nil
}

// getReplaceable returns the recorded version of the file of key, or zero if no commit is known to contain its import.
func (x *exportRecorder) getReplaceable(ctx context.Context, key string) (value.Ref, error) {
	worktree := x.worktree
	recorded, recordedErr := worktree.getRecorded(ctx, x.record.Files, key)
	staged, stagedErr := worktree.getRecorded(ctx, x.record.Staged, key)
	origins, originsErr := x.record.GetOrigins(ctx, worktree.Store, []string{key})
	if err := cmp.Or(recordedErr, stagedErr, explainCorruptBaseline(originsErr), x.names.Err()); err != nil {
		return value.Ref{}, err
	}
	if recorded == baseline.Absent || recorded == baseline.Unknown {
		return value.Ref{}, nil
	}
	isContained := staged.IsZero() && !origins[key].IsOverwritten && !x.isDropped(ctx, origins[key].Commit)
	if commit := x.record.Commit; isContained && !commit.IsZero() && origins[key] == (baseline.Origin{Commit: commit}) {
		// Release 0.3 did not record that an import was overwritten. After an error, the current commit decides.
		root, _ := worktree.ReadTree(ctx, commit)
		committed, _, _ := tree.Get(ctx, worktree.Objects, root, []byte(key))
		isContained = committed == recorded
	}
	if isContained {
		return recorded, nil
	}
	head, err := worktree.ReadHead(ctx)
	if err != nil {
		return value.Ref{}, err
	}
	committed, _, err := tree.Get(ctx, worktree.Objects, head.Tree, []byte(key))
	if committed != recorded {
		return value.Ref{}, err
	}
	return recorded, err
}

// isDropped reports whether no branch or tag is known to contain commit, as after a reset. commit may be zero.
func (x *exportRecorder) isDropped(ctx context.Context, commit Hash) bool {
	if isDropped, found := x.isDroppedByCommit.Load(commit); found || commit.IsZero() {
		return isDropped == true
	}
	isContained, err := x.isInAnyRef(ctx, commit)
	x.isDroppedByCommit.Store(commit, err != nil || !isContained)
	return err != nil || !isContained
}

// isInAnyRef downloads a deferred history only if no ref with a local one contains commit.
func (x *exportRecorder) isInAnyRef(ctx context.Context, commit Hash) (bool, error) {
	state, err := x.worktree.Store.GetState()
	if err != nil {
		return false, err
	}
	graph, localContext := x.worktree.Graph, lazy.WithoutDownloads(ctx)
	var undecided []Hash
	for _, namespace := range []string{repo.BranchNamespace, repo.TagNamespace, repo.RemoteNamespace} {
		heads := sliceutil.Map(state.ListRefs(namespace), func(ref store.Ref) Hash { return ref.Hash })
		if len(heads) == 0 {
			continue
		} else if isContained, err := graph.IsAncestorOfAny(localContext, commit, heads); err == nil && isContained {
			return true, nil
		} else if err != nil {
			undecided = append(undecided, heads...)
		}
	}
	for _, head := range undecided {
		if isContained, err := graph.IsAncestor(localContext, commit, head); err == nil && isContained {
			return true, nil
		}
	}
	if len(undecided) == 0 {
		return false, nil
	}
	return graph.IsAncestorOfAny(ctx, commit, undecided)
}
