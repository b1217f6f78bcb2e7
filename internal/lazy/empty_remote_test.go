package lazy_test

import (
	"errors"
	"os"
	"testing"

	"github.com/cuvela/bkv"
	. "github.com/cuvela/bkv/internal/remotetest"
)

func TestEmptySecondRemoteDoesNotTurnALossIntoBadInput(t *testing.T) {
	servers, ctx := StartLocal(t, 2), t.Context()
	author := servers.CloneFrom()
	SaveNewCommit(t, author, "base")
	lazy := servers.CloneLazily()
	MustSucceed(lazy.AddRemote(ctx, "first", servers.URLs[0]))
	servers.Servers[1].IsDown.Store(true)
	PushPartially(t, author, "unsaved")
	servers.Servers[1].IsDown.Store(false)
	MustReturn(lazy.Fetch(ctx, bkv.FetchOptions{}))
	MustSucceed(os.RemoveAll(servers.Roots[0]))
	MustSucceed(os.Mkdir(servers.Roots[0], 0o777))

	if _, err := lazy.Merge(ctx, []string{"origin/main"}, bkv.MergeOptions{}); !errors.Is(err, bkv.ErrCorrupt) || errors.Is(err, bkv.ErrInvalid) {
		t.Errorf("the merge of a lost commit returned %v, expected only %v", err, bkv.ErrCorrupt)
	}
}
