package bkv

import (
	"context"
	"fmt"
	"io"

	"github.com/cuvela/bkv/internal/filetree"
	"github.com/cuvela/bkv/internal/jsonl"
	"github.com/cuvela/bkv/internal/tree"
)

// MaxSkippedKeys is the number of keys that ExportResult.Skipped lists at most.
const MaxSkippedKeys = 1000

// ExportOptions configures an export.
type ExportOptions struct {
	// Prefix selects the keys that start with it. They are exported whole.
	Prefix string
	// AddProgress, if not nil, receives the number of value bytes written since its last call. It is called concurrently.
	AddProgress func(byteCount int64)
}

// ExportResult describes an export.
type ExportResult struct {
	// KeyCount is the number of keys that were written.
	KeyCount int64 `json:"key_count"`
	// SkippedCount is the number of keys that cannot be files. Skipped lists the first MaxSkippedKeys of them.
	SkippedCount int64        `json:"skipped_count"`
	Skipped      []SkippedKey `json:"skipped,omitempty"`
}

// SkippedKey is a key that cannot be a file.
type SkippedKey struct {
	Key    string `json:"key"`
	Reason string `json:"reason"`
}

// ExportDirectory writes each value to the file under directory whose relative path is its key. It
// replaces existing files, leaves other files alone, and never writes outside directory. If some keys
// cannot be files, such as "../x", or "a/b" beside "a", it writes the others and returns an error
// with a result that lists them.
func (s *Snapshot) ExportDirectory(ctx context.Context, directory string, options ExportOptions) (result ExportResult, err error) {
	writeOptions := filetree.WriteOptions{AddProgress: ensureCallback(options.AddProgress), ReportSkipped: func(key, reason string) {
		if result.SkippedCount++; len(result.Skipped) < MaxSkippedKeys {
			result.Skipped = append(result.Skipped, SkippedKey{Key: key, Reason: reason})
		}
	}}
	keyCount, err := filetree.Write(ctx, directory, s.repository.objects, s.scanEntries(ctx, options.Prefix), writeOptions)
	if result.KeyCount = keyCount; err == nil && result.SkippedCount > 0 {
		err = fmt.Errorf("%d of %d keys cannot be files under %s; export to a .jsonl file to get every key", result.SkippedCount, result.SkippedCount+keyCount, directory)
	}
	return result, err
}

// ExportJSONLines writes one line for each key, in byte order, in the format that ImportJSONLines
// reads. A value is written as text if it is valid UTF-8 of at most 16 MiB, otherwise as base64.
func (s *Snapshot) ExportJSONLines(ctx context.Context, output io.Writer, options ExportOptions) (ExportResult, error) {
	keyCount, err := jsonl.Write(ctx, output, s.repository.objects, s.scanEntries(ctx, options.Prefix), ensureCallback(options.AddProgress))
	return ExportResult{KeyCount: keyCount}, err
}

// ExportJSONLine writes the line that ExportJSONLines writes for key. If key does not exist, it returns ErrNotFound.
func (s *Snapshot) ExportJSONLine(ctx context.Context, output io.Writer, key string) error {
	ref, err := s.findValue(ctx, key)
	if err != nil {
		return err
	}
	entries := func(yield func(tree.Entry, error) bool) { yield(tree.Entry{Key: []byte(key), Value: ref}, nil) }
	_, err = jsonl.Write(ctx, output, s.repository.objects, entries, func(int64) {})
	return err
}
