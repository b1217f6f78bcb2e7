package bkv_test

import (
	"errors"
	"maps"
	"os/exec"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/cuvela/bkv"
	. "github.com/cuvela/bkv/internal/remotetest"
)

func TestCurrentBranchIsNoPattern(t *testing.T) {
	ctx, servers := t.Context(), StartLocal(t, 2)
	lab := servers.CloneFrom()
	SaveNewCommit(t, lab, "base")
	for _, branch := range []string{"cal-1", "cal-2", "cal-{1,2}"} {
		MustReturn(lab.SwitchToNewBranch(ctx, branch, "main"))
		if CommitKey(t, lab, branch, "1"); branch != "cal-2" {
			ExpectPush(t, lab, bkv.PushSaved, nil)
		}
	}
	if heads := servers.ReadHeads(0); len(heads) != 3 {
		t.Errorf("the remote has %v, expected no cal-2", heads)
	}
	other := servers.CloneFrom()
	MustReturn(other.Switch(ctx, "cal-{1,2}"))
	SaveNewCommit(t, other, "other")
	CommitKey(t, lab, "own", "1")
	MustReturn(lab.Sync(ctx, bkv.SyncOptions{}))
	MustReturn(other.Pull(ctx, bkv.PullOptions{}))
	if values := ReadAllValues(t, other, "HEAD"); values["cal-1"] != "" || values["own"] == "" {
		t.Errorf("the branch has %q, expected own and no cal-1", slices.Sorted(maps.Keys(values)))
	}
	MustReturn(other.Pull(ctx, bkv.PullOptions{Branch: "cal-{1,3}"}))
	ExpectValue(t, other, "HEAD", "cal-1", "1")
}

func TestTagHidesNoHashPrefixOrRemoteBranch(t *testing.T) {
	ForEachCloneKind(t, func(t *testing.T, isLazy bool) {
		ctx, servers := t.Context(), StartLocal(t, 1)
		lab := cloneLab(t, servers, "lab/1")
		first, second := CommitKey(t, lab, "k", "1"), SaveNewCommit(t, lab, "second")
		CommitKey(t, lab, "test", "1")
		for name, revision := range map[string]string{first.String()[:12]: "HEAD", second.String()[:12]: second.String(), "origin/lab/1-test": "HEAD"} {
			MustReturn(lab.CreateTag(ctx, name, revision))
		}
		MustReturn(lab.Push(ctx, bkv.PushOptions{Branches: []string{second.String() + ":main"}, Tags: true}))

		analyst := servers.NewClone(t, isLazy)
		_, err := analyst.Resolve(ctx, first.String()[:12])
		expectInvalid(t, "a tag that is another commit's prefix", err)
		ExpectRevision(t, analyst, first.String()[:13], first)
		ExpectRevision(t, analyst, second.String()[:12], second)
		MustReturn(analyst.Resolve(ctx, "refs/tags/"+first.String()[:12]))
		if result := MustReturn(analyst.Merge(ctx, []string{"origin/lab/*"}, bkv.MergeOptions{})); result.Commit != second {
			t.Errorf("the pattern merged %s, expected only %s", result.Commit, second)
		}
	})
}

// In a long history, a name such as 2027 is some commit's prefix by chance.
func TestShortNameSelectsItsRef(t *testing.T) {
	ctx, lab := t.Context(), StartLocal(t, 1).CloneFrom()
	first, second := CommitKey(t, lab, "k", "1"), CommitKey(t, lab, "k", "2")
	for length := 4; length <= 7; length++ {
		name := first.String()[:length]
		MustReturn(lab.CreateTag(ctx, name, "HEAD"))
		if length < 7 {
			ExpectRevision(t, lab, name, second)
		} else {
			_, err := lab.Resolve(ctx, name)
			expectInvalid(t, "a tag that is 7 digits of another commit", err)
		}
	}
}

// A shell splits the advice into words, with which the fetch then succeeds, and selects only that branch.
func TestAdvisedFetchIsQuoted(t *testing.T) {
	if _, err := exec.LookPath("sh"); err != nil {
		t.Skip("sh is not installed")
	}
	const branch = `lab/9$(echo${IFS}x)'{1,2}`
	ctx, servers := t.Context(), StartLocal(t, 1)
	analyst := servers.CloneFrom()
	SaveNewCommit(t, analyst, "base")
	excluded, kept := cloneLab(t, servers, branch), cloneLab(t, servers, "lab/18")
	SaveNewCommit(t, excluded, "first")
	MustReturn(analyst.Pull(ctx, bkv.PullOptions{Branch: "lab/*"}))
	head := SaveNewCommit(t, excluded, "second")
	MustReturn(kept.Pull(ctx, bkv.PullOptions{Branch: "lab/9*"}))
	SaveNewCommit(t, kept, "run")
	MustReturn(analyst.Fetch(ctx, bkv.FetchOptions{Branches: []string{"lab/18"}}))
	_, err := analyst.Merge(ctx, []string{"origin/lab/*"}, bkv.MergeOptions{Exclude: []string{"origin/lab/9*"}})
	if !errors.Is(err, bkv.ErrInvalid) {
		t.Fatalf("the merge returned %v, expected ErrInvalid", err)
	}
	advice := regexp.MustCompile("`bkv fetch ([^`]*)`").FindStringSubmatch(err.Error())[1]
	words := strings.Fields(string(MustReturn(exec.CommandContext(ctx, "sh", "-c", `printf '%s\n' `+advice).Output())))
	MustReturn(analyst.Fetch(ctx, bkv.FetchOptions{Remote: words[0], Branches: words[1:]}))
	ExpectRevision(t, analyst, "origin/"+branch, head)
}
