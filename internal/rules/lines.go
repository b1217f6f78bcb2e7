package rules

import "strconv"

type textLine struct{ text, terminator string }

// parseLines names each line by its text and the number of equal lines before it.
func parseLines(text string) (*sequence[textLine], error) {
	lines, counts := &sequence[textLine]{}, map[string]int{}
	for text != "" {
		if len(lines.names) == maxElementCount {
			return nil, newCountError("lines")
		}
		var line textLine
		line.text, line.terminator, text = cutLine(text)
		name := line.text
		if count := counts[line.text]; count > 0 {
			name += "\n" + strconv.Itoa(count)
		}
		counts[line.text]++
		lines.addElement(name, &line)
	}
	return lines, nil
}

// mergeLines keeps the lines that either side added, and drops those that either side deleted.
func mergeLines(texts versions[string]) (_ string, err error) {
	var lines versions[*sequence[textLine]]
	for index, text := range texts {
		if lines[index], err = parseLines(text); err != nil {
			return "", err
		}
	}
	styles := mapVersions(texts, func(text string) lineStyle {
		_, terminator, _ := cutLine(text)
		return lineStyle{terminator, hasFinalNewline(text)}
	})
	style := mergeLineStyles(styles)
	writer := lineWriter{style: style}
	for _, name := range mergeOrder(lines) {
		line, source := findVersions(lines, name), leftIndex
		if line[source] == nil {
			source = rightIndex
		}
		if !isDeleted(line) {
			writer.writeLine(line[source].text, line[source].terminator, styles[source])
			// An empty last line exists only through its terminator.
			writer.style.hasFinalNewline = line[source].text == "" || style.hasFinalNewline
		}
	}
	return writer.finishText(), nil
}
