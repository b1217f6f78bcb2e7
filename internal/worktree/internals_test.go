package worktree

import (
	"context"
	"errors"
	"iter"
	"testing"

	"github.com/cuvela/bkv/internal/baseline"
	"github.com/cuvela/bkv/internal/repo"
	"github.com/cuvela/bkv/internal/staging"
	"github.com/cuvela/bkv/internal/tree"
	"github.com/cuvela/bkv/internal/value"
)

// BaselineMetadata and the declarations below give the tests of package worktree_test access to unexported state.
const BaselineMetadata = baselineMetadata

func (w *Worktree) WriteBaseline(ctx context.Context, edit func(*baseline.Index) error) error {
	return w.writeBaseline(ctx, edit)
}

// ExportRecorder runs the recording of an export step by step.
type ExportRecorder = exportRecorder

// OpenRecorder returns the recorder of an export of the staged state to directory.
func (w *Worktree) OpenRecorder(t *testing.T, directory string) (*ExportRecorder, error) {
	head, err := w.ReadHead(t.Context())
	if err != nil {
		return nil, err
	}
	x := &exportRecorder{
		worktree: w, snapshot: w.NewStagedSnapshot(head), pending: tree.EmptyRoot,
		corrections: staging.NewSorter(t.TempDir()), foundVersions: staging.NewSorter(t.TempDir()),
	}
	t.Cleanup(func() {
		x.releaseLock()
		if err := errors.Join(x.corrections.Close(), x.foundVersions.Close()); err != nil {
			t.Error(err)
		}
	})
	x.directoryBaseline, err = w.openBaseline(t.Context(), directory, "", x.snapshot.Root, baselineOptions{})
	return x, err
}

func (w *Worktree) ReadRecord(ctx context.Context, directory string) (baseline.Record, error) {
	opened, err := w.openBaseline(ctx, directory, "", Hash{}, baselineOptions{})
	if err != nil {
		return baseline.Record{}, err
	}
	return opened.record, nil
}

func (x *ExportRecorder) GetSnapshot() *repo.Snapshot   { return x.snapshot }
func (x *ExportRecorder) GetMapping() *baseline.Mapping { return &x.mapping }
func (x *ExportRecorder) GetRecord() *baseline.Record   { return &x.record }
func (x *ExportRecorder) ReleaseLock()                  { x.releaseLock() }
func (x *ExportRecorder) CorrectVersion(key string, version value.Ref) {
	x.correctVersion(key, version)
}

func (x *ExportRecorder) RecordPending(ctx context.Context, entries iter.Seq2[tree.Entry, error]) error {
	return errors.Join(x.recordStart(ctx, entries, func(string) bool { return false }), x.recordPending(ctx, entries))
}

func (x *ExportRecorder) RecordEnd(ctx context.Context, isAbsent func(key string) bool) error {
	return x.recordEnd(ctx, isAbsent)
}

func (x *ExportRecorder) WriteRecord(ctx context.Context, edit func(*baseline.Index) error) error {
	return x.writeRecord(ctx, edit)
}
