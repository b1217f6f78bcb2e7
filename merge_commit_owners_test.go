package bkv

import (
	"errors"
	"testing"
)

// lab/18 starts from a commit below the head of lab/17, and the analyst fetches only lab/18.
func TestRevertedRangeLeavesTheCommitsOfAnUnfetchedBranch(t *testing.T) {
	ctx, urls := t.Context(), mustInitRemote(t)
	labs := mustClone(t, urls)
	commitKey(t, labs, "base", "1")
	mustReturn(labs.Push(ctx, PushOptions{}))
	analyst := mustClone(t, urls)
	for _, lab := range [][2]string{{"lab/17", "main"}, {"lab/18", "lab/17~1"}} {
		mustReturn(labs.SwitchToNewBranch(ctx, lab[0], lab[1]))
		commitKey(t, labs, lab[0], "first")
		commitKey(t, labs, lab[0], "second")
		mustReturn(labs.Push(ctx, PushOptions{}))
	}
	mustReturn(analyst.Pull(ctx, PullOptions{Branch: "lab/18"}))

	if _, err := analyst.Revert(ctx, "origin/main..origin/lab/18", PickOptions{}); !errors.Is(err, ErrInvalid) {
		mustSucceed(err)
		t.Errorf("the revert undid a commit of lab/17, and left %v", readAllValues(t, analyst, "HEAD"))
	}
}
