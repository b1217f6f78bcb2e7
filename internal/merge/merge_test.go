package merge

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/graph"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/rules"
	"github.com/cuvela/bkv/internal/tree"
)

const tableRules = "[[rule]]\npattern = '*.csv'\nmerge = 'csv'\nkey = 'id'\n"

func (f *fixture) expectContents(commit object.Hash, expected contents) {
	f.Helper()
	if !maps.Equal(f.contents[commit], expected) {
		f.Errorf("contents = %q, expected %q", f.contents[commit], expected)
	}
}

func (f *fixture) expectConflict(options Options, key, reason string, ours object.Hash, others ...object.Hash) Result {
	f.Helper()
	result, err := f.runMerge(options, ours, others...)
	index := slices.Index(listKeys(result.Conflicts), key)
	if err != nil || result.Status != StatusConflict || index < 0 || !strings.Contains(result.Conflicts[index].Reason, reason) {
		f.Fatalf("merge = %+v, %v; expected a conflict in %q because of %q", result, err, key, reason)
	}
	return result
}

func TestRepeatedMergeUsesBestAncestor(t *testing.T) {
	f := newFixture(t)
	root := f.addCommit(contents{"k": "0"})
	lab := f.addCommit(contents{"k": "1"}, root)
	main := f.mustMerge(Options{}, f.addCommit(contents{"m": "1"}, root), lab)
	f.expectContents(f.mustMerge(Options{}, main, f.addCommit(contents{"k": "2"}, lab)), contents{"k": "2", "m": "1"})
}

func TestCrissCrossUsesVirtualBase(t *testing.T) {
	f := newFixture(t)
	root := f.addCommit(contents{"k": "0"})
	a1, b1 := f.addCommit(contents{"k": "1"}, root), f.addCommit(contents{"j": "1"}, root)
	a := f.mustMerge(Options{}, f.addCommit(nil, a1), b1)
	b := f.mustMerge(Options{}, f.addCommit(nil, b1), a1)
	f.expectContents(f.mustMerge(Options{}, f.addCommit(contents{"k": "0"}, a), f.addCommit(contents{"m": "1"}, b)), contents{"k": "0", "j": "1", "m": "1"})
}

func TestConflictingBases(t *testing.T) {
	f := newFixture(t)
	root := f.addCommit(contents{"k": "0"})
	a1, b1 := f.addCommit(contents{"k": "1"}, root), f.addCommit(contents{"k": "2"}, root)
	a, b := f.addCommit(nil, a1, b1), f.addCommit(nil, b1, a1)
	if result := f.expectConflict(Options{}, "k", "common ancestors conflict", a, b); !result.Conflicts[0].HasBaseConflict {
		t.Error("HasBaseConflict is not set")
	}
	if _, err := f.runMerge(Options{Resolutions: map[string]Resolution{"k": {Take: TakeBase}}}, a, b); !errors.Is(err, failure.ErrInvalid) {
		t.Errorf("taking a conflicted base = %v", err)
	}
	f.expectContents(f.mustMerge(Options{}, a, f.addCommit(contents{"k": "1"}, b)), contents{"k": "1"})
}

func TestMergeThatDeletesEveryKey(t *testing.T) {
	f := newFixture(t)
	root := f.addCommit(contents{"a": "0", "b": "0"})
	result, err := f.runMerge(Options{}, f.addCommit(contents{"a": ""}, root), f.addCommit(contents{"b": ""}, root))
	if err != nil || result.Status != StatusMerged || result.Tree != tree.EmptyRoot {
		t.Errorf("merge = %+v, %v; expected the empty tree", result, err)
	}
}

func TestStatusesAndUnrelatedHistories(t *testing.T) {
	f := newFixture(t)
	root, unrelated := f.addCommit(contents{"a": "0"}), f.addCommit(contents{"b": "0"})
	child := f.addCommit(nil, root)
	for _, test := range []struct {
		ours, other object.Hash
		expected    Status
	}{{child, root, StatusUpToDate}, {child, child, StatusUpToDate}, {root, child, StatusFastForward}, {object.Hash{}, child, StatusFastForward}} {
		if result, err := f.runMerge(Options{}, test.ours, test.other); err != nil || result.Status != test.expected || result.Commit != child {
			t.Errorf("merge = %+v, %v; expected %s", result, err, test.expected)
		}
	}
	if _, err := f.runMerge(Options{}, child, unrelated); !errors.Is(err, failure.ErrInvalid) || !strings.Contains(err.Error(), "head-0") {
		t.Errorf("merge of unrelated histories = %v", err)
	}
	f.expectContents(f.mustMerge(Options{AllowUnrelated: true}, child, unrelated), contents{"a": "0", "b": "0"})
}

func TestResolutions(t *testing.T) {
	f := newFixture(t)
	root := f.addCommit(contents{"k": "0"})
	a, b, c := f.addCommit(contents{"k": "a"}, root), f.addCommit(contents{"k": "b"}, root), f.addCommit(contents{"k": "c"}, root)
	resolve := func(resolution Resolution) Options {
		return Options{Resolutions: map[string]Resolution{"k": resolution, "unused": {}}}
	}
	for expected, resolution := range map[string]Resolution{
		"a": {Take: TakeOurs}, "b": {Take: "head-0"}, "c": {Take: c.String()}, "0": {Take: TakeBase}, "new": {Value: f.writeValue("new")}, "": {},
	} {
		if actual := f.contents[f.mustMerge(resolve(resolution), a, b, c)]["k"]; actual != expected {
			t.Errorf("%+v gives %q, expected %q", resolution, actual, expected)
		}
	}
	if f.mustMerge(resolve(Resolution{Take: TakeOurs}), a, b) != f.mustMerge(resolve(Resolution{Take: TakeTheirs}), b, a) {
		t.Error("taking the same side in both directions gives two hashes")
	}
	for _, take := range []string{TakeTheirs, "head-9"} {
		if _, err := f.runMerge(resolve(Resolution{Take: take}), a, b, c); !errors.Is(err, failure.ErrInvalid) {
			t.Errorf("taking %q = %v", take, err)
		}
	}

	pinned := resolve(Resolution{Take: TakeOurs, ConflictID: f.expectConflict(Options{}, "k", "different", a, b).Conflicts[0].ID})
	f.mustMerge(pinned, a, f.addCommit(contents{"other": "1"}, b))
	result := f.expectConflict(pinned, "k", "changed the key since", a, f.addCommit(contents{"k": "newer"}, b))
	if !slices.Equal(result.UnusedResolutions, []string{"unused"}) {
		t.Errorf("UnusedResolutions = %q", result.UnusedResolutions)
	}
}

func TestStoredRules(t *testing.T) {
	f := newFixture(t)
	root := f.addCommit(contents{"t.csv": "id,v\n1,0\n2,0\n"})
	a, b := f.addCommit(contents{"t.csv": "id,v\n1,a\n2,0\n"}, root), f.addCommit(contents{"t.csv": "id,v\n1,0\n2,b\n"}, root)
	f.expectConflict(Options{}, "t.csv", "different values", a, b)

	withRules := f.addCommit(contents{RulesKey: tableRules}, a)
	merged := f.mustMerge(Options{}, withRules, b)
	f.expectContents(merged, contents{"t.csv": "id,v\n1,a\n2,b\n", RulesKey: tableRules})
	explicit, err := rules.Parse([]byte("# the same rules\n" + tableRules))
	f.check(err)
	if f.mustMerge(Options{}, b, withRules) != merged || f.mustMerge(Options{Rules: explicit}, b, withRules) != merged {
		t.Error("the hash depends on the direction or on the source of the rules")
	}
	f.expectConflict(Options{Rules: rules.Set{}}, "t.csv", "different values", withRules, b)
	f.expectConflict(Options{}, "t.csv", "is corrected", f.addCommit(contents{RulesKey: "[[rule"}, a), b)

	otherRules := f.addCommit(contents{RulesKey: "# none"}, b)
	f.expectConflict(Options{}, "t.csv", "is resolved", withRules, otherRules)
	f.mustMerge(Options{Resolutions: map[string]Resolution{RulesKey: {Take: TakeOurs}}}, withRules, otherRules)
}

func TestInvalidStoredRuleMakesOnlyItsKeysConflict(t *testing.T) {
	f := newFixture(t)
	const invalidRules = "[[rule]]\npattern = 'strict.csv'\nmerge = 'tables'\n" + tableRules
	root := f.addCommit(contents{RulesKey: invalidRules, "t.csv": "id\n1\n", "strict.csv": "id\n1\n"})
	a, b := f.addCommit(contents{"t.csv": "id\n1\n2\n"}, root), f.addCommit(contents{"t.csv": "id\n1\n3\n"}, root)
	f.mustMerge(Options{}, a, b)
	a, b = f.addCommit(contents{"strict.csv": "id\n1\n2\n"}, a), f.addCommit(contents{"strict.csv": "id\n1\n3\n"}, b)
	if result := f.expectConflict(Options{}, "strict.csv", `rule 1: merge is "tables"`, a, b); result.ConflictCount != 1 {
		t.Errorf("conflicts = %+v, expected one", result.Conflicts)
	}
	f.mustMerge(Options{}, f.addCommit(contents{RulesKey: strings.Replace(invalidRules, "tables", "log", 1)}, a), b)
}

func TestDeclaringAnUndeclaredTextNeedsNoAcceptance(t *testing.T) {
	f := newFixture(t)
	root := f.addCommit(contents{RulesKey: strings.Replace(logRules, "'log'", "'union'", 1), "n.log": "first\n"})
	a, b := f.addCommit(contents{"n.log": "first\na\n"}, root), f.addCommit(contents{"n.log": "first\nb\n"}, root)
	f.expectConflict(Options{}, "n.log", `declare what the text is: merge = "log"`, a, b)
	f.expectContents(f.mustMerge(Options{}, f.addCommit(contents{RulesKey: logRules}, a), b), contents{RulesKey: logRules, "n.log": "first\na\nb\n"})
}

func formatTable(rowCount, changedRow int, text string) string {
	table := "id,v\n"
	for row := range rowCount {
		if row == changedRow {
			table += fmt.Sprintf("%d,%s\n", row, text)
		} else {
			table += fmt.Sprintf("%d,0\n", row)
		}
	}
	return table
}

func TestReportNamesOnlyConflictingHeads(t *testing.T) {
	for seed := range 20 {
		f := newFixture(t)
		root := f.addCommit(contents{RulesKey: tableRules, "t.csv": formatTable(12, -1, ""), "k": "0", "seed": fmt.Sprint(seed)})
		main := f.addCommit(contents{"k": "main"}, root)
		var labs []object.Hash
		for lab := range 12 {
			labs = append(labs, f.addCommit(contents{"t.csv": formatTable(12, lab, "1")}, []object.Hash{root, main}[lab%2]))
		}
		shared := f.addCommit(contents{"k": "shared"}, root)
		expected := []object.Hash{
			labs[3], f.addCommit(contents{"t.csv": formatTable(12, 3, "2")}, root),
			f.addCommit(contents{"t.csv": formatTable(12, -1, "") + "1,duplicate\n"}, root),
			f.addCommit(contents{"x": "1"}, shared), f.addCommit(contents{"y": "1"}, shared),
		}
		main = f.addCommit(contents{"m": "1"}, main)
		result := f.expectConflict(Options{}, "k", "", main, slices.Concat(labs, expected)...)
		if slices.SortFunc(expected, object.Hash.Compare); !slices.Equal(result.ListConflictingCommits(), expected) {
			t.Fatalf("seed %d: %d conflicting heads, expected %d", seed, len(result.ListConflictingCommits()), len(expected))
		}
		merged := f.contents[f.mustMerge(Options{}, main, slices.Delete(labs, 3, 4)...)]["t.csv"]
		if strings.Count(merged, ",1\n") != 11 {
			t.Errorf("merged table = %q", merged)
		}
	}
}

// recordingStore counts writes, and the round trips and downloads that a lazy clone would need.
type recordingStore struct {
	*object.Memory
	mutex                                            sync.Mutex
	isLocal                                          map[object.Hash]bool
	writeCount, roundTripCount, nodeCount, blobCount int
}

func (s *recordingStore) Write(kind object.Kind, body []byte) (object.Hash, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.writeCount++
	s.isLocal[object.ComputeHash(kind, body)] = true
	return s.Memory.Write(kind, body)
}

func (s *recordingStore) Prefetch(ctx context.Context, hashes []object.Hash) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	roundTrip := 0
	for _, hash := range hashes {
		kind, _, _ := s.Memory.Read(ctx, hash)
		if !s.isLocal[hash] && kind != object.KindCommit {
			s.isLocal[hash], roundTrip = true, 1
			if kind == object.KindBlob {
				s.blobCount++
			} else {
				s.nodeCount++
			}
		}
	}
	s.roundTripCount += roundTrip
	return nil
}

func (s *recordingStore) Read(ctx context.Context, hash object.Hash) (object.Kind, []byte, error) {
	_ = s.Prefetch(ctx, []object.Hash{hash}) // it never fails
	return s.Memory.Read(ctx, hash)
}

func (f *fixture) runRecordedMerge(options Options, ours object.Hash, others []object.Hash) (Result, *recordingStore) {
	store := &recordingStore{Memory: f.objects, isLocal: map[object.Hash]bool{}}
	var heads []Head
	for _, other := range others {
		heads = append(heads, Head{Commit: other})
	}
	result, err := Merge(f.Context(), store, graph.New(store), ours, heads, options)
	f.check(err)
	return result, store
}

// addLabCommits adds keyCount keys under the prefix of each lab.
func (f *fixture) addLabCommits(labs []object.Hash, day, keyCount int) {
	for lab := range labs {
		edits := contents{}
		for index := range keyCount {
			edits[fmt.Sprintf("lab/%d/%d-%d", lab, index, day)] = fmt.Sprint(lab, index, day)
		}
		labs[lab] = f.addCommit(edits, labs[lab])
	}
}

func TestConflictAndDryRunWriteNothing(t *testing.T) {
	f := newFixture(t)
	root := f.addCommit(contents{"k": "0"})
	a, b := f.addCommit(contents{"k": "a"}, root), f.addCommit(contents{"k": "b"}, root)
	if result, store := f.runRecordedMerge(Options{}, a, []object.Hash{b}); result.Status != StatusConflict || store.writeCount > 0 {
		t.Errorf("status %s, %d writes", result.Status, store.writeCount)
	}
	if result, store := f.runRecordedMerge(Options{DryRun: true}, a, []object.Hash{f.addCommit(contents{"j": "1"}, root)}); result.Status != StatusMerged || store.writeCount > 0 {
		t.Errorf("status %s, %d writes", result.Status, store.writeCount)
	}
}

func TestMergeLargerThanScratchIsStoredCompletely(t *testing.T) {
	defer func(limit int64) { scratchLimit = limit }(scratchLimit)
	for _, labCount := range []int{2, 6} {
		for _, scratchLimit = range []int64{0, 3000, 20000} {
			f := newFixture(t)
			labs := slices.Repeat([]object.Hash{f.addCommit(nil)}, labCount)
			for lab := range labs {
				edits := contents{}
				for index := range 300 {
					edits[fmt.Sprint(index, "-", lab)] = "v"
				}
				labs[lab] = f.addCommit(edits, labs[lab])
			}
			if merged := f.mustMerge(Options{}, labs[0], labs[1:]...); len(f.contents[merged]) != 300*labCount {
				t.Errorf("%d keys, expected %d", len(f.contents[merged]), 300*labCount)
			}
		}
	}
}

// A change to these hashes changes the format: other versions would then compute other merges.
func TestGoldenHashes(t *testing.T) {
	f := newFixture(t)
	root := f.addCommit(contents{
		RulesKey: tableRules + "[[rule]]\npattern = '*.json'\nmerge = 'json'\n[[rule]]\npattern = '*.log'\nmerge = 'union'\n",
		"t.csv":  "id,v\r\n1,0.50\r\n2,0\r\n", "d.json": "{\n  \"a\": 1.0\n}\n", "n.log": "first\n", "k": "0",
	})
	labs := slices.Repeat([]object.Hash{root}, 3)
	f.addLabCommits(labs, 0, 2000)
	a := f.addCommit(contents{"t.csv": "id,v\r\n1,0.50\r\n2,a\r\n4,a\r\n", "d.json": "{\n  \"a\": 1.0,\n  \"x\": 1\n}\n", "n.log": "first\na\n", "k": "a"}, root)
	b := f.addCommit(contents{"t.csv": "id,v\r\n1,0.50\r\n2,0\r\n3,b\r\n", "d.json": "{\n  \"a\": 1.0,\n  \"y\": 2\n}\n", "n.log": "first\na\nb\n", "k": "b"}, root)
	for _, test := range []struct {
		actual   object.Hash
		expected string
	}{
		{f.mustMerge(Options{}, labs[0], labs[1]), "d8d4977fdbf96f3f53056613721318ffc40d1da50c5926f880adac18332520d0"},
		{f.mustMerge(Options{}, root, labs...), "5a05d366edd731f7d951ef9d479d723077cf47ba3b3c971ebb8409fdf0f870ba"},
		{f.mustMerge(Options{Resolutions: map[string]Resolution{"k": {Take: TakeOurs}}}, a, b), "f643c8fa38567e21357854352df92e2ccff5ca7bdec53088f65d47748bf29ba8"},
	} {
		if test.actual.String() != test.expected {
			t.Errorf("hash = %s, expected %s", test.actual, test.expected)
		}
	}
}

func TestPartialResolutionKeepsOtherCells(t *testing.T) {
	f := newFixture(t)
	root := f.addCommit(contents{RulesKey: tableRules, "t.csv": "id,v,w\n1,0,0\n2,0,0\n", "k": "0"})
	a, b := f.addCommit(contents{"t.csv": "id,v,w\n1,a,a\n2,0,0\n"}, root), f.addCommit(contents{"t.csv": "id,v,w\n1,b,0\n2,b,0\n"}, root)
	prefer := func(key, side string) Options {
		return Options{Resolutions: map[string]Resolution{key: {Partial: &PartialResolution{Prefer: []string{side}}}}}
	}
	for side, expected := range map[string]string{TakeOurs: "id,v,w\n1,a,a\n2,b,0\n", TakeTheirs: "id,v,w\n1,b,a\n2,b,0\n"} {
		if actual := f.contents[f.mustMerge(prefer("t.csv", side), a, b)]["t.csv"]; actual != expected {
			t.Errorf("preferring %s gives %q, expected %q", side, actual, expected)
		}
	}
	if f.mustMerge(prefer("t.csv", TakeOurs), a, b) != f.mustMerge(prefer("t.csv", TakeTheirs), b, a) {
		t.Error("preferring the same side in both directions gives two hashes")
	}
	deleting := f.addCommit(contents{"t.csv": "id,v,w\n2,0,0\n"}, root)
	f.expectConflict(Options{}, "t.csv", "deleted on one side", a, deleting)
	f.expectConflict(prefer("k", TakeOurs), "k", "no rule merges it", f.addCommit(contents{"k": "1"}, root), f.addCommit(contents{"k": "2"}, root))
	actual := f.contents[f.mustMerge(prefer("t.csv", TakeOurs), a, b, deleting)]["t.csv"]
	if expected := "id,v,w\n1,a,a\n2,b,0\n"; actual != expected {
		t.Errorf("preferring one of three sides gives %q, expected %q", actual, expected)
	}
}
