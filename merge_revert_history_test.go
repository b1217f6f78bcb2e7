package bkv

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/cuvela/bkv/internal/knownissue"
)

// revertPositionalRows reverts the lab after commits, each of which has a branch, an author and rows. Each letter is a row,
// unless the rows have three cells each and spaces between them.
func revertPositionalRows(t *testing.T, initialRows string, commits ...[3]string) (rows string, _ error) {
	ctx, repository := t.Context(), initRepositoryAt(t, new(int64(1)))
	commitRows := func(author, rows string) {
		repository.options.Author = author
		header, separator := "sample\n", ""
		if strings.Contains(rows, ",") {
			header, separator = "sample,first,second\n", " "
		}
		commitKey(t, repository, "k", header+strings.Join(strings.Split(rows, separator), "\n")+"\n")
	}
	commitKey(t, repository, RulesKey, "rule = [{pattern = 'k', merge = 'csv', rows = 'position'}]")
	commitRows("analyst", initialRows)
	mustReturn(repository.CreateBranch(ctx, "side", "main"))
	mustReturn(repository.CreateBranch(ctx, "third", "main"))
	for _, commit := range commits {
		mustReturn(repository.Switch(ctx, commit[0]))
		commitRows(commit[1], commit[2])
	}
	mustReturn(repository.Switch(ctx, "main"))
	mustReturn(repository.Merge(ctx, []string{"side"}, MergeOptions{}))
	mustReturn(repository.Merge(ctx, []string{"third"}, MergeOptions{}))
	_, err := repository.RevertSelection(ctx, CommitSelection{Author: "lab"}, PickOptions{})
	return strings.Join(strings.Fields(readAllValues(t, repository, "HEAD")["k"])[1:], ""), err
}

func TestRevertOfConcurrentChangesKeepsARowThatTakesARevertedIndex(t *testing.T) {
	t.Parallel()
	rows, err := revertPositionalRows(t, "abc", [3]string{"main", "lab", "abcL"}, [3]string{"main", "analyst", "abcLO"}, [3]string{"side", "lab", "aBc"})
	if rows != "abcO" || err != nil {
		t.Errorf("the revert gives the rows %s, %v; expected abcO", rows, err)
	}
}

func TestRevertOfConcurrentPositionalRowsIsExactOrAConflict(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		commits  [][3]string
		expected string
	}{
		"equal deletions":             {[][3]string{{"main", "lab", "abdef"}, {"side", "lab", "abdf"}, {"third", "analyst", "acdef"}}, "acdef"},
		"different deletions":         {[][3]string{{"side", "lab", "abcdf"}, {"side", "analyst", "abcf"}, {"third", "lab", "abdef"}}, "abcef"},
		"an insertion and a deletion": {[][3]string{{"side", "lab", "Labcdef"}, {"third", "lab", "abdef"}, {"side", "analyst", "LabcDef"}}, "abcDef"},
	} {
		if rows, err := revertPositionalRows(t, "abcdef", test.commits...); !errors.Is(err, ErrConflict) && (err != nil || rows != test.expected) {
			t.Errorf("%s: the revert gives the rows %s, %v; expected %s or a conflict", name, rows, err, test.expected)
		}
	}
}

func TestRevertOfConcurrentChangesKeepsAnotherCellOfAPositionalRow(t *testing.T) {
	t.Parallel()
	rows, err := revertPositionalRows(t, "a,0,0 b,0,0 c,0,0",
		[3]string{"main", "lab", "A,0,0 b,0,0 c,0,0"}, [3]string{"main", "analyst", "A,0,1 b,0,0 c,0,0"}, [3]string{"side", "lab", "a,0,0 b,0,0 c,0,0 L,0,0"})
	if rows != "a,0,1b,0,0c,0,0" || err != nil {
		t.Errorf("the revert gives the rows %s, %v; expected a,0,1b,0,0c,0,0", rows, err)
	}
}

func TestKnownIssueRevertKeepsAPositionalRowThatAnotherAuthorHasEdited(t *testing.T) {
	t.Parallel()
	rows, err := revertPositionalRows(t, "a,0,0 b,0,0 c,0,0 d,0,0 e,0,0 f,0,0",
		[3]string{"side", "lab", "a,0,0 b,0,0 c,0,0 d,0,0 e,0,0 f,0,0 M,0,0"},
		[3]string{"main", "analyst", "a,0,0 b,0,0 c,0,0 e,0,0 f,0,0"},
		[3]string{"third", "lab", "a,0,0 b,0,0 c,0,0 d,0,0 L,0,0 e,0,0 f,0,0"},
		[3]string{"third", "analyst", "a,0,0 b,0,0 c,0,0 d,0,0 L,0,1 e,0,0 f,0,0"})
	var failure error
	if err != nil && !errors.Is(err, ErrConflict) {
		t.Fatal(err)
	} else if err == nil {
		failure = fmt.Errorf("the revert gives the rows %s, expected a conflict", rows)
	}
	knownissue.ExpectFailure(t, "ZG3", "L,0,1", failure)
}

// The lab makes one edit of each table on two branches. The analyst edits every other table afterwards.
func TestRevertOfRepeatedEditsWalksTheHistoryOnce(t *testing.T) {
	const otherCommitCount = 1000
	countAllocations := func(keyCount int) float64 {
		ctx, repository := t.Context(), initRepositoryAt(t, new(int64(1)))
		commitTables := func(author, content string, stride int) {
			for index := 0; index < keyCount; index += stride {
				mustSucceed(repository.PutBytes(ctx, fmt.Sprint("k", index), []byte(content)))
			}
			repository.options.Author = author
			mustReturn(repository.Commit(ctx, content))
		}
		commitKey(t, repository, RulesKey, "rule = [{pattern = 'k*', merge = 'json'}]")
		commitTables("analyst", `{"a": 0, "b": 0, "c": 0}`, 1)
		mustReturn(repository.SwitchToNewBranch(ctx, "side", "main"))
		commitTables("lab", `{"a": 9, "b": 5, "c": 0}`, 1)
		mustReturn(repository.Switch(ctx, "main"))
		commitTables("lab", `{"a": 9, "b": 0, "c": 0}`, 1)
		mustReturn(repository.Merge(ctx, []string{"side"}, MergeOptions{}))
		commitTables("analyst", `{"a": 9, "b": 5, "c": 7}`, 2)
		for index := range otherCommitCount {
			commitKey(t, repository, "other", fmt.Sprint(index))
		}
		count := testing.AllocsPerRun(1, func() { // It runs the function twice.
			mustReturn(repository.RevertSelection(ctx, CommitSelection{Author: "lab"}, PickOptions{MergeOptions: MergeOptions{DryRun: true}}))
		})
		mustReturn(repository.RevertSelection(ctx, CommitSelection{Author: "lab"}, PickOptions{}))
		values := readAllValues(t, repository, "HEAD")
		for index := range keyCount {
			if expected := fmt.Sprintf(`{"a": 0, "b": 0, "c": %d}`, 7*(1-index%2)); values[fmt.Sprint("k", index)] != expected {
				t.Errorf("key %d has %s, expected %s", index, values[fmt.Sprint("k", index)], expected)
			}
		}
		return count
	}
	if few, many := countAllocations(20), countAllocations(100); many > 2*few {
		t.Errorf("the revert of 100 keys makes %.0f allocations, expected at most twice the %.0f of 20 keys", many, few)
	}
}

func TestKnownIssueRevertOfARepeatedEditReadsEveryLaterVersion(t *testing.T) {
	countAllocations := func(versionCount int) float64 {
		ctx, repository := t.Context(), initRepositoryAt(t, new(int64(1)))
		var rows strings.Builder
		for index := range 500 {
			fmt.Fprintf(&rows, "r%d,1\n", index)
		}
		commitTable := func(author string, gain, offset, note int) {
			repository.options.Author = author
			commitKey(t, repository, "k", fmt.Sprintf("id,value\ngain,%d\noffset,%d\nnote,%d\n%s", gain, offset, note, &rows))
		}
		commitKey(t, repository, RulesKey, "rule = [{pattern = 'k', merge = 'csv', key = 'id', stable_rows = true}]")
		commitTable("analyst", 0, 0, 0)
		mustReturn(repository.SwitchToNewBranch(ctx, "side", "main"))
		commitTable("lab", 9, 5, 0)
		mustReturn(repository.Switch(ctx, "main"))
		commitTable("lab", 9, 0, 0)
		mustReturn(repository.Merge(ctx, []string{"side"}, MergeOptions{}))
		for index := range versionCount {
			commitTable("analyst", 9, 5, index+1)
		}
		return testing.AllocsPerRun(1, func() {
			mustReturn(repository.RevertSelection(ctx, CommitSelection{Author: "lab"}, PickOptions{MergeOptions: MergeOptions{DryRun: true}})) // it runs twice
		})
	}
	var failure error
	if few, many := countAllocations(5), countAllocations(100); many > 3*few {
		failure = fmt.Errorf("the revert makes %.0f allocations after 100 later versions, and %.0f after 5", many, few)
	}
	knownissue.ExpectFailure(t, "ZG7", "after 100 later versions", failure)
}
