package worktree

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"

	"github.com/cuvela/bkv/internal/baseline"
	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/filetree"
	"github.com/cuvela/bkv/internal/merge"
	"github.com/cuvela/bkv/internal/repo"
	"github.com/cuvela/bkv/internal/rules"
	"github.com/cuvela/bkv/internal/tree"
	"github.com/cuvela/bkv/internal/value"
)

// fileMerger decides what an import stages for each file. That is a three-way merge of the file and its key,
// whose base is the version that was last exported or imported. It is safe for concurrent use.
type fileMerger struct {
	worktree *Worktree
	head     repo.Head
	record   baseline.Record
	isForced bool
	getRules func() (rules.Set, error)
	index    *baseline.Index
	// earlierFiles is Record.Files before the files were read.
	earlierFiles      Hash
	forks             *forkFinder
	listRecentCommits func() ([]repo.Commit, error)
	// contentMutex limits the values in memory to those of one key.
	contentMutex sync.Mutex
}

// fileOutcome is the decision for one file.
type fileOutcome struct {
	// file has a zero value if the file is missing.
	file tree.Entry
	// staged is the key's next value, unless skipCause is set.
	staged value.Ref
	// current is the key's value before the import.
	current    value.Ref
	skipCause  filetree.SkipCause
	skipReason string
	// isMerged is set if staged is a rule's merge of the file and current. It may equal either.
	isMerged bool
	// isCommitted is set if the file, staged and the committed value are equal.
	isCommitted bool
	// isFound is set if the file has no valid recorded version and is not new, and isUnseenDeletion if it is missing instead.
	isFound, isUnseenDeletion bool
	// isNew is set if the file is staged, and has had neither a key nor a recorded version.
	isNew bool
	// isRecordedElsewhere is that of keyVersions.
	isRecordedElsewhere bool
}

// keyVersions holds the versions of one key. A zero value is absent.
type keyVersions struct {
	key                      string
	file, committed, current value.Ref
	// recorded is the entry in Record.Files, or zero. earlier is that entry before the file was read.
	recorded, earlier value.Ref
	// base is the newest version that both the file's author and the current branch have seen, or baseline.Unknown.
	base value.Ref
	// isRecordedElsewhere is set for a new file whose key another directory has had.
	isRecordedElsewhere bool
	// isOverwritten is set if another value has replaced the import of recorded before its commit.
	isOverwritten bool
	// previous was recorded before that import.
	previous value.Ref
}

func (w *Worktree) newFileMerger(ctx context.Context, head repo.Head, directory *directoryBaseline,
	earlierFiles Hash, isForced bool) *fileMerger {
	m := &fileMerger{
		worktree: w, head: head, record: directory.record, index: directory.index, earlierFiles: earlierFiles,
		isForced: isForced, forks: &forkFinder{worktree: w, head: head.Commit, record: directory.record, forks: map[Hash]*branchFork{}},
	}
	m.listRecentCommits = sync.OnceValues(func() ([]repo.Commit, error) { return w.listRecentCommits(ctx, head.Commit) })
	m.getRules = sync.OnceValues(func() (rules.Set, error) {
		ref, err := m.getValue(ctx, head.StagedTree, []byte(merge.RulesKey))
		if err != nil {
			return nil, err
		}
		return merge.ReadRules(ctx, w.Objects, ref)
	})
	return m
}

func (m *fileMerger) getValue(ctx context.Context, root Hash, key []byte) (value.Ref, error) {
	ref, _, err := tree.Get(ctx, m.worktree.Objects, root, key)
	return ref, err
}

// mergeFiles returns the outcome of each of files, except those that need neither an edit nor a new recorded version.
func (m *fileMerger) mergeFiles(ctx context.Context, files []tree.Entry) (outcomes []fileOutcome, err error) {
	differing, err := m.readVersions(ctx, files)
	if err != nil {
		return nil, err
	}
	if err := m.findBases(ctx, differing); err != nil {
		return nil, err
	}
	for _, versions := range differing {
		outcome, err := m.mergeFile(ctx, versions)
		if errors.Is(err, failure.ErrUnreachable) {
			outcome = newConflictOutcome("an earlier version must be downloaded: " + err.Error())
		} else if err != nil {
			return nil, err
		}
		outcome.file = tree.Entry{Key: []byte(versions.key), Value: versions.file}
		outcome.current, outcome.isRecordedElsewhere = versions.current, versions.isRecordedElsewhere
		outcome.isCommitted = versions.file == outcome.staged && versions.file == versions.committed
		outcome.isFound = versions.recorded.IsZero() && (versions.file == versions.current || versions.base == baseline.Unknown)
		outcome.isNew = outcome.skipCause == "" && !versions.file.IsZero() && versions.recorded.IsZero() && versions.current.IsZero()
		outcome.isUnseenDeletion = versions.file.IsZero() && !versions.current.IsZero() &&
			(versions.recorded.IsZero() || versions.recorded == baseline.Unknown)
		outcomes = append(outcomes, outcome)
	}
	return outcomes, m.skipRepeatedEdits(ctx, outcomes)
}

// readVersions returns the versions of those of files that differ from their key, or that can be recorded and are not.
func (m *fileMerger) readVersions(ctx context.Context, files []tree.Entry) (differing []*keyVersions, _ error) {
	keys := make([]string, len(files))
	for index, file := range files {
		keys[index] = string(file.Key)
	}
	current, currentErr := tree.GetMany(ctx, m.worktree.Objects, m.head.StagedTree, keys)
	recorded, recordedErr := tree.GetMany(ctx, m.worktree.Store, m.record.Files, keys)
	earlier, earlierErr := recorded, recordedErr
	if m.earlierFiles != m.record.Files {
		earlier, earlierErr = tree.GetMany(ctx, m.worktree.Store, m.earlierFiles, keys)
	}
	for index, key := range keys {
		file := files[index].Value
		if file != current[key] || (cmp.Or(file, baseline.Absent) != recorded[key] && earlier[key] == recorded[key]) {
			differing = append(differing, &keyVersions{key: key, file: file, current: current[key], recorded: recorded[key], earlier: earlier[key]})
		}
	}
	committed, committedErr := tree.GetMany(ctx, m.worktree.Objects, m.head.Tree, listKeys(differing))
	for _, versions := range differing {
		versions.committed = committed[versions.key]
	}
	return differing, cmp.Or(currentErr, committedErr, explainCorruptBaseline(cmp.Or(recordedErr, earlierErr)))
}

func listKeys(allVersions []*keyVersions) []string {
	keys := make([]string, len(allVersions))
	for index, versions := range allVersions {
		keys[index] = versions.key
	}
	return keys
}

// findBases sets the base of each of allVersions whose file differs from its key. It never guesses, because a wrong
// base could undo or omit an edit.
func (m *fileMerger) findBases(ctx context.Context, allVersions []*keyVersions) error {
	var newFiles, changedKeys []*keyVersions
	for _, versions := range allVersions {
		if versions.recorded != baseline.Absent {
			versions.base = versions.recorded
		}
		switch {
		case versions.file == versions.current || versions.base == baseline.Unknown:
		case !versions.recorded.IsZero():
			if versions.base != versions.current && !m.isForced {
				changedKeys = append(changedKeys, versions)
			}
		case versions.file.IsZero() && !m.isForced: // Force needs no base, and a lazy clone might have to download it.
			// Only a key that was added after the directory's first use is known never to have had a file.
			initial, err := m.getValue(ctx, m.record.Initial, []byte(versions.key))
			if err != nil && !errors.Is(err, failure.ErrUnreachable) {
				return err
			} else if err != nil || !initial.IsZero() {
				versions.base = baseline.Unknown
			}
		case versions.current.IsZero() && versions.committed.IsZero():
			newFiles = append(newFiles, versions)
		default:
			versions.base = baseline.Unknown
		}
	}
	// A new file whose key another directory has had may be a copy from before the deletion of that key. If it is
	// the source of that key, only the history can show a deletion.
	isRecordedElsewhere, recordedErr := m.index.SelectRecordedKeys(ctx, listKeys(newFiles))
	isSource, sourceErr := m.record.SelectDiscardedAdditions(ctx, m.worktree.Store, listKeys(newFiles))
	origins, originsErr := m.record.GetOrigins(ctx, m.worktree.Store, listKeys(changedKeys))
	staged, stagedErr := tree.GetMany(ctx, m.worktree.Store, m.record.Staged, listKeys(changedKeys))
	merged, mergedErr := tree.GetMany(ctx, m.worktree.Store, m.record.Merged, listKeys(changedKeys))
	if err := cmp.Or(recordedErr, sourceErr, originsErr, stagedErr, mergedErr); err != nil {
		return explainCorruptBaseline(err)
	}
	for _, versions := range changedKeys {
		key, origin := versions.key, origins[versions.key]
		if !staged[key].IsZero() {
			origin = baseline.Origin{PreviousFiles: m.record.Staged, PreviousOrigins: m.record.Origins, IsOverwritten: versions.current != merged[key]}
		}
		if versions.isOverwritten, versions.previous = origin.IsOverwritten, baseline.Unknown; origin.IsOverwritten && !origin.PreviousFiles.IsZero() {
			previous, _, err := m.record.GetPrevious(ctx, m.worktree.Store, origin, []string{key})
			if err != nil {
				return explainCorruptBaseline(err)
			}
			if versions.previous = previous[key]; versions.previous == baseline.Absent {
				versions.previous = value.Ref{}
			}
		}
	}
	for _, versions := range newFiles {
		if versions.isRecordedElsewhere = isRecordedElsewhere[versions.key]; versions.isRecordedElsewhere && !isSource[versions.key] {
			versions.base = baseline.Unknown
		}
	}
	return m.forks.correctBases(ctx, changedKeys, origins)
}

// mergeFile merges a file with the current value of its key.
func (m *fileMerger) mergeFile(ctx context.Context, versions *keyVersions) (fileOutcome, error) {
	file, current, base := versions.file, versions.current, versions.base
	switch {
	case versions.earlier != versions.recorded:
		return fileOutcome{skipCause: filetree.SkipChanging, skipReason: "another command changed its recorded version during the import; import it again"}, nil
	case m.isForced || current == file || current == base:
		return fileOutcome{staged: file}, nil
	case base == file:
		return newStaleOutcome(tree.Change{Old: base, New: current}), nil
	case base == baseline.Unknown:
		return newUnknownBaseOutcome(file), nil
	case current.IsZero():
		return newConflictOutcome("the key was deleted"), nil
	case file.IsZero():
		return fileOutcome{skipCause: SkipConflict, skipReason: "it was deleted, and its key has changed; " + missingFileAdvice}, nil
	case versions.isOverwritten && base == versions.recorded:
		// Unless the key contains that import, a merge would delete lines that are in no commit.
		if isContained, err := m.containsImport(ctx, versions); err != nil || !isContained {
			return newConflictOutcome("its last import was overwritten before a commit"), err
		}
	}
	return m.mergeContents(ctx, versions.key, [3]value.Ref{base, current, file})
}

// containsImport reports whether merging the recorded import again leaves the key unchanged, or the key has each line of that
// import, and none that it has deleted.
func (m *fileMerger) containsImport(ctx context.Context, versions *keyVersions) (bool, error) {
	refs := [3]value.Ref{versions.previous, versions.current, versions.recorded}
	repeated, err := m.mergeContents(ctx, versions.key, refs)
	if err != nil || repeated.staged == versions.current {
		return err == nil, err
	}
	m.contentMutex.Lock()
	defer m.contentMutex.Unlock()
	contents, isTooLarge, err := m.readContents(ctx, refs) // baseline.Unknown is too large as well
	return err == nil && !isTooLarge && containsEdit(contents[0], contents[1], contents[2]), err
}

// containsEdit reports whether current has every line of edited, in order, and no further line that the edit has deleted from previous.
func containsEdit(previous, current, edited []byte) bool {
	trimLine := func(line []byte) string { return string(bytes.TrimRight(line, "\r\n")) }
	deletedCounts := map[string]int{}
	for line := range bytes.Lines(previous) {
		deletedCounts[trimLine(line)]++
	}
	var remaining []string
	for line := range bytes.Lines(edited) {
		remaining = append(remaining, trimLine(line))
		deletedCounts[trimLine(line)]--
	}
	for line := range bytes.Lines(current) {
		if text := trimLine(line); len(remaining) > 0 && text == remaining[0] {
			remaining = remaining[1:]
		} else if deletedCounts[text] > 0 {
			return false
		}
	}
	return len(remaining) == 0
}

// readContents reads versions, unless one exceeds the limit of a rule. The caller holds contentMutex.
func (m *fileMerger) readContents(ctx context.Context, versions [3]value.Ref) (contents [3][]byte, isTooLarge bool, err error) {
	for index, version := range versions {
		if version.Size > rules.MaxValueSize {
			return contents, true, nil
		}
		if version.IsZero() {
			continue
		}
		if contents[index], err = value.ReadAll(ctx, m.worktree.Objects, version, rules.MaxValueSize); err != nil {
			return contents, false, err
		}
	}
	return contents, false, nil
}

// mergeContents applies the rule of key to versions: the base, the key's value and the file's.
func (m *fileMerger) mergeContents(ctx context.Context, key string, versions [3]value.Ref) (fileOutcome, error) {
	ruleSet, err := m.getRules()
	if errors.Is(err, failure.ErrInvalid) {
		return newConflictOutcome(fmt.Sprintf("no rule applies until %s is corrected: %v", merge.RulesKey, err)), nil
	} else if err != nil {
		return fileOutcome{}, err
	}
	rule := ruleSet.Find(key)
	if rule == nil || key == merge.RulesKey {
		return newConflictOutcome("no rule merges them"), nil
	}
	m.contentMutex.Lock()
	defer m.contentMutex.Unlock()
	contents, isTooLarge, err := m.readContents(ctx, versions)
	if err != nil {
		return fileOutcome{}, err
	} else if isTooLarge {
		return newConflictOutcome(fmt.Sprintf("a rule merges at most %d bytes", rules.MaxValueSize)), nil
	}
	merged, conflict := rule.Merge(contents[0], contents[1], contents[2])
	if conflict != nil {
		return newConflictOutcome(conflict.Error()), nil //nolint:nilerr // Every error of Merge is a conflict.
	}
	staged, err := value.WriteBytes(m.worktree.Objects, merged)
	return fileOutcome{staged: staged, isMerged: true}, err
}

func newStaleOutcome(change tree.Change) fileOutcome {
	command := "bkv export"
	if change.New.IsZero() {
		command += " --delete"
	}
	return fileOutcome{skipCause: SkipStale, skipReason: fmt.Sprintf(
		"its key was %s since the last export or import; `%s` updates the directory, and `bkv import --force` undoes that change",
		repo.GetChangeKind(change), command)}
}

// The safe ways to settle a conflict.
const (
	existingFileAdvice = "combine them in the file and run `bkv put KEY --file FILE`, or move the file out of the directory and export again"
	missingFileAdvice  = "`bkv rm KEY` deletes the key, and `bkv export` writes the file"
)

func newConflictOutcome(detail string) fileOutcome {
	return fileOutcome{skipCause: SkipConflict, skipReason: fmt.Sprintf("it and its key have both changed (%s); %s", detail, existingFileAdvice)}
}

func newUnknownBaseOutcome(file value.Ref) fileOutcome {
	difference, advice := "it differs from its key", existingFileAdvice
	if file.IsZero() {
		difference, advice = "it is absent, but its key exists", missingFileAdvice
	}
	return fileOutcome{skipCause: SkipConflict, skipReason: fmt.Sprintf("%s, and no common version is recorded for this directory "+
		"and branch, as for a copied, renamed or generated directory; %s; if the directory is the newer side, "+
		"`bkv import --force` stages it as it is, and `bkv diff` shows what that replaces", difference, advice)}
}
