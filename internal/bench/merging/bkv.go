package merging

import (
	"context"
	"encoding/json"
	"fmt"
	"iter"
	"path/filepath"
	"slices"

	"github.com/cuvela/bkv/internal/bench"
)

type bkvSystem struct {
	environment *bench.Environment
	*history
}

func (b bkvSystem) getClient(directory string) *bench.Client {
	return b.environment.NewClient(filepath.Base(directory))
}

func (b bkvSystem) buildHistory(ctx context.Context, directory string) (commits []string, err error) {
	client := b.getClient(directory)
	if err := client.Init(ctx); err != nil {
		return nil, err
	}
	if _, err := client.Import(ctx, b.generateBase()); err != nil {
		return nil, err
	}
	base, err := runForCommit(ctx, client, "commit", "-m", "base")
	for index := 1; err == nil && index < len(b.branches); index++ {
		_, err = client.Run(ctx, "branch", b.branches[index])
	}
	commits = []string{base}
	for index := 1; err == nil && index < len(b.operations); index++ {
		var commit string
		commit, err = b.replayOperation(ctx, client, index, commits)
		commits = append(commits, commit)
	}
	if err == nil {
		_, err = client.Run(ctx, "switch", b.branches[b.ours])
	}
	return commits, err
}

func (b bkvSystem) replayOperation(ctx context.Context, client *bench.Client, index int, commits []string) (string, error) {
	current := b.operations[index]
	if current.branch != b.operations[index-1].branch {
		if _, err := client.Run(ctx, "switch", current.branch); err != nil {
			return "", err
		}
	}
	if current.merged == nil {
		if _, err := client.Import(ctx, commitEach(current.edits)); err != nil {
			return "", err
		}
		return client.ResolveRevision(ctx, current.branch)
	}
	args := []string{"merge"}
	for _, merged := range current.merged {
		args = append(args, commits[merged])
	}
	return runForCommit(ctx, client, args...)
}

func commitEach(edits []bench.Record) iter.Seq[bench.Record] {
	return func(yield func(bench.Record) bool) {
		for _, edit := range edits {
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

func (b bkvSystem) findMergeBases(ctx context.Context, directory, left, right string) (bench.Result, error) {
	return b.getClient(directory).Run(ctx, "merge-base", left, right)
}

func (b bkvSystem) mergeBranches(ctx context.Context, directory, _ string, theirs []string) (string, error) {
	return runForCommit(ctx, b.getClient(directory), slices.Concat([]string{"merge"}, theirs)...)
}

func (b bkvSystem) checkContents(ctx context.Context, directory, commit string) error {
	edits, keyCount, expectedCount := b.mapEdits(), 0, b.KeyCount+b.addedKeyCount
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
