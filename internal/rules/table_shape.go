package rules

import (
	"slices"
	"strings"
)

// This file finds the header of a table whose rule names no column, from the shape of its rows.

// loggerSignatures holds the first cells of title lines that can look exactly like a header. Campbell
// Scientific's formats define them.
var loggerSignatures = []string{"TOA5", "TOACI1"}

// rowShape is what the rows of a table tend to share, and its title lines and header do not.
type rowShape struct {
	cellCount int
	// firstMeasurement is the index of the first cell with a number, date or time, or -1.
	firstMeasurement int
}

type shapedLine struct {
	sourceLine
	rowShape
	// width is the number of cells up to the last one that is not blank.
	width   int
	isTitle bool
}

// tableSample is the first lines of a text, split at one delimiter.
type tableSample struct {
	delimiter byte
	lines     []shapedLine
	// firstRow is the index of the first line with the dominant shape.
	firstRow int
	// score is the evidence for the delimiter. It is 0 if the delimiter does not split the dominant lines.
	score int
}

func newTableSample(text string, delimiter byte) tableSample {
	sample := tableSample{delimiter: delimiter}
	shapeWeights, cellCountWeights := map[rowShape]int{}, map[int]int{}
	var dominant rowShape
	rowCount := 0
	for _, line := range iterateLeadingLines(text) {
		names := line.splitNames(delimiter)
		shape := rowShape{len(names), slices.IndexFunc(names, isMeasurement)}
		isTitle := line.isComment() || slices.Contains(loggerSignatures, getCell(names, 0))
		sample.lines = append(sample.lines, shapedLine{line, shape, measureContent(names), isTitle})
		if isTitle || countNames(names) == 0 {
			continue
		}
		weight := weighLine(names)
		shapeWeights[shape] += weight
		cellCountWeights[shape.cellCount] += weight
		if shapeWeights[shape] >= shapeWeights[dominant] {
			dominant = shape
		}
		rowCount++
		if rowCount == sampleLineCount {
			break
		}
	}
	sample.firstRow = max(0, slices.IndexFunc(sample.lines, func(line shapedLine) bool {
		return line.rowShape == dominant && line.width > 0 && !line.isTitle
	}))
	if dominant.cellCount > 1 {
		sample.score = cellCountWeights[dominant.cellCount]
	}
	return sample
}

// weighLine rates how much a line looks like a row, so that a few rows outweigh many lines of prose.
func weighLine(values []string) int {
	const splitWeight, measurementWeight = 8, 16
	weight := 1
	if len(values) > 1 {
		weight = splitWeight
	}
	for index, value := range values {
		// A label with one number is as likely to be a setting above the table.
		isSetting := index == 1 && values[0] != "" && !isMeasurement(values[0]) && countNames(values) == 2
		if isSetting && isMeasurement(value) {
			weight++
		} else if isMeasurement(value) {
			weight += measurementWeight
		}
	}
	return weight
}

func (r *Rule) inferStart(text string) (tableStart, error) {
	var samples []tableSample
	for index, delimiter := range r.listDelimiters() {
		if index == 0 || strings.IndexByte(text, delimiter) >= 0 {
			samples = append(samples, newTableSample(text, delimiter))
		}
	}
	slices.SortStableFunc(samples, func(a, b tableSample) int { return b.score - a.score })
	best := samples[0]
	if len(samples) > 1 && best.score > 0 && best.score == samples[1].score {
		return tableStart{}, newDelimiterError(best.delimiter, samples[1].delimiter)
	}
	if !r.IsHeaderless {
		return tableStart{best.findHeader().offset, best.delimiter}, nil
	}
	firstRow := slices.IndexFunc(best.lines, func(line shapedLine) bool {
		_, hasKey := r.findKeyIndexes(listColumnNumbers(line.cellCount))
		return hasKey && line.width > 0 && !line.isTitle
	})
	return tableStart{best.lines[max(0, firstRow)].offset, best.delimiter}, nil
}

// findHeader returns the nearest line above the rows that spans them and has a name where they have a
// measurement. If lines of the same length precede it, it is a row of units, and the first of them is returned.
func (s tableSample) findHeader() shapedLine {
	row := s.lines[s.firstRow]
	header, isFound := row, false
	for _, line := range slices.Backward(s.lines[:s.firstRow]) {
		if isFound && line.width == 0 {
			break
		}
		if isFound {
			isAlike := line.cellCount == header.cellCount && line.width >= header.width
			if isAlike && !line.isTitle && (line.firstMeasurement < 0 || header.firstMeasurement >= 0) {
				header = line
			}
			continue
		}
		spansRow := 2*line.width > row.width
		if line.isTitle || row.firstMeasurement < 0 {
			spansRow = line.width >= row.width && (!line.isTitle || row.firstMeasurement >= 0)
		}
		if spansRow {
			header, isFound = line, true
		}
	}
	return header
}
