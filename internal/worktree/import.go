package worktree

import (
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"strings"
	"time"

	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/filetree"
	"github.com/cuvela/bkv/internal/jsonl"
	"github.com/cuvela/bkv/internal/repo"
	"github.com/cuvela/bkv/internal/segment"
	"github.com/cuvela/bkv/internal/staging"
	"github.com/cuvela/bkv/internal/store"
	"github.com/cuvela/bkv/internal/tree"
)

// ImportOptions has the fields of bkv.ImportOptions, which documents them.
type ImportOptions struct {
	Prefix            string
	DeleteMissing     bool
	MaxDeleteCount    *int64
	Force             bool
	AddNew            bool
	Exclusive         bool
	Exclude           []string
	MinAge            time.Duration
	MaxSize           int64
	AppendOnly        []string
	SkipRecent        bool
	UseStatCache      bool
	CommitMessage     string
	PatternDirectory  string
	KeepReplacedLines bool
	AcceptRecreated   bool
	PrepareCommit     func(branch, message string) (string, error)
	ReserveSpace      func(path string, byteCount int64, changeTime time.Time) error
	AddStoredBytes    func(path string, byteCount int64)
	IsLostFileSent    func(path string) bool
	ReportSkipped     func(path string)
	AddProgress       func(byteCount int64)
}

func (o ImportOptions) validate() error {
	if o.MaxDeleteCount != nil && *o.MaxDeleteCount < 0 {
		return failure.Errorf(failure.ErrInvalid, "the maximum number of deletions, %d, is negative", *o.MaxDeleteCount)
	}
	if o.Prefix == "" {
		return nil
	}
	if err := tree.ValidateKey([]byte(o.Prefix)); err != nil {
		return fmt.Errorf("prefix: %w", err)
	}
	if o.DeleteMissing {
		return requireDirectoryPrefix(o.Prefix, "to delete missing keys")
	}
	return nil
}

// requireDirectoryPrefix refuses a prefix that ends inside a name, as "lab/1" does in "lab/17/a".
func requireDirectoryPrefix(prefix, purpose string) error {
	if prefix == "" || strings.HasSuffix(prefix, "/") {
		return nil
	}
	return failure.Errorf(failure.ErrInvalid, `the prefix must end in "/" %s, because %q also selects keys such as %q; use %q`,
		purpose, prefix, prefix+"7/a", prefix+"/")
}

// ImportDirectory implements the method of package bkv that has the same name.
func (w *Worktree) ImportDirectory(ctx context.Context, directory string,
	options ImportOptions) (ImportResult, error) {
	if options.MaxDeleteCount != nil && !options.DeleteMissing {
		return ImportResult{}, failure.Errorf(failure.ErrInvalid, "a maximum number of deletions has no effect without --delete")
	}
	if (options.UseStatCache || options.ReserveSpace != nil) && (options.DeleteMissing || options.Force) {
		return ImportResult{}, failure.Errorf(failure.ErrInvalid, "UseStatCache and ReserveSpace cannot be combined with DeleteMissing or Force")
	}
	result, err := w.runImport(ctx, options, func(i *importer) error { return i.readDirectory(ctx, directory, false) })
	if w.needsDownload(ctx, err) || (options.UseStatCache && w.mayBeAcceptedLoss(err)) { // the check of each file's nodes is slow, and rarely needed
		result, err = w.runImport(ctx, options, func(i *importer) error { return i.readDirectory(ctx, directory, true) })
	}
	if w.needsDownload(ctx, err) {
		err = failure.Errorf(failure.ErrUnreachable, "this lazy clone must first read part of its current commit from a server")
	}
	return result, err
}

// ImportJSONLines implements the method of package bkv that has the same name.
func (w *Worktree) ImportJSONLines(ctx context.Context, input io.Reader, options ImportOptions) (ImportResult, error) {
	if len(options.Exclude) > 0 || options.MinAge != 0 || options.MaxSize != 0 || options.Force || options.AddNew || options.Exclusive ||
		len(options.AppendOnly) > 0 || options.SkipRecent || options.UseStatCache || options.CommitMessage != "" || options.PatternDirectory != "" ||
		options.KeepReplacedLines || options.AcceptRecreated || options.PrepareCommit != nil || options.ReserveSpace != nil ||
		options.AddStoredBytes != nil || options.IsLostFileSent != nil {
		return ImportResult{}, failure.Errorf(failure.ErrInvalid,
			"options other than --prefix, --delete and --max-delete apply to a directory, not to JSON Lines")
	}
	if err := w.ProtectInput(input); err != nil {
		return ImportResult{}, err
	}
	if options.AddProgress != nil {
		input = io.TeeReader(input, progressWriter(options.AddProgress))
	}
	return w.runImport(ctx, options, func(i *importer) error { return i.readJSONLines(ctx, input) })
}

// idlePinTimeout is how long the import of a directory that delivers no entry and no byte delays a collection.
const idlePinTimeout = time.Minute

// importer is the state of one import.
type importer struct {
	options ImportOptions
	target  staging.Target
	batch   *Batch
	pin     *store.IdlePin
	result  ImportResult
	// skippedCounts is the number of skipped files for each cause.
	skippedCounts map[filetree.SkipCause]int64
	// hiddenCount is the number of imported files for which filetree.IsHidden is true.
	hiddenCount int64
	// keptCount is the number of keys without a file that were skipped instead of deleted.
	keptCount int64
}

func (w *Worktree) runImport(ctx context.Context, options ImportOptions,
	readInput func(*importer) error) (ImportResult, error) {
	if err := options.validate(); err != nil {
		return ImportResult{}, err
	}
	pin, err := w.Store.PinObjectsWhileActive(ctx, idlePinTimeout)
	if err != nil {
		return ImportResult{}, err
	}
	defer pin.Close()
	i := &importer{options: options, pin: pin, skippedCounts: map[filetree.SkipCause]int64{}}
	err = w.runBatch(ctx, func(batch *Batch) error {
		head, err := w.ReadHead(ctx) // its objects stay from now on
		if err != nil {
			return err
		}
		i.batch, i.target = batch, staging.Target{
			Objects:        w.Objects,
			Root:           head.StagedTree,
			IsLazy:         w.Objects.IsLazy(),
			Losses:         w.Graph.GetLosses(),
			HasLocalObject: w.Store.Has,
			WriteObject:    w.Store.WriteAndMeasure,
			StoreDirectory: repo.GetStoreDirectory(w.Directory),
		}
		return readInput(i)
	})
	if err != nil && errors.Is(pin.Renew(ctx), store.ErrPinExpired) { // a freed object is no corruption
		return ImportResult{}, store.ErrPinExpired
	} else if err != nil {
		return ImportResult{}, err
	}
	return i.result, i.checkComplete()
}

func (i *importer) readJSONLines(ctx context.Context, input io.Reader) error {
	if err := i.pin.Hold(ctx); err != nil { // the input cannot be read again
		return err
	}
	for record, err := range jsonl.Read(ctx, input, i.target, i.options.Prefix) {
		switch {
		case err != nil:
		case record.Key != nil:
			i.result.KeyCount++
			if err = segment.CheckUserKey(string(record.Key)); err == nil {
				err = i.batch.AddEdit(record.Entry)
			}
		case i.options.DeleteMissing:
			err = failure.Errorf(failure.ErrInvalid,
				`missing keys cannot be deleted when the input has "commit" lines; use "delete" lines instead`)
		default:
			i.result.CommitCount++
			i.result.Commit, err = i.batch.Commit(ctx, record.Message)
		}
		if err != nil {
			return err
		}
	}
	edits, err := i.listEdits(ctx, func(string) bool { return true })
	if err != nil {
		return err
	}
	return i.applyEdits(ctx, edits)
}

// listEdits takes the write lock, and returns the edits of the input in key order. With DeleteMissing, they
// delete each other key under the prefix for which isMissing returns true.
func (i *importer) listEdits(ctx context.Context, isMissing func(key string) bool) (iter.Seq2[tree.Entry, error], error) {
	if err := i.pin.Hold(ctx); err != nil {
		return nil, err
	} else if err := i.batch.LockHead(ctx); err != nil {
		return nil, err
	}
	edits := i.batch.sorter.Drain()
	if i.options.DeleteMissing {
		existing := segment.OmitSegments(tree.Scan(ctx, i.target.Objects, i.batch.after.StagedTree, []byte(i.options.Prefix)))
		edits = staging.AddDeletions(edits, existing, isMissing)
	}
	return edits, nil
}

// applyEdits stages edits, and counts the changes.
func (i *importer) applyEdits(ctx context.Context, edits iter.Seq2[tree.Entry, error]) error {
	if err := i.batch.applyValues(ctx, edits); err != nil {
		return err
	}
	i.result.AddedCount = i.batch.changeCounts.Added.Load()
	i.result.ModifiedCount = i.batch.changeCounts.Modified.Load()
	i.result.DeletedCount = i.batch.changeCounts.Deleted.Load()
	return i.checkDeletions()
}

func (i *importer) checkDeletions() error {
	deletedCount := i.result.DeletedCount
	if deletedCount+i.keptCount > 0 && i.result.KeyCount == i.hiddenCount {
		return failure.Errorf(failure.ErrInvalid, "the input is empty, as an unmounted disk is, or all of it is hidden or skipped; "+
			"refusing to delete %d of the keys under the prefix %q",
			deletedCount+i.keptCount, i.options.Prefix)
	}
	if limit := i.options.MaxDeleteCount; limit != nil && deletedCount > *limit {
		return failure.Errorf(failure.ErrInvalid, "the import would delete %d of the keys, and the maximum is %d",
			deletedCount, *limit)
	}
	return nil
}

// progressWriter reports the length of each write.
type progressWriter func(byteCount int64)

func (w progressWriter) Write(data []byte) (int, error) {
	w(int64(len(data)))
	return len(data), nil
}

// ensureCallback returns callback, or a function that does nothing if callback is nil.
func ensureCallback[T any](callback func(T)) func(T) {
	if callback == nil {
		return func(T) {}
	}
	return callback
}
