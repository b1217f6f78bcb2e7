package worktree

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"iter"
	"sync"
	"sync/atomic"

	"github.com/cuvela/bkv/internal/baseline"
	"github.com/cuvela/bkv/internal/filetree"
	"github.com/cuvela/bkv/internal/lazy"
	"github.com/cuvela/bkv/internal/pipeline"
	"github.com/cuvela/bkv/internal/segment"
	"github.com/cuvela/bkv/internal/sliceutil"
	"github.com/cuvela/bkv/internal/staging"
	"github.com/cuvela/bkv/internal/tree"
	"github.com/cuvela/bkv/internal/value"
)

// The causes for which VisitUnsavedFiles reports a file, besides those of an import.
const (
	SkipUnimported filetree.SkipCause = "unimported"
	SkipUnsaved    filetree.SkipCause = "unsaved"
)

// maxComparedBytes bounds what one VisitUnsavedFiles reads of the files that the stat cache lacks. The others are not known to be saved.
const maxComparedBytes = 64 << 20

// fileChecker decides which files of a directory a saved commit has.
type fileChecker struct {
	*Worktree
	listing                *filetree.Listing
	index                  *baseline.Index
	record                 baseline.Record
	savedCommit, savedTree Hash
	lostCount              int
	comparedBytes          atomic.Int64
	// savedOrigins caches the results of isCommitSaved.
	savedOrigins sync.Map
}

// VisitUnsavedFiles calls visit, sequentially, for each entry under directory that is neither excluded, nor a file whose current bytes
// savedCommit or an ancestor has received. savedCommit may be zero. It writes nothing, and needs no lock and no network.
func (w *Worktree) VisitUnsavedFiles(ctx context.Context, directory string, options ImportOptions, savedCommit Hash,
	visit func(filetree.SkippedFile)) error {
	ctx = lazy.WithoutDownloads(ctx)
	mapping, mappingErr := baseline.NewMapping(w.Directory, directory, options.Prefix)
	index, indexErr := w.readBaselineIndex()
	head, err := w.ReadHead(ctx)
	if err := cmp.Or(mappingErr, indexErr, err); err != nil {
		return err
	}
	c := &fileChecker{Worktree: w, index: index, savedCommit: savedCommit, savedTree: tree.EmptyRoot, lostCount: w.countLostObjects()}
	if c.record, err = index.ReadRecord(ctx, mapping, tree.EmptyRoot); err != nil {
		return explainCorruptBaseline(err)
	}
	if c.savedTree, err = w.ReadTree(ctx, savedCommit); w.needsDownload(ctx, err) {
		c.savedTree = tree.EmptyRoot
	} else if err != nil {
		return err
	}
	var mutex sync.Mutex
	report := func(file filetree.SkippedFile) {
		mutex.Lock()
		defer mutex.Unlock()
		if file.Cause != filetree.SkipExcluded && file.Cause != filetree.SkipRemoved {
			visit(file)
		}
	}
	source, err := filetree.NewSource(directory, staging.Target{Objects: w.Objects, Root: head.StagedTree}, filetree.ReadOptions{
		Prefix: options.Prefix, Exclude: options.Exclude, PatternDirectory: options.PatternDirectory, ReportSkipped: report, ReportWarning: func(string) {},
		NeedsDownload: func(err error) bool { return w.needsDownload(ctx, err) },
	})
	if err != nil {
		return err
	}
	const filesPerLookup = 512
	c.listing = source.NewListing()
	return c.listing.VisitRounds(ctx, func(files iter.Seq2[filetree.ListedFile, error]) error {
		return pipeline.ForEach(ctx, pipeline.Group(files, filesPerLookup, pipeline.CountOne),
			func(ctx context.Context, files []filetree.ListedFile) error { return c.checkFiles(ctx, files, report) })
	})
}

func (c *fileChecker) checkFiles(ctx context.Context, files []filetree.ListedFile, report func(filetree.SkippedFile)) error {
	keys := sliceutil.Map(files, func(file filetree.ListedFile) string { return file.Key })
	stats, statsErr := tree.GetMany(ctx, c.Store, c.record.Stats, keys)
	recorded, recordedErr := tree.GetMany(ctx, c.Store, c.record.Files, keys)
	saved, err := c.getLocalValues(ctx, c.savedTree, keys, nil)
	if err := cmp.Or(statsErr, recordedErr, err); err != nil {
		return err
	}
	for _, file := range files {
		size, digest, err := c.listing.StatFile(file)
		state := filetree.SkippedFile{Path: file.Path, Key: file.Key, Cause: SkipUnimported, Reason: "it is new or has changed since the last import"}
		switch version := recorded[file.Key]; {
		case errors.Is(err, fs.ErrNotExist):
			continue
		case err != nil:
			state.Cause, state.Reason = filetree.SkipUnreadable, err.Error()
		case matchesStatEntry(stats[file.Key], digest, version, c.lostCount):
			if version == saved[file.Key] || c.isOriginSaved(ctx, file.Key) || c.isFollowedVersion(ctx, file.Key, version) ||
				c.isDescendantSaved(ctx, file.Key, version) {
				continue
			}
			state.Cause, state.Reason = SkipUnsaved, "it is imported, but not known to be on every server"
		case c.hasContent(ctx, file, size, saved[file.Key]):
			continue
		}
		c.listing.IgnoreChanges(file)
		report(state)
	}
	return nil
}

// isOriginSaved reports whether a saved commit has imported the recorded version of key, which later commits may have changed.
func (c *fileChecker) isOriginSaved(ctx context.Context, key string) bool {
	origins, err := c.record.GetOrigins(ctx, c.Store, []string{key})
	origin := origins[key]
	return err == nil && !origin.IsOverwritten && c.isCommitSaved(ctx, origin.Commit)
}

// isDescendantSaved reports whether recordStaleExports has found version in the history of a saved commit.
func (c *fileChecker) isDescendantSaved(ctx context.Context, key string, version value.Ref) bool {
	commit, err := c.index.GetDescendant(ctx, tree.Entry{Key: []byte(key), Value: version})
	return err == nil && c.isCommitSaved(ctx, commit)
}

func (c *fileChecker) isCommitSaved(ctx context.Context, commit Hash) bool {
	if commit.IsZero() || c.savedCommit.IsZero() {
		return false
	}
	isSaved, found := c.savedOrigins.Load(commit)
	if !found {
		isAncestor, err := c.Graph.IsAncestor(ctx, commit, c.savedCommit)
		isSaved = isAncestor && err == nil
		c.savedOrigins.Store(commit, isSaved)
	}
	return isSaved.(bool)
}

// isFollowedVersion reports whether version is that of a remote branch which an export follows, and so not the work of this clone.
func (c *fileChecker) isFollowedVersion(ctx context.Context, key string, version value.Ref) bool {
	entry, _ := c.getRecorded(ctx, c.record.Followed, key) // after an error, the file is listed
	origins, err := c.record.GetOrigins(ctx, c.Store, []string{key})
	return entry.Hash == getFollowedDigest(version) && err == nil && origins[key].PreviousFiles.IsZero() && c.lostCount == 0
}

// hasContent compares a file that the stat cache lacks, as it does a young one, with saved. Only an import can rule out a lost object.
func (c *fileChecker) hasContent(ctx context.Context, file filetree.ListedFile, size int64, saved value.Ref) bool {
	savedSize := saved.Size
	if saved.Size == segment.ManifestSize {
		data, _ := value.ReadAll(ctx, c.Objects, saved, segment.ManifestSize) // an absent one is no manifest
		if content, isManifest := segment.DecodeManifest(data); isManifest {
			savedSize = content.Size
		}
	}
	return !saved.IsZero() && savedSize == size && c.lostCount == 0 && c.comparedBytes.Add(size) <= maxComparedBytes && c.listing.HasContent(ctx, file, saved)
}
