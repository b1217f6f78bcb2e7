package cli

import (
	"bufio"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/cuvela/bkv"
)

func TestSummaryOf40BranchesFitsItsLinesAndNamesEach(t *testing.T) {
	t.Parallel()
	var output strings.Builder
	var branches []bkv.BranchSummary
	for index := range 40 {
		differences := slices.Repeat([]bkv.Difference{{Row: []string{fmt.Sprint("ch", index)}, Column: "gain", Old: new("1\n2"), New: new("3")}}, index)
		branches = append(branches, bkv.BranchSummary{
			Ref: bkv.Ref{Name: fmt.Sprint("lab/", index)}, DifferenceCount: int64(index),
			Changes: []bkv.ContentChange{{Change: bkv.Change{Key: "a\nb.csv"}, Differences: differences}},
		})
	}
	a := &app{stdout: bufio.NewWriter(&output)}
	a.printBranchSummaries(branches, false)
	if err := a.stdout.Flush(); err != nil || strings.Count(output.String(), "\n") != maxStatLineCount-1 { // the result follows
		t.Errorf("expected %d lines, found %v:\n%s", maxStatLineCount-1, err, &output)
	}
	for index := 1; index < len(branches); index++ {
		_, rest, _ := strings.Cut(output.String(), fmt.Sprint("\nlab/", index, " "))
		if line, _, _ := strings.Cut(rest, "\n"); !strings.Contains(line, fmt.Sprint("row ch", index, ",")) {
			t.Errorf("the line of branch %d lacks its cell: %q", index, line)
		}
	}
}
