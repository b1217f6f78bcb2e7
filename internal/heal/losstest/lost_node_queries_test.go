package losstest

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/backend"
	"github.com/cuvela/bkv/internal/object"
	. "github.com/cuvela/bkv/internal/remotetest"
)

// Commits 0, 2 and 5 add a row to one table, and the others write other keys. Commit 2 loses its root node, or its version of the table.
func TestLogAndBlameAfterTheAcceptedLossOfAnOldObject(t *testing.T) {
	for _, name := range []string{"root", "root after indexing", "root before indexing", "value", "value after indexing"} {
		t.Run(name, func(t *testing.T) {
			ForEachCloneKind(t, func(t *testing.T, isLazy bool) { checkQueriesAfterLoss(t, name, isLazy) })
		})
	}
}

func checkQueriesAfterLoss(t *testing.T, name string, isLazy bool) {
	const key = "tables/gains.csv"
	ctx, servers := t.Context(), startRemote(t, 2)
	writer, table := servers.CloneFrom(), "row,gain\n"
	var commits, blobs []bkv.Hash
	for index := range 8 {
		if slices.Contains([]int{0, 2, 5}, index) {
			table += fmt.Sprintf("r%d,1\n", index) // A longer table would be stored as a delta of the lost one.
			commits = append(commits, CommitKey(t, writer, key, table))
		} else {
			commits = append(commits, commitVersions(t, writer, fmt.Sprint(index)))
		}
		blobs = append(blobs, object.ComputeHash(object.KindBlob, []byte(table)))
		ExpectPush(t, writer, bkv.PushSaved, nil)
	}
	buildIndexes := func(when string) {
		if strings.HasSuffix(name, when) {
			AdjustEnvironment(&servers.Options.Remote, func(environment *backend.Environment) { environment.Sizes.AncestryObjectCount = 1 })
			MustReturn(servers.CloneLazily().PerformMaintenance(ctx, bkv.MaintenanceOptions{}))
		}
	}
	buildIndexes("after indexing")
	if strings.HasPrefix(name, "root") {
		corruptObject(servers, MustReturn(object.ReadCommit(ctx, GetStore(writer), commits[2])).Tree, 0, 1)
	} else {
		corruptObject(servers, blobs[2], 0, 1)
	}
	acceptLoss(servers)
	buildIndexes("before indexing")

	var warnings sync.Map
	servers.Options.Remote.OnWarning = func(message string) { warnings.Store(message, nil) }
	openReader := func() *bkv.Repository {
		reader := servers.NewClone(t, isLazy)
		warnings.Clear()
		return reader
	}
	hasWarning := func(commit bkv.Hash) (found bool) {
		for message := range warnings.Range {
			found = found || strings.Contains(message.(string), commit.String()[:12])
		}
		return found
	}
	for _, filter := range []bkv.LogFilter{{Key: new(key)}, {Prefixes: []string{"tables/"}}, {Prefixes: []string{"tables/g"}}, {Prefixes: []string{"tables/"}, ExpectedCount: 1}} {
		var indexes []int
		for _, commit := range CollectItems(openReader().LogFiltered(ctx, filter, "main")) {
			if index := slices.Index(commits, commit.Hash); index != 3 || !hasWarning(commit.Hash) {
				indexes = append(indexes, index)
			}
		}
		if !slices.Equal(indexes, []int{5, 2, 0}) {
			t.Errorf("the log of %+v has the commits %v, expected 5, 2, 0, and 3 only with a warning", filter, indexes)
		}
	}
	// The child of commit 2 shows its row, unless it shares the lost value.
	expected := []bkv.Hash{commits[0], commits[3], commits[5]}
	if strings.HasPrefix(name, "value") {
		expected[1] = commits[5]
	}
	query := bkv.CellQuery{Key: key, CellLocation: bkv.CellLocation{Column: "gain"}}
	attributions := MustReturn(MustReturn(openReader().OpenSnapshot(ctx, "main")).Blame(ctx, query))
	if !slices.EqualFunc(attributions, expected, func(a bkv.Attribution, commit bkv.Hash) bool { return a.Commit == commit }) || !hasWarning(commits[2]) {
		t.Errorf("blame = %.60v, expected the commits %v and a warning of %s", attributions, expected, commits[2])
	}
	query.Row = []string{"r2"}
	if changes := MustReturn(openReader().LogCell(ctx, query, bkv.LogFilter{}, "main")); len(changes) != 1 || changes[0].Commit != expected[1] || !hasWarning(commits[2]) {
		t.Errorf("the log of a cell is %.60v, expected the commit %s and a warning of %s", changes, expected[1], commits[2])
	}
}

// The first version of the log is lost, and so is the root node of the merge of two later ones.
func TestBlameOfALogCrossesALostMergeAndALostPrefix(t *testing.T) {
	ForEachCloneKind(t, func(t *testing.T, isLazy bool) {
		ctx, servers := t.Context(), startRemote(t, 1)
		writer := servers.CloneFrom()
		CommitKey(t, writer, bkv.RulesKey, `rule = [{pattern = "run.log", merge = "log"}]`)
		expected := []bkv.Hash{CommitKey(t, writer, "run.log", "0\n"), CommitKey(t, writer, "run.log", "0\n1\n")}
		MustSucceed(SwitchTo(ctx, writer, "side", "main"))
		expected = append(expected, CommitKey(t, writer, "run.log", "0\n1\n2\n"))
		MustSucceed(SwitchTo(ctx, writer, "main", ""))
		expected = append(expected, CommitKey(t, writer, "run.log", "0\n1\n3\n"))
		merge := MustReturn(writer.Merge(ctx, []string{"side"}, bkv.MergeOptions{})).Commit
		expected = append(expected, CommitKey(t, writer, "run.log", "0\n1\n2\n3\n4\n"))
		ExpectPush(t, writer, bkv.PushSaved, nil)
		pushVersions(t, writer, "last")
		corruptRootNode(servers, writer, merge)
		corruptObject(servers, object.ComputeHash(object.KindBlob, []byte("0\n")), 0)
		acceptLoss(servers)

		attributions := MustReturn(MustReturn(servers.NewClone(t, isLazy).OpenSnapshot(ctx, "main")).Blame(ctx, bkv.CellQuery{Key: "run.log"}))
		if !slices.EqualFunc(attributions, expected, func(a bkv.Attribution, commit bkv.Hash) bool { return a.Commit == commit }) {
			t.Errorf("blame = %v, expected the commits %v", attributions, expected)
		}
	})
}

// Commits that share a lost leaf with their parents have not changed its keys.
func TestLogOmitsCommitsThatInheritALostLeaf(t *testing.T) {
	ForEachCloneKind(t, func(t *testing.T, isLazy bool) {
		ctx, servers, key := t.Context(), startRemote(t, 1), GetTestKey("archive", 1000)
		writer := servers.CloneFrom()
		first := CommitKeys(t, writer, "archive", 0, 2000)
		damaged := CommitKey(t, writer, key, "changed")
		pushVersions(t, writer, "next", "last")
		nodes := listAddedObjects(t, writer, damaged, object.KindNode)
		for _, node := range nodes {
			if _, body, _ := GetStore(writer).Read(ctx, node); !slices.ContainsFunc(nodes, func(child bkv.Hash) bool { return bytes.Contains(body, child[:]) }) {
				corruptObject(servers, node, 0)
			}
		}
		acceptLoss(servers)

		for _, filter := range []bkv.LogFilter{{Key: &key}, {Prefixes: []string{key}}, {Prefixes: []string{"archive"}}} {
			if commits := CollectItems(servers.NewClone(t, isLazy).LogFiltered(ctx, filter, "main")); len(commits) != 2 || commits[0].Hash != damaged || commits[1].Hash != first {
				t.Errorf("the log of %+v is %v, expected %s and %s", filter, commits, damaged, first)
			}
		}
	})
}
