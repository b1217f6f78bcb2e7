package bkv_test

import (
	"errors"
	"os"
	"testing"

	"github.com/cuvela/bkv"
	. "github.com/cuvela/bkv/internal/remotetest"
)

func expectInvalid(t *testing.T, description string, err error) {
	t.Helper()
	if !errors.Is(err, bkv.ErrInvalid) {
		t.Errorf("%s returned %v, expected ErrInvalid", description, err)
	}
}

// lab/18 has merged a commit of lab/17, lab/17 contains the head of lab/18, and one push saves both.
func TestBranchesOfOnePushBothOwnTheirSharedCommits(t *testing.T) {
	ctx, servers := t.Context(), StartLocal(t, 2)
	labs := servers.CloneFrom()
	SaveNewCommit(t, labs, "base")
	for _, branch := range []string{"lab/17", "lab/18"} {
		MustReturn(labs.SwitchToNewBranch(ctx, branch, "main"))
		CommitKey(t, labs, branch, "1")
	}
	MustReturn(labs.Merge(ctx, []string{"lab/17"}, bkv.MergeOptions{}))
	MustReturn(labs.Switch(ctx, "lab/17"))
	MustReturn(labs.Merge(ctx, []string{"lab/18"}, bkv.MergeOptions{}))
	CommitKey(t, labs, "later", "1")
	MustReturn(labs.Push(ctx, bkv.PushOptions{Branches: []string{"*"}}))

	analyst := servers.CloneFrom()
	_, err := analyst.Merge(ctx, []string{"origin/lab/*"}, bkv.MergeOptions{Exclude: []string{"origin/lab/17"}})
	expectRefusalThroughLab18(t, err)
	MustReturn(analyst.Merge(ctx, []string{"origin/lab/*"}, bkv.MergeOptions{}))
	expectInvalid(t, "the revert of lab/18", revertLab(t, analyst, "lab/18"))
}

// A push that is killed after its entry leaves no note, so a fetch of a glob omits it. lab/18 pulls it by name.
func TestPushWithoutANoteKeepsItsOwner(t *testing.T) {
	for _, branch := range []string{"lab/17", "lab/17-new"} {
		t.Run(branch, func(t *testing.T) { checkPushWithoutANote(t, branch) })
	}
}

func checkPushWithoutANote(t *testing.T, branch string) {
	ctx, servers := t.Context(), StartLocal(t, 1)
	analyst := servers.CloneFrom()
	SaveNewCommit(t, analyst, "base")
	lab17, lab18 := cloneLab(t, servers, "lab/17"), cloneLab(t, servers, "lab/18")
	SaveNewCommit(t, lab17, "first")
	MustReturn(analyst.Pull(ctx, bkv.PullOptions{Branch: "lab/*"}))
	ExpectPush(t, analyst, bkv.PushSaved, nil)
	MustReturn(analyst.Fetch(ctx, bkv.FetchOptions{}))
	sizes := map[string]int64{}
	for _, path := range servers.GlobFiles(0, "store-*/feeds/?-*") {
		sizes[path] = MustReturn(os.Stat(path)).Size()
	}
	MustSucceed(SwitchTo(ctx, lab17, branch))
	SaveNewCommit(t, lab17, "bad")
	for path, size := range sizes {
		MustSucceed(os.Truncate(path, size))
	}
	MustReturn(lab18.Pull(ctx, bkv.PullOptions{Branch: branch}))
	SaveNewCommit(t, lab18, "run")

	_, err := analyst.Pull(ctx, bkv.PullOptions{Branch: "lab/*", Merge: bkv.MergeOptions{Exclude: []string{"lab/17*"}}})
	expectRefusalThroughLab18(t, err)
	MustReturn(analyst.Merge(ctx, []string{"origin/lab/18"}, bkv.MergeOptions{}))
	expectInvalid(t, "the revert of lab/18", revertLab(t, analyst, "lab/18"))
}

// The branch work has pulled lab/17, and reaches the remote only within main.
func TestRangeThatEndsAtAHashLeavesAnotherLabsCommit(t *testing.T) {
	ctx, servers := t.Context(), StartLocal(t, 1)
	analyst := servers.CloneFrom()
	SaveNewCommit(t, analyst, "base")
	SaveNewCommit(t, cloneLab(t, servers, "lab/17"), "run")
	MustSucceed(SwitchTo(ctx, analyst, "work"))
	ownCommit := CommitKey(t, analyst, "result", "1")
	work := MustReturn(analyst.Pull(ctx, bkv.PullOptions{Branch: "lab/17"})).Commit
	MustReturn(analyst.Switch(ctx, "main"))
	before := CommitKey(t, analyst, "note", "1")
	merged := MustReturn(analyst.Merge(ctx, []string{"work"}, bkv.MergeOptions{})).Commit
	SaveNewCommit(t, analyst, "later")
	revertRange := func(end bkv.Hash) error {
		_, err := analyst.Revert(ctx, before.String()+".."+end.String(), bkv.PickOptions{MergeOptions: bkv.MergeOptions{DryRun: true}})
		return err
	}
	expectInvalid(t, "the revert of work", revertRange(work))
	expectInvalid(t, "the revert of a merge that was never a pushed head", revertRange(merged))
	MustSucceed(revertRange(ownCommit))
	MustSucceed(revertRange(MustReturn(analyst.Resolve(ctx, "HEAD"))))
}
