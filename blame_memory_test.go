package bkv

import (
	"fmt"
	"runtime"
	"strings"
	"testing"

	"github.com/cuvela/bkv/internal/knownissue"
)

// The test is not parallel, since it measures the allocations of the process.
func TestBlameOfOneCellDoesNotListEveryCell(t *testing.T) {
	const size, maxBytesPerCell = 500, 250
	table := "id"
	for index := range size {
		table += fmt.Sprint(",c", index)
	}
	for index := range size {
		table += fmt.Sprint("\nr", index, strings.Repeat(",1", size))
	}
	repository := initRepositoryAt(t, new(int64(1)))
	commitKey(t, repository, "matrix.csv", table+"\n")
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	attributions := mustReturn(mustReturn(repository.OpenSnapshot(t.Context(), "HEAD")).Blame(t.Context(), CellQuery{Key: "matrix.csv", CellLocation: CellLocation{Row: []string{"r7"}, Column: "c7"}}))
	runtime.ReadMemStats(&after)
	if bytesPerCell := (after.TotalAlloc - before.TotalAlloc) / (size * size); len(attributions) != 1 || bytesPerCell > maxBytesPerCell {
		t.Errorf("%d attributions took %d bytes for each cell, expected 1 and at most %d", len(attributions), bytesPerCell, maxBytesPerCell)
	}
}

// measureLogBlame returns the bytes that the blame of a log allocates, after versionCount commits that each append 20 lines. Each version lacks its
// last cutByteCount bytes.
func measureLogBlame(t *testing.T, versionCount, cutByteCount int) uint64 {
	const linesPerVersion = 20
	repository := initRepositoryAt(t, new(int64(1)))
	var log []byte
	for line := range versionCount * linesPerVersion {
		if log = fmt.Appendln(log, "measurement", line, "has ended"); (line+1)%linesPerVersion == 0 {
			commitKey(t, repository, "run.log", string(log[:len(log)-cutByteCount]))
		}
	}
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	attributions := mustReturn(mustReturn(repository.OpenSnapshot(t.Context(), "HEAD")).Blame(t.Context(), CellQuery{Key: "run.log"}))
	runtime.ReadMemStats(&after)
	if len(attributions) != versionCount*linesPerVersion {
		t.Fatalf("blame has attributed %d lines, expected %d", len(attributions), versionCount*linesPerVersion)
	}
	return after.TotalAlloc - before.TotalAlloc
}

// Four times the versions take four times the bytes if the cost is linear, and 16 times if it is quadratic. The test is not parallel either.
func TestBlameOfALogHasALinearCost(t *testing.T) {
	if short, long := measureLogBlame(t, 50, 0), measureLogBlame(t, 200, 0); long > 8*short {
		t.Errorf("blame has allocated %d bytes for 50 versions and %d for 200, expected linear growth", short, long)
	}
}

func TestKnownIssueBlameOfALogWithPartialLinesHasAQuadraticCost(t *testing.T) {
	var failure error
	if short, long := measureLogBlame(t, 50, 3), measureLogBlame(t, 200, 3); long > 8*short {
		failure = fmt.Errorf("blame has allocated %d bytes for 50 versions and %d for 200, expected linear growth", short, long)
	}
	knownissue.ExpectFailure(t, "of a long blame", "expected linear growth", failure)
}
