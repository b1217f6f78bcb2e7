package bkv

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"regexp"
	"slices"
	"testing"
	"time"
)

// Three labs add keys, rewrite their own, and edit their own row of one table. Each day, main merges the labs, and the labs pull it.
func TestRevertOfAnAuthorUndoesOnlyThatAuthorsChanges(t *testing.T) {
	t.Parallel()
	const labCount, dayCount = 3, 4
	for seed := range uint64(12) {
		ctx, random, seconds := t.Context(), rand.New(rand.NewPCG(seed, 0)), int64(1)
		repository := initRepositoryAt(t, &seconds)
		commitKey(t, repository, RulesKey, "[[rule]]\npattern = '*.csv'\nmerge = 'csv'\nkey = 'id'\n")
		commitKey(t, repository, "t.csv", "id,gain\n0,g0\n1,g1\n2,g2\n")
		revertedLab, firstDay := random.IntN(labCount), 1+random.IntN(dayCount)
		// expected receives every edit but the reverted ones.
		expected := readAllValues(t, repository, "HEAD")
		for day := 1; day <= dayCount; day++ {
			for lab := range labCount {
				repository.options.Author, seconds = fmt.Sprint("lab", lab), int64(100*day)
				mustReturn(repository.SwitchToNewBranch(ctx, fmt.Sprintf("day/%d/%d", day, lab), "main"))
				for step := range 1 + random.IntN(3) {
					key, content := []string{"t.csv", fmt.Sprint(lab, "/log"), fmt.Sprint(lab, "/", day, step)}[random.IntN(3)], fmt.Sprint("v", day, step)
					editValue := func(values map[string]string) string {
						if key != "t.csv" {
							return content
						}
						return regexp.MustCompile(fmt.Sprintf(`(?m)^%d,.*`, lab)).ReplaceAllString(values[key], fmt.Sprint(lab, ",", content))
					}
					commitKey(t, repository, key, editValue(readAllValues(t, repository, "HEAD")))
					if lab != revertedLab || day < firstDay {
						expected[key] = editValue(expected)
					}
				}
			}
			mustReturn(repository.Switch(ctx, "main"))
			mustReturn(repository.Merge(ctx, []string{"day/*"}, MergeOptions{}))
		}
		selection := CommitSelection{Author: fmt.Sprint("lab", revertedLab), Since: time.Unix(int64(100*firstDay), 0), Until: time.Unix(100*dayCount, 0)}
		planned := mustReturn(repository.RevertSelection(ctx, selection, PickOptions{MergeOptions: MergeOptions{DryRun: true}}))
		result := mustReturn(repository.RevertSelection(ctx, selection, PickOptions{}))
		if actual := readAllValues(t, repository, "HEAD"); !maps.Equal(actual, expected) || !slices.Equal(planned.Changes, result.Changes) {
			t.Errorf("seed %d: the values are %q, expected %q; the dry run listed %v, and the revert %v", seed, actual, expected, planned.Changes, result.Changes)
		}
		if parents := mustReturn(repository.ReadCommit(ctx, "HEAD")).Parents; !slices.Equal(parents, []Hash{planned.Previous}) {
			t.Errorf("seed %d: the parents are %v, expected one commit on %s", seed, parents, planned.Previous)
		}
	}
}
