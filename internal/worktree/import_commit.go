package worktree

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/cuvela/bkv/internal/baseline"
	"github.com/cuvela/bkv/internal/filetree"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/segment"
	"github.com/cuvela/bkv/internal/tree"
)

// stageSegments gives each key of d.segmentedFiles that has received its manifest the matching segments.
func (d *directoryImporter) stageSegments(ctx context.Context) error {
	staged, edits := d.batch.after.StagedTree, d.batch.newSorter()
	for key, file := range d.segmentedFiles {
		current, _, err := tree.Get(ctx, d.target.Objects, staged, []byte(key))
		if err != nil {
			return err
		}
		if current != file.Value {
			continue
		}
		switch file.LineChange {
		case filetree.LinesKept:
		case filetree.LinesEdited:
			d.addWarning(fmt.Sprintf("the append-only file of key %q has changed some of its imported lines, which only the history now has", key))
		case filetree.LinesDropped:
			if err := d.keepReplacedLines(ctx, key, edits.Add); err != nil {
				return err
			}
		}
		// file.SegmentEdits applies to d.target.Root, and another command may have changed the staged tree since.
		if err := segment.Replace(ctx, d.target.Objects, staged, d.target.Root, key, edits.Add); err != nil {
			return err
		}
		for _, edit := range file.SegmentEdits {
			if err := edits.Add(edit); err != nil {
				return err
			}
		}
	}
	return d.batch.applyEdits(ctx, edits.Drain())
}

// reportUncommittedFiles reports each file whose version somebody has staged, since a scan commits only its own changes.
func (d *directoryImporter) reportUncommittedFiles(ctx context.Context) error {
	head := d.batch.before
	if !d.options.UseStatCache || d.options.CommitMessage == "" || !head.HasStagedChanges() {
		return nil
	}
	skippedKeys := slices.Sorted(slices.Values(d.skippedKeys))
	for change, err := range tree.Diff(ctx, d.target.Objects, head.Tree, head.StagedTree, []byte(d.options.Prefix)) {
		if errors.Is(err, object.ErrMissing) { // the other files must be committed, and `status` lists this one
			return nil
		} else if err != nil {
			return err
		}
		key := string(change.Key)
		recorded, err := d.worktree.getRecorded(ctx, d.record.Files, key)
		if err != nil {
			return err
		} else if _, isSkipped := slices.BinarySearch(skippedKeys, key); !isSkipped && !recorded.IsZero() && recorded == change.New &&
			!d.source.IsExcluded(key) && !d.source.IsMissing(key) {
			d.addSkippedFile(filetree.SkippedFile{Path: d.getPath(change.Key), Key: key, Cause: SkipConflict, Reason: stagedChangeReason})
		}
	}
	return nil
}

// commitChanges commits what the batch has staged, unless that is nothing. Whatever was staged before it stays staged.
func (b *Batch) commitChanges(ctx context.Context, message string) (commit Hash, _ error) {
	root, err := baseline.Overlay(ctx, b.worktree.Objects, b.before.StagedTree, b.before.Tree, b.after.StagedTree)
	if err != nil || root == b.before.Tree {
		return commit, err
	}
	if commit, err = b.worktree.WriteCommit(ctx, root, b.after.Commit, message); err == nil {
		b.after.Commit, b.after.Tree, b.isPartialCommit = commit, root, root != b.after.StagedTree
		b.hasNewCommit = true
	}
	return commit, err
}
