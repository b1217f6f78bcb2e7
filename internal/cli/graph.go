package cli

import (
	"bytes"
	"slices"
	"strings"

	"github.com/cuvela/bkv"
)

// graphDrawer draws the edges of a history beside its commits, which arrive children first.
type graphDrawer struct {
	// columns holds the commit that the edge in each column leads to, or zero for a free column.
	columns []bkv.Hash
}

// drawCommit returns the lines of text, each after its part of the graph, and the rows in which edges fork and join.
func (d *graphDrawer) drawCommit(commit bkv.Commit, text string) string {
	var output strings.Builder
	column := slices.Index(d.columns, commit.Hash)
	if column < 0 {
		column = d.allocateColumn(0, commit.Hash)
	}
	var joined []int
	for other := column + 1; other < len(d.columns); other++ {
		if d.columns[other] == commit.Hash {
			d.columns[other], joined = bkv.Hash{}, append(joined, other)
		}
	}
	output.WriteString(d.drawEdges(column, joined, '/'))
	for d.columns[len(d.columns)-1].IsZero() {
		d.columns = d.columns[:len(d.columns)-1]
	}

	firstLine, otherLines, _ := strings.Cut(text, "\n")
	row := d.drawRow()
	row[2*column] = '*'
	output.WriteString(string(row) + firstLine + "\n")

	d.columns[column] = bkv.Hash{}
	var forked []int
	for index, parent := range commit.Parents {
		if index == 0 {
			d.columns[column] = parent
		} else {
			forked = append(forked, d.allocateColumn(column+1, parent))
		}
	}
	output.WriteString(d.drawEdges(column, forked, '\\'))
	for line := range strings.Lines(otherLines) {
		output.WriteString(strings.TrimRight(string(d.drawRow())+line, " \n") + "\n")
	}
	return output.String()
}

// allocateColumn assigns the first free column at or after start to commit.
func (d *graphDrawer) allocateColumn(start int, commit bkv.Hash) int {
	if offset := slices.Index(d.columns[start:], bkv.Hash{}); offset >= 0 {
		d.columns[start+offset] = commit
		return start + offset
	}
	d.columns = append(d.columns, commit)
	return len(d.columns) - 1
}

func (d *graphDrawer) drawRow() []byte {
	row := bytes.Repeat([]byte("  "), len(d.columns))
	for column, commit := range d.columns {
		if !commit.IsZero() {
			row[2*column] = '|'
		}
	}
	return row
}

// drawEdges returns the row that connects column to others, which ascend from its right, or "" if there are none.
func (d *graphDrawer) drawEdges(column int, others []int, diagonal byte) string {
	if len(others) == 0 {
		return ""
	}
	row := d.drawRow()
	for _, other := range others {
		row[2*other-1], row[2*other] = diagonal, ' '
	}
	for offset := 2 * column; offset < 2*others[len(others)-1]; offset++ {
		if row[offset] == ' ' {
			row[offset] = '-'
		}
	}
	return strings.TrimRight(string(row), " ") + "\n"
}
