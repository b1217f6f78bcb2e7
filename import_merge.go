package bkv

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/cuvela/bkv/internal/baseline"
	"github.com/cuvela/bkv/internal/merge"
	"github.com/cuvela/bkv/internal/rules"
	"github.com/cuvela/bkv/internal/tree"
	"github.com/cuvela/bkv/internal/value"
)

// fileMerger decides what an import stages for each file. That is a three-way merge of the file and its key,
// whose base is the version that was last exported or imported. It is safe for concurrent use.
type fileMerger struct {
	repository *Repository
	head       headState
	record     baseline.Record
	isForced   bool
	getRules   func() (rules.Set, error)
	getFork    func() (*branchFork, error)
	origins    originFinder
	// contentMutex limits the values in memory to those of one key.
	contentMutex sync.Mutex
}

// errUnknownBase makes a file a conflict, since a guessed base could undo or omit an edit.
var errUnknownBase = errors.New("their common version is unknown")

// fileOutcome is the decision for one file.
type fileOutcome struct {
	// file has a zero value if the file is missing.
	file tree.Entry
	// staged is the key's next value, unless skipCause is set.
	staged     value.Ref
	skipCause  SkipCause
	skipReason string
	// isRecorded is set if Record.Files has an entry for the file.
	isRecorded bool
}

// branchFork describes a directory whose Record.Commit the current branch does not contain.
type branchFork struct {
	// recordedTree is the tree of that commit, and baseTree that of its merge base with the current branch.
	recordedTree, baseTree Hash
}

func (r *Repository) newFileMerger(ctx context.Context, head headState, directory *directoryBaseline,
	isForced bool) *fileMerger {
	m := &fileMerger{repository: r, head: head, record: directory.record, isForced: isForced}
	m.getRules = sync.OnceValues(func() (rules.Set, error) {
		ref, err := m.getValue(ctx, head.stagedTree, []byte(RulesKey))
		if err != nil {
			return nil, err
		}
		return merge.ReadRules(ctx, r.objects, ref)
	})
	m.getFork = sync.OnceValues(func() (*branchFork, error) { return m.findFork(ctx) })
	m.origins = r.newOriginFinder(ctx, directory.mapping)
	return m
}

func (m *fileMerger) getValue(ctx context.Context, root Hash, key []byte) (value.Ref, error) {
	ref, _, err := tree.Get(ctx, m.repository.objects, root, key)
	return ref, err
}

// mergeFiles returns the outcome of each of files, except those that equal both their key and their record.
func (m *fileMerger) mergeFiles(ctx context.Context, files []tree.Entry) (outcomes []fileOutcome, err error) {
	keys := make([]string, len(files))
	for index, file := range files {
		keys[index] = string(file.Key)
	}
	stagedValues, stagedErr := tree.GetMany(ctx, m.repository.objects, m.head.stagedTree, keys)
	recordedValues, recordErr := tree.GetMany(ctx, m.repository.store, m.record.Files, keys)
	if err := cmp.Or(stagedErr, explainCorruptBaseline(recordErr)); err != nil {
		return nil, err
	}
	var unrecorded []tree.Change
	for index, file := range files {
		if current := stagedValues[keys[index]]; !m.isForced && file.Value != current && recordedValues[keys[index]].IsZero() {
			unrecorded = append(unrecorded, tree.Change{Key: file.Key, Old: current, New: file.Value})
		}
	}
	outdated, err := m.origins.findOutdated(ctx, unrecorded)
	if err != nil {
		return nil, err
	}
	for index, file := range files {
		current, recorded := stagedValues[keys[index]], recordedValues[keys[index]]
		if file.Value == current && file.Value == recorded {
			continue
		}
		outcome, err := m.mergeFile(ctx, file, current, recorded, len(outdated[keys[index]]) > 0)
		if errors.Is(err, ErrUnreachable) {
			outcome = newConflictOutcome("an earlier version must be downloaded: " + err.Error())
		} else if err != nil {
			return nil, err
		}
		outcome.file, outcome.isRecorded = file, !recorded.IsZero()
		outcomes = append(outcomes, outcome)
	}
	return outcomes, nil
}

// mergeFile merges file with the current value of its key. recorded is its entry in Record.Files, or zero.
func (m *fileMerger) mergeFile(ctx context.Context, file tree.Entry, current, recorded value.Ref,
	mayBeOutdated bool) (fileOutcome, error) {
	if m.isForced || current == file.Value || current == recorded && !mayBeOutdated {
		return fileOutcome{staged: file.Value}, nil
	}
	base, err := m.findBase(ctx, file.Key, current, recorded, mayBeOutdated)
	switch {
	case errors.Is(err, errUnknownBase):
		return newConflictOutcome(err.Error()), nil
	case err != nil:
		return fileOutcome{}, err
	case base == current:
		return fileOutcome{staged: file.Value}, nil
	case base == file.Value:
		return newStaleOutcome(tree.Change{Old: base, New: current}), nil
	case current.IsZero():
		return newConflictOutcome("the key was deleted"), nil
	case file.Value.IsZero():
		return newConflictOutcome("the file was deleted"), nil
	}
	return m.mergeContents(ctx, string(file.Key), [3]value.Ref{base, current, file.Value})
}

// findBase returns the newest version of key that both the file's author and the current branch have seen.
func (m *fileMerger) findBase(ctx context.Context, key []byte, current, recorded value.Ref,
	mayBeOutdated bool) (base value.Ref, err error) {
	if current.IsZero() {
		// A deletion that is only staged is the user's own, as in `bkv rm --prefix P` before an import.
		if committed, err := m.getValue(ctx, m.head.tree, key); err != nil || !committed.IsZero() {
			return current, err
		}
	}
	if mayBeOutdated {
		return base, fmt.Errorf("%w, because the directory may be an outdated copy of another", errUnknownBase)
	}
	if recorded.IsZero() {
		base, err = m.getValue(ctx, m.record.Initial, key)
	} else if recorded != baseline.Absent {
		base = recorded
	}
	if err != nil || base == current {
		return base, err
	}
	fork, err := m.getFork()
	if err != nil || fork == nil {
		return base, err
	}
	forked, forkedErr := m.getValue(ctx, fork.recordedTree, key)
	common, commonErr := m.getValue(ctx, fork.baseTree, key)
	switch err := cmp.Or(forkedErr, commonErr); {
	case err != nil || forked == common:
		return base, err
	case base == forked || base == common:
		return common, nil
	}
	return base, fmt.Errorf("%w, because the directory was last used on another branch", errUnknownBase)
}

// findFork returns nil if the current branch contains Record.Commit, or if their merge base is ambiguous.
func (m *fileMerger) findFork(ctx context.Context) (_ *branchFork, err error) {
	if m.record.Commit.IsZero() || m.record.Commit == m.head.Commit {
		return nil, nil
	}
	var mergeBase Hash
	if !m.head.Commit.IsZero() {
		bases, err := m.repository.graph.FindMergeBases(ctx, m.record.Commit, m.head.Commit)
		if err != nil || len(bases) > 1 || slices.Contains(bases, m.record.Commit) {
			return nil, err
		}
		mergeBase = cmp.Or(bases...)
	}
	recordedTree, recordedErr := m.repository.readTree(ctx, m.record.Commit)
	baseTree, baseErr := m.repository.readTree(ctx, mergeBase)
	return &branchFork{recordedTree, baseTree}, cmp.Or(recordedErr, baseErr)
}

// mergeContents applies the rule of key to versions: the base, the key's value and the file's.
func (m *fileMerger) mergeContents(ctx context.Context, key string, versions [3]value.Ref) (fileOutcome, error) {
	ruleSet, err := m.getRules()
	if errors.Is(err, ErrInvalid) {
		return newConflictOutcome(fmt.Sprintf("no rule applies until %s is corrected: %v", RulesKey, err)), nil
	} else if err != nil {
		return fileOutcome{}, err
	}
	rule := ruleSet.Find(key)
	if rule == nil || key == RulesKey {
		return newConflictOutcome("no rule merges them"), nil
	}
	m.contentMutex.Lock()
	defer m.contentMutex.Unlock()
	var contents [3][]byte
	for index, version := range versions {
		if version.Size > rules.MaxValueSize {
			return newConflictOutcome(fmt.Sprintf("a rule merges at most %d bytes", rules.MaxValueSize)), nil
		}
		if version.IsZero() {
			continue
		}
		if contents[index], err = value.ReadAll(ctx, m.repository.objects, version, rules.MaxValueSize); err != nil {
			return fileOutcome{}, err
		}
	}
	merged, conflict := rule.Merge(contents[0], contents[1], contents[2])
	if conflict != nil {
		return newConflictOutcome(conflict.Error()), nil //nolint:nilerr // Every error of Merge is a conflict.
	}
	staged, err := value.WriteBytes(m.repository.objects, merged)
	return fileOutcome{staged: staged}, err
}

func newStaleOutcome(change tree.Change) fileOutcome {
	command := "bkv export"
	if change.New.IsZero() {
		command += " --delete"
	}
	return fileOutcome{skipCause: SkipStale, skipReason: fmt.Sprintf(
		"its key was %s since the last export or import; `%s` updates the directory, and --force undoes that change",
		describeChange(change).Kind, command)}
}

func newConflictOutcome(detail string) fileOutcome {
	return fileOutcome{skipCause: SkipConflict, skipReason: fmt.Sprintf(
		"it and its key have both changed (%s); combine them in the file and run `bkv put KEY --file FILE`, "+
			"or delete the file and export it again", detail)}
}
