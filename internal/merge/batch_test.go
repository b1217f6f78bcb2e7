package merge

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/cuvela/bkv/internal/object"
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
		first, last := object.Hash{1}, object.Hash{2}
		for _, commit := range append(slices.Repeat([]object.Hash{first}, MaxListedConflicts), last) {
			result.addConflicts([]Conflict{{Key: key, Theirs: []Side{{Head: Head{Commit: commit}, IsConflicting: true}}}})
		}
		commits := result.ListConflictingCommits()
		if count := len(result.Conflicts); count > maxCount || count < maxCount/2 || result.ConflictCount != MaxListedConflicts+1 ||
			!slices.Equal(commits, []object.Hash{first, last}) {
			t.Errorf("keys of %d bytes: %d of %d conflicts listed, conflicting commits %v", len(key), count, result.ConflictCount, commits)
		}
	}
}
