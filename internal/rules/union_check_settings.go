package rules

import (
	"fmt"
	"maps"
	"slices"
	"strings"
)

// This file refuses a result that has one setting twice, in a text whose versions have each setting once.

var (
	// getSettingPattern returns the pattern of a line that starts with a name, its group 1. A URL does not match.
	getSettingPattern = compileOnFirstUse(`^\s*([\pL_][\pL\d_.-]*(?: [\pL\d_.-]+){0,3}?)\s*(=|:/?$|:/?[^/])`)
	// getAnySettingPattern has as its group 1 any text that precedes "=", or ": " and one word, list or string. A digit starts only a single word.
	getAnySettingPattern = compileOnFirstUse(`^\s*([^\s\d\[{<:=-][^\t:=]*?|-?\d[^\s,;:=]*)\s*(=|:\s+(\S+|[\[{"].*[\]}"])\s*(\s#.*)?$)`)
	// getQuantitySettingPattern is for a name that is a number and its unit, as in "10 kHz = 0.7". The entry "10 T=21" does not match.
	getQuantitySettingPattern = compileOnFirstUse(`^\s*(-?\d[\d.]{0,7} [^\s\d,;:=]+)(\s+=|:\s+[-+.\d\[])`)
	getTimePattern            = compileOnFirstUse(`( |\dT)\d\d?:\d$`)
	// getShortSettingPattern matches "name = value" and "name: word", which are less likely entries of a log or a list.
	getShortSettingPattern = compileOnFirstUse(`^[^:=]*(=|:$|:\s+(\S*|["'\[].*)\s*(\s#.*)?$)`)
	getLogLevelPattern     = compileOnFirstUse(`(?i)^(trace|debug|info|notice|warn|warning|error|critical|fatal)$`)
	getScalarPattern       = compileOnFirstUse(`(?i)^[^:=]*(=|:\s*["']?(true|false|yes|no|on|off|[\d.+-]*)["']?\s*(\s#.*)?$)`)
)

// getSettingName returns "" unless text is "name = value" or "name: value".
func getSettingName(text string) string {
	if !strings.ContainsAny(text, ":=") || text[0] == '[' {
		return ""
	}
	if match := getSettingPattern().FindStringSubmatch(text); match != nil && !getTimePattern().MatchString(match[0]) {
		return match[1]
	}
	return ""
}

// getAnySettingName is getSettingName for names with any characters, such as "range (V)" or "3".
func getAnySettingName(text string) string {
	if name := getSettingName(text); name != "" || !strings.ContainsAny(text, ":=") {
		return name
	}
	if match := getAnySettingPattern().FindStringSubmatch(text); match != nil && !getLogLevelPattern().MatchString(getLeadingWord(match[1])) {
		return match[1]
	}
	if match := getQuantitySettingPattern().FindStringSubmatch(text); match != nil {
		return match[1]
	}
	return ""
}

// isLogMessage reports whether name, the setting name of text, is a log level, and is followed by no number or boolean.
func isLogMessage(name, text string) bool {
	return getLogLevelPattern().MatchString(name) && !getScalarPattern().MatchString(text)
}

// isMappingStart reports whether the lines that are nested in text are settings, and no details of a log entry.
func isMappingStart(text string) bool {
	return strings.HasSuffix(text, ":") || strings.HasSuffix(text, "{") || getSettingName(strings.TrimLeft(text, paddingCharacters+"-")) != ""
}

// settingScope holds the lines directly below one heading, or nested in one line.
type settingScope struct {
	title       string
	indentation int
	// isLogEntry is set if title is an entry of a log. hasSetting is set if the scope has a setting that is no log message.
	isLogEntry, hasSetting bool
	// repeatedLevel is the level of two log messages. It is a repeated setting if hasSetting is set.
	repeatedLevel string
	// isSeen has the lines, the names of the settings, and those of the sections.
	isSeen map[[2]string]bool
}

// addName reports whether the scope already had name among those of kind.
func (s *settingScope) addName(kind, name string) (isRepeated bool) {
	if s.isSeen == nil {
		s.isSeen = map[[2]string]bool{}
	}
	isRepeated, s.isSeen[[2]string{kind, name}] = s.isSeen[[2]string{kind, name}], true
	return isRepeated
}

// settingIndex describes the settings of a text. A top-level one is in no section, and nested in no line.
type settingIndex struct {
	// repeated is a section, or a setting in one, that occurs twice. repeatedAtTop is such a top-level setting.
	repeated, repeatedAtTop string
	topNames                map[string]bool
	// hasProse is set if a top-level line has a letter or digit, and is no setting, comment or item of a sequence.
	// hasShortSetting is set if one matches getShortSettingPattern.
	hasProse, hasShortSetting bool
	// hasLogEntry is set if such prose has neither ": " nor "=", and so is no setting with an unusual name.
	hasLogEntry bool
	// isRepeatedLine has the lines that occur twice in one scope.
	isRepeatedLine map[string]bool
}

func indexSettings(texts []string, isHeading func(string) bool, getName func(string) string) settingIndex {
	index := settingIndex{topNames: map[string]bool{}, isRepeatedLine: map[string]bool{}}
	scopes, headings := []settingScope{{indentation: -1}}, settingScope{}
	for _, text := range texts {
		if isHeading(text) {
			name, _, isBracketed := strings.Cut(text, "]")
			if isBracketed && text[0] == '[' && text[1] != '[' && headings.addName("section", name) {
				index.repeated = name + "]"
			}
			if strings.HasPrefix(text, "[[") { // each element of an array has its own subtables
				maps.DeleteFunc(headings.isSeen, func(key [2]string, _ bool) bool { return isSubheading(key[1], text) })
			}
			scopes = []settingScope{{title: text, indentation: -1}}
			continue
		}
		trimmed := strings.TrimLeft(text, paddingCharacters)
		if trimmed == "" || trimmed[0] == '#' || trimmed[0] == ';' {
			continue
		}
		indentation := len(text) - len(trimmed)
		for scopes[len(scopes)-1].indentation >= indentation {
			scopes = scopes[:len(scopes)-1]
		}
		scope, name := &scopes[len(scopes)-1], getName(text)
		if scope.addName("line", text) {
			index.isRepeatedLine[text] = true
		}
		switch {
		case name == "" || scope.title == "" && isLogMessage(name, text):
			if scope.title == "" && hasLetterOrDigit(text) && !strings.ContainsAny(trimmed[:1], `-/!%"'`) {
				index.hasProse = true
				index.hasLogEntry = index.hasLogEntry || !strings.Contains(text+" ", ": ") && !strings.Contains(text, "=")
			}
		case scope.title == "":
			index.hasShortSetting = index.hasShortSetting || getShortSettingPattern().MatchString(text)
			if index.topNames[name] {
				index.repeatedAtTop = name
			}
			index.topNames[name] = true
		case scope.title[0] != '#' && !scope.isLogEntry || text[strings.IndexAny(text, ":=")] == '=':
			// The line above the first setting of a scope starts a section.
			if len(scopes) > 1 && strings.HasSuffix(scope.title, ":") && !scope.addName("has setting", "") &&
				scopes[len(scopes)-2].addName("section", scope.title) {
				index.repeated = strings.TrimSpace(scope.title)
			}
			isMessage := name == strings.ToUpper(name) && isLogMessage(name, text)
			scope.hasSetting = scope.hasSetting || !isMessage
			if isRepeated := scope.addName("setting", name); isRepeated && isMessage {
				scope.repeatedLevel = name
			} else if isRepeated {
				index.repeated = strings.TrimSpace(scope.title) + " " + name
			}
			if scope.hasSetting && scope.repeatedLevel != "" {
				index.repeated = strings.TrimSpace(scope.title) + " " + scope.repeatedLevel
			}
		}
		// In an INI section, indentation does not nest a setting in another one that has a value.
		isInSection := strings.HasPrefix(scopes[0].title, "[")
		if !isInSection || name == "" || strings.HasSuffix(text, ":") || strings.HasSuffix(text, "{") {
			scopes = append(scopes, settingScope{title: text, indentation: indentation, isLogEntry: !isInSection && !isMappingStart(text)})
		}
	}
	return index
}

// checkSettings refuses a result that repeats a setting or section although no version repeats any, or that has a top-level
// setting which a side has deleted. Top-level lines count as settings only if the base has some, and no other text there.
//
// It reads the text in two ways, since a name that repeats under one reading turns off only that one. In the second, a name
// is any text, and "## name" is a comment if the base has it, or if the text has sections in brackets.
func (m *unionMerger) checkSettings() error {
	if !slices.ContainsFunc(m.writtenTexts, func(text string) bool { return strings.ContainsAny(text, "[:=") }) {
		return nil
	}
	isHeading := selectHeadingPredicate(m.lines[baseIndex].texts, m.writtenTexts)
	if err := m.checkSettingNames(isHeading, getSettingName); err != nil {
		return err
	}
	isBracketed := func(text string) bool { return strings.HasPrefix(text, "[") && isHeading(text) }
	if slices.ContainsFunc(m.writtenTexts, isBracketed) {
		return m.checkSettingNames(isBracketed, getAnySettingName)
	}
	return m.checkSettingNames(func(text string) bool { return isHeading(text) && m.counts[text][baseIndex] == 0 }, getAnySettingName)
}

func (m *unionMerger) checkSettingNames(isHeading func(string) bool, getName func(string) string) error {
	indexes := mapVersions(m.lines, func(list *lineList) settingIndex { return indexSettings(list.texts, isHeading, getName) })
	base, left, right, result := indexes[baseIndex], indexes[leftIndex], indexes[rightIndex], indexSettings(m.writtenTexts, isHeading, getName)
	const repetitionFormat = "both sides added %.80q, and it would be there twice"
	if result.repeated != "" && base.repeated+left.repeated+right.repeated == "" {
		return fmt.Errorf(repetitionFormat, result.repeated)
	}
	isLog := base.hasProse || left.hasLogEntry && right.hasLogEntry && // the base is only the header of a log
		!slices.ContainsFunc(m.lines[baseIndex].texts, func(text string) bool { return strings.Contains(text, "=") })
	if !base.hasShortSetting || isLog || base.repeatedAtTop+left.repeatedAtTop+right.repeatedAtTop != "" {
		return nil
	}
	if result.repeatedAtTop != "" {
		return fmt.Errorf(repetitionFormat, result.repeatedAtTop)
	}
	for _, name := range slices.Sorted(maps.Keys(base.topNames)) {
		if result.topNames[name] && (!left.topNames[name] || !right.topNames[name]) {
			return fmt.Errorf("one side deleted the setting %.40q, and the other moved and changed it", name)
		}
	}
	return nil
}
