package bkv_test

import (
	"context"
	"errors"
	"maps"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cuvela/bkv"
	. "github.com/cuvela/bkv/internal/remotetest"
)

// cloneLab returns a clone on a new branch, whose commits and pushes have the branch's name as their author.
func cloneLab(t *testing.T, servers *Remote, branch string) *bkv.Repository {
	lab := servers.CloneFrom()
	GetOptions(lab).Author = branch
	MustSucceed(SwitchTo(t.Context(), lab, branch))
	return lab
}

func revertLab(t *testing.T, analyst *bkv.Repository, branch string) error {
	_, err := analyst.Revert(t.Context(), "origin/main..origin/"+branch, bkv.PickOptions{MergeOptions: bkv.MergeOptions{DryRun: true}})
	return err
}

// lab/18 pulls lab/17 during the outage, and is the first to push afterwards.
func TestOwnerIsKnownAfterAnOutage(t *testing.T) {
	ctx, servers := t.Context(), StartLocal(t, 2)
	analyst := servers.CloneFrom()
	SaveNewCommit(t, analyst, "base")
	lab17, lab18 := cloneLab(t, servers, "lab/17"), cloneLab(t, servers, "lab/18")
	servers.Servers[0].IsDown.Store(true)
	PushPartially(t, lab17, "calibration")
	_, err := lab18.Pull(ctx, bkv.PullOptions{Branch: "lab/17"})
	expectOutageError(t, err)
	PushPartially(t, lab18, "first run")
	servers.Servers[0].IsDown.Store(false)
	SaveNewCommit(t, lab18, "second run")
	SaveNewCommit(t, lab17, "later")

	MustReturn(analyst.Pull(ctx, bkv.PullOptions{Branch: "lab/*", Merge: bkv.MergeOptions{Exclude: []string{"lab/18"}}}))
	MustSucceed(revertLab(t, analyst, "lab/17"))
	if err := revertLab(t, analyst, "lab/18"); !errors.Is(err, bkv.ErrInvalid) {
		t.Errorf("the revert of lab/18 returned %v, expected ErrInvalid", err)
	}
}

// The only push of lab/17 is lost with the second server's disk.
func TestRevertedRangeLeavesACommitWhosePushIsLost(t *testing.T) {
	for _, author := range []string{"lab/18", "lab/17"} {
		t.Run("the second lab's author is "+author, func(t *testing.T) {
			analyst := losePulledPush(t, author, nil)
			MustReturn(analyst.Pull(t.Context(), bkv.PullOptions{Branch: "lab/*"}))
			MustReturn(analyst.Revert(t.Context(), "origin/lab/19", bkv.PickOptions{MergeOptions: bkv.MergeOptions{DryRun: true}}))
			for _, branch := range []string{"lab/18", "lab/19"} { // no stored fact shows which of them has pulled the lost push
				if err := revertLab(t, analyst, branch); !errors.Is(err, bkv.ErrInvalid) {
					t.Errorf("the revert of %s returned %v, expected ErrInvalid", branch, err)
				}
			}
		})
	}
}

// expectRefusalThroughLab18 checks the error of a merge that would bring in a commit of lab/17.
func expectRefusalThroughLab18(t *testing.T, err error) {
	t.Helper()
	if !errors.Is(err, bkv.ErrInvalid) || !strings.Contains(err.Error(), "through origin/lab/18") {
		t.Fatalf("the merge returned %v, expected ErrInvalid that names lab/18", err)
	}
}

// No stored fact shows that the commit of lab/19 is not the lost one, so only ExcludeFetchedOnly merges it.
func TestExclusionRefusesACommitWhosePushIsLost(t *testing.T) {
	for name, afterRepair := range map[string]func(*bkv.Repository){
		"push before the loss":  nil,
		"push after the repair": func(lab *bkv.Repository) { SaveNewCommit(t, lab, "run") },
		"sync after the repair": func(lab *bkv.Repository) { MustReturn(lab.Sync(t.Context(), bkv.SyncOptions{})) },
	} {
		for _, author := range []string{"lab/18", "lab/17"} {
			t.Run(name+" by "+author, func(t *testing.T) {
				analyst := losePulledPush(t, author, afterRepair)
				options := bkv.PullOptions{Branch: "lab/*", Merge: bkv.MergeOptions{Exclude: []string{"lab/17"}}}
				_, err := analyst.Pull(t.Context(), options)
				expectRefusalThroughLab18(t, err)
				options.Merge = bkv.MergeOptions{Exclude: []string{"lab/17", "lab/18"}, ExcludeFetchedOnly: true}
				MustReturn(analyst.Pull(t.Context(), options))
				if values := ReadAllValues(t, analyst, "HEAD"); values["calibration/0"] != "" || values["unshared/0"] == "" {
					t.Errorf("merged %q, expected only the commit of lab/19", slices.Sorted(maps.Keys(values)))
				}
			})
		}
	}
}

// Once each lab's first push after the loss is merged, no later commit can be of a lost push.
func TestLossStopsRestrictingExclusionsAndReverts(t *testing.T) {
	ctx, servers := t.Context(), StartLocal(t, 2)
	analyst := servers.CloneFrom()
	SaveNewCommit(t, analyst, "base")
	lab17, lab18 := cloneLab(t, servers, "lab/17"), cloneLab(t, servers, "lab/18")
	ExpectPush(t, lab17, bkv.PushSaved, nil)
	servers.ReplaceDisk(1, "")
	ExpectRepair(t, analyst, bkv.RepairOptions{}, nil)
	SaveNewCommit(t, lab18, "first")
	MustReturn(analyst.Pull(ctx, bkv.PullOptions{Branch: "lab/*"}))
	ExpectPush(t, analyst, bkv.PushSaved, nil)
	SaveNewCommit(t, lab18, "second")
	MustReturn(analyst.Pull(ctx, bkv.PullOptions{Branch: "lab/*", Merge: bkv.MergeOptions{Exclude: []string{"lab/17"}}}))
	MustSucceed(revertLab(t, analyst, "lab/18"))
}

func TestExclusionAfterAReplacementAcceptsLabsWithOneAuthor(t *testing.T) {
	servers := StartLocal(t, 2)
	analyst := servers.CloneFrom()
	SaveNewCommit(t, analyst, "base")
	for _, branch := range []string{"lab/17", "lab/18"} {
		lab := cloneLab(t, servers, branch)
		GetOptions(lab).Author = "shared"
		SaveNewCommit(t, lab, branch)
	}
	servers.ReplaceDisk(1, "")
	ExpectRepair(t, analyst, bkv.RepairOptions{}, nil)
	MustReturn(analyst.Pull(t.Context(), bkv.PullOptions{Branch: "lab/*", Merge: bkv.MergeOptions{Exclude: []string{"lab/17"}}}))
	if values := ReadAllValues(t, analyst, "HEAD"); values["lab/17/0"] != "" || values["lab/18/0"] == "" {
		t.Errorf("merged %q, expected only the commit of lab/18", slices.Sorted(maps.Keys(values)))
	}
}

// losePulledPush loses a push of lab/17 that lab/18, with author, has pulled. It returns an analyst's clone.
// lab/18 pushes before the loss if afterRepair is nil.
func losePulledPush(t *testing.T, author string, afterRepair func(lab18 *bkv.Repository)) *bkv.Repository {
	analyst, lab18 := losePulledPushWithoutRepair(t, author, afterRepair == nil)
	ExpectRepair(t, analyst, bkv.RepairOptions{}, nil)
	if afterRepair != nil {
		afterRepair(lab18)
	}
	return analyst
}

// losePulledPushWithoutRepair returns the clones of an analyst and of lab/18.
func losePulledPushWithoutRepair(t *testing.T, author string, pushesBeforeLoss bool) (_, _ *bkv.Repository) {
	ctx, servers := t.Context(), StartLocal(t, 2)
	analyst := servers.CloneFrom()
	SaveNewCommit(t, analyst, "base")
	lab17, lab18, lab19 := cloneLab(t, servers, "lab/17"), cloneLab(t, servers, "lab/18"), cloneLab(t, servers, "lab/19")
	GetOptions(lab18).Author = author
	ExpectPush(t, lab17, bkv.PushSaved, nil)
	SaveNewCommit(t, lab19, "unshared")
	servers.Servers[0].IsDown.Store(true)
	PushPartially(t, lab17, "calibration")
	servers.Servers[0].IsDown.Store(false)
	MustReturn(lab18.Pull(ctx, bkv.PullOptions{Branch: "lab/17"}))
	if pushesBeforeLoss {
		SaveNewCommit(t, lab18, "run")
	}
	servers.ReplaceDisk(1, "")
	return analyst, lab18
}

func TestExclusionRefusesALostPushBeforeTheRepair(t *testing.T) {
	analyst, _ := losePulledPushWithoutRepair(t, "lab/18", true)
	_, err := analyst.Pull(t.Context(), bkv.PullOptions{Branch: "lab/*", Merge: bkv.MergeOptions{Exclude: []string{"lab/17"}}})
	expectRefusalThroughLab18(t, err)
}

// The analyst has seen the head of lab/18 on both servers, and the push of lab/17 on neither.
func TestExclusionRefusesAPushOnAnUnreachableServer(t *testing.T) {
	ctx, servers := t.Context(), StartLocal(t, 2)
	analyst := servers.CloneFrom()
	SaveNewCommit(t, analyst, "base")
	lab17, lab18 := cloneLab(t, servers, "lab/17"), cloneLab(t, servers, "lab/18")
	SaveNewCommit(t, lab17, "earlier")
	MustReturn(analyst.Pull(ctx, bkv.PullOptions{Branch: "lab/17"}))
	servers.Servers[1].IsDown.Store(true)
	PushPartially(t, lab17, "calibration")
	servers.Servers[1].IsDown.Store(false)
	MustReturn(lab18.Pull(ctx, bkv.PullOptions{Branch: "lab/17"}))
	SaveNewCommit(t, lab18, "run")
	MustReturn(analyst.Pull(ctx, bkv.PullOptions{Branch: "lab/18", Merge: bkv.MergeOptions{DryRun: true}}))
	servers.Servers[0].IsDown.Store(true)
	_, err := analyst.Pull(ctx, bkv.PullOptions{Branch: "lab/*", Merge: bkv.MergeOptions{Exclude: []string{"lab/17"}}})
	expectRefusalThroughLab18(t, err)
}

// After the loss, another clone of lab/17 pushes a commit that conflicts.
func TestAdviceExcludesTheLabThatHasALostPush(t *testing.T) {
	ctx, servers := t.Context(), StartLocal(t, 2)
	analyst := servers.CloneFrom()
	SaveNewCommit(t, analyst, "base")
	lab17, secondClone, lab18 := cloneLab(t, servers, "lab/17"), cloneLab(t, servers, "lab/17"), cloneLab(t, servers, "lab/18")
	for _, lab := range []*bkv.Repository{lab17, lab18} {
		// A background step would copy the partial push to the first server, so that the loss would not happen.
		GetOptions(lab).Remote.StartUpkeep = func(string, string, time.Duration) error { return nil }
	}
	servers.Servers[0].IsDown.Store(true)
	PushPartially(t, lab17, "calibration")
	servers.Servers[0].IsDown.Store(false)
	MustReturn(lab18.Pull(ctx, bkv.PullOptions{Branch: "lab/17"}))
	SaveNewCommit(t, lab18, "run")
	servers.ReplaceDisk(1, "")
	ExpectRepair(t, analyst, bkv.RepairOptions{}, nil)
	SaveNewCommit(t, secondClone, "disputed")
	CommitKey(t, analyst, "disputed/0", "other")
	MustReturn(analyst.Fetch(ctx, bkv.FetchOptions{}))
	result, err := analyst.Merge(ctx, []string{"origin/lab/*"}, bkv.MergeOptions{})
	if expected := []string{"origin/lab/17", "origin/lab/18"}; !slices.Equal(result.ConflictingBranches, expected) {
		t.Errorf("ConflictingBranches = %q, %v; expected %q", result.ConflictingBranches, err, expected)
	}
}

func TestExclusionAfterALossAcceptsACommitOfAnUnfetchedBranch(t *testing.T) {
	ctx, servers := t.Context(), StartLocal(t, 2)
	analyst := servers.CloneFrom()
	SaveNewCommit(t, analyst, "base")
	editor, lab17, lab18 := servers.CloneFrom(), cloneLab(t, servers, "lab/17"), cloneLab(t, servers, "lab/18")
	GetOptions(editor).Author = "lab/17"
	SaveNewCommit(t, lab17, "correction")
	servers.ReplaceDisk(1, "")
	ExpectRepair(t, analyst, bkv.RepairOptions{}, nil)
	SaveNewCommit(t, editor, "note")
	MustReturn(lab18.Pull(ctx, bkv.PullOptions{Branch: "main"}))
	SaveNewCommit(t, lab18, "run")
	MustReturn(analyst.Pull(ctx, bkv.PullOptions{Branch: "lab/*", Merge: bkv.MergeOptions{Exclude: []string{"lab/17"}}}))
	if values := ReadAllValues(t, analyst, "HEAD"); values["note/0"] == "" || values["correction/0"] != "" {
		t.Errorf("merged %q, expected the commits of main and lab/18", slices.Sorted(maps.Keys(values)))
	}
}

func TestOwnerIsKnownAfterTheAcceptedLossOfAnotherBranchsHead(t *testing.T) {
	ctx, servers := t.Context(), StartLocal(t, 2)
	analyst := servers.CloneFrom()
	SaveNewCommit(t, analyst, "base")
	lab17, lab18 := cloneLab(t, servers, "lab/17"), cloneLab(t, servers, "lab/18")
	SaveNewCommit(t, lab17, "kept")
	lost := SaveNewCommit(t, lab17, "lost")
	for index := range servers.Servers {
		for _, stored := range servers.ListRecords(index) {
			if stored.Hash == lost {
				stored.EditBytes(func(record []byte) { record[len(record)/2] ^= 1 })
			}
		}
	}
	MustReturn(analyst.Repair(ctx, bkv.RepairOptions{AcceptLoss: true})) // no disk was replaced, so this needs no admission
	SaveNewCommit(t, lab18, "run")

	MustReturn(analyst.Fetch(ctx, bkv.FetchOptions{}))
	MustReturn(analyst.Pull(ctx, bkv.PullOptions{Branch: "lab/18"}))
	MustSucceed(revertLab(t, analyst, "lab/18"))
}

// origin/lab/17 is outdated, and its commit has another author than the one that lab/18 has pulled.
func TestExclusionRefusesAnUnfetchedPush(t *testing.T) {
	for name, hasOutage := range map[string]bool{"saved push": false, "push on an unreachable server": true} {
		t.Run(name, func(t *testing.T) {
			ctx, servers := t.Context(), StartLocal(t, 2)
			analyst := servers.CloneFrom()
			SaveNewCommit(t, analyst, "base")
			lab17, lab18, lab19 := cloneLab(t, servers, "lab/17"), cloneLab(t, servers, "lab/18"), cloneLab(t, servers, "lab/19")
			ExpectPush(t, lab17, bkv.PushSaved, nil)
			SaveNewCommit(t, lab19, "unshared")
			MustReturn(analyst.Fetch(ctx, bkv.FetchOptions{}))
			MustReturn(lab17.Pull(ctx, bkv.PullOptions{Branch: "lab/19"}))
			if servers.Servers[1].IsDown.Store(hasOutage); hasOutage {
				PushPartially(t, lab17, "calibration")
			} else {
				SaveNewCommit(t, lab17, "calibration")
			}
			servers.Servers[1].IsDown.Store(false)
			MustReturn(lab18.Pull(ctx, bkv.PullOptions{Branch: "lab/17"}))
			SaveNewCommit(t, lab18, "run")
			MustReturn(analyst.Fetch(ctx, bkv.FetchOptions{Branches: []string{"lab/18"}}))
			servers.Servers[0].IsDown.Store(hasOutage)
			options := bkv.MergeOptions{Exclude: []string{"origin/lab/17"}}
			_, err := analyst.Merge(ctx, []string{"origin/lab/*"}, options)
			expectRefusalThroughLab18(t, err)
			servers.Servers[0].IsDown.Store(false)
			MustReturn(analyst.Fetch(ctx, bkv.FetchOptions{}))
			options.Exclude = append(options.Exclude, "origin/lab/18")
			MustReturn(analyst.Merge(ctx, []string{"origin/lab/*"}, options))
		})
	}
}

func TestOfflineExclusionRefusesAPossiblyLostPush(t *testing.T) {
	ctx, servers := t.Context(), StartLocal(t, 2)
	analyst := servers.CloneFrom()
	SaveNewCommit(t, analyst, "base")
	lab17, lab18, lab19 := cloneLab(t, servers, "lab/17"), cloneLab(t, servers, "lab/18"), cloneLab(t, servers, "lab/19")
	SaveNewCommit(t, lab17, "earlier")
	SaveNewCommit(t, lab19, "unshared")
	MustReturn(analyst.Pull(ctx, bkv.PullOptions{Branch: "lab/17"}))
	servers.Servers[0].IsDown.Store(true)
	PushPartially(t, lab17, "calibration")
	servers.Servers[0].IsDown.Store(false)
	MustReturn(lab18.Pull(ctx, bkv.PullOptions{Branch: "lab/17"}))
	SaveNewCommit(t, lab18, "run")
	servers.ReplaceDisk(1, "")
	ExpectRepair(t, analyst, bkv.RepairOptions{}, nil)
	MustReturn(analyst.Fetch(ctx, bkv.FetchOptions{}))
	GetOptions(analyst).Remote.RetryTimeout = 10 * time.Millisecond
	for _, server := range servers.Servers {
		server.IsDown.Store(true)
	}
	options := bkv.MergeOptions{Exclude: []string{"origin/lab/17"}}
	_, err := analyst.Merge(ctx, []string{"origin/lab/*"}, options)
	expectRefusalThroughLab18(t, err)
	options.Exclude, options.ExcludeFetchedOnly = append(options.Exclude, "origin/lab/18"), true
	MustReturn(analyst.Merge(ctx, []string{"origin/lab/*"}, options))
}

func TestPatternOmitsATagThatABranchHides(t *testing.T) {
	ctx, servers := t.Context(), StartLocal(t, 2)
	analyst := servers.CloneFrom()
	SaveNewCommit(t, analyst, "base")
	expected := SaveNewCommit(t, cloneLab(t, servers, "lab/17"), "run")
	MustSucceed(SwitchTo(ctx, analyst, "experiment"))
	CommitKey(t, analyst, "gain", "9.80")
	MustReturn(analyst.CreateTag(ctx, "origin/lab/17", "HEAD"))
	MustReturn(analyst.Push(ctx, bkv.PushOptions{Tags: true}))
	result := MustReturn(servers.CloneFrom().Merge(ctx, []string{"origin/lab/*"}, bkv.MergeOptions{}))
	if result.Commit != expected {
		t.Errorf("merged to %s, expected the head of lab/17, %s", result.Commit, expected)
	}
}

func TestRevertedRangeReadsTheOwnersFromARemoteWithAnyName(t *testing.T) {
	ctx, servers := t.Context(), StartLocal(t, 2)
	analyst := servers.CloneFrom()
	before := SaveNewCommit(t, analyst, "base")
	lab17, lab18 := cloneLab(t, servers, "lab/17"), cloneLab(t, servers, "lab/18")
	SaveNewCommit(t, lab17, "calibration")
	MustReturn(lab18.Pull(ctx, bkv.PullOptions{Branch: "lab/17"}))
	end := SaveNewCommit(t, lab18, "run")
	MustReturn(lab17.Pull(ctx, bkv.PullOptions{Branch: "lab/18"}))
	SaveNewCommit(t, lab17, "later")
	analyst = MustReturn(bkv.Init(t.TempDir(), bkv.Options{}))
	defer analyst.Close()
	backupURLs := []string{t.TempDir()}
	MustSucceed(bkv.InitRemote(ctx, backupURLs, bkv.RemoteOptions{}))
	MustSucceed(analyst.AddRemote(ctx, "backup", backupURLs...))
	for _, name := range []string{"store", "copy"} {
		MustSucceed(analyst.AddRemote(ctx, name, servers.Roots...))
		MustReturn(analyst.Pull(ctx, bkv.PullOptions{Remote: name, Branch: "lab/*"}))
		MustReturn(analyst.Push(ctx, bkv.PushOptions{Remote: "backup"}))
		_, err := analyst.Revert(ctx, before.String()+".."+end.String(), bkv.PickOptions{MergeOptions: bkv.MergeOptions{DryRun: true}})
		if !errors.Is(err, bkv.ErrInvalid) || !strings.Contains(err.Error(), "of lab/17") {
			t.Errorf("with the remote %s, the revert returned %v, expected ErrInvalid that names lab/17", name, err)
		}
	}
}

// The analyst has never fetched lab/17, which pushes its tag before its branch.
func TestExclusionRefusesACommitOfAnUnfetchedBranchThatMatches(t *testing.T) {
	ctx, servers := t.Context(), StartLocal(t, 2)
	analyst := servers.CloneFrom()
	SaveNewCommit(t, analyst, "base")
	lab03, lab16, lab17 := cloneLab(t, servers, "lab/03"), cloneLab(t, servers, "lab/16"), cloneLab(t, servers, "lab/17")
	SaveNewCommit(t, lab16, "unshared")
	CommitKey(t, lab17, "gain", "9.80")
	MustReturn(lab17.CreateTag(ctx, "calibration", "HEAD"))
	MustReturn(lab17.Push(ctx, bkv.PushOptions{Branches: []string{"calibration"}}))
	ExpectPush(t, lab17, bkv.PushSaved, nil)
	MustReturn(lab03.Pull(ctx, bkv.PullOptions{Branch: "lab/17"}))
	SaveNewCommit(t, lab03, "run")
	MustReturn(analyst.Fetch(ctx, bkv.FetchOptions{Branches: []string{"lab/03", "lab/16"}}))
	for _, hasOutage := range []bool{false, true} {
		servers.Servers[0].IsDown.Store(hasOutage)
		_, err := analyst.Merge(ctx, []string{"origin/lab/*"}, bkv.MergeOptions{Exclude: []string{"origin/lab/1*"}})
		if !errors.Is(err, bkv.ErrInvalid) || !strings.Contains(err.Error(), "excluded origin/lab/17") {
			t.Errorf("with hasOutage = %t, the merge returned %v, expected ErrInvalid that names lab/17", hasOutage, err)
		}
	}
}

// pullMainWithBackup returns a repository that has pulled only main from servers, and also has the empty remote "backup".
func pullMainWithBackup(t *testing.T, servers *Remote, remoteName string) *bkv.Repository {
	repository, backupURL := MustReturn(bkv.Init(t.TempDir(), bkv.Options{})), t.TempDir()
	t.Cleanup(func() { MustSucceed(repository.Close()) })
	MustSucceed(bkv.InitRemote(t.Context(), []string{backupURL}, bkv.RemoteOptions{}))
	MustSucceed(repository.AddRemote(t.Context(), "backup", backupURL))
	MustSucceed(repository.AddRemote(t.Context(), remoteName, servers.Roots...))
	MustReturn(repository.Pull(t.Context(), bkv.PullOptions{Remote: remoteName, Branch: "main"}))
	return repository
}

func TestRevertedRangeReadsEveryRemoteWithoutADefault(t *testing.T) {
	ctx, servers := t.Context(), StartLocal(t, 2)
	analyst := servers.CloneFrom()
	before := SaveNewCommit(t, analyst, "base")
	lab17, lab18 := cloneLab(t, servers, "lab/17"), cloneLab(t, servers, "lab/18")
	SaveNewCommit(t, lab17, "calibration")
	MustReturn(lab18.Pull(ctx, bkv.PullOptions{Branch: "lab/17"}))
	end := SaveNewCommit(t, lab18, "run")
	MustReturn(analyst.Pull(ctx, bkv.PullOptions{Branch: "lab/*"}))
	SaveNewCommit(t, analyst, "report")
	_, err := pullMainWithBackup(t, servers, "store").Revert(ctx, before.String()+".."+end.String(), bkv.PickOptions{})
	if !errors.Is(err, bkv.ErrInvalid) || !strings.Contains(err.Error(), "of lab/17") {
		t.Errorf("the revert returned %v, expected ErrInvalid that names lab/17", err)
	}
}

func TestBackupRemoteRefusesNoRevertedRange(t *testing.T) {
	ctx, servers := t.Context(), StartLocal(t, 2)
	before := SaveNewCommit(t, servers.CloneFrom(), "base")
	end := SaveNewCommit(t, cloneLab(t, servers, "lab/17"), "run")
	analyst := pullMainWithBackup(t, servers, bkv.DefaultRemote)
	MustReturn(analyst.Pull(ctx, bkv.PullOptions{Branch: "lab/17"}))
	MustSucceed(SwitchTo(ctx, analyst, "report"))
	MustReturn(analyst.Push(ctx, bkv.PushOptions{Remote: "backup", Branches: []string{"main", "report"}}))
	MustReturn(analyst.Revert(ctx, before.String()+".."+end.String(), bkv.PickOptions{MergeOptions: bkv.MergeOptions{DryRun: true}}))
	MustSucceed(os.RemoveAll(MustReturn(analyst.GetRemote("backup")).URLs[0]))
	MustReturn(analyst.Revert(ctx, before.String()+".."+end.String(), bkv.PickOptions{}))
}

// The lost push reaches lab/18 only after that lab's first push since the loss, through a branch that is not merged.
func TestExclusionRefusesALostPushThatAThirdBranchHasPassedOn(t *testing.T) {
	ctx, servers := t.Context(), StartLocal(t, 2)
	analyst := servers.CloneFrom()
	SaveNewCommit(t, analyst, "base")
	lab17, lab18, site := cloneLab(t, servers, "lab/17"), cloneLab(t, servers, "lab/18"), cloneLab(t, servers, "site")
	ExpectPush(t, lab17, bkv.PushSaved, nil)
	servers.Servers[0].IsDown.Store(true)
	PushPartially(t, lab17, "calibration")
	servers.Servers[0].IsDown.Store(false)
	MustReturn(site.Pull(ctx, bkv.PullOptions{Branch: "lab/17"}))
	SaveNewCommit(t, site, "report")
	servers.ReplaceDisk(1, "")
	ExpectRepair(t, analyst, bkv.RepairOptions{}, nil)
	SaveNewCommit(t, lab18, "first")
	MustReturn(analyst.Pull(ctx, bkv.PullOptions{Branch: "lab/*"}))
	MustReturn(lab18.Pull(ctx, bkv.PullOptions{Branch: "site"}))
	SaveNewCommit(t, lab18, "second")
	_, err := analyst.Pull(ctx, bkv.PullOptions{Branch: "lab/*", Merge: bkv.MergeOptions{Exclude: []string{"lab/17"}}})
	expectRefusalThroughLab18(t, err)
}

// Two clones of lab/17 push to different servers. The lost head does not descend from the surviving one.
func TestExclusionRefusesTheLostHeadOfASplitBranch(t *testing.T) {
	ctx, servers := t.Context(), StartLocal(t, 2)
	analyst := servers.CloneFrom()
	SaveNewCommit(t, analyst, "base")
	lab17, secondClone, lab18 := cloneLab(t, servers, "lab/17"), cloneLab(t, servers, "lab/17"), cloneLab(t, servers, "lab/18")
	ExpectPush(t, lab17, bkv.PushSaved, nil)
	servers.Servers[0].IsDown.Store(true)
	PushPartially(t, lab17, "calibration")
	MustReturn(lab18.Pull(ctx, bkv.PullOptions{Branch: "lab/17"}))
	servers.Servers[0].IsDown.Store(false)
	servers.Servers[1].IsDown.Store(true)
	PushPartially(t, secondClone, "other")
	PushPartially(t, lab18, "run")
	servers.Servers[1].IsDown.Store(false)
	servers.ReplaceDisk(1, "")
	ExpectRepair(t, analyst, bkv.RepairOptions{}, nil)
	_, err := analyst.Pull(ctx, bkv.PullOptions{Branch: "lab/*", Merge: bkv.MergeOptions{Exclude: []string{"lab/17"}}})
	expectRefusalThroughLab18(t, err)
}

// As above, but the first clone's push has compared both servers, and is killed between them.
func TestExclusionRefusesTheLostHeadBesideAKilledPush(t *testing.T) {
	t.Parallel()
	ctx, servers := t.Context(), NewLocal(t, 2)
	servers.AnnouncesReplacements = true
	analyst := servers.CloneFrom()
	SaveNewCommit(t, analyst, "base")
	pushContext, killPush := context.WithCancel(ctx)
	defer killPush()
	var isArmed atomic.Bool
	lab17 := cloneLab(t, servers.WithAppendHook(1, func(path string, data []byte) error {
		if isArmed.Load() && IsEntryAppend(path, data) {
			killPush()
		}
		return pushContext.Err()
	}), "lab/17")
	secondClone, lab18 := cloneLab(t, servers, "lab/17"), cloneLab(t, servers, "lab/18")
	ExpectPush(t, lab17, bkv.PushSaved, nil)
	CommitKey(t, lab17, "other", "1")
	isArmed.Store(true)
	if _, err := lab17.Push(pushContext, bkv.PushOptions{}); err == nil {
		t.Fatal("the killed push has succeeded")
	}
	servers.Servers[0].IsDown.Store(true)
	PushPartially(t, secondClone, "calibration")
	_, err := lab18.Pull(ctx, bkv.PullOptions{Branch: "lab/17"})
	expectOutageError(t, err)
	servers.Servers[0].IsDown.Store(false)
	servers.ReplaceDisk(1, "")
	ExpectRepair(t, analyst, bkv.RepairOptions{}, nil)
	SaveNewCommit(t, lab18, "run")
	_, err = analyst.Pull(ctx, bkv.PullOptions{Branch: "lab/*", Merge: bkv.MergeOptions{Exclude: []string{"lab/17"}}})
	expectRefusalThroughLab18(t, err)
}
