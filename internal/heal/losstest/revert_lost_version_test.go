package losstest

import (
	"errors"
	"fmt"
	"testing"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/object"
	. "github.com/cuvela/bkv/internal/remotetest"
)

// The lab edits a key on two branches, and a superseded version by another author is lost. Only an equal edit needs that version.
func TestRevertOfConcurrentChangesBesideALostVersion(t *testing.T) {
	t.Parallel()
	for sideContent, expectedErr := range map[int]error{0: nil, 9: bkv.ErrConflict} {
		ctx, servers := t.Context(), NewLocal(t, 1)
		servers.Options.Author = "analyst"
		analyst := servers.CloneFrom()
		CommitKey(t, analyst, bkv.RulesKey, "rule = [{pattern = 'k', merge = 'json'}]")
		CommitKey(t, analyst, "k", `{"a": 0, "b": 0, "c": 0}`)
		ExpectPush(t, analyst, bkv.PushSaved, nil)
		servers.Options.Author = "lab"
		lab := servers.CloneFrom()
		MustReturn(lab.SwitchToNewBranch(ctx, "side", "main"))
		CommitKey(t, lab, "k", fmt.Sprintf(`{"a": %d, "b": 5, "c": 0}`, sideContent))
		MustReturn(lab.Switch(ctx, "main"))
		CommitKey(t, lab, "k", `{"a": 9, "b": 0, "c": 0}`)
		MustReturn(lab.Merge(ctx, []string{"side"}, bkv.MergeOptions{}))
		ExpectPush(t, lab, bkv.PushSaved, nil)
		servers.Options.Author = "analyst"
		analyst = servers.CloneFrom()
		const lostVersion = `{"a": 9, "b": 5, "c": 1}`
		CommitKey(t, analyst, "k", lostVersion)
		CommitKey(t, analyst, "k", `{"a": 9, "b": 5, "c": 2}`)
		ExpectPush(t, analyst, bkv.PushSaved, nil)
		corruptObject(servers, object.ComputeHash(object.KindBlob, []byte(lostVersion)), 0)
		acceptLoss(servers)
		if _, err := servers.CloneFrom().RevertSelection(ctx, bkv.CommitSelection{Author: "lab"}, bkv.PickOptions{}); !errors.Is(err, expectedErr) {
			t.Errorf("with the content %d on the side branch, the revert returned %v, expected %v", sideContent, err, expectedErr)
		}
	}
}
