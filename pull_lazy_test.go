package bkv_test

import (
	"os"
	"testing"

	"github.com/cuvela/bkv"
	. "github.com/cuvela/bkv/internal/remotetest"
)

// A push that is killed after its entry leaves no note. The lookups of an open lazy clone then need the head that the pull has seen.
func TestLazyCloneReadsAPulledPushWithoutANote(t *testing.T) {
	servers := StartLocal(t, 1)
	writer := servers.CloneFrom()
	CommitKey(t, writer, "first", "one")
	ExpectPush(t, writer, bkv.PushSaved, nil)
	reader := servers.CloneLazily()

	MustReturn(writer.Maintain(t.Context(), "")) // Lookups use the feeds only behind an index.
	ExpectValue(t, reader, "HEAD", "first", "one")

	sizes := map[string]int64{}
	for _, feedPath := range servers.GlobFiles(0, "store-*/feeds/?-*") {
		sizes[feedPath] = MustReturn(os.Stat(feedPath)).Size()
	}
	CommitKey(t, writer, "second", "two")
	ExpectPush(t, writer, bkv.PushSaved, nil)
	for feedPath, size := range sizes {
		MustSucceed(os.Truncate(feedPath, size))
	}
	MustReturn(reader.Pull(t.Context(), bkv.PullOptions{}))
	ExpectValue(t, reader, "HEAD", "second", "two")
}
