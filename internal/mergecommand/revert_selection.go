package mergecommand

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/glob"
	"github.com/cuvela/bkv/internal/merge"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/pipeline"
	"github.com/cuvela/bkv/internal/repo"
	"github.com/cuvela/bkv/internal/rev"
	"github.com/cuvela/bkv/internal/segment"
	"github.com/cuvela/bkv/internal/sliceutil"
	"github.com/cuvela/bkv/internal/tree"
	"github.com/cuvela/bkv/internal/value"
)

// CommitSelection has the fields of bkv.CommitSelection, which documents them.
type CommitSelection struct {
	Author       string
	Since, Until time.Time
	Prefix       string
}

// RevertSelection commits the inverse of the selected changes onto the current branch.
func (m *Merger) RevertSelection(ctx context.Context, selection CommitSelection, options PickOptions) (Result, error) {
	if selection.Author == "" || options.Mainline != "" {
		return Result{}, failure.Errorf(failure.ErrInvalid, "a revert of selected commits needs an author, and takes no mainline")
	}
	if err := m.checkLostCommits(ctx, selection); err != nil {
		return Result{}, err
	}
	commits, err := m.selectCommits(ctx, selection)
	if err != nil {
		return Result{}, err
	}
	changes, changing, err := m.listSelectedChanges(ctx, commits, selection.Prefix)
	if err != nil {
		return Result{}, err
	}
	if len(changes) == 0 {
		return Result{}, failure.Errorf(failure.ErrKeyNotFound, "no commit by %q in that period changes a key that starts with %q", selection.Author, selection.Prefix)
	}
	const maxListedCommits = 1000
	message := fmt.Sprintf("Revert %d commits by %.200s\n\nThis reverts the changes under the prefix %q of:", len(changing), selection.Author, selection.Prefix)
	for _, commit := range changing[:min(len(changing), maxListedCommits)] {
		message += "\n" + commit.Hash.String()
	}
	result, err := m.commitTree(ctx, message, options, func(head repo.Head) (merge.Result, error) {
		return m.undoChanges(ctx, head, commits, changes, options.Options)
	})
	if result.Status == merge.StatusUpToDate {
		result.Reason = "the branch already lacks the changes of the selected commits"
	}
	return result, err
}

// selectCommits returns the selected ancestors of HEAD, children first.
func (m *Merger) selectCommits(ctx context.Context, selection CommitSelection) (commits []repo.Commit, _ error) {
	isInPeriod := func(commit repo.Commit) bool {
		return !commit.Time.Before(selection.Since) && (selection.Until.IsZero() || !commit.Time.After(selection.Until))
	}
	// A lazy clone answers this filter from the key index. Only the errors need the other commits.
	filter := rev.LogFilter{Author: selection.Author}
	if strings.HasSuffix(selection.Prefix, "/") {
		filter.Prefixes = []string{selection.Prefix}
	}
	for commit, err := range pipeline.Filter(m.Log(ctx, filter, []string{"HEAD"}), isInPeriod) {
		if commits = append(commits, commit); err != nil {
			return nil, err
		}
	}
	if len(commits) > 0 {
		return commits, nil
	}
	otherAuthors, matchesAuthor := map[string]bool{}, glob.Compile(selection.Author)
	err := m.WalkHistory(ctx, []string{"HEAD"}, func(commit repo.Commit) bool {
		switch {
		case len(commit.Parents) > 1 || !isInPeriod(commit):
		case matchesAuthor(commit.Author):
			commits = append(commits, commit)
		case len(otherAuthors) < maxListedNames:
			otherAuthors[commit.Author] = true
		}
		return true
	})
	if err == nil && len(commits) == 0 {
		err = failure.Errorf(failure.ErrRevisionNotFound, "the current branch has no commit by %q in that period, whose authors include %q",
			selection.Author, slices.Sorted(maps.Keys(otherAuthors)))
	}
	return commits, err
}

// storedValue is a value, with a tree that has it and its segments.
type storedValue struct {
	value.Ref
	root Hash
}

// listSelectedChanges returns the changes that commits, which lists children first, make to each key under prefix, newest first. changing has
// the commits with a change.
func (m *Merger) listSelectedChanges(ctx context.Context, commits []repo.Commit, prefix string) (changes map[string][]valueChange, changing []repo.Commit, _ error) {
	changes = map[string][]valueChange{}
	for index, commit := range commits {
		parentTree, err := m.ReadTree(ctx, cmp.Or(commit.Parents...))
		if err != nil {
			return nil, nil, err
		}
		hasChange := false
		for change, err := range tree.Diff(ctx, m.Objects, parentTree, commit.Tree, []byte(prefix)) {
			if err != nil {
				return nil, nil, err
			} else if segment.IsKey(change.Key) {
				continue
			}
			key := string(change.Key)
			changes[key] = append(changes[key], valueChange{storedValue{change.Old, parentTree}, storedValue{change.New, commit.Tree}, index, index})
			hasChange = true
		}
		if hasChange {
			changing = append(changing, commit)
		}
	}
	return changes, changing, nil
}

// undoChanges merges the inverse of changes into head. Each value that it takes is computed, or is in the history of the current
// branch, so a lazy clone has it, or the remote has saved it.
func (m *Merger) undoChanges(ctx context.Context, head repo.Head, commits []repo.Commit, changes map[string][]valueChange, options merge.Options) (merge.Result, error) {
	combiner := newChangeCombiner(m.Graph, commits)
	inverter, err := merge.NewInverter(ctx, m.Objects, head.Commit, options)
	if err != nil {
		return merge.Result{}, err
	}
	bases, targets := map[string]storedValue{}, map[string]storedValue{}
	check, isChecked := newSoleWriterCheck(m, inverter, head.Commit, commits, changes), map[string]bool{}
	decideByHistory := func(key string) (isDecided bool, _ error) {
		isChecked[key] = true
		current, _, err := tree.Get(ctx, m.Objects, head.Tree, []byte(key))
		if err != nil {
			return false, err
		}
		target, err := check.findTarget(ctx, key, current, changes[key])
		if target != nil {
			bases[key], targets[key] = storedValue{current, head.Tree}, *target
			inverter.ForgetKey(key)
		}
		return target != nil, err
	}
	refuseKey := func(key string) {
		targets[key] = changes[key][len(changes[key])-1].old
		inverter.RefuseKey(key)
	}
	// A lost version of one key makes that a conflict, and leaves the others to be reverted.
	isAcceptedLoss := func(err error) bool { return errors.Is(err, object.ErrMissing) && !m.Graph.GetLosses().IsEmpty() }
	for key, ofKey := range changes {
		// Two branches can make the same edit of an element, which a merge counts once, and their inverses twice.
		isConcurrent, err := combiner.areConcurrent(ctx, ofKey)
		isDecided, mayRepeatEdit := false, isConcurrent
		if err == nil && mayRepeatEdit {
			mayRepeatEdit, err = inverter.RepeatsContent(ctx, key, listTreeChanges(ofKey))
		}
		if err == nil && mayRepeatEdit {
			isDecided, err = decideByHistory(key)
		}
		if mayRepeatEdit && isAcceptedLoss(err) {
			isChecked[key] = true
			refuseKey(key)
			continue
		} else if err != nil {
			return merge.Result{}, err
		} else if isDecided {
			continue
		}
		if ofKey, err = combiner.combineChanges(ctx, slices.Clone(ofKey)); err != nil {
			return merge.Result{}, err
		}
		// Commits that end at their own first value have nothing to undo, and as the newest change would hide a concurrent one.
		var inverse tree.Change
		if ofKey = slices.DeleteFunc(ofKey, func(change valueChange) bool { return change.old.Ref == change.new.Ref }); len(ofKey) > 0 {
			if inverse, err = inverter.InvertChanges(ctx, key, listTreeChanges(ofKey)); err != nil {
				return merge.Result{}, err
			}
			bases[key], targets[key] = storedValue{inverse.Old, ofKey[0].new.root}, storedValue{inverse.New, ofKey[len(ofKey)-1].old.root}
		}
		if !isConcurrent {
			continue
		} else if isWrong, err := check.isWrongInverse(ctx, key, changes[key], inverse, mayRepeatEdit); err != nil && !isAcceptedLoss(err) {
			return merge.Result{}, err
		} else if isWrong || err != nil {
			isChecked[key] = isChecked[key] || err != nil // A retry would read the lost version again.
			refuseKey(key)
		}
	}
	result, err := m.applyInverses(ctx, inverter, bases, targets)
	isRetried := false
	for index := 0; index < len(result.Conflicts) && err == nil; index++ {
		if key := result.Conflicts[index].Key; len(changes[key]) > 1 && !isChecked[key] {
			var isDecided bool
			isDecided, err = decideByHistory(key)
			isRetried = isRetried || isDecided
		}
	}
	if err != nil || !isRetried {
		return result, err
	}
	return m.applyInverses(ctx, inverter, bases, targets)
}

func listTreeChanges(changes []valueChange) []tree.Change {
	return sliceutil.Map(changes, func(change valueChange) tree.Change { return tree.Change{Old: change.old.Ref, New: change.new.Ref} })
}

func (m *Merger) applyInverses(ctx context.Context, inverter *merge.Inverter, bases, targets map[string]storedValue) (merge.Result, error) {
	base, baseErr := m.writeScratchCommit(ctx, bases)
	target, targetErr := m.writeScratchCommit(ctx, targets)
	if err := cmp.Or(baseErr, targetErr); err != nil {
		return merge.Result{}, err
	}
	return inverter.ApplyInverses(ctx, base, merge.Head{Name: "before the commits", Commit: target})
}

// writeScratchCommit stores a commit without parents that has only values and their segments, as an input of merge.ApplyChange. No ref reaches it.
func (m *Merger) writeScratchCommit(ctx context.Context, values map[string]storedValue) (Hash, error) {
	var edits []tree.Entry
	addEdit := func(edit tree.Entry) error { edits = append(edits, edit); return nil }
	for key, stored := range values {
		if edits = append(edits, tree.Entry{Key: []byte(key), Value: stored.Ref}); stored.Size == segment.ManifestSize {
			if err := segment.Replace(ctx, m.Objects, tree.EmptyRoot, stored.root, key, addEdit); err != nil {
				return Hash{}, err
			}
		}
	}
	slices.SortFunc(edits, func(a, b tree.Entry) int { return slices.Compare(a.Key, b.Key) })
	root, err := tree.Apply(ctx, m.Objects, tree.EmptyRoot, pipeline.IterateSlice(edits))
	if err != nil {
		return Hash{}, err
	}
	return m.WriteCommit(ctx, root, Hash{}, "")
}
