package bkv

import (
	"fmt"
	"runtime"
	"strings"
	"testing"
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
