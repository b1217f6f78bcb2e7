package lazy_test

import (
	"slices"
	"testing"

	"github.com/cuvela/bkv"
	. "github.com/cuvela/bkv/internal/remotetest"
)

func TestShortLogDownloadsLittleOfTheDeferredHistory(t *testing.T) {
	t.Parallel()
	servers := StartMetered(t)
	author := servers.CloneFrom()
	for range 20 {
		PushLongHistory(t, author)
	}
	listCommits := func(repository *bkv.Repository, count, expectedCount int) (hashes []bkv.Hash) {
		for commit, err := range repository.LogFiltered(t.Context(), bkv.LogFilter{ExpectedCount: expectedCount}, "HEAD") {
			if hashes = append(hashes, MustReturn(commit, err).Hash); len(hashes) == count {
				break
			}
		}
		return hashes
	}
	measureLog := func(count, expectedCount int) int64 {
		lazy := servers.OpenClone(true)
		_, byteCount := servers.CountReads(func() {
			if !slices.Equal(listCommits(lazy, count, expectedCount), listCommits(author, count, 0)) {
				t.Errorf("the first %d commits differ from the author's, with ExpectedCount %d", count, expectedCount)
			}
		})
		return byteCount
	}
	wholeSize := measureLog(10, 0)
	if size := measureLog(10, 10); size > wholeSize/2 {
		t.Errorf("a log of 10 commits has read %d bytes, and the whole history has %d", size, wholeSize)
	}
	measureLog(100, 100)
	measureLog(1200, 10)
}
