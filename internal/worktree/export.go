package worktree

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"

	"github.com/cuvela/bkv/internal/baseline"
	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/filetree"
	"github.com/cuvela/bkv/internal/pipeline"
	"github.com/cuvela/bkv/internal/repo"
	"github.com/cuvela/bkv/internal/sliceutil"
	"github.com/cuvela/bkv/internal/staging"
	"github.com/cuvela/bkv/internal/tree"
	"github.com/cuvela/bkv/internal/value"
)

// MaxSkippedKeys is the number of keys that ExportResult.Skipped lists at most.
const MaxSkippedKeys = 1000

// ExportOptions has the fields of bkv.ExportOptions, which documents them.
type ExportOptions struct {
	Prefix         string
	Prefixes       []string
	Match          []string
	StripPrefix    bool
	DeleteMissing  bool
	KeepUnrecorded bool
	Force          bool
	Shared         bool
	GetFreeSpace   func() int64
	AddProgress    func(byteCount int64)
}

// ExportResult has the fields of bkv.ExportResult, which documents them.
type ExportResult struct {
	KeyCount       int64
	UnchangedCount int64
	DeletedCount   int64
	SkippedCount   int64
	Skipped        []SkippedKey
	Warnings       []string
}

// SkippedKey has the fields of bkv.SkippedKey, which documents them.
type SkippedKey struct {
	Key    string
	Reason string
}

// exporter is the state of one export.
type exporter struct {
	worktree         *Worktree
	snapshot         *repo.Snapshot
	options          ExportOptions
	selection        repo.KeySelection
	strippedPrefix   string
	storeInfo        os.FileInfo
	result           ExportResult
	skippedMutex     sync.Mutex // guards the skipped keys of result
	hasUnwritableKey bool
	// unreadableErr is the error of the first value that could not be read.
	unreadableErr error
	// getReplaceable is one of the two methods of recorder.
	getReplaceable func(ctx context.Context, key string) (value.Ref, error)
	// recorder and hasKeys, which says whether a key is selected, are set for an export to a directory.
	hasKeys  bool
	recorder *exportRecorder
}

func (w *Worktree) newExporter(s *repo.Snapshot, options ExportOptions) (*exporter, error) {
	prefixes := slices.Clone(options.Prefixes)
	if options.Prefix != "" || len(prefixes) == 0 {
		prefixes = append(prefixes, options.Prefix)
	}
	if options.DeleteMissing && !s.BaseRoot.IsZero() {
		return nil, failure.Errorf(failure.ErrInvalid, "an export of changed keys cannot delete files; export all keys, which rewrites no unchanged file")
	}
	if options.StripPrefix || options.DeleteMissing {
		for _, prefix := range prefixes {
			if err := requireDirectoryPrefix(prefix, "to be stripped or to delete files"); err != nil {
				return nil, err
			}
		}
	}
	selection, err := repo.NewKeySelection(prefixes, options.Match)
	if err != nil {
		return nil, err
	}
	e := &exporter{worktree: w, snapshot: s, options: options, selection: selection}
	e.storeInfo, _ = os.Stat(repo.GetStoreDirectory(w.Directory)) // without it, the export is private
	if e.storeInfo != nil && filetree.IsPrivate(e.storeInfo) && filetree.HasAccessControlList(repo.GetStoreDirectory(w.Directory)) {
		e.storeInfo = nil
	}
	if options.StripPrefix {
		if len(prefixes) != 1 || prefixes[0] == "" {
			return nil, failure.Errorf(failure.ErrInvalid, "stripping the prefix requires exactly one non-empty prefix")
		}
		e.strippedPrefix = prefixes[0]
	}
	return e, nil
}

// isPrivate reports whether new files are for the store's readers only. Permissions are not stored, so any value may have
// come from a private file.
func (e *exporter) isPrivate() bool {
	return !e.options.Shared && (e.storeInfo == nil || filetree.IsPrivate(e.storeInfo))
}

// MeasureExport implements the method of package bkv that has the same name.
func (w *Worktree) MeasureExport(ctx context.Context, s *repo.Snapshot, options ExportOptions) (int64, error) {
	e, err := w.newExporter(s, options)
	if err != nil {
		return 0, err
	}
	var totalBytes int64
	for entry, err := range s.ScanSelection(ctx, e.selection) {
		if err != nil {
			return 0, err
		}
		totalBytes += entry.Value.Size
	}
	return totalBytes, nil
}

// ExportDirectory implements the method of package bkv that has the same name.
func (w *Worktree) ExportDirectory(ctx context.Context, s *repo.Snapshot, directory string, options ExportOptions) (ExportResult, error) {
	e, err := w.newExporter(s, options)
	if err != nil {
		return ExportResult{}, err
	}
	if !s.CommittedRoot.IsZero() && s.CommittedRoot != s.Root { // the next staged change makes its tree unreachable
		unpin, err := w.Store.PinObjects(ctx)
		if err != nil {
			return ExportResult{}, err
		}
		defer unpin()
	}
	destination, err := filetree.OpenDestination(directory)
	if err != nil {
		return ExportResult{}, err
	}
	if err := destination.RetainDisplaced(filepath.Join(repo.GetStoreDirectory(w.Directory), "displaced")); err != nil && !isUnwritable(err) {
		e.result.Warnings = append(e.result.Warnings, fmt.Sprintf("the files that an earlier export has replaced were not checked: %v", err))
	}
	err = errors.Join(e.writeAndRecord(ctx, destination), destination.Close())
	if paths := destination.ListPreserved(); len(paths) > 0 {
		err = errors.Join(err, fmt.Errorf("a program wrote to files while an export replaced or deleted them; "+
			"what it wrote is now in %q, so compare each with the file whose name it ends in", paths))
	}
	if err == nil && e.result.SkippedCount > 0 {
		err = fmt.Errorf("%d of %d keys were skipped under %s",
			e.result.SkippedCount, e.result.SkippedCount+e.result.KeyCount, directory)
		if e.hasUnwritableKey {
			err = fmt.Errorf("%w; a .jsonl file can hold every key", err)
		}
		if e.unreadableErr != nil {
			err = fmt.Errorf("%w: %w", err, e.unreadableErr)
		}
	}
	return e.result, err
}

// writeAndRecord writes the files, and records their versions if the repository is writable.
func (e *exporter) writeAndRecord(ctx context.Context, destination *filetree.Destination) (err error) {
	worktree, directory := e.worktree, destination.GetPath()
	// The pin is for the trees of the record. It follows the first write to the directory, at which an unresponsive mount hangs.
	unpin, err := worktree.Store.PinObjects(ctx)
	if err != nil {
		return err
	}
	defer unpin()
	if _, e.hasKeys, err = pipeline.FindFirst(e.snapshot.ScanSelection(ctx, e.selection)); err != nil {
		return err
	}
	opened, recordErr := worktree.openBaseline(ctx, directory, e.strippedPrefix, e.snapshot.Root, baselineOptions{dropsCorrupt: e.options.Force})
	if isUnwritable(recordErr) { // the record could not be brought up to date, so no file has a known version
		opened = &directoryBaseline{record: baseline.NewRecord(e.snapshot.Root)}
	} else if recordErr != nil {
		return recordErr
	}
	opened.mapping.Directories = destination.GetDirectories()
	e.recorder = &exportRecorder{
		directoryBaseline: opened,
		pending:           tree.EmptyRoot,
		wasEmpty:          destination.WasEmpty(),
		unwritableErr:     recordErr,
		worktree:          e.worktree,
		snapshot:          e.snapshot,
		names:             filetree.NewNameMap(ctx, worktree.Objects, []Hash{e.snapshot.Root, opened.record.Files}, directory, e.strippedPrefix),
		corrections:       staging.NewSorter(repo.GetStoreDirectory(worktree.Directory)),
		foundVersions:     staging.NewSorter(repo.GetStoreDirectory(worktree.Directory)),
	}
	defer e.recorder.releaseLock()
	defer e.recorder.corrections.Close()
	defer e.recorder.foundVersions.Close()
	entries := e.snapshot.ScanSelection(ctx, e.selection)
	isAbsent := func(key string) bool {
		return filetree.IsAbsent(directory, e.recorder.names.GetPath(key[len(e.strippedPrefix):]))
	}
	if e.getReplaceable = e.recorder.getReplaceable; e.options.KeepUnrecorded {
		e.getReplaceable, e.recorder.followedBefore = e.recorder.getFollowedReplaceable, opened.record.Followed
		e.recorder.recordSelection = func() error { return e.recorder.recordFollowed(ctx, e.strippedPrefix, isAbsent) }
	}
	isDeletable := func(key string) bool { return e.isDeletable(key) && !e.isForeign(ctx, key) }
	if err := e.recorder.runRecording(func() error { return e.recorder.recordStart(ctx, entries, isDeletable) }); err != nil {
		return err
	}
	if err := e.writeDirectory(ctx, destination); err != nil {
		return err
	}
	err = e.recorder.runRecording(func() error { return e.recorder.recordEnd(ctx, isAbsent) })
	if e.recorder.unwritableErr != nil {
		e.result.Warnings = append(e.result.Warnings, fmt.Sprintf(
			"the exported versions are not recorded, so a later export or import treats these files as edited: %v", e.recorder.unwritableErr))
	}
	return err
}

func (e *exporter) writeDirectory(ctx context.Context, destination *filetree.Destination) error {
	// Deleting first lets a file replace a directory, and a name change only its case.
	if e.options.DeleteMissing {
		if err := e.deleteObsoleteFiles(ctx, destination); err != nil {
			return err
		}
	}
	entries, hasExportedUnder := e.snapshot.ScanSelection(ctx, e.selection), e.recorder.newExportedPrefixFilter()
	counts, err := destination.Write(ctx, e.newValueReader(), entries, filetree.WriteOptions{
		StrippedPrefix: e.strippedPrefix,
		GetReplaceable: e.getReplaceable,
		IsForced:       e.options.Force,
		Names:          e.recorder.names,
		IsPrivate:      e.isPrivate(),
		StoreInfo:      e.storeInfo,
		ReportSkipped: func(key, reason string, isKept bool) {
			if e.addSkippedKey(key, reason); isKept {
				e.recorder.addKeptFile(ctx, key)
			} else {
				e.hasUnwritableKey = true
			}
		},
		ReportUnreadable: func(key string, err error) {
			e.addSkippedKey(key, err.Error())
			e.unreadableErr = cmp.Or(e.unreadableErr, err)
		},
		RecordPending: func(ctx context.Context, entries []tree.Entry) error {
			err := e.recorder.runRecording(func() error { return e.recorder.recordPending(ctx, pipeline.IterateSlice(entries)) })
			if err != nil || len(entries) == 0 {
				return err
			}
			return e.checkRecordIsWritable(ctx, destination)
		},
		GetFreeSpace:    e.options.GetFreeSpace,
		ReportUnchanged: e.recorder.addUnchangedFile,
		AddProgress:     ensureCallback(e.options.AddProgress),
		IsRemovable: func(ctx context.Context, keyPrefix string) bool {
			return e.options.DeleteMissing && (!e.options.KeepUnrecorded || hasExportedUnder(ctx, keyPrefix))
		},
	})
	e.result.KeyCount = counts.WrittenCount + counts.UnchangedCount
	e.result.UnchangedCount = counts.UnchangedCount
	return cmp.Or(err, e.recorder.names.Err())
}

// checkRecordIsWritable is called before files change. It fails if the directory has a record that cannot be updated, because the
// next import would take each changed file for an edit. An export that follows a branch needs its first record too.
func (e *exporter) checkRecordIsWritable(ctx context.Context, destination *filetree.Destination) error {
	if e.recorder.unwritableErr == nil {
		return nil
	} else if e.options.KeepUnrecorded {
		return fmt.Errorf("the versions of the files under %s cannot be recorded, so no later export would replace or delete them; "+
			"make the repository writable: %w", destination.GetPath(), e.recorder.unwritableErr)
	}
	worktree := e.worktree
	mapping, mappingErr := baseline.NewMapping(worktree.Directory, destination.GetPath(), e.strippedPrefix)
	index, indexErr := worktree.readBaselineIndex()
	hasRecord, err := index.HasRecord(ctx, mapping)
	if err := cmp.Or(mappingErr, indexErr, explainCorruptBaseline(err)); err != nil || !hasRecord {
		return err
	}
	return fmt.Errorf("the recorded versions of the files under %s cannot be updated, so an import would take the exported files "+
		"for edits; make the repository writable, or export to a new directory: %w", destination.GetPath(), e.recorder.unwritableErr)
}

func (e *exporter) addSkippedKey(key, reason string) {
	e.recorder.correctVersion(key, value.Ref{})
	e.skippedMutex.Lock()
	defer e.skippedMutex.Unlock()
	e.result.SkippedCount++
	if len(e.result.Skipped) < MaxSkippedKeys {
		e.result.Skipped = append(e.result.Skipped, SkippedKey{Key: key, Reason: reason})
	}
}

func (e *exporter) deleteObsoleteFiles(ctx context.Context, destination *filetree.Destination) (err error) {
	pathPrefixes := sliceutil.Map(e.selection.Prefixes, func(prefix string) string { return strings.TrimPrefix(prefix, e.strippedPrefix) })
	selectObsolete := func(ctx context.Context, paths []string) ([]string, error) {
		obsolete, err := e.selectObsoletePaths(ctx, paths)
		if len(obsolete) > 0 && !e.hasKeys {
			return nil, failure.Errorf(failure.ErrInvalid, "no key %s is selected; refusing to delete every file, such as %q",
				e.snapshot.Name, obsolete[0])
		}
		if len(obsolete) > 0 && err == nil {
			err = e.checkRecordIsWritable(ctx, destination)
		}
		return obsolete, err
	}
	e.result.DeletedCount, err = destination.DeleteObsolete(ctx, pathPrefixes, filetree.DeleteOptions{
		SelectObsolete: selectObsolete,
		GetDeletable: func(ctx context.Context, path string) (value.Ref, error) {
			return e.getReplaceable(ctx, e.getKey(path))
		},
		IsForced: e.options.Force && !e.options.KeepUnrecorded,
		ReportResult: func(path, reason string) {
			if reason == "" {
				e.recorder.correctVersion(e.getKey(path), baseline.Absent)
			} else {
				e.addSkippedKey(e.getKey(path), reason)
			}
		},
	})
	return err
}

// isDeletable reports whether the export deletes the file of key if key does not exist.
func (e *exporter) isDeletable(key string) bool {
	return e.options.DeleteMissing && e.hasKeys && e.isSelected(key)
}

// isForeign reports whether KeepUnrecorded makes the export ignore the file of key.
func (e *exporter) isForeign(ctx context.Context, key string) bool {
	return e.options.KeepUnrecorded && !e.recorder.isFollowed(ctx, key)
}

func (e *exporter) isSelected(key string) bool {
	hasPrefix := func(prefix string) bool { return strings.HasPrefix(key, prefix) }
	return slices.ContainsFunc(e.selection.Prefixes, hasPrefix) && e.selection.MatchesPatterns(key)
}

// getKey returns the key that an import gives the file at path.
func (e *exporter) getKey(path string) string {
	return e.strippedPrefix + e.recorder.names.GetKey(path)
}

// selectObsoletePaths returns those of paths whose keys are valid and selected, but do not exist.
func (e *exporter) selectObsoletePaths(ctx context.Context, paths []string) ([]string, error) {
	var keys, candidates []string
	for _, path := range paths {
		if key := e.getKey(path); tree.ValidateKey([]byte(key)) == nil && e.isSelected(key) {
			keys, candidates = append(keys, key), append(candidates, path)
		}
	}
	refs, err := tree.GetMany(ctx, e.worktree.Objects, e.snapshot.Root, keys)
	recorded, recordedErr := tree.GetMany(ctx, e.worktree.Store, e.recorder.record.Files, keys)
	if err := cmp.Or(err, explainCorruptBaseline(recordedErr), e.recorder.names.Err()); err != nil {
		return nil, err
	}
	return slices.DeleteFunc(candidates, func(path string) bool {
		key := e.getKey(path)
		return !refs[key].IsZero() || (e.options.KeepUnrecorded && (recorded[key].IsZero() || recorded[key] == baseline.Absent)) || e.isForeign(ctx, key)
	}), nil
}
