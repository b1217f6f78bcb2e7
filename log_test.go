package bkv

import (
	"fmt"
	"slices"
	"testing"
	"time"
)

func TestLogFilterSelectsMergesBetweenTheirNeighbors(t *testing.T) {
	seconds := int64(10)
	repository := initRepositoryAt(t, &seconds)
	commitKey(t, repository, "gain", "base")
	mustReturn(repository.SwitchToNewBranch(t.Context(), "lab", "main"))
	commitKey(t, repository, "gain", "lab")
	mustReturn(repository.Switch(t.Context(), "main"))
	seconds = 20
	commitKey(t, repository, "gain", "main")
	options := MergeOptions{Resolutions: []Resolution{{Key: "gain", Value: []byte("resolved")}}}
	merged := mustReturn(repository.Merge(t.Context(), []string{"lab"}, options)).Commit
	seconds = 40
	commitKey(t, repository, "other", "later")

	for _, test := range []struct {
		revision   string
		filter     LogFilter
		isSelected bool
	}{
		{"main", LogFilter{Since: time.Unix(30, 0)}, true},
		{"main", LogFilter{Since: time.Unix(30, 0), Key: new("gain")}, true},
		{"main", LogFilter{Since: time.Unix(41, 0), Key: new("gain")}, false},
		{merged.String(), LogFilter{Since: time.Unix(41, 0)}, true},
		{"main", LogFilter{Until: time.Unix(20, 0)}, true},
		{"main", LogFilter{Until: time.Unix(19, 0)}, false},
	} {
		var selected []Hash
		for commit, err := range repository.LogFiltered(t.Context(), test.filter, test.revision) {
			mustSucceed(err)
			selected = append(selected, commit.Hash)
		}
		if slices.Contains(selected, merged) != test.isSelected {
			t.Errorf("%+v selected %.12s; the merge is %.12s", test, selected, merged)
		}
	}
}

func TestWrongClockHidesNoMergeFromALogFilter(t *testing.T) {
	for name, test := range map[string]struct {
		parentSeconds, childSeconds int64
		filter                      LogFilter
		isSelected                  bool
	}{
		"early child":               {100, 5, LogFilter{Since: time.Unix(105, 0)}, true},
		"early child of an old one": {100, 5, LogFilter{Since: time.Unix(121, 0)}, false},
		"late parent and child":     {900, 901, LogFilter{Until: time.Unix(105, 0)}, true},
		"late parent of a new one":  {900, 110, LogFilter{Until: time.Unix(89, 0)}, false},
		"late parent":               {900, 110, LogFilter{Until: time.Unix(105, 0)}, true},
	} {
		t.Run(name, func(t *testing.T) {
			isSelected, _ := isMergeSelected(t, test.parentSeconds, []int64{test.childSeconds, 120}, test.filter)
			if isSelected != test.isSelected {
				t.Errorf("isSelected = %t, expected %t", isSelected, test.isSelected)
			}
		})
	}
}

// isMergeSelected reports whether filter selects a merge whose parents are dated at 90 and parentSeconds.
func isMergeSelected(t *testing.T, parentSeconds int64, descendantSeconds []int64, filter LogFilter) (isSelected bool, warnings []string) {
	seconds := int64(90)
	repository := initRepositoryAt(t, &seconds)
	commitKey(t, repository, "gain", "base")
	mustReturn(repository.SwitchToNewBranch(t.Context(), "lab", "main"))
	commitKey(t, repository, "gain", "lab")
	mustReturn(repository.Switch(t.Context(), "main"))
	seconds = parentSeconds
	commitKey(t, repository, "parent", "1")
	merged := mustReturn(repository.Merge(t.Context(), []string{"lab"}, MergeOptions{})).Commit
	for _, seconds = range descendantSeconds {
		commitKey(t, repository, "child", fmt.Sprint(seconds))
	}
	repository.core.Warn = func(message string) { warnings = append(warnings, message) }
	for commit, err := range repository.LogFiltered(t.Context(), filter, "main") {
		mustSucceed(err)
		isSelected = isSelected || commit.Hash == merged
	}
	return isSelected, warnings
}

// Either the commit dated at 5 had a wrong clock, or the three before it had. The commits are equal in both histories, and in the second the merge is early.
func TestMergeThatContradictingClocksSelectHasAWarning(t *testing.T) {
	if isSelected, warnings := isMergeSelected(t, 100, []int64{110, 5, 120}, LogFilter{Until: time.Unix(50, 0)}); !isSelected || len(warnings) != 1 {
		t.Errorf("isSelected = %t with the warnings %q, expected the merge and one warning", isSelected, warnings)
	}
	if isSelected, warnings := isMergeSelected(t, 100, []int64{110, 120}, LogFilter{Until: time.Unix(50, 0)}); isSelected || len(warnings) != 0 {
		t.Errorf("without the early commit, isSelected = %t with the warnings %q, expected neither", isSelected, warnings)
	}
}
