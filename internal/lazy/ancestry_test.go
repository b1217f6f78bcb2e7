package lazy_test

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/ancestry"
	"github.com/cuvela/bkv/internal/object"
	. "github.com/cuvela/bkv/internal/remotetest"
	"github.com/cuvela/bkv/internal/transport"
)

const ancestryFiles = "buckets/ancestry/*"

var fleetBranches = []string{"lab/0", "lab/1", "lab/2", "lab/3", "lab/4"}

// pushFleetDay lets main merge the labs as they were a day ago, so that bases are nested. The first lab never pulls.
func pushFleetDay(t *testing.T, author *bkv.Repository, day int) {
	ctx, message := t.Context(), make([]byte, 600)
	var merged []string
	for index, branch := range fleetBranches {
		MustSucceed(SwitchTo(ctx, author, branch, "main"))
		for step := range 3 {
			if step == 1 && index > 0 {
				MustReturn(author.Merge(ctx, []string{"main"}, bkv.MergeOptions{}))
			}
			MustReturn(rand.NewChaCha8([32]byte{byte(day), byte(index), byte(step)}).Read(message))
			MustSucceed(author.Put(ctx, branch+"/latest", strings.NewReader(fmt.Sprint(day, step))))
			if head := MustReturn(author.Commit(ctx, fmt.Sprintf("%x", message))); step == 0 {
				merged = append(merged, head.String())
			}
		}
		ExpectPush(t, author, bkv.PushSaved, nil)
	}
	MustSucceed(SwitchTo(ctx, author, "main"))
	MustReturn(author.Merge(ctx, merged, bkv.MergeOptions{}))
	ExpectPush(t, author, bkv.PushSaved, nil)
}

// pushFleetHistory returns a pair whose ancestry indexes lack the last day, a full clone, and a lazy one that has the history of the first day.
func pushFleetHistory(t *testing.T) (servers *Remote, author, early *bkv.Repository) {
	servers = StartMetered(t)
	author = servers.CloneFrom()
	CommitKeys(t, author, "bulk", 0, 17_000)
	ExpectPush(t, author, bkv.PushSaved, nil)
	early = servers.OpenClone(true)
	for day := range 25 {
		if pushFleetDay(t, author, day); day == 23 {
			for index := range servers.Roots {
				for _, path := range servers.GlobFiles(index, ancestryFiles) { // of a step after a push
					MustSucceed(os.Remove(path))
				}
			}
			MustReturn(author.PerformMaintenance(t.Context(), bkv.MaintenanceOptions{}))
		}
	}
	return servers, author, early
}

// hasOldHistory reports whether clone has more than a few commits of the older three quarters of the history of main.
func hasOldHistory(t *testing.T, clone, author *bkv.Repository) bool {
	commits := CollectItems(author.Log(t.Context(), "main"))
	return len(slices.DeleteFunc(commits[len(commits)/4:], func(commit bkv.Commit) bool { return GetStore(clone).NeedsDownload(commit.Hash) })) > 5
}

// forgedCommits gives each merge only its newest parent, as if main had never merged most labs.
type forgedCommits struct{ object.Reader }

func (f forgedCommits) Read(ctx context.Context, hash object.Hash) (object.Kind, []byte, error) {
	commit := MustReturn(object.ReadCommit(ctx, f.Reader, hash))
	if len(commit.Parents) > 2 {
		commit.Parents = slices.DeleteFunc(commit.Parents, func(parent object.Hash) bool {
			return MustReturn(object.ReadCommit(ctx, f.Reader, parent)).Generation < commit.Generation-1
		})
	}
	return object.KindCommit, commit.Encode(), nil
}

func (forgedCommits) NeedsDownload(object.Hash) bool                        { return false }
func (forgedCommits) PrefetchHistory(context.Context, []object.Hash, int64) {}

func forgeIndex(t *testing.T, directory string, author *bkv.Repository) {
	builder := MustReturn(ancestry.NewBuilder(t.Context(), ancestry.Open(nil, nil, forgedCommits{GetStore(author)})))
	for _, branch := range append(fleetBranches, "main") {
		MustSucceed(builder.Add(t.Context(), []object.Hash{MustReturn(author.Resolve(t.Context(), branch))}))
	}
	name, file, manifest, err := builder.Finish(t.Context())
	MustSucceed(err)
	MustSucceed(os.WriteFile(filepath.Join(directory, name), file, 0o666))
	MustSucceed(os.WriteFile(filepath.Join(directory, "manifest"), manifest, 0o666))
}

func TestMergeNeedsNoHistoryAndSurvivesAnyIndex(t *testing.T) {
	t.Parallel()
	servers, author, early := pushFleetHistory(t)
	ctx, dryRun := t.Context(), bkv.MergeOptions{}
	dryRun.DryRun = true
	expected := MustReturn(author.Merge(ctx, fleetBranches, dryRun)).Commit
	var hasWarned atomic.Bool
	servers.Options.Remote.OnWarning = func(message string) { hasWarned.Store(hasWarned.Load() || strings.Contains(message, "disagree")) }
	expectMerge := func(name string, clone *bkv.Repository, needsHistory bool) {
		t.Helper()
		if clone == nil {
			clone = servers.OpenClone(true)
		}
		if result := MustReturn(clone.Pull(ctx, bkv.PullOptions{Branch: "lab/*", Merge: dryRun})); result.Commit != expected {
			t.Errorf("%s: the merge is %s, expected %s", name, result.Commit, expected)
		}
		if hasOldHistory(t, clone, author) != needsHistory {
			t.Errorf("%s: hasOldHistory is %v", name, !needsHistory)
		}
	}
	expectMerge("stale indexes", nil, false)
	MustReturn(early.Pull(ctx, bkv.PullOptions{}))
	expectMerge("a clone that had all history", early, false)

	getDirectory := func(index int) string { return filepath.Dir(servers.GlobFiles(index, ancestryFiles)[0]) }
	for _, fault := range []struct {
		name         string
		needsHistory bool
		apply        func()
	}{
		{"corrupt segments on both servers", true, func() {
			for index := range servers.Roots {
				servers.EditFiles(index, "buckets/ancestry/[0-9a-f]*", func(data []byte) []byte { return data[1:] })
			}
		}},
		{"corrupt segments", false, func() {
			servers.EditFiles(0, "buckets/ancestry/[0-9a-f]*", func(data []byte) []byte { return data[1:] })
		}},
		{"a missing segment", false, func() {
			MustSucceed(os.Remove(filepath.Join(getDirectory(1), ancestry.ListSegments(MustReturn(os.ReadFile(filepath.Join(getDirectory(1), "manifest"))))[0])))
		}},
		{"a corrupt manifest", false, func() { servers.EditFiles(1, "buckets/ancestry/manifest", ZeroMiddle) }},
		{"a missing index", false, func() { MustSucceed(os.RemoveAll(getDirectory(0))) }},
	} {
		fault.apply()
		expectMerge(fault.name, nil, fault.needsHistory)
		MustReturn(author.PerformMaintenance(ctx, bkv.MaintenanceOptions{}))
		expectMerge("maintenance after "+fault.name, nil, false)
	}
	forgeIndex(t, getDirectory(0), author)
	if expectMerge("a forged index", nil, true); !hasWarned.Load() {
		t.Error("the forged index has caused no warning")
	}
}

func TestMergeWithOneServerDownUsesTheIndexOfTheOther(t *testing.T) {
	t.Parallel()
	servers, author, _ := pushFleetHistory(t)
	ctx, dryRun := t.Context(), bkv.MergeOptions{}
	dryRun.DryRun = true
	expected := MustReturn(author.Merge(ctx, fleetBranches, dryRun)).Commit
	expectMerge := func(name string, downIndex int, failingPath string, needsHistory bool) {
		t.Helper()
		var isArmed, isDown atomic.Bool
		clone := servers.WithRequestErrors(downIndex, func(request transport.Request) error {
			if isArmed.Load() && strings.Contains(request.Path, failingPath) && !strings.HasSuffix(request.Path, failingPath+"manifest") {
				isDown.Store(true)
			}
			return map[bool]error{true: syscall.ECONNREFUSED}[isDown.Load()]
		}).OpenClone(true)
		isArmed.Store(true)
		var revisions []string
		for _, branch := range fleetBranches {
			revisions = append(revisions, "origin/"+branch)
		}
		if result := MustReturn(clone.Merge(ctx, revisions, dryRun)); result.Commit != expected || !isDown.Load() {
			t.Errorf("%s: the merge is %s, expected %s; the server is down: %v", name, result.Commit, expected, isDown.Load())
		}
		if hasOldHistory(t, clone, author) != needsHistory {
			t.Errorf("%s: hasOldHistory is %v", name, !needsHistory)
		}
	}
	for index := range servers.Roots {
		expectMerge("down from the start", index, "", false)
		expectMerge("down after its manifest", index, "buckets/ancestry/", false)
	}
	servers.EditFiles(0, "buckets/ancestry/[0-9a-f]*", func(data []byte) []byte { return data[1:] })
	expectMerge("the other index is corrupt", 1, "", true)
}

// Two labs change a key equally, and the first reverts it. One branch merges the change before the revert, and the other both at once.
func TestValuesThatDifferOnlyByTheOrderOfMergesConflictInALazyClone(t *testing.T) {
	t.Parallel()
	servers, author, _ := pushFleetHistory(t)
	ctx := t.Context()
	writeStatus := func(branch, status string) string {
		MustSucceed(SwitchTo(ctx, author, branch))
		MustSucceed(author.Put(ctx, "status", strings.NewReader(status)))
		return MustReturn(author.Commit(ctx, "Set the status on "+branch)).String()
	}
	writeStatus("main", "ok")
	for _, branch := range fleetBranches {
		MustSucceed(SwitchTo(ctx, author, branch))
		MustReturn(author.Merge(ctx, []string{"main"}, bkv.MergeOptions{}))
	}
	first, second, revert := writeStatus("lab/0", "faulty"), writeStatus("lab/1", "faulty"), writeStatus("lab/0", "ok")
	for branch, revisions := range map[string][]string{"lab/2": {second, first, revert}, "lab/3": {revert, second}} {
		MustSucceed(SwitchTo(ctx, author, branch))
		for _, revision := range revisions {
			MustReturn(author.Merge(ctx, []string{revision}, bkv.MergeOptions{}))
		}
		ExpectPush(t, author, bkv.PushSaved, nil)
	}
	for _, isLazy := range []bool{false, true} {
		clone := servers.OpenClone(isLazy)
		MustSucceed(SwitchTo(ctx, clone, "lab/2", "origin/lab/2"))
		result, err := clone.Merge(ctx, []string{"origin/lab/3"}, bkv.MergeOptions{})
		if !errors.Is(err, bkv.ErrConflict) || len(result.Conflicts) != 1 || result.Conflicts[0].Key != "status" || hasOldHistory(t, clone, author) == isLazy {
			t.Errorf("the merge with isLazy %v = %+v, %v; expected a conflict in status, and no download of the history", isLazy, result, err)
		}
	}
}

// Neither a fast-forward through the fleet's merges nor a head that a fetch has passed needs the history.
func TestPushAfterPullNeedsNoHistory(t *testing.T) {
	t.Parallel()
	servers, author, _ := pushFleetHistory(t)
	ctx := t.Context()
	MustReturn(author.CreateBranch(ctx, "follower", "main"))
	MustSucceed(SwitchTo(ctx, author, "follower"))
	ExpectPush(t, author, bkv.PushSaved, nil)
	lab, stale, follower := servers.OpenClone(true, "lab/0"), servers.OpenClone(true, "lab/1"), servers.OpenClone(true, "follower")
	pushFleetDay(t, author, 25)
	MustReturn(lab.Pull(ctx, bkv.PullOptions{}))
	for _, clone := range []*bkv.Repository{lab, stale, follower} {
		MustReturn(clone.Pull(ctx, bkv.PullOptions{Branch: "main"}))
	}
	MustSucceed(SwitchTo(ctx, author, "main"))
	MustReturn(author.Merge(ctx, fleetBranches[2:], bkv.MergeOptions{}))
	ExpectPush(t, author, bkv.PushSaved, nil)
	MustReturn(lab.Fetch(ctx, bkv.FetchOptions{Branches: []string{"main"}}))
	ExpectPush(t, lab, bkv.PushSaved, nil)
	ExpectPush(t, stale, bkv.PushRefused, bkv.ErrRefused)
	ExpectPush(t, follower, bkv.PushSaved, nil)
	for name, clone := range map[string]*bkv.Repository{"a merge": lab, "a diverged head": stale, "a fast-forward": follower} {
		if hasOldHistory(t, clone, author) {
			t.Errorf("the pull or the push of %s has downloaded the history", name)
		}
	}
	ExpectValue(t, servers.OpenClone(false, "lab/0"), "lab/0", "lab/3/latest", "25 0")
}

// Two labs conflict, and a third has pulled one of them.
func TestAdviceAfterAConflictNeedsNoHistory(t *testing.T) {
	t.Parallel()
	servers, author, _ := pushFleetHistory(t)
	ctx := t.Context()
	for _, branch := range fleetBranches[1:3] {
		MustSucceed(SwitchTo(ctx, author, branch))
		MustSucceed(author.Put(ctx, "status", strings.NewReader(branch)))
		MustReturn(author.Commit(ctx, "Set the status"))
		ExpectPush(t, author, bkv.PushSaved, nil)
	}
	MustSucceed(SwitchTo(ctx, author, "lab/4"))
	MustReturn(author.Merge(ctx, []string{"lab/2"}, bkv.MergeOptions{}))
	MustSucceed(author.Delete(ctx, "status"))
	MustReturn(author.Commit(ctx, "Delete the status"))
	ExpectPush(t, author, bkv.PushSaved, nil)
	MustSucceed(SwitchTo(ctx, author, "lab/2"))
	MustSucceed(author.Put(ctx, "status", strings.NewReader("edited")))
	MustReturn(author.Commit(ctx, "Edit the status"))
	ExpectPush(t, author, bkv.PushSaved, nil)
	var results []bkv.MergeResult
	for _, isLazy := range []bool{false, true} {
		clone := servers.OpenClone(isLazy)
		result, err := clone.Merge(ctx, []string{"origin/lab/*"}, bkv.MergeOptions{})
		if results = append(results, result); !errors.Is(err, bkv.ErrConflict) || hasOldHistory(t, clone, author) == isLazy {
			t.Errorf("the merge with isLazy %v fails with %v; expected a conflict, and no download of the history", isLazy, err)
		}
		if !slices.Equal(result.ConflictingBranches, results[0].ConflictingBranches) || result.MergeableBranchCount != results[0].MergeableBranchCount ||
			!slices.Equal(result.ConflictingBranches, []string{"origin/lab/2", "origin/lab/4"}) {
			t.Errorf("the advice with isLazy %v excludes %v, and keeps %d branches", isLazy, result.ConflictingBranches, result.MergeableBranchCount)
		}
	}
}

// The clone has the whole history of two labs, and not that of main, which has merged the commits that they share.
func TestExclusionAcceptsTheCommitsBehindADeferredHead(t *testing.T) {
	t.Parallel()
	servers, author, _ := pushFleetHistory(t)
	ctx := t.Context()
	MustSucceed(SwitchTo(ctx, author, "lab/5", "lab/0~10"))
	MustSucceed(author.Put(ctx, "lab/5/latest", strings.NewReader("1")))
	MustReturn(author.Commit(ctx, "Start a lab"))
	ExpectPush(t, author, bkv.PushSaved, nil)
	expected := MustReturn(author.Merge(ctx, []string{"main"}, bkv.MergeOptions{})).Commit
	clone := servers.OpenClone(true)
	CollectItems(clone.Log(ctx, "origin/lab/0", "origin/lab/5"))
	result, err := clone.Merge(ctx, []string{"origin/lab/0", "origin/lab/5"}, bkv.MergeOptions{Exclude: []string{"origin/lab/0"}})
	if err != nil || result.Commit != expected || GetStore(clone).Graph.Contains(result.Previous) {
		t.Errorf("the merge is %s with error %v; expected %s, and no download of the history of main", result.Commit, err, expected)
	}
}

// The labs' runs are long, so a merge that read their commits would show.
func TestMergeDownloadsOnlyTheEndsOfRuns(t *testing.T) {
	t.Parallel()
	servers, author, _ := pushFleetHistory(t)
	ctx := t.Context()
	var inner []bkv.Hash
	for day := 25; day < 27; day++ { // The first day's are common commits, and the second day's own ones.
		for _, branch := range fleetBranches {
			MustSucceed(SwitchTo(ctx, author, branch))
			inner = append(inner, PushCommits(t, author, fmt.Sprint(branch, "/", day), 14, 1)[1:12]...)
		}
		pushFleetDay(t, author, day)
	}
	MustReturn(author.PerformMaintenance(ctx, bkv.MaintenanceOptions{}))
	clone, dryRun := servers.OpenClone(true), bkv.MergeOptions{}
	dryRun.DryRun = true
	if actual, expected := MustReturn(clone.Merge(ctx, []string{"origin/lab/*"}, dryRun)).Commit, MustReturn(author.Merge(ctx, fleetBranches, dryRun)).Commit; actual != expected {
		t.Errorf("the merge is %s, expected %s", actual, expected)
	}
	if downloaded := slices.DeleteFunc(slices.Clone(inner), GetStore(clone).NeedsDownload); len(downloaded) > len(inner)/5 {
		t.Errorf("the merge has downloaded %d of the %d commits inside runs", len(downloaded), len(inner))
	}
}
