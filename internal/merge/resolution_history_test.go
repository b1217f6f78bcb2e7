package merge

import (
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/object"
)

// sensorRow holds a serial number, which is the identity of the row, and two cells. No two writes have one value.
type sensorRow [3]int

// sensorFormats holds the settings of the rule for the key "sensors".
var sensorFormats = []string{
	"merge = 'json'", "merge = 'csv'\nkey = 'serial'", "merge = 'csv'\nrows = 'position'", "merge = 'csv'\nkey = 'bench'",
}

// sensorWrite is a new value of a cell or, in column 0, the deletion of a row.
type sensorWrite struct {
	commit                object.Hash
	serial, column, value int
}

// sensorHistory is a history of one table or JSON object that knows which commit wrote each value.
type sensorHistory struct {
	*fixture
	random         *rand.Rand
	isJSON         bool
	writes         []sensorWrite
	lastValue      int
	insertionCount int
}

func (h *sensorHistory) formatRows(rows []sensorRow) string {
	format, lines := "B1,%d,%d,%d\n", []string(nil)
	if h.isJSON {
		format = `"%d": {"1": %d, "2": %d}`
	}
	for _, row := range rows {
		lines = append(lines, fmt.Sprintf(format, row[0], row[1], row[2]))
	}
	if h.isJSON {
		return "{" + strings.Join(lines, ",") + "}"
	}
	return "bench,serial,gain,offset\n" + strings.Join(lines, "")
}

// readRows returns the rows of commit. An empty or absent cell is 0.
func (h *sensorHistory) readRows(commit object.Hash) (rows []sensorRow) {
	text := h.contents[commit]["sensors"]
	if h.isJSON {
		var members map[int]map[int]int
		h.check(json.Unmarshal([]byte(text), &members))
		for _, serial := range slices.Sorted(maps.Keys(members)) {
			rows = append(rows, sensorRow{serial, members[serial][1], members[serial][2]})
		}
		return rows
	}
	for _, line := range strings.Fields(text)[1:] {
		var row sensorRow
		for column, cell := range strings.Split(line, ",")[1:] {
			row[column], _ = strconv.Atoi(cell)
		}
		rows = append(rows, row)
	}
	return rows
}

func (h *sensorHistory) findRow(commit object.Hash, serial int) (_ sensorRow, isFound bool) {
	for _, row := range h.readRows(commit) {
		if row[0] == serial {
			return row, true
		}
	}
	return sensorRow{}, false
}

func (h *sensorHistory) generateValue(serial, column int) int {
	h.lastValue++
	h.writes = append(h.writes, sensorWrite{serial: serial, column: column, value: h.lastValue})
	return h.lastValue
}

func (h *sensorHistory) generateRow() sensorRow {
	h.lastValue++
	serial := h.lastValue
	return sensorRow{serial, h.generateValue(serial, 1), h.generateValue(serial, 2)}
}

func (h *sensorHistory) commitRows(edits contents, rows []sensorRow, parents ...object.Hash) object.Hash {
	edits["sensors"] = h.formatRows(rows)
	commit := h.addCommit(edits, parents...)
	for index := range h.writes {
		if h.writes[index].commit.IsZero() {
			h.writes[index].commit = commit
		}
	}
	return commit
}

// commitEdit changes one row. The history has one insertion at the start and one at the end, and deletions only
// between the first and last rows of the root. Two rows at one position would be versions of one row.
func (h *sensorHistory) commitEdit(parent object.Hash) object.Hash {
	rows := h.readRows(parent)
	switch index, kind := h.random.IntN(len(rows)), h.random.IntN(12); {
	case kind == 0 && h.insertionCount < 2:
		rows = slices.Insert(rows, h.insertionCount*len(rows), h.generateRow())
		h.insertionCount++
	case kind <= 2 && rows[index][0] > 1 && rows[index][0] < 13:
		h.generateValue(rows[index][0], 0)
		rows = slices.Delete(rows, index, index+1)
	case kind > 3:
		column := 1 + h.random.IntN(2)
		rows[index][column] = h.generateValue(rows[index][0], column)
	}
	return h.commitRows(contents{}, rows, parent)
}

// generateSensorHistory returns the heads of some labs that edit, and merge each other unless that conflicts.
func generateSensorHistory(t *testing.T, seed uint64) (*sensorHistory, []object.Hash) {
	h := &sensorHistory{fixture: newFixture(t), random: rand.New(rand.NewPCG(seed, 0)), isJSON: seed%4 == 0}
	rows := []sensorRow{h.generateRow(), h.generateRow(), h.generateRow(), h.generateRow(), h.generateRow()}
	root := h.commitRows(contents{RulesKey: "[[rule]]\npattern = 'sensors'\n" + sensorFormats[seed%4]}, rows)
	labs := slices.Repeat([]object.Hash{root}, 3+h.random.IntN(2))
	for range 4 + h.random.IntN(12) {
		order := h.random.Perm(len(labs))
		lab, other := &labs[order[0]], labs[order[1]]
		if h.random.IntN(5) < 3 {
			*lab = h.commitEdit(*lab)
		} else if result := h.mergeFromEveryHead([]object.Hash{*lab, other}); result.Status != StatusConflict {
			*lab = h.recordCommit(result.Commit)
			h.checkMerge(*lab, nil, false)
		}
	}
	return h, slices.Compact(slices.SortedFunc(slices.Values(labs), object.Hash.Compare))
}

// listLatestWrites returns the writes of a cell in the history of commit that no other one has overwritten.
func (h *sensorHistory) listLatestWrites(commit object.Hash, serial, column int) []sensorWrite {
	writes := slices.DeleteFunc(slices.Clone(h.writes), func(write sensorWrite) bool {
		return write.serial != serial || write.column != column || !h.ancestors[commit][write.commit]
	})
	return slices.DeleteFunc(slices.Clone(writes), func(write sensorWrite) bool {
		return slices.ContainsFunc(writes, func(other sensorWrite) bool { return other != write && h.ancestors[other.commit][write.commit] })
	})
}

// checkMerge compares merged with the writes in its history. Its conflicts were resolved by preferring sides or,
// with isTaken, by taking the only one.
func (h *sensorHistory) checkMerge(merged object.Hash, sides []object.Hash, isTaken bool) {
	expectedCount := 0
	for serial := range h.lastValue {
		row, isPresent := h.findRow(merged, serial)
		latest := [][]sensorWrite{h.listLatestWrites(merged, serial, 0), h.listLatestWrites(merged, serial, 1), h.listLatestWrites(merged, serial, 2)}
		if isPresent {
			expectedCount++
		}
		if len(latest[0]) > 0 {
			h.checkDeletedRow(merged, serial, latest, sides, isTaken)
			continue
		}
		for column := 1; column < len(row) && len(latest[1]) > 0; column++ {
			expected := h.listRightValues(latest[column], h.listCells(sides, serial, column), isTaken)
			if !slices.Contains(expected, row[column]) {
				h.Fatalf("row %d, column %d of %v is %d, expected %d; sides %v; taken: %t", serial, column, h.readRows(merged), row[column], expected, h.listCells(sides, serial, column), isTaken)
			}
		}
	}
	if rows := h.readRows(merged); len(rows) != expectedCount {
		h.Fatalf("%v has a row twice", rows)
	}
}

// listRightValues returns what a cell with the latest writes may hold, if its conflict goes to the first of sideCells
// that takes part. A value that one head has overwritten may still take part, in a conflict with another head.
func (h *sensorHistory) listRightValues(latest []sensorWrite, sideCells []int, isTaken bool) (values []int) {
	if len(latest) == 1 {
		return []int{latest[0].value}
	}
	for _, cell := range sideCells {
		if isTaken || slices.ContainsFunc(latest, func(write sensorWrite) bool { return write.value == cell }) {
			return append(values, cell)
		}
		if cell != 0 && slices.ContainsFunc(latest, func(write sensorWrite) bool { return !h.ancestors[write.commit][h.findWriter(cell)] }) {
			values = append(values, cell)
		}
	}
	return values
}

func (h *sensorHistory) findWriter(value int) object.Hash {
	return h.writes[slices.IndexFunc(h.writes, func(write sensorWrite) bool { return write.value == value })].commit
}

func (h *sensorHistory) listCells(commits []object.Hash, serial, column int) (cells []int) {
	for _, commit := range commits {
		row, _ := h.findRow(commit, serial)
		cells = append(cells, row[column])
	}
	return cells
}

// checkDeletedRow is checkMerge for a row that a head deleted. latest holds its writes by column.
func (h *sensorHistory) checkDeletedRow(merged object.Hash, serial int, latest [][]sensorWrite, sides []object.Hash, isTaken bool) {
	row, isPresent := h.findRow(merged, serial)
	isUnseen := func(writer object.Hash) bool {
		return !slices.ContainsFunc(latest[0], func(deletion sensorWrite) bool { return h.ancestors[deletion.commit][writer] })
	}
	isDisputed := slices.ContainsFunc(slices.Concat(latest[1:]...), func(write sensorWrite) bool { return isUnseen(write.commit) })
	if len(sides) == 0 && (isDisputed || isPresent) {
		h.Fatalf("row %d of %v was deleted; disputed: %t", serial, h.readRows(merged), isDisputed)
	}
	if len(sides) == 0 {
		return
	}
	if isPresent && len(h.listLatestWrites(sides[0], serial, 0)) > 0 {
		h.Fatalf("row %d of %v was deleted by the first side", serial, h.readRows(merged))
	}
	if !isTaken {
		return
	}
	sideRow, isInSide := h.findRow(sides[0], serial)
	hasUnseenEdit := isInSide && (isUnseen(h.findWriter(sideRow[1])) || isUnseen(h.findWriter(sideRow[2])))
	if isPresent && !isInSide || !isPresent && hasUnseenEdit {
		h.Fatalf("row %d of %v: the taken side has %v", serial, h.readRows(merged), sideRow)
	}
	for column := 1; isPresent && column < len(row); column++ {
		if row[column] != sideRow[column] && h.ancestors[h.findWriter(sideRow[column])][h.findWriter(row[column])] {
			h.Fatalf("row %v undoes an edit of the taken side's %v", row, sideRow)
		}
	}
}

// resolveFromEveryHead returns the commit of the merges that neither conflict nor are refused, or zero.
func (h *sensorHistory) resolveFromEveryHead(heads []object.Hash, partial PartialResolution) (merged object.Hash) {
	options := Options{Resolutions: map[string]Resolution{"sensors": {Partial: &partial}}}
	for index, ours := range heads {
		result, err := h.runMerge(options, ours, slices.Concat(heads[:index], heads[index+1:])...)
		if errors.Is(err, failure.ErrInvalid) || result.Status == StatusConflict {
			continue
		}
		h.check(err)
		if !merged.IsZero() && merged != result.Commit {
			h.Fatalf("%+v gives both %s and %s", partial, merged, result.Commit)
		}
		merged = h.recordCommit(result.Commit)
	}
	return merged
}

func TestResolutionsAreExactFromEveryHead(t *testing.T) {
	attemptCount, resolvedCount := 0, 0
	for seed := range uint64(600) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			h, heads := generateSensorHistory(t, seed)
			result := h.mergeFromEveryHead(heads)
			if result.Status != StatusConflict {
				h.checkMerge(h.recordCommit(result.Commit), nil, false)
				return
			}
			sides := slices.Clone(heads)
			h.random.Shuffle(len(sides), func(i, j int) { sides[i], sides[j] = sides[j], sides[i] })
			var preferred, taken PartialResolution
			for _, side := range sides {
				preferred.Prefer = append(preferred.Prefer, side.String())
			}
			for _, cell := range result.Conflicts[0].Cells {
				taken.Cells = append(taken.Cells, CellResolution{Location: cell.Location, Take: sides[0].String()})
			}
			attemptCount += 2
			if merged := h.resolveFromEveryHead(heads, preferred); !merged.IsZero() {
				resolvedCount++
				h.checkMerge(merged, sides, false)
			}
			if merged := h.resolveFromEveryHead(heads, taken); !merged.IsZero() {
				resolvedCount++
				h.checkMerge(merged, sides[:1], true)
			}
		})
	}
	if 2*resolvedCount < attemptCount {
		t.Errorf("only %d of %d resolutions gave a merge", resolvedCount, attemptCount)
	}
}
