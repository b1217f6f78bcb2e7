package worktree

import (
	"context"
	"io"

	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/filetree"
	"github.com/cuvela/bkv/internal/jsonl"
	"github.com/cuvela/bkv/internal/pipeline"
	"github.com/cuvela/bkv/internal/repo"
	"github.com/cuvela/bkv/internal/tree"
)

// ExportJSONLines implements the method of package bkv that has the same name.
func (w *Worktree) ExportJSONLines(ctx context.Context, s *repo.Snapshot, output io.Writer, options ExportOptions) (ExportResult, error) {
	e, err := w.newJSONLinesExporter(ctx, s, options)
	if err != nil {
		return ExportResult{}, err
	}
	err = e.writeJSONLines(ctx, output)
	return e.result, err
}

// ExportJSONLinesFile implements the method of package bkv that has the same name.
func (w *Worktree) ExportJSONLinesFile(ctx context.Context, s *repo.Snapshot, path string, options ExportOptions) (ExportResult, error) {
	e, err := w.newJSONLinesExporter(ctx, s, options)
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

func (w *Worktree) newJSONLinesExporter(ctx context.Context, s *repo.Snapshot, options ExportOptions) (*exporter, error) {
	if options.DeleteMissing {
		return nil, failure.Errorf(failure.ErrInvalid, "deleting files applies to a directory, not to JSON Lines")
	}
	e, err := w.newExporter(s, options)
	if err != nil || e.strippedPrefix == "" {
		return e, err
	}
	_, found, err := tree.Get(ctx, w.Objects, s.Root, []byte(e.strippedPrefix))
	if found {
		return nil, failure.Errorf(failure.ErrInvalid, "key %q would be empty without its prefix", e.strippedPrefix)
	}
	return e, err
}

func (e *exporter) writeJSONLines(ctx context.Context, output io.Writer) (err error) {
	reader := e.snapshot.NewValueReader()
	entries := pipeline.Convert(reader.ResolveEach(ctx, e.snapshot.ScanSelection(ctx, e.selection)), func(entry tree.Entry) tree.Entry {
		return tree.Entry{Key: entry.Key[len(e.strippedPrefix):], Value: entry.Value}
	})
	addProgress := ensureCallback(e.options.AddProgress)
	e.result.KeyCount, err = jsonl.Write(ctx, output, reader, entries, addProgress)
	return err
}
