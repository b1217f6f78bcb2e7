package rules

import (
	"fmt"
	"strings"
)

// This file merges the strategy Settings. A setting is its section and its name.

// headingName names the heading among the lines of its section. No text has a NUL byte.
const headingName = "\x00"

// settingsText has the sections of a text by heading. The lines before the first heading are the section "". In a
// section, a setting is named by the text before its separator, and a comment by "\n", its text and its occurrence.
type settingsText struct {
	sections sequence[recordSequence]
	split    recordText
}

// indentation is the white space with which all lines of one kind must start. Any other would mean nesting.
type indentation content

// matchLine reports whether line has the indentation of the first line that was passed.
func (i *indentation) matchLine(line string) bool {
	prefix := line[:len(line)-len(strings.TrimLeft(line, " \t"))]
	if !i.isPresent {
		*i = indentation{prefix, true}
	}
	return i.text == prefix
}

func (r *Rule) parseSettings(lines *lineList) (*settingsText, error) {
	start, split, section := r.compileRecordStart(), splitRecords(lines, nil), &recordSequence{}
	text, commentCounts := &settingsText{split: split}, map[string]int{}
	text.sections.addElement("", section)
	var ofHeadings, ofSettings indentation
	for index := range split.records {
		record := &split.records[index]
		line, problem := lines.texts[record.start], ""
		trimmed := strings.TrimLeft(line, " \t")
		name, _, isSetting := strings.Cut(trimmed, r.Separator)
		switch {
		case start != nil && start.MatchString(line):
			section, commentCounts, ofSettings = &recordSequence{}, map[string]int{}, indentation{}
			if section.addElement(headingName, record); !text.sections.addElement(strings.TrimSpace(line), section) {
				problem = `repeats a heading; set merge = "log" to merge whole records`
			} else if !ofHeadings.matchLine(line) {
				problem = `is a nested heading; set merge = "log" to merge whole records`
			}
		case trimmed[0] == '#' || trimmed[0] == ';':
			commentCounts[line]++
			section.addElement(formatRowName("\n"+line, commentCounts[line]), record)
		case !isSetting:
			problem = fmt.Sprintf("lacks the separator %q; set record_start if the line is a heading", r.Separator)
		case !ofSettings.matchLine(line):
			problem = "has another indentation than the setting before it; set record_start if the text has sections"
		case !section.addElement(strings.TrimSpace(name), record):
			problem = "repeats the name of a setting; set record_start if the text has sections"
		}
		if problem != "" {
			return nil, fmt.Errorf("line %d, %.40q, %s", record.start+1, line, problem)
		}
	}
	return text, nil
}

func (r *Rule) mergeSettings(lines versions[*lineList], writer *recordWriter) (err error) {
	var texts versions[*settingsText]
	for index := range lines {
		if texts[index], err = r.parseSettings(lines[index]); err != nil {
			return versionError{err, index}
		}
	}
	splits := mapVersions(texts, func(text *settingsText) recordText { return text.split })
	writer.writeFirstGap(splits, r.compileRecordStart())
	headings := mapVersions(texts, func(text *settingsText) *sequence[recordSequence] { return &text.sections })
	for _, side := range sideIndexes {
		if lastLine := lines[side].getUnterminatedLine(); lastLine != "" && texts[side].seemsTruncated(texts[baseIndex]) {
			return newTextTruncationError(lastLine, side)
		}
	}
	if err := checkSpellings(headings, "section"); err != nil {
		return err
	}
	for _, heading := range mergeOrder(headings) {
		if err := mergeSection(findVersions(headings, heading), writer); err != nil && heading != "" {
			return fmt.Errorf("in the section %.40q, %w", heading, err)
		} else if err != nil {
			return err
		}
	}
	writer.writeTrailer(splits)
	merged, err := parseLines(writer.output.String())
	if err == nil {
		_, err = r.parseSettings(merged)
	}
	if err != nil {
		return fmt.Errorf("the merged settings would be malformed: %w", err)
	}
	return checkContinuations(lines, merged)
}

func mergeSection(sections versions[*recordSequence], writer *recordWriter) error {
	isSectionDeleted := isDeleted(sections)
	for index := range sections {
		if sections[index] == nil {
			sections[index] = &recordSequence{}
		}
	}
	if err := checkSpellings(sections, "setting"); err != nil {
		return err
	}
	for _, name := range mergeOrder(sections) {
		records := findVersions(sections, name)
		source, isClean := selectVersion(mapVersions(records, (*textRecord).getContent))
		switch {
		case !isClean && name == headingName && !isSectionDeleted: // the headings differ only in white space
			writer.writeRecord(records, source)
		case !isClean:
			return fmt.Errorf("both sides changed or deleted the setting %.40q", name)
		case records[source] != nil && isSectionDeleted:
			return fmt.Errorf("one side deleted the section, and the other added %.40q to it", records[source].getContent().text)
		case records[source] != nil:
			writer.writeRecord(records, source)
		}
	}
	return nil
}

// countSettings adds change to the count of each setting, heading and comment of lines.
func (r *Rule) countSettings(lines *lineList, counts recordCounts, change int) error {
	text, err := r.parseSettings(lines)
	if err != nil {
		return err
	}
	for heading, section := range text.sections.elements {
		for name, record := range section.elements {
			counts.addCount(namedRecord{heading + "\n" + name, record.getContent().text}, change)
		}
	}
	return nil
}
