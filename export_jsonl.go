package bkv

import (
	"context"
	"io"

	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/filetree"
	"github.com/cuvela/bkv/internal/jsonl"
	"github.com/cuvela/bkv/internal/pipeline"
	"github.com/cuvela/bkv/internal/tree"
)

// ExportJSONLines writes one line for each key, in byte order, in the format that ImportJSONLines
// reads. A value is written as text if it is valid UTF-8 of at most 16 MiB, otherwise as base64.
func (s *Snapshot) ExportJSONLines(ctx context.Context, output io.Writer, options ExportOptions) (ExportResult, error) {
	e, err := s.newJSONLinesExporter(ctx, options)
	if err != nil {
		return ExportResult{}, err
	}
	err = e.writeJSONLines(ctx, output)
	return e.result, err
}

// ExportJSONLinesFile is ExportJSONLines to the file at path, which it writes as ExportDirectory
// writes a file.
func (s *Snapshot) ExportJSONLinesFile(ctx context.Context, path string, options ExportOptions) (ExportResult, error) {
	e, err := s.newJSONLinesExporter(ctx, options)
	if err != nil {
		return ExportResult{}, err
	}
	writeOptions := filetree.WriteOptions{IsForced: options.Force, IsPrivate: e.isPrivate(), StoreInfo: e.storeInfo}
	err = filetree.WriteFile(ctx, path, writeOptions, func(output io.Writer) error { return e.writeJSONLines(ctx, output) })
	if err != nil {
		return ExportResult{}, err
	}
	return e.result, nil
}

func (s *Snapshot) newJSONLinesExporter(ctx context.Context, options ExportOptions) (*exporter, error) {
	if options.DeleteMissing {
		return nil, failure.Errorf(ErrInvalid, "deleting files applies to a directory, not to JSON Lines")
	}
	e, err := s.newExporter(options)
	if err != nil || e.strippedPrefix == "" {
		return e, err
	}
	_, found, err := tree.Get(ctx, s.repository.objects, s.root, []byte(e.strippedPrefix))
	if found {
		return nil, failure.Errorf(ErrInvalid, "key %q would be empty without its prefix", e.strippedPrefix)
	}
	return e, err
}

func (e *exporter) writeJSONLines(ctx context.Context, output io.Writer) (err error) {
	entries := pipeline.Convert(e.snapshot.scanSelection(ctx, e.selection), func(entry tree.Entry) tree.Entry {
		return tree.Entry{Key: entry.Key[len(e.strippedPrefix):], Value: entry.Value}
	})
	addProgress := ensureCallback(e.options.AddProgress)
	e.result.KeyCount, err = jsonl.Write(ctx, output, e.snapshot.repository.objects, entries, addProgress)
	return err
}

// ExportJSONLine writes the line that ExportJSONLines writes for key. If key does not exist, it returns ErrKeyNotFound.
func (s *Snapshot) ExportJSONLine(ctx context.Context, output io.Writer, key string) error {
	ref, err := s.findValue(ctx, key)
	if err != nil {
		return err
	}
	return s.writeEntries(ctx, output, []tree.Entry{{Key: []byte(key), Value: ref}})
}

// ExportKeys writes one line for each of keys, in their order, and returns those that do not exist. The
// line is that of ExportJSONLines, or {"key":KEY,"error":"not found"}. A lazy clone downloads the nodes
// and values of all keys in batches.
func (s *Snapshot) ExportKeys(ctx context.Context, output io.Writer, keys []string) (missingKeys []string, err error) {
	entries := make([]tree.Entry, len(keys))
	for index, key := range keys {
		entries[index].Key = []byte(key)
		if err := tree.ValidateKey(entries[index].Key); err != nil {
			return nil, err
		}
	}
	refs, err := tree.GetMany(ctx, s.repository.objects, s.root, keys)
	if err != nil {
		return nil, err
	}
	for index, key := range keys {
		entries[index].Value = refs[key]
		if entries[index].Value.IsZero() {
			missingKeys = append(missingKeys, key)
		}
	}
	return missingKeys, s.writeEntries(ctx, output, entries)
}

func (s *Snapshot) writeEntries(ctx context.Context, output io.Writer, entries []tree.Entry) error {
	_, err := jsonl.Write(ctx, output, s.repository.objects, pipeline.IterateSlice(entries), func(int64) {})
	return err
}
