package bkv

import (
	"context"
	"io"

	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/filetree"
	"github.com/cuvela/bkv/internal/jsonl"
	"github.com/cuvela/bkv/internal/staging"
	"github.com/cuvela/bkv/internal/tree"
)

// ImportOptions configures an import.
type ImportOptions struct {
	// Prefix is added to each key.
	Prefix string
	// DeleteMissing also stages the deletion of each key that starts with Prefix and is not in the input.
	DeleteMissing bool
	// ReportSkipped, if not nil, receives the relative path of each file that is not imported because
	// it is a symbolic link, device, pipe or socket.
	ReportSkipped func(path string)
	// AddProgress, if not nil, receives the number of input bytes read since its last call. It is called concurrently.
	AddProgress func(byteCount int64)
}

// ImportResult describes a completed import.
type ImportResult struct {
	// KeyCount is the number of files, or of lines with a key, whether or not they changed anything.
	KeyCount int64 `json:"key_count"`
	// SkippedCount is the number of calls that ImportOptions.ReportSkipped gets.
	SkippedCount int64 `json:"skipped_count"`
	// CommitCount is the number of commit lines, and Commit the commit of the last one.
	CommitCount int64 `json:"commit_count"`
	Commit      Hash  `json:"commit,omitzero"`
}

// ImportDirectory stages each regular file under directory, with its relative path as the key.
// Files that equal the current values stage nothing. After an error, nothing is staged.
func (r *Repository) ImportDirectory(ctx context.Context, directory string, options ImportOptions) (ImportResult, error) {
	return r.runImport(ctx, options, func(batch *Batch, result *ImportResult) error {
		readOptions := filetree.ReadOptions{Prefix: options.Prefix, AddProgress: ensureCallback(options.AddProgress), ReportSkipped: func(path string) {
			result.SkippedCount++
			ensureCallback(options.ReportSkipped)(path)
		}}
		for entry, err := range filetree.Read(ctx, directory, r.objects, readOptions) {
			if err == nil {
				err = batch.addEdit(entry)
			}
			if err != nil {
				return err
			}
			result.KeyCount++
		}
		return nil
	})
}

// ImportJSONLines stages the records of input, which has one of these on each line:
//
//	{"key": KEY, "value": TEXT}
//	{"key": KEY, "value_base64": BASE64}
//	{"key": KEY, "delete": true}
//	{"commit": MESSAGE}
//
// Keys may come in any order, and the last record of a key wins. A commit line commits what is
// staged so far. A bad line is ErrInvalid, and after any error nothing is staged or committed.
func (r *Repository) ImportJSONLines(ctx context.Context, input io.Reader, options ImportOptions) (ImportResult, error) {
	if options.AddProgress != nil {
		input = io.TeeReader(input, progressWriter(options.AddProgress))
	}
	return r.runImport(ctx, options, func(batch *Batch, result *ImportResult) error {
		for record, err := range jsonl.Read(ctx, input, r.objects, options.Prefix) {
			switch {
			case err != nil:
			case record.Key != nil:
				result.KeyCount++
				err = batch.addEdit(record.Entry)
			case options.DeleteMissing:
				err = failure.Errorf(ErrInvalid, `missing keys cannot be deleted when the input has "commit" lines; use "delete" lines instead`)
			default:
				result.CommitCount++
				result.Commit, err = batch.Commit(ctx, record.Message)
			}
			if err != nil {
				return err
			}
		}
		return nil
	})
}

func (r *Repository) runImport(ctx context.Context, options ImportOptions, readInput func(*Batch, *ImportResult) error) (ImportResult, error) {
	var result ImportResult
	err := r.Update(ctx, func(batch *Batch) error {
		if err := readInput(batch, &result); err != nil || !options.DeleteMissing {
			return err
		}
		if err := batch.lockHead(ctx); err != nil {
			return err
		}
		existing := tree.Scan(ctx, r.objects, batch.after.stagedTree, []byte(options.Prefix))
		return batch.applyEdits(ctx, staging.AddDeletions(batch.sorter.Drain(), existing))
	})
	if err != nil {
		return ImportResult{}, err
	}
	return result, nil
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
