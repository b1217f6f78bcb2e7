package rules

import (
	"slices"
	"strings"
	"unicode/utf8"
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
	// isSetting is set for a label with one measurement, which is as likely to be above a table as in it.
	isSetting bool
}

func newRowShape(values []string) rowShape {
	first := slices.IndexFunc(values, isMeasurement)
	return rowShape{len(values), first, first == 1 && values[0] != "" && countNames(values) == 2}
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
		shape := newRowShape(names)
		isTitle := line.isComment() || slices.Contains(loggerSignatures, getCell(names, 0))
		sample.lines = append(sample.lines, shapedLine{line, shape, measureContent(names), isTitle})
		if isTitle || countNames(names) == 0 {
			continue
		}
		weight := weighLine(names, shape)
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
func weighLine(values []string, shape rowShape) int {
	const splitWeight, measurementWeight = 8, 16
	weight := 1
	if len(values) > 1 {
		weight = splitWeight
	}
	if shape.isSetting {
		return weight + 1
	}
	for _, value := range values {
		if isMeasurement(value) {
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
		return tableStart{offset: best.findHeader().offset, delimiter: best.delimiter}, nil
	}
	firstRow := slices.IndexFunc(best.lines, func(line shapedLine) bool {
		_, hasKey := r.findKeyIndexes(listColumnNumbers(line.cellCount))
		return hasKey && line.width > 0 && !line.isTitle
	})
	return tableStart{offset: best.lines[max(0, firstRow)].offset, delimiter: best.delimiter}, nil
}

// findHeader returns the nearest line above the rows that spans them, or else the first line of their shape.
func (s tableSample) findHeader() shapedLine {
	row := s.lines[s.firstRow]
	for index, line := range slices.Backward(s.lines[:s.firstRow]) {
		spansRow := 2*line.width > row.width
		if row.firstMeasurement < 0 {
			spansRow = line.width >= row.width && !line.isTitle
		} else if line.isTitle {
			spansRow = line.width >= row.width
		}
		if spansRow {
			return s.skipUnits(index)
		}
	}
	return row
}

// skipUnits returns the first of the lines with the length of the line at index. The later ones hold units.
func (s tableSample) skipUnits(index int) shapedLine {
	header := s.lines[index]
	for _, line := range slices.Backward(s.lines[:index]) {
		// Settings have the same length as a table of two columns.
		mayFollowSettings := header.width <= 2 && s.lines[s.firstRow].firstMeasurement == 0
		if line.width == 0 || mayFollowSettings && slices.ContainsFunc(header.splitNames(s.delimiter), isWord) {
			break
		}
		hasSameLength := line.width == header.width || line.cellCount == header.cellCount && line.width > header.width
		if hasSameLength && !line.isTitle && (line.firstMeasurement < 0 || header.firstMeasurement >= 0) {
			header = line
		}
	}
	return header
}

// isWord reports whether name is too long for the symbol of a unit, and not in brackets.
func isWord(name string) bool {
	return utf8.RuneCountInString(name) > 2 && !strings.ContainsAny(name[:1], "([")
}
