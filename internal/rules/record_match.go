package rules

// lineSpan is the lines of one record, from start up to end. It is zero for a record that its text has more than once.
type lineSpan struct{ start, end int }

// locateRecords returns the lines of each record or setting of lines, by its identity under r. It returns nil if r cannot divide lines.
func (r *Rule) locateRecords(lines *lineList) map[namedRecord]lineSpan {
	spans := map[namedRecord]lineSpan{}
	addRecord := func(name string, record *textRecord) {
		identity, span := namedRecord{name, record.getContent().text}, lineSpan{record.start, record.end}
		if _, isRepeated := spans[identity]; isRepeated {
			span = lineSpan{}
		}
		spans[identity] = span
	}
	switch r.Strategy {
	case Log, RecordSet:
		for _, record := range splitRecords(lines, r.compileRecordStart()).records {
			addRecord("", &record)
		}
	case Settings:
		text, err := r.parseSettings(lines)
		if err != nil {
			return nil
		}
		for heading, section := range text.sections.elements {
			for _, record := range section.elements {
				addRecord(heading, record)
			}
		}
	}
	return spans
}

// matchUniqueRecords sets the matches of the lines of each record that both versions have once. Merges reorder records, which a diff of
// lines takes for a deletion and an addition.
func (r *Rule) matchUniqueRecords(oldLines, newLines *lineList, matches []ElementMatch) {
	oldSpans := r.locateRecords(oldLines)
	for identity, span := range r.locateRecords(newLines) {
		if oldSpan := oldSpans[identity]; oldSpan.end-oldSpan.start == span.end-span.start {
			for offset := range span.end - span.start {
				matches[span.start+offset] = ElementMatch{int32(oldSpan.start + offset), true}
			}
		}
	}
}
