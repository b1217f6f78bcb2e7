package worktree

import (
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
	"github.com/cuvela/bkv/internal/segment"
	"github.com/cuvela/bkv/internal/sliceutil"
	"github.com/cuvela/bkv/internal/tree"
	"github.com/cuvela/bkv/internal/value"
)

// fileMerger decides what an import stages for each file. That is a three-way merge of the file and its key,
// whose base is the version that was last exported or imported. It is safe for concurrent use.
type fileMerger struct {
	worktree                        *Worktree
	head                            repo.Head
	record                          baseline.Record
	unmarked                        baseline.Unmarked
	isForced, addsNew, isCommitting bool
	acceptsRecreated                bool
	getRules                        func() (rules.Set, error)
	index                           *baseline.Index
	// earlierFiles is the root that Record.Files had before the files were read.
	earlierFiles Hash
	forks        *forkFinder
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
	// isFound is set if the file has no recorded version, but is not known to be new.
	isFound bool
	// isUnseenDeletion is set if the file of an existing key is missing, and no version of it was ever recorded.
	isUnseenDeletion bool
	// isNew is set if the file is staged, and has had neither a key nor a recorded version.
	isNew bool
	// isDiscarded is set if the file is new again, because its first import was discarded.
	isDiscarded bool
	// isRecreated is set if the file is staged without a base, unless it is an earlier version of its key.
	isRecreated bool
	// isExported is that of keyVersions.
	isExported bool
}

// keyVersions holds the versions of one key. A zero value is absent.
type keyVersions struct {
	key                      string
	file, committed, current value.Ref
	// recorded is the entry in Record.Files, or zero. earlier is that entry before the file was read.
	recorded, earlier value.Ref
	// base is the newest version that both the file's author and the current branch have seen, or baseline.Unknown.
	base value.Ref
	// isDiscarded is set if the file has no recorded version, because its first import was discarded.
	isDiscarded bool
	// isOverwritten is set if another value has replaced the import of recorded before its commit.
	isOverwritten bool
	// isExported is set if the key has changed since an export wrote recorded.
	isExported bool
	// isUnavailable is set if only a download can show base.
	isUnavailable bool
	// isRecreated is set by findRecreatedFiles.
	isRecreated bool
}

func (w *Worktree) newFileMerger(ctx context.Context, head repo.Head, directory *directoryBaseline,
	earlierFiles Hash, options ImportOptions) *fileMerger {
	m := &fileMerger{
		worktree: w, head: head, record: directory.record, index: directory.index, earlierFiles: earlierFiles,
		unmarked: directory.unmarked, isForced: options.Force, addsNew: options.AddNew, isCommitting: options.CommitMessage != "",
		acceptsRecreated: options.AcceptRecreated,
		forks:            &forkFinder{worktree: w, head: head.Commit, record: directory.record, forks: map[Hash]*branchFork{}},
	}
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
	if err := cmp.Or(m.findBases(ctx, differing), m.findRecreatedFiles(ctx, differing)); err != nil {
		return nil, err
	}
	for _, versions := range differing {
		outcome, err := m.mergeFile(ctx, versions)
		if errors.Is(err, failure.ErrUnreachable) {
			outcome = newConflictOutcome("an earlier version must be downloaded: " + err.Error())
		} else if m.worktree.needsDownload(ctx, err) {
			outcome = newUnavailableOutcome(tree.Entry{})
		} else if err != nil {
			return nil, err
		}
		outcome.file = tree.Entry{Key: []byte(versions.key), Value: versions.file}
		outcome.current, outcome.isDiscarded, outcome.isExported = versions.current, versions.isDiscarded, versions.isExported
		outcome.isCommitted = versions.file == outcome.staged && versions.file == versions.committed
		outcome.isFound = versions.recorded.IsZero() && (versions.file == versions.current || versions.base == baseline.Unknown)
		outcome.isNew = outcome.skipCause == "" && !versions.file.IsZero() && versions.recorded.IsZero() && versions.current.IsZero()
		outcome.isUnseenDeletion = versions.file.IsZero() && !versions.current.IsZero() &&
			(versions.recorded.IsZero() || versions.recorded == baseline.Unknown)
		outcomes = append(outcomes, outcome)
	}
	return outcomes, nil
}

// readVersions returns the versions of those of files that differ from their key, or that can be recorded and are not.
func (m *fileMerger) readVersions(ctx context.Context, files []tree.Entry) (differing []*keyVersions, _ error) {
	keys := sliceutil.Map(files, func(file tree.Entry) string { return string(file.Key) })
	current, currentErr := tree.GetMany(ctx, m.worktree.Objects, m.head.StagedTree, keys)
	recorded, recordedErr := tree.GetMany(ctx, m.worktree.Store, m.record.Files, keys)
	earlier, earlierErr := recorded, recordedErr
	if m.earlierFiles != m.record.Files {
		earlier, earlierErr = tree.GetMany(ctx, m.worktree.Store, m.earlierFiles, keys)
	}
	for index, key := range keys {
		file := files[index].Value
		if segment.AreEquivalent(file, current[key]) { // only an edit converts a key to or from segments
			file = current[key]
		}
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
	return sliceutil.Map(allVersions, func(versions *keyVersions) string { return versions.key })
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
	// A new file whose key another directory has had may be a copy from before the deletion of that key. If its
	// own import was discarded, it is the source of that key, and only the history can show a deletion.
	isRecordedElsewhere, recordedErr := m.index.SelectRecordedKeys(ctx, listKeys(newFiles))
	isDiscarded, discardedErr := m.record.SelectDiscardedAdditions(ctx, m.worktree.Store, listKeys(newFiles))
	origins, originsErr := m.record.GetOrigins(ctx, m.worktree.Store, listKeys(changedKeys))
	staged, stagedErr := tree.GetMany(ctx, m.worktree.Store, m.record.Staged, listKeys(changedKeys))
	merged, mergedErr := tree.GetMany(ctx, m.worktree.Store, m.record.Merged, listKeys(changedKeys))
	if err := cmp.Or(recordedErr, discardedErr, originsErr, stagedErr, mergedErr); err != nil {
		return explainCorruptBaseline(err)
	}
	for _, versions := range changedKeys {
		versions.isExported = origins[versions.key] == baseline.Origin{} && staged[versions.key].IsZero()
		versions.isOverwritten = origins[versions.key].IsOverwritten || (!staged[versions.key].IsZero() && versions.current != merged[versions.key])
	}
	for _, versions := range newFiles {
		if versions.isDiscarded = isDiscarded[versions.key]; isRecordedElsewhere[versions.key] && !versions.isDiscarded && !m.addsNew {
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
	case current == file:
		return fileOutcome{staged: file}, nil
	case !m.isForced && segment.AreEquivalent(base, file):
		return newStaleOutcome(tree.Change{Old: base, New: current}), nil
	case m.isCommitting && current != versions.committed:
		return fileOutcome{skipCause: SkipConflict, skipReason: stagedChangeReason}, nil
	case m.isForced:
		return fileOutcome{staged: file}, nil
	case versions.isRecreated:
		return fileOutcome{staged: file, isRecreated: true}, nil
	case versions.isUnavailable:
		return newUnavailableOutcome(tree.Entry{}), nil
	case base == baseline.Unknown:
		return newUnknownBaseOutcome(file, current), nil
	case !versions.recorded.IsZero() && m.unmarked.Contains([]byte(versions.key)):
		return fileOutcome{skipCause: SkipConflict, skipReason: "it has changed, and its directory refuses bkv's marker or has lost it, " +
			"as to `rsync -X`, so another clone may have imported that change already; " + exclusiveAdvice}, nil
	case current == base:
		return fileOutcome{staged: file}, nil
	case current.IsZero():
		return newConflictOutcome("the key was deleted"), nil
	case file.IsZero():
		return fileOutcome{skipCause: SkipConflict, skipReason: "it was deleted, and its key has changed; " + missingFileAdvice}, nil
	case versions.isOverwritten && base == versions.recorded:
		return newConflictOutcome("its last import was overwritten before a commit"), nil // a merge would delete lines that are in no commit
	}
	return m.mergeContents(ctx, versions.key, [3]value.Ref{base, current, file})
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
	var contents [3][]byte
	for index, version := range versions {
		if version.Size > rules.MaxValueSize {
			return newConflictOutcome(fmt.Sprintf("a rule merges at most %d bytes", rules.MaxValueSize)), nil
		} else if version.IsZero() {
			continue
		}
		if contents[index], err = value.ReadAll(ctx, m.worktree.Objects, version, rules.MaxValueSize); err != nil {
			return fileOutcome{}, err
		}
		if _, isManifest := segment.DecodeManifest(contents[index]); isManifest {
			return newConflictOutcome("no rule merges an append-only file"), nil
		}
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
		"its key was %s since the last export or import; `%s` updates the directory",
		repo.GetChangeKind(change), command)}
}

const stagedChangeReason = "its key has a staged change; commit that, or discard it with `bkv restore KEY`"

// The safe ways to settle a conflict.
const (
	existingFileAdvice = "combine them in the file and " + filetree.SaveAdvice + ", or move the file out of the directory and export again"
	exclusiveAdvice    = "if only this clone imports the directory, declare that once with `bkv import --exclusive`, or `exclusive = true` in watch.toml"
	deletedKeyAdvice   = "move the file out of the directory, or " + filetree.SaveAdvice
	missingFileAdvice  = "`bkv rm KEY` deletes the key, and `bkv export` writes the file"
)

func newConflictOutcome(detail string) fileOutcome {
	return fileOutcome{skipCause: SkipConflict, skipReason: fmt.Sprintf("the file and the stored value have both changed since the last import or export (%s); %s", detail, existingFileAdvice)}
}

func newUnknownBaseOutcome(file, current value.Ref) fileOutcome {
	difference, advice := "it differs from the stored value", existingFileAdvice
	if file.IsZero() {
		difference, advice = "it is absent, but its key exists", missingFileAdvice
	} else if current.IsZero() {
		difference, advice = "its key was deleted", deletedKeyAdvice
	}
	return fileOutcome{skipCause: SkipConflict, skipReason: fmt.Sprintf("%s, and this clone does not know which is newer, as after the directory "+
		"was copied, restored or used by another clone; %s", difference, advice)}
}
