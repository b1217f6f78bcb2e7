package worktree_test

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	. "github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/worktree"
)

func BenchmarkIdleScan(b *testing.B) {
	const fileCount, filesPerDirectory = 100_000, 250
	repository, directory := mustInit(b), b.TempDir()
	for index := range fileCount {
		path := filepath.Join(directory, fmt.Sprint("day", index/filesPerDirectory), fmt.Sprint("run", index, ".csv"))
		mustSucceed(os.MkdirAll(filepath.Dir(path), 0o777))
		mustSucceed(os.WriteFile(path, []byte(path), 0o666))
	}
	time.Sleep(3 * time.Second) // the times of a younger file are not reliable
	options := ImportOptions{UseStatCache: true, CommitMessage: "scan"}
	mustReturn(repository.ImportDirectory(b.Context(), directory, options))
	options.AddProgress = func(int64) { b.Error("the scan has read a file") }
	for b.Loop() {
		if result := mustReturn(repository.ImportDirectory(b.Context(), directory, options)); result.KeyCount != fileCount {
			b.Fatalf("the scan found %d files, expected %d", result.KeyCount, fileCount)
		}
	}
}

// BenchmarkAppendToManySegments has a month of segments at the default interval.
func BenchmarkAppendToManySegments(b *testing.B) {
	const segmentCount = 86_400
	repository, directory := mustInit(b), b.TempDir()
	var content []byte
	appendLine := func() []byte {
		line := fmt.Appendf(nil, "%599d\n", len(content))
		content = append(content, line...)
		return line
	}
	mustSucceed(getWorktree(repository).Update(b.Context(), func(batch *worktree.Batch) (err error) {
		for index := 0; index < segmentCount && err == nil; index++ {
			offset := int64(len(content))
			err = stageSegment(repository, batch, offset, string(appendLine()))
		}
		return err
	}))
	mustReturn(repository.Commit(b.Context(), "segments"))
	for b.Loop() {
		b.StopTimer()
		appendLine()
		mustSucceed(os.WriteFile(filepath.Join(directory, "run.log"), content, 0o666))
		b.StartTimer()
		mustReturn(repository.ImportDirectory(b.Context(), directory, ImportOptions{AppendOnly: []string{"*.log"}, CommitMessage: "append"}))
	}
	startTime := time.Now()
	if !bytes.Equal(mustReturn(repository.Get(b.Context(), "HEAD", "run.log")), content) {
		b.Error("the joined segments differ from the file")
	}
	b.ReportMetric(time.Since(startTime).Seconds(), "s/get")
}
