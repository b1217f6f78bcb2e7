package worktree

import (
	"cmp"
	"context"
	"crypto/sha256"

	"github.com/cuvela/bkv/internal/baseline"
	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/filetree"
	"github.com/cuvela/bkv/internal/pipeline"
	"github.com/cuvela/bkv/internal/staging"
	"github.com/cuvela/bkv/internal/tree"
	"github.com/cuvela/bkv/internal/value"
)

// An export with KeepUnrecorded follows a branch unattended, in a directory that imports and other exports may share. Record.Followed shows
// which files are its own. It deletes no other, and replaces an imported version only once the exported commit contains that import.

var (
	errOtherExport = failure.Errorf(filetree.ErrKept, "another export follows a branch into a subdirectory that holds its file; "+
		"remove the key from one of the two branches")
	errUnmergedImport = failure.Errorf(filetree.ErrKept, "its file has a committed edit that the exported branch lacks; "+
		"merge that commit into the branch, or move the file out of the directory")
)

// getFollowedEntry returns the value of Record.Followed for version. The length of the exported subdirectory identifies the export.
func (x *exportRecorder) getFollowedEntry(version value.Ref) value.Ref {
	return value.Ref{Hash: getFollowedDigest(version), Size: int64(len(x.mapping.GetSubdirectory()))}
}

func getFollowedDigest(version value.Ref) Hash { return sha256.Sum256(version.Hash[:]) }

// recordFollowed adds the selected keys to Record.Followed, except those of an export into a subdirectory whose files exist. It removes
// this export's keys whose files it has deleted.
func (x *exportRecorder) recordFollowed(ctx context.Context, prefix string, isAbsent func(key string) bool) (err error) {
	localStore, ownSize := x.worktree.Store, x.getFollowedEntry(value.Ref{}).Size
	entries := pipeline.Convert(tree.Scan(ctx, localStore, x.selected, nil), func(entry tree.Entry) tree.Entry {
		return tree.Entry{Key: entry.Key, Value: x.getFollowedEntry(entry.Value)}
	})
	isDeleted := func(key string) bool {
		recorded, _ := x.worktree.getRecorded(ctx, x.record.Files, key) // after an error, the entry stays
		return recorded == baseline.Absent
	}
	followed, err := tree.Apply(ctx, localStore, x.followedBefore, staging.AddDeletions(entries, tree.Scan(ctx, localStore, x.followedBefore, []byte(prefix)), isDeleted))
	if err != nil {
		return err
	}
	taken := pipeline.Filter(tree.Diff(ctx, localStore, x.followedBefore, followed, nil), func(change tree.Change) bool {
		return change.Old.Size > ownSize && !isAbsent(string(change.Key))
	})
	x.record.Followed, err = tree.Apply(ctx, localStore, followed, pipeline.Convert(taken, func(change tree.Change) tree.Entry {
		return tree.Entry{Key: change.Key, Value: change.Old}
	}))
	return err
}

// isFollowed reports whether key has been among those of this export.
func (x *exportRecorder) isFollowed(ctx context.Context, key string) bool {
	entry, _ := x.worktree.getRecorded(ctx, x.record.Followed, key) // after an error, the file stays
	return entry.Size == x.getFollowedEntry(value.Ref{}).Size
}

// newExportedPrefixFilter returns a function that reports whether an export has had a key with keyPrefix. It is false after an error.
func (x *exportRecorder) newExportedPrefixFilter() func(ctx context.Context, keyPrefix string) bool {
	localStore, followed, files := x.worktree.Store, x.followedBefore, x.record.Files
	return func(ctx context.Context, keyPrefix string) bool {
		isFollowed, _ := tree.HasPrefix(ctx, localStore, followed, keyPrefix)
		isDeleted := func(version tree.Entry) bool { return version.Value == baseline.Absent } // such a key leaves Record.Followed
		_, hasDeleted, _ := pipeline.FindFirst(pipeline.Filter(tree.Scan(ctx, localStore, files, []byte(keyPrefix)), isDeleted))
		return isFollowed || hasDeleted
	}
}

// getFollowedReplaceable is getReplaceable for an export with KeepUnrecorded.
func (x *exportRecorder) getFollowedReplaceable(ctx context.Context, key string) (value.Ref, error) {
	version, err := x.getReplaceable(ctx, key)
	if err != nil || version.IsZero() {
		return version, err
	}
	previous, err := x.worktree.getRecorded(ctx, x.followedBefore, key)
	if own := x.getFollowedEntry(version); err != nil || previous == own {
		return version, err
	} else if previous.Size > own.Size {
		return value.Ref{}, errOtherExport
	}
	// A version that the record has as staged was committed during this export, so the record lacks its origin.
	if staged, err := x.worktree.getRecorded(ctx, x.record.Staged, key); err != nil || !staged.IsZero() {
		return value.Ref{}, cmp.Or(err, errUnmergedImport)
	}
	origins, err := x.record.GetOrigins(ctx, x.worktree.Store, []string{key})
	if origin := origins[key]; err == nil && !origin.PreviousFiles.IsZero() { // only an import has that tree
		var isContained bool
		if isContained, err = x.worktree.Graph.IsAncestor(ctx, origin.Commit, x.snapshot.Commit); err == nil && !isContained {
			err = errUnmergedImport
		}
	}
	return version, explainCorruptBaseline(err)
}
