package merging

import (
	"context"
	"encoding/json"
	"fmt"
	"iter"
	"path/filepath"

	"github.com/cuvela/bkv/internal/bench"
)

type bkvSystem struct {
	environment *bench.Environment
	history
}

func (b bkvSystem) getClient(directory string) *bench.Client {
	return b.environment.NewClient(filepath.Base(directory))
}

func (b bkvSystem) buildHistory(ctx context.Context, directory string) (string, error) {
	client := b.getClient(directory)
	if err := client.Init(ctx); err != nil {
		return "", err
	}
	if _, err := client.Import(ctx, b.generateBase()); err != nil {
		return "", err
	}
	base, err := runForCommit(ctx, client, "commit", "-m", "base")
	if err != nil {
		return "", err
	}
	for _, branch := range []string{theirBranch, ourBranch} {
		if _, err := client.Run(ctx, "switch", "-c", branch, mainBranch); err != nil {
			return "", err
		}
		if _, err := client.Import(ctx, commitEach(b.generateEdits(branch))); err != nil {
			return "", err
		}
	}
	return base, nil
}

func commitEach(edits iter.Seq[bench.Record]) iter.Seq[bench.Record] {
	return func(yield func(bench.Record) bool) {
		for edit := range edits {
			if !yield(edit) || !yield(bench.Record{Commit: edit.Key}) {
				return
			}
		}
	}
}

func runForCommit(ctx context.Context, client *bench.Client, args ...string) (string, error) {
	result, err := client.Run(ctx, append([]string{"--json"}, args...)...)
	if err != nil {
		return "", err
	}
	var report bench.Report
	err = json.Unmarshal(result.Stdout, &report)
	return report.Commit, err
}

func (b bkvSystem) findMergeBases(ctx context.Context, directory string) (bench.Result, error) {
	return b.getClient(directory).Run(ctx, "merge-base", ourBranch, theirBranch)
}

func (b bkvSystem) mergeBranches(ctx context.Context, directory string) (string, error) {
	return runForCommit(ctx, b.getClient(directory), "merge", theirBranch)
}

func (b bkvSystem) checkContents(ctx context.Context, directory, commit string) error {
	edits, keyCount, expectedCount := b.mapEdits(), 0, max(b.KeyCount, 2*b.CommitCount)
	err := b.getClient(directory).Export(ctx, func(record bench.Record) error {
		expected, isEdited := edits[record.Key]
		if delete(edits, record.Key); !isEdited {
			expected = b.getBaseValue(record.Key)
		}
		if keyCount++; record.Value != expected {
			return fmt.Errorf("key %q has the value %q, expected %q", record.Key, record.Value, expected)
		}
		return nil
	}, "--at", commit)
	if err == nil && (len(edits) > 0 || keyCount != expectedCount) {
		err = fmt.Errorf("the merge has %d keys, expected %d, and lacks %d edits", keyCount, expectedCount, len(edits))
	}
	return err
}
