package bkv

import (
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
