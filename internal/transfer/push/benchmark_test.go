package push_test

import (
	"fmt"
	"testing"

	"github.com/cuvela/bkv"
	. "github.com/cuvela/bkv/internal/remotetest"
)

// newBenchmarkClone returns a repository on disk.
func newBenchmarkClone(b *testing.B) *bkv.Repository {
	repository := MustReturn(bkv.Init(b.TempDir(), bkv.Options{Author: "lab@machine"}))
	b.Cleanup(func() { MustSucceed(repository.Close()) })
	return repository
}

func addPair(b *testing.B, repository *bkv.Repository, name string) {
	urls := []string{b.TempDir(), b.TempDir()}
	MustSucceed(bkv.InitRemote(b.Context(), urls, bkv.RemoteOptions{}))
	MustSucceed(repository.AddRemote(b.Context(), name, urls...))
}

func BenchmarkPushOfSavedTags(b *testing.B) {
	const tagCount, tagsPerCommit = 10_000, 10
	repository := newBenchmarkClone(b)
	addPair(b, repository, bkv.DefaultRemote)
	for index := range tagCount {
		if index%tagsPerCommit == 0 {
			MustSucceed(repository.PutBytes(b.Context(), "counter", fmt.Append(nil, index)))
			MustReturn(repository.Commit(b.Context(), "count"))
		}
		MustReturn(repository.CreateTag(b.Context(), fmt.Sprint("v", index), "HEAD"))
	}
	MustReturn(repository.Push(b.Context(), bkv.PushOptions{Tags: true}))
	for b.Loop() {
		MustReturn(repository.Push(b.Context(), bkv.PushOptions{Tags: true}))
	}
}

func BenchmarkPushOfManySmallValues(b *testing.B) {
	const valueCount = 500_000
	repository := newBenchmarkClone(b)
	MustSucceed(repository.Update(b.Context(), func(batch *bkv.Batch) error {
		for index := range valueCount {
			MustSucceed(batch.PutBytes(fmt.Sprintf("row/%08d", index), fmt.Appendf(nil, "%064d", index)))
		}
		return nil
	}))
	MustReturn(repository.Commit(b.Context(), "rows"))
	for index := 0; b.Loop(); index++ {
		addPair(b, repository, fmt.Sprint("remote", index))
		MustReturn(repository.Push(b.Context(), bkv.PushOptions{Remote: fmt.Sprint("remote", index)}))
	}
}
