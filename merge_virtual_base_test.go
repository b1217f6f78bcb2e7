package bkv

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
)

// Branches write their own keys and merge earlier heads of each other. The preview of a lab, the diff since the merge base and the revert of
// the range each cover exactly the keys of the commits that main lacks, whatever the number of merge bases, and also with a conflict.
func TestChangesSinceSeveralMergeBasesAgreeWithModel(t *testing.T) {
	t.Parallel()
	severalBasesCount := 0
	for seed := range uint64(40) {
		ctx, random, repository := t.Context(), rand.New(rand.NewPCG(seed, 0)), initRepositoryAt(t, new(int64(1)))
		first := commitKey(t, repository, "note", "initial")
		mustReturn(repository.CreateBranch(ctx, "lab", "main"))
		branches, commits := []string{"main", "lab"}, [2][]Hash{{first}, {first}}
		for step := range 12 {
			side := step % 2
			mustReturn(repository.Switch(ctx, branches[side]))
			if others := commits[1-side]; random.IntN(3) > 0 {
				mustReturn(repository.Merge(ctx, []string{others[max(len(others)-2-random.IntN(2), 0)].String()}, MergeOptions{}))
			}
			commits[side] = append(commits[side], commitKey(t, repository, fmt.Sprint(branches[side], "/", step), "1"))
		}
		commitKey(t, repository, "note", "lab")
		mustReturn(repository.Switch(ctx, "main"))
		commitKey(t, repository, "note", []string{"main", "lab"}[seed%2])
		if len(mustReturn(repository.FindMergeBases(ctx, "main", "lab"))) > 1 {
			severalBasesCount++
		}
		before := readAllValues(t, repository, "main")
		expected := slices.DeleteFunc(slices.Sorted(maps.Keys(readAllValues(t, repository, "lab"))), func(key string) bool { return before[key] != "" && key != "note" })

		result, err := repository.Merge(ctx, []string{"lab"}, MergeOptions{DryRun: true, Summarize: true})
		var previewed, compared []string
		for _, change := range result.Branches[0].Changes {
			previewed = append(previewed, change.Key)
		}
		for _, change := range collectItems(repository.Diff(ctx, mustReturn(repository.ResolveMergeBase(ctx, "main", "lab")).String(), "lab", "")) {
			compared = append(compared, change.Key)
		}
		if !slices.Equal(previewed, expected) || !slices.Equal(compared, expected) || errors.Is(err, ErrConflict) != (seed%2 == 0) {
			t.Fatalf("seed %d: the preview has %q, %v, and the diff %q; expected %q", seed, previewed, err, compared, expected)
		}
		previous := mustReturn(repository.Merge(ctx, []string{"lab"}, MergeOptions{Resolutions: []Resolution{{Key: "note", Take: "lab"}}})).Previous
		mustReturn(repository.Revert(ctx, previous.String()+"..lab", PickOptions{}))
		before["note"] = "initial"
		if actual := readAllValues(t, repository, "HEAD"); !maps.Equal(actual, before) {
			t.Fatalf("seed %d: the revert gives %q, expected %q", seed, actual, before)
		}
	}
	if severalBasesCount < 10 {
		t.Errorf("%d histories have several merge bases, expected at least 10", severalBasesCount)
	}
}

// Labs append unique records and merge each other, so merges order the records differently.
func TestBlameAndRevertFollowRecordsThatMergesHaveReordered(t *testing.T) {
	t.Parallel()
	const key, labCount = "events.log", 4
	for seed := range uint64(24) {
		ctx, random, repository := t.Context(), rand.New(rand.NewPCG(seed, 0)), initRepositoryAt(t, new(int64(1)))
		commitKey(t, repository, RulesKey, fmt.Sprintf("rule = [{pattern = '*.log', merge = '%s'}]", []string{"log", "set"}[seed%2]))
		commits := map[string]Hash{"start": commitKey(t, repository, key, "start\n")}
		for lab := range labCount {
			mustReturn(repository.CreateBranch(ctx, fmt.Sprint("lab/", lab), "main"))
		}
		heads := []Hash{commits["start"]}
		for step := range 30 {
			repository.options.Author = fmt.Sprint("lab/", random.IntN(labCount))
			mustReturn(repository.Switch(ctx, repository.options.Author))
			for range random.IntN(3) {
				mustReturn(repository.Merge(ctx, []string{heads[len(heads)-1-random.IntN(min(len(heads), 5))].String()}, MergeOptions{}))
			}
			record := fmt.Sprint(repository.options.Author, " step ", step)
			commits[record] = commitKey(t, repository, key, readAllValues(t, repository, "HEAD")[key]+record+"\n")
			heads = append(heads, commits[record])
		}
		mustReturn(repository.Switch(ctx, "main"))
		mustReturn(repository.Merge(ctx, []string{"lab/*"}, MergeOptions{}))
		for _, attribution := range mustReturn(mustReturn(repository.OpenSnapshot(ctx, "HEAD")).Blame(ctx, CellQuery{Key: key})) {
			if expected := commits[*attribution.Value]; attribution.Commit != expected {
				t.Fatalf("seed %d: %q is attributed to %s, expected %s", seed, *attribution.Value, attribution.Commit, expected)
			}
			if _, err := repository.Revert(ctx, attribution.Commit.String(), PickOptions{MergeOptions: MergeOptions{DryRun: true}}); err != nil && *attribution.Value != "start" {
				t.Fatalf("seed %d: the revert of %q returned %v", seed, *attribution.Value, err)
			}
		}
		readRecords := func() []string { return slices.Sorted(strings.Lines(readAllValues(t, repository, "HEAD")[key])) }
		expected := slices.DeleteFunc(readRecords(), func(record string) bool { return strings.HasPrefix(record, repository.options.Author) })
		_, err := repository.RevertSelection(ctx, CommitSelection{Author: repository.options.Author}, PickOptions{})
		if actual := readRecords(); err != nil || !slices.Equal(actual, expected) {
			t.Fatalf("seed %d: the revert of an author gives %q, %v; expected %q", seed, actual, err, expected)
		}
	}
}

// One lab respells a number that the other has changed and restored, and there are two merge bases.
func TestRespelledNumberIsTheSameWrite(t *testing.T) {
	t.Parallel()
	for seconds := range int64(8) {
		ctx, repository := t.Context(), initRepositoryAt(t, &seconds)
		commitKey(t, repository, RulesKey, "rule = [{pattern = 'k', merge = 'csv', key = 'lab', compare = 'numeric', stable_rows = true}]")
		commitKey(t, repository, "k", "lab,gain\na,5.50\nb,1.50\n")
		mustReturn(repository.SwitchToNewBranch(ctx, "a", "main"))
		commitKey(t, repository, "k", "lab,gain\na,5.75\nb,1.5\n")
		mustReturn(repository.SwitchToNewBranch(ctx, "b", "main"))
		changing := commitKey(t, repository, "k", "lab,gain\na,5.50\nb,2.25\n")
		commitKey(t, repository, "k", "lab,gain\na,5.50\nb,1.50\n")
		mustReturn(repository.Merge(ctx, []string{"a"}, MergeOptions{}))
		mustReturn(repository.Switch(ctx, "main"))
		mustReturn(repository.Merge(ctx, []string{"a", changing.String()}, MergeOptions{}))
		_, err := repository.Merge(ctx, []string{"b"}, MergeOptions{})
		if actual := readAllValues(t, repository, "HEAD")["k"]; err != nil || strings.TrimRight(actual, "0\n") != "lab,gain\na,5.75\nb,1.5" {
			t.Errorf("the merge gives %q, %v; expected the gains 5.75 and 1.5", actual, err)
		}
	}
}
