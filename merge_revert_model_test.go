package bkv

import (
	"cmp"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"
)

// elementFormat writes three elements as one value, which rule merges.
type elementFormat struct{ rule, format string }

func listElementFormats() []elementFormat {
	return []elementFormat{
		{"merge = 'csv', key = 'id'", "id,gain\na,%d\nb,%d\nc,%d\n"},
		{"merge = 'json'", `{"a": %d, "b": %d, "c": %d}`},
		{"merge = 'settings', separator = '='", "a = %d\nb = %d\nc = %d\n"},
	}
}

func (f elementFormat) formatElements(elements [3]int) string {
	return fmt.Sprintf(f.format, elements[0], elements[1], elements[2])
}

func (f elementFormat) initRepository(t *testing.T) *Repository {
	repository := initRepositoryAt(t, new(int64(1)))
	commitKey(t, repository, RulesKey, "rule = [{pattern = 'k', "+f.rule+"}]")
	commitKey(t, repository, "k", f.formatElements([3]int{}))
	return repository
}

// elementHistory models one element. expected is the last content that the lab has not written.
type elementHistory struct {
	expected, lastOfLab int
	// wasLeftByLab has, by content, whether a sequence of the lab's edits has ended with it.
	wasLeftByLab [4]bool
	// isEditedByLab is set after the lab's first edit, and isContested once another author has edited the element after that.
	isEditedByLab, isContested bool
}

// Two authors edit three elements, with few distinct contents. A revert either conflicts, or leaves each element as the other author
// last wrote it. It conflicts only if that author has edited an element after the lab, and a resolution with its ID then ends it.
func TestRevertOfAnAuthorAgreesWithModel(t *testing.T) {
	t.Parallel()
	cleanCount, resolvedCount := 0, 0
	for seed := range uint64(900) {
		ctx, random := t.Context(), rand.New(rand.NewPCG(seed, 0))
		format := listElementFormats()[seed%3]
		repository := format.initRepository(t)
		var elements [3]int
		var histories [3]elementHistory
		var trace []string
		for step := range 3 + random.IntN(6) {
			index, isLab := random.IntN(3), step == 0 || random.IntN(2) == 0
			history := &histories[index]
			content := (elements[index] + 1 + random.IntN(3)) % 4
			if !isLab && history.isEditedByLab {
				if history.wasLeftByLab[history.lastOfLab] = true; history.wasLeftByLab[content] {
					continue // A three-way merge cannot tell this content from the lab's.
				}
			}
			elements[index] = content
			if repository.options.Author = "analyst"; isLab {
				repository.options.Author, history.isEditedByLab, history.lastOfLab = "lab", true, content
			} else {
				history.expected, history.isContested = content, history.isEditedByLab
			}
			commitKey(t, repository, "k", format.formatElements(elements))
			trace = append(trace, fmt.Sprint(repository.options.Author, elements))
		}
		selection := CommitSelection{Author: "lab", Until: time.Unix(2, 0)}
		result, err := repository.RevertSelection(ctx, selection, PickOptions{})
		expected := [3]int{histories[0].expected, histories[1].expected, histories[2].expected}
		if errors.Is(err, ErrConflict) {
			if !slices.ContainsFunc(histories[:], func(history elementHistory) bool { return history.isContested }) {
				t.Fatalf("seed %d: %v conflicts: %+v", seed, trace, result.Conflicts)
			}
			conflict := result.Conflicts[0]
			resolution := Resolution{Key: "k", ConflictID: conflict.ID}
			for _, cell := range conflict.Cells {
				resolution.Cells = append(resolution.Cells, CellResolution{CellLocation: cell.CellLocation, Take: TakeOurs})
				index := strings.Index("abc", strings.Trim(strings.Join(cell.Row, "")+*cmp.Or(cell.Field, new("")), "/"))
				if !histories[index].isContested {
					t.Fatalf("seed %d: %v conflicts in element %d", seed, trace, index)
				}
				expected[index] = elements[index]
			}
			if len(conflict.Cells) == 0 {
				resolution.Take, expected = TakeOurs, elements
			}
			_, err = repository.RevertSelection(ctx, selection, PickOptions{MergeOptions: MergeOptions{Resolutions: []Resolution{resolution}}})
			resolvedCount++
		} else {
			cleanCount++
		}
		if actual := readAllValues(t, repository, "HEAD")["k"]; err != nil || actual != format.formatElements(expected) {
			t.Errorf("seed %d: the revert of %v gives %q, %v; expected %v", seed, trace, actual, err, expected)
		}
	}
	if cleanCount < 100 || resolvedCount < 100 {
		t.Errorf("%d clean and %d resolved reverts, expected at least 100 of each", cleanCount, resolvedCount)
	}
}

// Each lab edits its own element on its own branch, and branches merge each other, so the selected commits are concurrent.
func TestRevertOfConcurrentCommitsUndoesEach(t *testing.T) {
	t.Parallel()
	for seed := range uint64(90) {
		ctx, random := t.Context(), rand.New(rand.NewPCG(seed, 0))
		format := listElementFormats()[seed%3]
		repository := format.initRepository(t)
		var expected [3]int
		for index := range 3 {
			mustReturn(repository.SwitchToNewBranch(ctx, fmt.Sprint("lab/", index), "main"))
		}
		for step := range 12 {
			index := (step + random.IntN(2)*(step/3)) % 3
			mustReturn(repository.Switch(ctx, fmt.Sprint("lab/", index)))
			if random.IntN(3) == 0 {
				mustReturn(repository.Merge(ctx, []string{fmt.Sprint("lab/", random.IntN(3))}, MergeOptions{}))
			}
			var elements [3]int
			mustReturn(fmt.Sscanf(readAllValues(t, repository, "HEAD")["k"], format.format, &elements[0], &elements[1], &elements[2]))
			if elements[index], repository.options.Author = step+1, fmt.Sprint("lab", index); index == 2 {
				expected[index] = step + 1
			}
			commitKey(t, repository, "k", format.formatElements(elements))
		}
		mustReturn(repository.Switch(ctx, "main"))
		mustReturn(repository.Merge(ctx, []string{"lab/*"}, MergeOptions{}))
		result, err := repository.RevertSelection(ctx, CommitSelection{Author: "lab[01]"}, PickOptions{})
		if actual := readAllValues(t, repository, "HEAD")["k"]; err != nil || actual != format.formatElements(expected) {
			t.Errorf("seed %d: the revert gives %q, %v, %+v; expected %v", seed, actual, err, result.Conflicts, expected)
		}
	}
}

// One lab changes a key. Another changes and restores it on its own branch, in commits that the log lists first.
func TestRevertUndoesAChangeBesideARestoredValue(t *testing.T) {
	t.Parallel()
	ctx, repository := t.Context(), listElementFormats()[0].initRepository(t)
	commitKey(t, repository, "without-rule", "initial")
	for lab, values := range map[string][]string{"lab0": {"changed"}, "lab1": {"", "temporary", "initial"}} {
		mustReturn(repository.SwitchToNewBranch(ctx, lab, "main"))
		repository.options.Author = lab
		for _, text := range values {
			if text == "" {
				commitKey(t, repository, "other", "1")
			} else {
				commitKey(t, repository, "without-rule", text)
			}
		}
	}
	mustReturn(repository.Switch(ctx, "main"))
	mustReturn(repository.Merge(ctx, []string{"lab0", "lab1"}, MergeOptions{}))
	mustReturn(repository.RevertSelection(ctx, CommitSelection{Author: "lab[01]"}, PickOptions{}))
	expectValue(t, repository, "HEAD", "without-rule", "initial")
}

// The log alternates between the two branches, so neither lab's changes of the key are consecutive.
func TestRevertUndoesAlternatingCommits(t *testing.T) {
	t.Parallel()
	ctx, repository := t.Context(), listElementFormats()[0].initRepository(t)
	commitKey(t, repository, "without-rule", "initial")
	for lab, edits := range map[string][][2]string{
		"lab0": {{"other0", "1"}, {"without-rule", "changed"}},
		"lab1": {{"without-rule", "temporary"}, {"other1", "1"}, {"without-rule", "initial"}},
	} {
		mustReturn(repository.SwitchToNewBranch(ctx, lab, "main"))
		repository.options.Author = lab
		for _, edit := range edits {
			commitKey(t, repository, edit[0], edit[1])
		}
	}
	mustReturn(repository.Switch(ctx, "main"))
	mustReturn(repository.Merge(ctx, []string{"lab0", "lab1"}, MergeOptions{}))
	mustReturn(repository.RevertSelection(ctx, CommitSelection{Author: "lab[01]"}, PickOptions{}))
	expectValue(t, repository, "HEAD", "without-rule", "initial")
}

func TestRevertTakesTheValueBeforeAllSelectedCommits(t *testing.T) {
	t.Parallel()
	format := listElementFormats()[0]
	for key, expected := range map[string][3]int{"k": {0, 0, 8}, "without-rule": {}} {
		repository := format.initRepository(t)
		for step, elements := range [][3]int{{}, {7, 0, 0}, {7, 0, 8}, {7, 7, 8}, {7, 8, 8}} {
			if repository.options.Author = fmt.Sprint("lab", step%2); step > 0 || key != "k" {
				commitKey(t, repository, key, format.formatElements(elements))
			}
		}
		result, _ := repository.RevertSelection(t.Context(), CommitSelection{Author: "lab1"}, PickOptions{})
		resolution := Resolution{Key: key, Take: "before the commits", ConflictID: result.Conflicts[0].ID}
		mustReturn(repository.RevertSelection(t.Context(), CommitSelection{Author: "lab1"}, PickOptions{MergeOptions: MergeOptions{Resolutions: []Resolution{resolution}}}))
		expectValue(t, repository, "HEAD", key, format.formatElements(expected))
	}
}

// The lab's versions have odd indexes. Each history has another author's edit within something that the lab has added, which the revert must report.
func TestRevertKeepsEditsWithinAnAddedElement(t *testing.T) {
	t.Parallel()
	formats := listElementFormats()
	for name, test := range map[string]struct {
		format   elementFormat
		versions []string
	}{
		"added field": {formats[1], []string{`{"b":0}`, `{"a":{"x":1},"b":0}`, `{"a":{"x":1,"y":1},"b":0}`, `{"a":{"x":1,"y":1},"b":1}`}},
		"later field": {formats[1], []string{`{"b":0}`, `{"a":{"x":1},"b":0}`, `{"a":{"x":1},"b":0,"c":0}`, `{"a":{"x":1},"b":1,"c":0}`, `{"a":{"x":1,"y":1},"b":1,"c":0}`}},
		"overwritten": {formats[1], []string{`{"b":0}`, `{"a":{"x":1},"b":0}`, `{"a":{"x":3},"b":0}`, `{"a":{"x":4},"b":0}`}},
		"edited row":  {formats[0], []string{"id,v\na,0\n", "id,v\na,0\nb,1\n", "id,v\na,0\nb,2\n", "id,v\na,5\nb,2\n"}},
		"new column":  {formats[0], []string{"id,v\na,0\n", "id,v\na,0\nb,1\n", "id,v,w\na,0,7\nb,1,8\n", "id,v,w\na,5,7\nb,1,8\n"}},
	} {
		repository := test.format.initRepository(t)
		for index, version := range test.versions {
			repository.options.Author = []string{"analyst", "lab"}[index%2]
			commitKey(t, repository, "k", version)
		}
		if _, err := repository.RevertSelection(t.Context(), CommitSelection{Author: "lab"}, PickOptions{}); !errors.Is(err, ErrConflict) {
			t.Errorf("%s: the revert gives %q, %v; expected a conflict", name, readAllValues(t, repository, "HEAD")["k"], err)
		}
	}
}
