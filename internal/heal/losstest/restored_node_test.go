package losstest

import (
	"fmt"
	"testing"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/backend"
	"github.com/cuvela/bkv/internal/object"
	. "github.com/cuvela/bkv/internal/remotetest"
)

// The push of a discarded head brings the lost root node of its parent, which hides values that the reader has freed.
// The fetch skips their parts, since the reader has that parent, and the sampled values of each part.
func TestFullCloneDownloadsTheValuesBehindANodeThatAPushHasRestored(t *testing.T) {
	ctx, servers := t.Context(), startRemote(t, 2)
	AdjustEnvironment(&servers.Options.Remote, func(environment *backend.Environment) { environment.Sizes.Part = 20_000 })
	author := servers.CloneFrom()
	commitValues := func(version string, stride int) bkv.Hash {
		for index := 0; index < 100; index += stride {
			MustSucceed(author.PutBytes(ctx, GetTestKey("run", index), []byte(getVersion(fmt.Sprint(version, index)))))
		}
		commit := MustReturn(author.Commit(ctx, version))
		ExpectPush(t, author, bkv.PushSaved, nil)
		return commit
	}
	pushVersions(t, author, "first")
	incomplete := commitValues("incomplete", 1)
	MustSucceed(SwitchTo(ctx, author, "side", incomplete.String()))
	discarded := commitValues("side", 25)
	MustReturn(author.Switch(ctx, "main"))
	commitValues("later", 25)
	for _, commit := range []bkv.Hash{incomplete, discarded} {
		corruptObject(servers, MustReturn(object.ReadCommit(ctx, GetStore(author), commit)).Tree, 0, 1)
	}
	acceptLoss(servers)
	reader := servers.CloneFrom()
	MustReturn(reader.Fetch(ctx, bkv.FetchOptions{}))
	MustReturn(reader.CollectGarbage(ctx, bkv.GCOptions{}))
	reader = reopenClone(servers, reader)

	MustReturn(reopenClone(servers, author).Fetch(ctx, bkv.FetchOptions{}))
	MustReturn(reader.Fetch(ctx, bkv.FetchOptions{}))
	if head := MustReturn(reader.Resolve(ctx, "origin/side")); head != discarded {
		t.Fatalf("origin/side is at %s, expected the discarded head %s", head, discarded)
	}
	if result, err := reader.Verify(ctx); err != nil {
		t.Errorf("Verify = %v, with the problems %v", err, result.Problems)
	}
}
