package lazy_test

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/backend"
	"github.com/cuvela/bkv/internal/knownissue"
	"github.com/cuvela/bkv/internal/object"
	. "github.com/cuvela/bkv/internal/remotetest"
)

// pushCommitsOfOneKey pushes commitCount commits that change key after two that serve as their templates.
func pushCommitsOfOneKey(t *testing.T, author *bkv.Repository, key string, commitCount int) (commits []object.Hash) {
	ctx, store := t.Context(), GetStore(author)
	var templates [2]*object.Commit
	var head object.Hash
	for index := range templates {
		head = CommitKey(t, author, key, fmt.Sprint(index))
		templates[index] = MustReturn(object.ReadCommit(ctx, store, head))
	}
	for index := range commitCount {
		commit := *templates[index%2]
		commit.Parents, commit.Generation = []object.Hash{head}, templates[1].Generation+int64(index)+1
		head = MustReturn(store.Write(object.KindCommit, commit.Encode()))
		commits = append(commits, head)
	}
	MustReturn(author.ResetTo(ctx, head.String(), bkv.ResetOptions{}))
	ExpectPush(t, author, bkv.PushSaved, nil)
	return commits
}

func TestKnownIssueLogOfAPrefixWithoutASlashDownloadsTheHistoryOfABusyDirectory(t *testing.T) {
	t.Parallel()
	ctx, servers := t.Context(), startIndexedSingleServer(t)
	author := servers.CloneFrom()
	CommitKey(t, author, "lab/match/result", "1")
	commits := pushCommitsOfOneKey(t, author, "lab/other", 10_001)
	MustReturn(author.PerformMaintenance(ctx, bkv.MaintenanceOptions{}))
	checkLog := func(prefix string) error {
		clone := servers.OpenClone(true)
		if log := CollectItems(clone.LogFiltered(ctx, bkv.LogFilter{Prefixes: []string{prefix}}, "main")); len(log) != 1 {
			t.Errorf("the log of %q has %d commits, expected 1", prefix, len(log))
		}
		if !GetStore(clone).NeedsDownload(commits[len(commits)/2]) {
			return fmt.Errorf("the log of %q has downloaded an unrelated commit", prefix)
		}
		return nil
	}
	if err := checkLog("lab/match/"); err != nil {
		t.Fatal(err)
	}
	knownissue.ExpectFailure(t, "N41", "an unrelated commit", checkLog("lab/match"))
}

func TestKnownIssueLogUntilADateReadsBytesForEachLaterCommit(t *testing.T) {
	t.Parallel()
	measureLog := func(commitCount int) int64 {
		ctx, servers, now := t.Context(), startIndexedSingleServer(t), time.Now().Add(-48*time.Hour)
		servers.Options.GetTime = func() time.Time { return now }
		author := servers.CloneFrom()
		CommitKey(t, author, "result", "1")
		filter := bkv.LogFilter{Until: now.Add(time.Hour)}
		now = now.Add(24 * time.Hour)
		pushCommitsOfOneKey(t, author, "later", commitCount)
		MustReturn(author.PerformMaintenance(ctx, bkv.MaintenanceOptions{}))
		clone := servers.OpenClone(true)
		_, byteCount := servers.CountReads(func() {
			if log := CollectItems(clone.LogFiltered(ctx, filter, "main")); len(log) != 1 {
				t.Errorf("the log has %d commits, expected 1", len(log))
			}
		})
		return byteCount
	}
	var failure error
	if short, long := measureLog(2000), measureLog(8000); long > 2*short {
		failure = fmt.Errorf("the log has read %d bytes below 2,000 later commits and %d below 8,000, expected sublinear growth", short, long)
	}
	knownissue.ExpectFailure(t, "N41", "expected sublinear growth", failure)
}

func TestKnownIssueFirstImportDownloadsATreeOfEachUnindexedCommit(t *testing.T) {
	t.Parallel()
	checkImport := func(isIndexed bool) error {
		const commitCount, maxTreeCount = 200, 5
		ctx, servers, directory := t.Context(), startIndexedSingleServer(t), t.TempDir()
		AdjustEnvironment(&servers.Options.Remote, func(environment *backend.Environment) { environment.Sizes.AncestryLagCount = 1 })
		servers.Options.Remote.StartUpkeep = func(string, string, time.Duration) error { return nil }
		author := servers.CloneFrom()
		PushLongHistory(t, author)
		MustReturn(author.PerformMaintenance(ctx, bkv.MaintenanceOptions{}))
		var trees []object.Hash
		for index := range commitCount {
			trees = append(trees, MustReturn(object.ReadCommit(ctx, GetStore(author), CommitKey(t, author, "other", fmt.Sprint(index)))).Tree)
		}
		if ExpectPush(t, author, bkv.PushSaved, nil); isIndexed {
			MustReturn(author.PerformMaintenance(ctx, bkv.MaintenanceOptions{}))
		}
		clone := servers.OpenClone(true)
		MustSucceed(os.WriteFile(filepath.Join(directory, "result"), []byte("1"), 0o666))
		MustReturn(clone.ImportDirectory(ctx, directory, bkv.ImportOptions{Prefix: "lab/"}))
		ExpectValue(t, clone, "", "lab/result", "1")
		if treeCount := len(slices.DeleteFunc(trees, GetStore(clone).NeedsDownload)); treeCount > maxTreeCount {
			return fmt.Errorf("the import has downloaded %d unrelated trees, expected at most %d", treeCount, maxTreeCount)
		}
		return nil
	}
	if err := checkImport(true); err != nil {
		t.Fatalf("with a complete key index, %v", err)
	}
	knownissue.ExpectFailure(t, "WL1", "unrelated trees", checkImport(false))
}
