package merge

import (
	"fmt"
	"slices"
	"strings"
	"testing"
)

func TestBatchSizeDoesNotAffectResolvedMerge(t *testing.T) {
	defer func(limit int) { batchSizeLimit = limit }(batchSizeLimit)
	f := newFixture(t)
	// The table sorts before RulesKey, so its batch needs the resolution of a later key.
	base := contents{"!.csv": "id,a,b\n1,0,0\n"}
	left := contents{"!.csv": "id,a,b\n1,1,0\n", RulesKey: "# no rules"}
	right := contents{"!.csv": "id,a,b\n1,0,1\n", RulesKey: tableRules}
	options := Options{Resolutions: map[string]Resolution{RulesKey: {Take: TakeTheirs}, "unused": {}}}
	for index := range 1200 { // more than maxResolutionListSize holds
		key := fmt.Sprint("key/", index)
		left[key], right[key], options.Resolutions[key] = "left", "right", Resolution{Take: []string{TakeOurs, TakeTheirs}[index%2]}
	}
	root := f.addCommit(base)
	ours, theirs := f.addCommit(left, root), f.addCommit(right, root)
	expected := f.mustMerge(options, ours, theirs)
	if table := f.contents[expected]["!.csv"]; table != "id,a,b\n1,1,1\n" {
		t.Fatalf("merged table = %q", table)
	}
	for _, batchSizeLimit = range []int{0, 50_000} {
		result, err := f.runMerge(options, ours, theirs)
		if err != nil || result.Commit != expected || !slices.Equal(result.UnusedResolutions, []string{"unused"}) {
			t.Errorf("batchSizeLimit %d: commit %s, unused %q, %v; expected %s", batchSizeLimit, result.Commit, result.UnusedResolutions, err, expected)
		}
	}
}

func TestUnlistedConflictsAreCounted(t *testing.T) {
	for key, maxCount := range map[string]int{"k": MaxListedConflicts, strings.Repeat("k", 4096): MaxListedConflicts / 5} {
		var result Result
		for range MaxListedConflicts + 1 {
			result.addConflict(Conflict{Key: key, Theirs: make([]Side, 1)})
		}
		count := len(result.Conflicts)
		if count > maxCount || count < maxCount/2 || result.ConflictCount != MaxListedConflicts+1 {
			t.Errorf("keys of %d bytes: %d of %d conflicts listed", len(key), count, result.ConflictCount)
		}
	}
}

func TestUnlistedConflictStillNamesItsHead(t *testing.T) {
	f := newFixture(t)
	root := f.addCommit(nil)
	ourEdits, theirEdits := contents{"last": "ours"}, contents{}
	for index := range MaxListedConflicts / 5 {
		key := fmt.Sprintf("%04000d", index)
		ourEdits[key], theirEdits[key] = "ours", "theirs"
	}
	lastHead := f.addCommit(contents{"last": "theirs"}, root)
	result, err := f.runMerge(Options{}, f.addCommit(ourEdits, root), f.addCommit(theirEdits, root), lastHead)
	f.check(err)
	if slices.Contains(listKeys(result.Conflicts), "last") || !slices.Contains(result.SelectExclusions(), lastHead) {
		t.Errorf("%d conflicts are listed, and the exclusions are %v", len(result.Conflicts), result.SelectExclusions())
	}
}
