package bkv

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/cuvela/bkv/internal/knownissue"
)

// Labs and an analyst write three contents on three branches, to a key without a rule or to the elements of one with a rule. A clean
// revert of the labs restores each element that only they have edited, and keeps each that they have not. It should conflict only if the
// analyst has edited one of the labs' elements.
func TestRevertOfRepeatedValuesOnBranchesAgreesWithModel(t *testing.T) {
	t.Parallel()
	cleanCount := 0
	var needlessConflict error
	for seed := range uint64(1000) {
		ctx, random := t.Context(), rand.New(rand.NewPCG(seed, 0))
		format, hasRule, hasAnalyst, hasMerges := listElementFormats()[seed%3], seed/3%2 == 0, seed/6%2 == 0, seed/12%2 == 0
		repository, key, elementCount := format.initRepository(t), "k", 3
		if !hasRule {
			key, elementCount = "without-rule", 1
			commitKey(t, repository, key, format.formatElements([3]int{}))
		}
		readElements := func() (elements [3]int) {
			mustReturn(fmt.Sscanf(readAllValues(t, repository, "HEAD")[key], format.format, &elements[0], &elements[1], &elements[2]))
			return elements
		}
		for branch := range 3 {
			mustReturn(repository.SwitchToNewBranch(ctx, fmt.Sprint("lab/", branch), "main"))
		}
		var isEditedByLab, isEditedByAnalyst [3]bool
		var trace []string
		for step := range 3 + random.IntN(7) {
			branch, index := random.IntN(3), random.IntN(elementCount)
			mustReturn(repository.Switch(ctx, fmt.Sprint("lab/", branch)))
			if other := fmt.Sprint("lab/", random.IntN(3)); hasMerges && random.IntN(3) == 0 {
				if _, err := repository.Merge(ctx, []string{other}, MergeOptions{}); err != nil && !errors.Is(err, ErrConflict) {
					t.Fatalf("seed %d: %v", seed, err)
				}
				trace = append(trace, fmt.Sprint(branch, " merges ", other))
			}
			isEdited := &isEditedByLab
			if repository.options.Author = "lab"; hasAnalyst && step > 0 && random.IntN(4) == 0 {
				repository.options.Author, isEdited = "analyst", &isEditedByAnalyst
			}
			if step == 0 || random.IntN(4) == 0 {
				commitKey(t, repository, fmt.Sprint("other", step), "1")
			}
			elements := readElements()
			elements[index], isEdited[index] = (elements[index]+1+random.IntN(2))%3, true
			commitKey(t, repository, key, format.formatElements(elements))
			trace = append(trace, fmt.Sprint(branch, " ", repository.options.Author, elements))
		}
		mustReturn(repository.Switch(ctx, "main"))
		if _, err := repository.Merge(ctx, []string{"lab/*"}, MergeOptions{}); errors.Is(err, ErrConflict) {
			continue
		} else if err != nil {
			t.Fatalf("seed %d: %v", seed, err)
		}
		merged := readElements()
		if _, err := repository.RevertSelection(ctx, CommitSelection{Author: "lab"}, PickOptions{}); err != nil {
			isShared := false
			for index := range isEditedByLab {
				isShared = isShared || isEditedByLab[index] && isEditedByAnalyst[index]
			}
			if !errors.Is(err, ErrConflict) || isEditedByAnalyst == [3]bool{} {
				t.Errorf("seed %d: the revert of %q fails: %v", seed, trace, err)
			} else if !isShared {
				needlessConflict = fmt.Errorf("seed %d: the revert of %q fails: %w", seed, trace, err)
			}
			continue
		}
		cleanCount++
		for index, actual := range readElements() {
			if !isEditedByLab[index] && actual != merged[index] || !isEditedByAnalyst[index] && actual != 0 {
				t.Errorf("seed %d: the revert of %q from %v gives %d in element %d", seed, trace, merged, actual, index)
			}
		}
	}
	if cleanCount < 400 {
		t.Errorf("%d clean reverts, expected at least 400", cleanCount)
	}
	knownissue.ExpectFailure(t, "RA9", "a conflict in key", needlessConflict)
}

// The lab changes and restores an element on one branch, around the analyst's edit, and changes that element on another branch too.
func TestRevertOfRepeatedValuesKeepsOnlyEditsOfOtherElements(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		// values are those of the lab on the other branch, and then of the lab, the analyst and the lab.
		values [4]string
		// expected is empty for a conflict.
		expected string
	}{
		"another element":     {[4]string{`{"a": 0, "b": 2}`, `{"a": 0, "b": 1}`, `{"a": 7,  "b": 1}`, `{"a": 7,  "b": 0}`}, `{"a": 7,  "b": 0}`},
		"the same element":    {[4]string{`{"a": 0, "b": 2}`, `{"a": 0, "b": 1}`, `{"a": 7, "b": 3}`, `{"a": 7, "b": 0}`}, ""},
		"within that element": {[4]string{`{"a": 0, "b": 2}`, `{"a": {"c": 1}, "b": 1}`, `{"a": {"c": 7}, "b": 1}`, `{"a": {"c": 7}, "b": 0}`}, ""},
	} {
		ctx, repository := t.Context(), listElementFormats()[1].initRepository(t)
		commitKey(t, repository, "k", `{"a": 0, "b": 0}`)
		for index, content := range c.values {
			if index < 2 {
				mustReturn(repository.SwitchToNewBranch(ctx, fmt.Sprint("lab/", index), "main"))
			}
			repository.options.Author = []string{"lab", "lab", "analyst", "lab"}[index]
			commitKey(t, repository, "k", content)
		}
		mustReturn(repository.Merge(ctx, []string{"lab/0"}, MergeOptions{}))
		_, err := repository.RevertSelection(ctx, CommitSelection{Author: "lab"}, PickOptions{})
		if actual := readAllValues(t, repository, "HEAD")["k"]; c.expected == "" && !errors.Is(err, ErrConflict) || c.expected != "" && actual != c.expected {
			t.Errorf("%s: the revert gives %s, %v; expected %q", name, actual, err, c.expected)
		}
	}
}

// The lab withdraws its edit of "a" on two branches, and then repeats that edit on one. The analyst edits only "b".
func TestRevertCountsAnEqualEditOfTwoBranchesOnce(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		analystValue, expected string
		mayConflict            bool
	}{
		"replaced element": {`{"a": %d, "b": 7}`, `{"a": 0, "b": 7}`, false},
		"added element":    {`{"a": %d, "b": 0, "c": 7}`, `{"a": 0, "b": 0, "c": 7}`, true},
	} {
		ctx, repository := t.Context(), listElementFormats()[1].initRepository(t)
		commitAs := func(author, content string) {
			repository.options.Author = author
			commitKey(t, repository, "k", content)
		}
		commitAs("analyst", `{"a": 0, "b": 0}`)
		commitAs("lab", `{"a": 9, "b": 0}`)
		commitAs("analyst", fmt.Sprintf(c.analystValue, 9))
		mustReturn(repository.SwitchToNewBranch(ctx, "side", "main"))
		commitKey(t, repository, "other", "1")
		commitAs("lab", fmt.Sprintf(c.analystValue, 0))
		mustReturn(repository.Switch(ctx, "main"))
		commitAs("lab", fmt.Sprintf(c.analystValue, 0))
		mustReturn(repository.SwitchToNewBranch(ctx, "later", "main"))
		commitAs("lab", fmt.Sprintf(c.analystValue, 9))
		mustReturn(repository.Switch(ctx, "main"))
		mustReturn(repository.Merge(ctx, []string{"side"}, MergeOptions{}))
		mustReturn(repository.Merge(ctx, []string{"later"}, MergeOptions{}))
		_, err := repository.RevertSelection(ctx, CommitSelection{Author: "lab"}, PickOptions{})
		if actual := readAllValues(t, repository, "HEAD")["k"]; actual != c.expected && (!c.mayConflict || !errors.Is(err, ErrConflict)) {
			t.Errorf("%s: the revert gives %s, %v; expected %s", name, actual, err, c.expected)
		}
	}
}
