package lazy_test

import (
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/object"
	. "github.com/cuvela/bkv/internal/remotetest"
)

var keySeedCount = flag.Int("key-seeds", 4, "number of seeds of TestKeyIndexAgreesWithAPlainWalk")

var tableKeys = []string{"tables/a.csv", "tables/b.csv", "tables/deep/c.csv"}

// keyFleet edits tables on several branches, and merges those at random.
type keyFleet struct {
	*Remote
	t      *testing.T
	author *bkv.Repository
	random *rand.Rand
	clock  time.Time
	// wrongClockPercent of the commits are dated up to two days early or late.
	wrongClockPercent int
}

func startKeyFleet(t *testing.T, seed uint64) *keyFleet {
	f := &keyFleet{Remote: StartMetered(t), t: t, random: rand.New(rand.NewPCG(seed, 7)), clock: time.Unix(1_800_000_000, 0)}
	f.author = f.CloneFrom()
	CommitKeys(t, f.author, "bulk", 0, 17_000)
	CommitKey(t, f.author, bkv.RulesKey, "[[rule]]\npattern='tables/*'\nmerge='csv'\nkey='id'\n")
	for _, branch := range fleetBranches {
		MustReturn(f.author.CreateBranch(t.Context(), branch, "main"))
	}
	return f
}

// rewriteHead replaces the head of the current branch by a commit that edit has changed.
func (f *keyFleet) rewriteHead(edit func(*object.Commit)) {
	ctx, store := f.t.Context(), GetStore(f.author)
	commit := MustReturn(object.ReadCommit(ctx, store, MustReturn(f.author.Resolve(ctx, "HEAD"))))
	edit(commit)
	MustReturn(f.author.ResetTo(ctx, MustReturn(store.Write(object.KindCommit, commit.Encode())).String(), bkv.ResetOptions{}))
}

// editTable sets one cell to one of three values, so that a table often returns to an earlier version, or deletes the table.
func (f *keyFleet) editTable(branch, key string) {
	ctx := f.t.Context()
	data, err := f.author.Get(ctx, bkv.Staged, key)
	if err != nil {
		data = []byte("id,gain\nx,0\ny,0\nz,0\n")
	}
	data[len("id,gain\nx,")+4*f.random.IntN(3)] = byte('0' + f.random.IntN(3))
	if err == nil && f.random.IntN(15) == 0 {
		MustSucceed(f.author.Delete(ctx, key))
	} else {
		MustSucceed(f.author.PutBytes(ctx, key, data))
	}
	CommitKey(f.t, f.author, branch+"/latest", fmt.Sprint(f.random.Int64()))
}

func (f *keyFleet) mergeBranches(others []string) {
	var options bkv.MergeOptions
	options.DiscardCleanEdits = true
	for _, key := range tableKeys {
		options.Resolutions = append(options.Resolutions, bkv.Resolution{Key: key, Take: []string{bkv.TakeOurs, others[0]}[f.random.IntN(2)]})
	}
	for _, options := range []bkv.MergeOptions{{}, options} {
		if _, err := f.author.Merge(f.t.Context(), others, options); err == nil {
			return
		} else if !errors.Is(err, bkv.ErrConflict) && !errors.Is(err, bkv.ErrInvalid) {
			f.t.Fatal(err)
		}
	}
}

// pushSteps ends with a merge of all branches into main.
func (f *keyFleet) pushSteps(stepCount int) {
	ctx, branches := f.t.Context(), append([]string{"main"}, fleetBranches...)
	for range stepCount {
		f.random.Shuffle(len(branches), func(i, j int) { branches[i], branches[j] = branches[j], branches[i] })
		MustSucceed(SwitchTo(ctx, f.author, branches[0]))
		if choice := f.random.IntN(20); choice < 7 {
			f.mergeBranches(branches[1 : 2+f.random.IntN(3)])
			continue
		} else if choice < 14 {
			f.editTable(branches[0], tableKeys[min(f.random.IntN(3), f.random.IntN(3))])
		} else {
			CommitKey(f.t, f.author, branches[0]+"/latest", fmt.Sprint(f.random.Int64()))
		}
		f.clock = f.clock.Add(time.Hour)
		f.rewriteHead(func(commit *object.Commit) {
			commit.Author, commit.Time, commit.Message = branches[0], f.clock.Unix(), ""
			if f.wrongClockPercent > 0 && f.random.IntN(100) < f.wrongClockPercent {
				commit.Time += 3600 * (f.random.Int64N(97) - 48)
			}
			for range 100 { // A lazy clone defers only a long history.
				commit.Message += fmt.Sprintf("%x", f.random.Int64())
			}
		})
	}
	MustSucceed(SwitchTo(ctx, f.author, "main"))
	f.mergeBranches(fleetBranches)
	MustReturn(f.author.Push(ctx, bkv.PushOptions{Branches: []string{"*"}}))
}

func (f *keyFleet) removeFiles(pattern string) {
	for index := range f.Roots {
		for _, path := range f.GlobFiles(index, pattern) {
			MustSucceed(os.Remove(path))
		}
	}
}

// damageIndex truncates a file of the key index or the ancestry index of a server, or flips some of its bits, and returns its path.
func (f *keyFleet) damageIndex(serverIndex int) string {
	paths := slices.Concat(f.GlobFiles(serverIndex, "buckets/keys/*"), f.GlobFiles(serverIndex, ancestryFiles))
	path := paths[f.random.IntN(len(paths))]
	data := MustReturn(os.ReadFile(path))
	if f.random.IntN(3) == 0 {
		data = data[:f.random.IntN(len(data)+1)]
	}
	for range f.random.IntN(len(data)/500 + min(len(data), 2) + 1) {
		data[f.random.IntN(len(data))] ^= 1 << f.random.IntN(8)
	}
	MustSucceed(os.WriteFile(path, data, 0o666))
	return path
}

// rebuildIndexes numbers the commits anew, since too few pushes do not extend the ancestry index.
func (f *keyFleet) rebuildIndexes() {
	f.removeFiles(ancestryFiles)
	MustReturn(f.author.PerformMaintenance(f.t.Context(), bkv.MaintenanceOptions{}))
}

// readAnswers runs the queries that the key index answers. prefix precedes the name of a branch.
func (f *keyFleet) readAnswers(repository *bkv.Repository, prefix string) map[string]any {
	ctx, answers, since := f.t.Context(), map[string]any{}, f.clock.Add(-40*time.Hour)
	readLog := func(name string, filter bkv.LogFilter, revisions ...string) {
		answers[name] = CollectItems(repository.LogFiltered(ctx, filter, revisions...))
	}
	readLog("period", bkv.LogFilter{Since: since, Until: since.Add(10 * time.Hour)}, "main")
	readLog("author", bkv.LogFilter{Author: "lab/1", Since: since}, "main")
	readLog("range", bkv.LogFilter{Since: since}, prefix+"lab/0..main")
	readLog("prefix", bkv.LogFilter{Author: "lab/*", Prefixes: []string{"tables/deep/"}}, "main")
	for _, prefixes := range [][]string{{"tables/"}, {"tables/deep/"}, {"lab/1/"}, {"lab/2/", "tables/a"}, {"lab/"}, {"absent/"}} {
		readLog(fmt.Sprint(prefixes), bkv.LogFilter{Prefixes: prefixes, ExpectedCount: 2}, "main")
		readLog(fmt.Sprint(prefixes, " in a range"), bkv.LogFilter{Prefixes: prefixes}, prefix+"lab/0", prefix+"lab/1", "^"+prefix+"lab/2")
	}
	for _, key := range append(tableKeys, "absent.csv") {
		readLog(key, bkv.LogFilter{Key: &key, ExpectedCount: 2}, "main")
		readLog(key+" in a range", bkv.LogFilter{Key: &key}, prefix+"lab/0", prefix+"lab/1", "^"+prefix+"lab/2")
		attributions, err := MustReturn(repository.OpenSnapshot(ctx, "main")).Blame(ctx, bkv.CellQuery{Key: key})
		answers[key+" blame"] = []any{attributions, fmt.Sprint(err)}
		for _, row := range []string{"x", "y"} {
			query := bkv.CellQuery{Key: key, CellLocation: bkv.CellLocation{Row: []string{row}, Column: "gain"}}
			answers[key+" "+row] = MustReturn(repository.LogCell(ctx, query, bkv.LogFilter{}, "main", prefix+"lab/3"))
		}
	}
	return answers
}

// compareAnswers returns a new lazy clone, which it has compared with the author's. That walks its whole history.
func (f *keyFleet) compareAnswers(name string) *bkv.Repository {
	f.t.Helper()
	clone := f.OpenClone(true)
	actual := f.readAnswers(clone, "origin/")
	for query, expected := range f.readAnswers(f.author, "") {
		if !reflect.DeepEqual(actual[query], expected) {
			f.t.Errorf("%s: the answer for %s is %.12v, expected %.12v", name, query, actual[query], expected)
		}
	}
	return clone
}

func (f *keyFleet) expectAnswers(name string, needsWalk bool) {
	f.t.Helper()
	clone := f.compareAnswers(name)
	lacksTree := func(commit bkv.Commit) bool { return GetStore(clone).NeedsDownload(commit.Tree) }
	if hasWalked := !slices.ContainsFunc(CollectItems(f.author.Log(f.t.Context(), "main")), lacksTree); hasWalked != needsWalk {
		f.t.Errorf("%s: hasWalked is %v", name, hasWalked)
	}
}

func TestKeyIndexAgreesWithAPlainWalk(t *testing.T) {
	t.Parallel()
	for seed := range uint64(*keySeedCount) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			f := startKeyFleet(t, seed)
			f.pushSteps(150)
			f.rebuildIndexes()
			f.expectAnswers("current indexes", false)
			f.pushSteps(20)
			f.expectAnswers("stale indexes", false)
			for range 2 {
				f.compareAnswers(f.damageIndex(0) + " and " + f.damageIndex(1))
			}
		})
	}
}

// Each query has a new clone, so that no earlier one has downloaded its commits.
func TestLogWithTimesAgreesWithAPlainWalk(t *testing.T) {
	t.Parallel()
	for seed := range uint64(*keySeedCount) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			f := startKeyFleet(t, seed)
			f.wrongClockPercent = 10 * int(seed%2)
			f.pushSteps(150)
			f.rebuildIndexes()
			f.pushSteps(5)
			getTime := func(hourCount int) time.Time { return f.clock.Add(-time.Duration(hourCount) * time.Hour) }
			for _, filter := range []bkv.LogFilter{
				{Since: getTime(20)}, {Since: getTime(10), ExpectedCount: 2}, {Until: getTime(80), ExpectedCount: 3}, {Since: getTime(60), Until: getTime(50)},
				{Since: getTime(60), Until: getTime(30), Key: &tableKeys[0]}, {Since: getTime(30), Prefixes: []string{"tables/"}}, {Until: getTime(90), Author: "lab/*"},
			} {
				clone, expected := f.OpenClone(true), CollectItems(f.author.LogFiltered(t.Context(), filter, "main"))
				if actual := CollectItems(clone.LogFiltered(t.Context(), filter, "main")); !reflect.DeepEqual(actual, expected) {
					t.Errorf("%+v selects %.12v, expected %.12v", filter, actual, expected)
				}
				if GetStore(clone).Graph.Contains(MustReturn(f.author.Resolve(t.Context(), "main"))) {
					t.Errorf("%+v has downloaded the whole history", filter)
				}
			}
		})
	}
}

func TestFaultyKeyIndexChangesNoAnswer(t *testing.T) {
	t.Parallel()
	const runFiles = "buckets/keys/[0-9a-f]*"
	f := startKeyFleet(t, 100)
	f.pushSteps(150)
	f.rebuildIndexes()
	earlierFiles := map[string][]byte{}
	for _, path := range slices.Concat(f.GlobFiles(0, "buckets/keys/*"), f.GlobFiles(1, "buckets/keys/*")) {
		earlierFiles[path] = MustReturn(os.ReadFile(path))
	}
	zeroBytes := func(data []byte) []byte { return make([]byte, len(data)) }
	for _, fault := range []struct {
		name      string
		needsWalk bool
		apply     func()
	}{
		{"corrupt runs on one server", false, func() { f.EditFiles(0, runFiles, zeroBytes) }},
		{"a corrupt manifest", false, func() { f.EditFiles(0, "buckets/keys/manifest", ZeroMiddle) }},
		{"corrupt runs", true, func() { f.EditFiles(0, runFiles, zeroBytes); f.EditFiles(1, runFiles, zeroBytes) }},
		{"missing runs", true, func() { f.removeFiles(runFiles) }},
		{"runs of another order of the commits", true, func() {
			// The new commit is dated before all others, so it takes an early position.
			MustSucceed(SwitchTo(t.Context(), f.author, "early", CollectItems(f.author.LogKey(t.Context(), bkv.RulesKey, "main"))[0].Hash.String()))
			CommitKey(t, f.author, "early", "1")
			f.rewriteHead(func(commit *object.Commit) { commit.Time = 1 })
			f.pushSteps(0)
			f.rebuildIndexes()
			f.removeFiles("buckets/keys/*")
			for path, data := range earlierFiles {
				MustSucceed(os.WriteFile(path, data, 0o666))
			}
		}},
	} {
		fault.apply()
		f.expectAnswers(fault.name, fault.needsWalk)
		MustReturn(f.author.Repair(t.Context(), bkv.RepairOptions{}))
		f.expectAnswers("a repair after "+fault.name, false)
	}
}

// The merge breaks the three-way rule: it keeps the older value of a key that only one parent has changed.
func TestMergeThatDropsAWriteIsAChangeOfItsCell(t *testing.T) {
	t.Parallel()
	f, ctx := startKeyFleet(t, 200), t.Context()
	f.pushSteps(150)
	CommitKey(t, f.author, "absent.csv", "id,gain\nx,1\n")
	MustSucceed(SwitchTo(ctx, f.author, "dropping", "main"))
	older := MustReturn(object.ReadCommit(ctx, GetStore(f.author), CommitKey(t, f.author, "other", "1")))
	MustSucceed(SwitchTo(ctx, f.author, "main"))
	CommitKey(t, f.author, "absent.csv", "id,gain\nx,2\n")
	MustReturn(f.author.Merge(ctx, []string{"dropping"}, bkv.MergeOptions{}))
	f.rewriteHead(func(commit *object.Commit) { commit.Tree = older.Tree })
	CommitKey(t, f.author, "absent.csv", "id,gain\nx,1\ny,1\n")
	f.pushSteps(0)
	f.rebuildIndexes()
	f.expectAnswers("a dropped write", true)
	if changes := f.readAnswers(f.author, "")["absent.csv x"].([]bkv.Attribution); len(changes) != 3 || changes[0].Author != "" {
		t.Errorf("the changes of the cell are %+v, expected the merge and two writes", changes)
	}
}

// The merge keeps only one of two writes that follow each other, so it differs from each parent although it writes no key.
func TestMergeThatDropsAWriteIsAChangeOfItsPrefix(t *testing.T) {
	t.Parallel()
	f, ctx, filter := startKeyFleet(t, 201), t.Context(), bkv.LogFilter{Prefixes: []string{"pair/"}, ExpectedCount: 1}
	f.pushSteps(150)
	MustReturn(f.author.CreateBranch(ctx, "dropping", "main"))
	first := MustReturn(object.ReadCommit(ctx, GetStore(f.author), CommitKey(t, f.author, "pair/a", "1")))
	CommitKey(t, f.author, "pair/b", "1")
	MustSucceed(SwitchTo(ctx, f.author, "dropping"))
	CommitKey(t, f.author, "other", "1")
	MustSucceed(SwitchTo(ctx, f.author, "main"))
	MustReturn(f.author.Merge(ctx, []string{"dropping"}, bkv.MergeOptions{}))
	f.rewriteHead(func(commit *object.Commit) { commit.Tree = first.Tree })
	CommitKey(t, f.author, "pair/c", "1")
	f.pushSteps(0)
	f.rebuildIndexes()
	if commits := CollectItems(f.OpenClone(true).LogFiltered(ctx, filter, "main")); len(commits) != 4 || len(commits[1].Parents) != 2 {
		t.Errorf("the log is %.12v, expected the merge and three writes", commits)
	}
}

// main has merged the fetched head of lab/2, and lab/4 descends from that only through a later commit of main.
func TestExclusionNeedsNoHistoryAndFindsUnfetchedPushes(t *testing.T) {
	t.Parallel()
	servers, author, _ := pushFleetHistory(t)
	ctx, options, revisions := t.Context(), bkv.MergeOptions{Exclude: []string{"origin/lab/2"}}, []string{"origin/lab/2", "origin/lab/4"}
	options.DryRun = true
	clone := servers.OpenClone(true)
	if actual, expected := MustReturn(clone.Merge(ctx, revisions, options)).Commit, MustReturn(author.Merge(ctx, []string{"lab/4"}, bkv.MergeOptions{})).Commit; actual != expected {
		t.Errorf("the merge is %s, expected %s", actual, expected)
	} else if hasOldHistory(t, clone, author) {
		t.Error("the exclusion has downloaded the history")
	}
	MustReturn(author.Merge(ctx, []string{"lab/2"}, bkv.MergeOptions{}))
	merged := CommitKey(t, author, "main/note", "1")
	CommitKey(t, author, "main/note", "2")
	MustSucceed(SwitchTo(ctx, author, "lab/4"))
	MustReturn(author.Merge(ctx, []string{merged.String()}, bkv.MergeOptions{}))
	CommitKey(t, author, "lab/4/note", "1")
	MustReturn(author.Push(ctx, bkv.PushOptions{Branches: []string{"main", "lab/4"}}))
	clones := []*bkv.Repository{servers.OpenClone(false), servers.OpenClone(true)}
	MustSucceed(SwitchTo(ctx, author, "lab/2"))
	SaveNewCommit(t, author, "lab/2/unfetched")
	for index, clone := range clones {
		if _, err := clone.Merge(ctx, revisions, options); !errors.Is(err, bkv.ErrInvalid) {
			t.Errorf("the merge of clone %d after an unfetched push fails with %v, expected a refusal", index, err)
		}
	}
}
