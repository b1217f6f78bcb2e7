package worktree

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"
	"strings"
	"sync"

	"github.com/cuvela/bkv/internal/baseline"
	"github.com/cuvela/bkv/internal/filetree"
	"github.com/cuvela/bkv/internal/pipeline"
	"github.com/cuvela/bkv/internal/segment"
	"github.com/cuvela/bkv/internal/staging"
	"github.com/cuvela/bkv/internal/store"
	"github.com/cuvela/bkv/internal/tree"
)

// directoryImporter is the state of one import of a directory.
type directoryImporter struct {
	*importer
	*directoryBaseline
	worktree *Worktree
	source   *filetree.Source
	// directories holds the state that each directory had before its files were read.
	directories filetree.DirectoryLog
	// skippedKeys holds the keys of all skipped files and directories.
	skippedKeys []string
	// These sorters collect the trees of a baseline.Import.
	versionEdits, committedEdits, mergedEdits, mergeInputEdits *staging.Sorter
	// These collect the edits of Record.Files that precede that import, of Record.Observed and of Record.Stats.
	unknownEdits, observations, statEdits *staging.Sorter
	// segmentedFiles holds the append-only files that were read.
	segmentedFiles map[string]filetree.File

	// unreadMutex guards the results of selectUnchanged.
	unreadMutex sync.Mutex
	unreadFiles []tree.Entry
	unreadCount int64
	// lostCount is the result of countLostObjects before the files were read.
	lostCount int
}

func (i *importer) readDirectory(ctx context.Context, directory string, checksNodes bool) (err error) {
	d := &directoryImporter{importer: i, worktree: i.batch.worktree, statEdits: i.batch.newSorter(), segmentedFiles: map[string]filetree.File{}}
	d.versionEdits, d.committedEdits, d.mergeInputEdits = i.batch.newSorter(), i.batch.newSorter(), i.batch.newSorter()
	d.mergedEdits, d.unknownEdits, d.observations = i.batch.newSorter(), i.batch.newSorter(), i.batch.newSorter()
	if i.options.DeleteMissing { // such an import reads the same nodes anyway
		if err := i.target.AddMovableValues(ctx, i.options.Prefix); err != nil {
			return err
		}
	}
	readContext, cancel := context.WithCancel(ctx)
	defer cancel()
	renewPin := func() {
		if errors.Is(i.pin.Renew(readContext), store.ErrPinExpired) { // listEdits returns any error
			cancel()
		}
	}
	options := filetree.ReadOptions{
		AppendOnly:       i.options.AppendOnly,
		PatternDirectory: i.options.PatternDirectory,
		FindsLineChanges: i.options.KeepReplacedLines,
		ReserveSpace:     i.options.ReserveSpace,
		AddStoredBytes:   i.options.AddStoredBytes,
		IsLostFileSent:   i.options.IsLostFileSent,
		NeedsDownload:    func(err error) bool { return d.worktree.needsDownload(ctx, err) },
		SkipsRecent:      i.options.SkipRecent,
		Prefix:           i.options.Prefix,
		Exclude:          i.options.Exclude,
		MinAge:           i.options.MinAge,
		MaxSize:          i.options.MaxSize,
		GetHistory:       d.getHistory,
		ListOtherRoots:   sync.OnceValues(func() ([]Hash, error) { return d.listOtherRoots(ctx) }),
		Directories:      &d.directories,
		ReportSkipped:    d.skipFile,
		ReportWarning:    i.addWarning,
		ReportActivity:   renewPin,
		AddProgress:      ensureCallback(i.options.AddProgress),
	}
	if i.options.UseStatCache {
		options.SelectUnchanged, options.RecentFiles, d.lostCount = d.selectUnchanged, &d.worktree.recentFiles, d.worktree.countLostObjects()
	}
	if checksNodes {
		options.HasLocalNodes = d.hasLocalNodes
	}
	if d.source, err = filetree.NewSource(directory, i.target, options); err != nil {
		return err
	}
	// The record is read before the files. Otherwise a file that a concurrent export replaces would look edited.
	d.directoryBaseline, err = d.worktree.openBaseline(ctx, directory, i.options.Prefix, i.target.Root,
		baselineOptions{dropsCorrupt: i.options.Force, isExclusive: i.options.Exclusive})
	if err != nil {
		return err
	}
	if prefix := i.options.Prefix; prefix != "" && !strings.HasSuffix(prefix, "/") {
		i.addWarning(fmt.Sprintf(`the prefix does not end in "/", so the key of a file "a.csv" is %q`, prefix+"a.csv"))
	}
	for files, err := range pipeline.Group(d.source.Read(readContext), filesPerSync, pipeline.CountOne) {
		if err == nil {
			err = d.addDurableFiles(ctx, files)
		}
		if err != nil {
			return err
		}
	}
	d.result.KeyCount += d.unreadCount
	for _, file := range d.unreadFiles {
		if err := d.batch.AddEdit(file); err != nil {
			return err
		}
	}
	return d.stageFiles(ctx, directory)
}

// stageFiles takes the write lock, and stages the files that were read.
func (d *directoryImporter) stageFiles(ctx context.Context, directory string) error {
	files, err := d.listEdits(ctx, d.source.IsMissing)
	if err != nil {
		return err
	}
	// Another command may have changed the record while the files were read.
	earlierFiles := d.record.Files
	d.directoryBaseline, err = d.worktree.openBaseline(ctx, directory, d.options.Prefix, d.target.Root,
		baselineOptions{isExclusive: d.options.Exclusive, directories: &d.directories})
	if err != nil {
		return err
	}
	d.batch.mayReplaceImports = true
	var warning sync.Once
	d.mapping.ReportUnmarked = func(path string, err error) {
		warning.Do(func() {
			d.addWarning(fmt.Sprintf("cannot write a marker to %q (%v), so later edits of its files will conflict; %s", path, err, exclusiveAdvice))
		})
	}
	if err := d.index.UnlistForeignDirectories(ctx, &d.record, d.listings, &d.directories); err != nil {
		return explainCorruptBaseline(err)
	}
	if err := d.addSkippedKeys(ctx); err != nil {
		return err
	}
	if d.options.DeleteMissing { // the deletion of a file is recorded even if its key is absent too
		recorded := tree.Scan(ctx, d.worktree.Store, d.record.Files, []byte(d.options.Prefix))
		recorded = pipeline.Filter(recorded, func(entry tree.Entry) bool { return entry.Value != baseline.Absent })
		files = staging.AddDeletions(files, recorded, d.source.IsMissing)
	}
	merger := d.worktree.newFileMerger(ctx, d.batch.after, d.directoryBaseline, earlierFiles, d.options)
	if err := d.applyEdits(ctx, d.reconcileFiles(ctx, merger, files)); err != nil {
		return err
	}
	if err := d.stageSegments(ctx); err != nil {
		return err
	}
	if err := d.reportUncommittedFiles(ctx); err != nil {
		return err
	}
	message, err := d.prepareCommit()
	if err != nil {
		return err
	}
	if d.options.CommitMessage != "" {
		if d.result.Commit, err = d.batch.commitChanges(ctx, message); err != nil {
			return err
		} else if !d.result.Commit.IsZero() {
			d.result.CommitCount = 1
		}
	}
	return explainCorruptBaseline(d.recordVersions(ctx))
}

// prepareCommit returns the message of the import's commit.
func (d *directoryImporter) prepareCommit() (string, error) {
	if d.options.PrepareCommit == nil {
		return d.options.CommitMessage, nil
	}
	return d.options.PrepareCommit(d.batch.after.Branch, d.options.CommitMessage)
}

// listOtherRoots returns the trees, besides the staged one, that show that a file is not new.
func (d *directoryImporter) listOtherRoots(ctx context.Context) ([]Hash, error) {
	head, headErr := d.worktree.ReadHead(ctx)
	recordedRoots, err := d.index.ListFileRoots(ctx)
	return append([]Hash{d.record.Files, head.Tree}, recordedRoots...), cmp.Or(headErr, explainCorruptBaseline(err))
}

// addSkippedKeys gives an unknown version to each file that could not be read, has a key, and has no recorded version. It would
// otherwise count as a new file once that key is deleted.
func (d *directoryImporter) addSkippedKeys(ctx context.Context) error {
	keys := d.source.ListSkippedKeys()
	recorded, err := tree.GetMany(ctx, d.worktree.Store, d.record.Files, keys)
	if err != nil {
		return explainCorruptBaseline(err)
	}
	keys = slices.DeleteFunc(keys, func(key string) bool { return !recorded[key].IsZero() })
	current, err := d.worktree.getLocalValues(ctx, d.batch.after.StagedTree, keys, nil)
	for _, key := range keys {
		if !current[key].IsZero() {
			err = cmp.Or(err, d.unknownEdits.Add(tree.Entry{Key: []byte(key), Value: baseline.Unknown}))
		}
	}
	return err
}

func (d *directoryImporter) skipFile(file filetree.SkippedFile) {
	if file.Cause != filetree.SkipDeferred {
		d.skippedKeys = append(d.skippedKeys, file.Key)
	}
	d.addSkippedFile(file)
}

func (d *directoryImporter) getPath(key []byte) string { return string(key[len(d.options.Prefix):]) }

func (d *directoryImporter) getHistory(ctx context.Context, key string) (history filetree.History, err error) {
	if history.Observed, err = d.worktree.getRecorded(ctx, d.record.Observed, key); err != nil {
		return history, err
	}
	history.Imported, err = d.worktree.getRecorded(ctx, d.record.Files, key)
	if err == nil && (history.Imported.IsZero() || history.Imported == baseline.Absent || history.Imported == baseline.Unknown) {
		history.Imported, _, err = tree.Get(ctx, d.target.Objects, d.target.Root, []byte(key))
	}
	return history, err
}

func (d *directoryImporter) addFile(file filetree.File) error {
	if file.IsObservation {
		return d.observations.Add(file.Entry)
	}
	d.result.KeyCount++
	path := d.getPath(file.Key)
	if filetree.IsHidden(path) {
		d.hiddenCount++
	}
	if file.IsGrowing {
		d.addGrowingFile(GrowingFile{Path: path, ImportedBytes: file.ImportedSize, Size: file.Size})
	}
	if file.IsAppendOnly {
		d.segmentedFiles[string(file.Key)] = file
	}
	if file.StatDigest != (filetree.StatDigest{}) {
		version := file.Value
		if !file.IsAppendOnly { // its key may have segments, and matchesStatEntry accepts this for both forms
			version = segment.GetManifestRef(file.Value)
		}
		if err := d.statEdits.Add(tree.Entry{Key: file.Key, Value: getStatEntry(file.StatDigest, version, d.lostCount)}); err != nil {
			return err
		}
	}
	return d.batch.AddEdit(file.Entry)
}

// reconcileFiles converts files, in which a zero value is a missing file, to edits of the staged tree.
func (d *directoryImporter) reconcileFiles(ctx context.Context, merger *fileMerger,
	files iter.Seq2[tree.Entry, error]) iter.Seq2[tree.Entry, error] {
	const filesPerLookup = 1024
	groups := pipeline.Group(files, filesPerLookup, pipeline.CountOne)
	return func(yield func(tree.Entry, error) bool) {
		for outcome, err := range d.checkNewFiles(ctx, pipeline.Flatten(pipeline.Map(ctx, groups, merger.mergeFiles))) {
			if err == nil {
				err = d.addOutcome(outcome)
			}
			if err != nil {
				yield(tree.Entry{}, err)
				return
			}
			if outcome.skipCause == "" && !yield(tree.Entry{Key: outcome.file.Key, Value: outcome.staged}, nil) {
				return
			}
		}
	}
}

func (d *directoryImporter) addOutcome(outcome fileOutcome) error {
	// Without this import, which may be skipped or discarded, such a file has an unknown version, and is no new file.
	if outcome.isFound && (outcome.skipCause == "" || !outcome.file.Value.IsZero()) {
		if err := d.unknownEdits.Add(tree.Entry{Key: outcome.file.Key, Value: baseline.Unknown}); err != nil {
			return err
		}
	}
	// The file has replaced this value, so that is its base if a reset drops the commit.
	if outcome.isRecreated && d.options.CommitMessage != "" {
		if err := d.unknownEdits.Add(tree.Entry{Key: outcome.file.Key, Value: outcome.current}); err != nil {
			return err
		}
	}
	if outcome.skipCause != "" {
		if outcome.file.Value.IsZero() {
			d.keptCount++
		}
		d.skipFile(filetree.SkippedFile{Path: d.getPath(outcome.file.Key), Key: string(outcome.file.Key), Cause: outcome.skipCause, Reason: outcome.skipReason})
		return nil
	}
	if outcome.isUnseenDeletion { // only Force allows that
		d.addWarning(fmt.Sprintf("deleted key %q, whose file this clone has never seen in the directory; "+
			"`bkv restore` undoes that", outcome.file.Key))
	}
	version := tree.Entry{Key: outcome.file.Key, Value: cmp.Or(outcome.file.Value, baseline.Absent)}
	var err error
	if outcome.staged != outcome.file.Value {
		d.result.MergedCount++
		d.addWarning(fmt.Sprintf("merged the file of key %q with a newer value; after a commit, `bkv export` updates the file",
			outcome.file.Key))
	}
	if outcome.isCommitted || (d.options.CommitMessage != "" && outcome.staged != outcome.current) {
		err = d.committedEdits.Add(version)
	}
	if err == nil && outcome.isMerged {
		err = cmp.Or(d.mergedEdits.Add(tree.Entry{Key: version.Key, Value: outcome.staged}),
			d.mergeInputEdits.Add(tree.Entry{Key: version.Key, Value: outcome.current}))
	}
	return cmp.Or(err, d.versionEdits.Add(version))
}

// recordVersions makes the batch store the new record together with the staged tree.
func (d *directoryImporter) recordVersions(ctx context.Context) (err error) {
	localStore := d.worktree.Store
	if d.record.Files, err = tree.Apply(ctx, localStore, d.record.Files, d.unknownEdits.Drain()); err != nil {
		return err
	}
	imported := baseline.Import{Commit: d.batch.after.Commit}
	roots := []*Hash{&imported.Versions, &imported.Committed, &imported.Merged, &imported.MergeInputs}
	for index, edits := range []*staging.Sorter{d.versionEdits, d.committedEdits, d.mergedEdits, d.mergeInputEdits} {
		if *roots[index], err = tree.Apply(ctx, localStore, tree.EmptyRoot, edits.Drain()); err != nil {
			return err
		}
	}
	earlier := tree.Scan(ctx, localStore, d.record.Observed, []byte(d.options.Prefix))
	isObsolete := func(key string) bool { return !d.options.SkipRecent && !d.source.IsExcluded(key) }
	observations := staging.AddDeletions(d.observations.Drain(), earlier, isObsolete)
	if d.record.Observed, err = tree.Apply(ctx, localStore, d.record.Observed, observations); err != nil {
		return err
	}
	if d.record.Stats, err = tree.Apply(ctx, localStore, d.record.Stats, d.statEdits.Drain()); err != nil {
		return err
	}
	d.batch.baselineEdits = append(d.batch.baselineEdits,
		func(index *baseline.Index) error { return index.UpdateRecord(ctx, d.mapping, d.stored, d.record) },
		func(index *baseline.Index) error { return index.RecordStore(ctx, d.unmarked) },
		func(index *baseline.Index) error { return index.StageImport(ctx, d.mapping, imported) },
		func(index *baseline.Index) error {
			if d.skippedCounts[filetree.SkipDeferred] > 0 { // the last batch records the listing
				return index.RecordUnlisted(ctx, d.mapping, d.listings)
			}
			return index.RecordListing(ctx, d.mapping, d.listings, d.skippedKeys)
		})
	return nil
}
