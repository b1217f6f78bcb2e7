package rules

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/go-json-experiment/json/jsontext"
)

// jsonMerger merges JSON documents member by member.
type jsonMerger struct {
	isNumeric bool
	resolver  *resolver
}

// parseDocuments parses a base and one or two sides. An empty base is an absent document.
func parseDocuments(texts ...string) (documents versions[*jsonValue], err error) {
	for index, text := range texts {
		if index == baseIndex && text == "" {
			continue
		}
		if documents[index], err = parseJSON(text); err != nil {
			return documents, versionError{fmt.Errorf("cannot read a version as JSON: %w", err), index}
		}
	}
	return documents, nil
}

func (m jsonMerger) mergeDocuments(texts versions[string]) (string, error) {
	documents, err := parseDocuments(texts[:]...)
	if err != nil {
		return "", err
	}
	merged := m.mergeValues(documents, "")
	return merged.leadingSpace + merged.text + merged.trailingSpace, checkNameEncodings(texts)
}

var (
	// getLegacyNamePattern matches a name with a byte that is not UTF-8, and getEscapedNamePattern one with an escape beyond ASCII.
	getLegacyNamePattern  = compileOnFirstUse(`\x{FFFD}[^"]*"\s*:`)
	getEscapedNamePattern = compileOnFirstUse(`\\u(00[^0-7]|0[^0]|[^0])[^"]*"\s*:`)
)

// checkNameEncodings refuses versions of which one has a name in an unknown encoding, and another only escaped names. Those
// may be one field.
func checkNameEncodings(texts versions[string]) error {
	hasLegacyName := func(text string) bool { return !utf8.ValidString(text) && getLegacyNamePattern().MatchString(text) }
	if slices.ContainsFunc(texts[:], hasLegacyName) &&
		slices.ContainsFunc(texts[:], func(text string) bool { return !hasLegacyName(text) && getEscapedNamePattern().MatchString(text) }) {
		return errors.New(`the versions use different character encodings for names, such as "\xe4" and "\u00e4"; save all of them as UTF-8`)
	}
	return nil
}

func mergeSpace(values versions[*jsonValue], getSpace func(*jsonValue) string) string {
	return mergeStyle(mapVersions(values, func(value *jsonValue) string {
		return getSpace(cmp.Or(value, values[baseIndex], values[leftIndex], values[rightIndex]))
	}))
}

// mergeValues returns the text and surrounding space of the merged value. Its text is empty if the value
// is absent.
func (m jsonMerger) mergeValues(values versions[*jsonValue], pointer jsontext.Pointer) jsonValue {
	return jsonValue{
		text:          m.mergeText(values, pointer),
		leadingSpace:  mergeSpace(values, func(value *jsonValue) string { return value.leadingSpace }),
		label:         mergeSpace(values, func(value *jsonValue) string { return value.label }),
		trailingSpace: mergeSpace(values, func(value *jsonValue) string { return value.trailingSpace }),
	}
}

func (m jsonMerger) mergeText(values versions[*jsonValue], pointer jsontext.Pointer) string {
	location := locateField(pointer)
	left, right := values[leftIndex], values[rightIndex]
	decided, isDecided := m.resolver.findDecision(location)
	if isDecided && (decided.isExact || !strings.HasPrefix(decided.text, "{")) {
		return decided.text
	}
	source, isClean := selectVersion(mapVersions(values, (*jsonValue).getText))
	switch {
	case left.isObject() && right.isObject() && (!isClean || m.resolver.containsDecision(location)):
		return m.mergeObjects(values, pointer)
	case isDecided && left.isObject() && !right.isObject():
		return left.text // the decision keeps the object, with the edits of every head so far
	case isDecided && right.isObject() && !left.isObject():
		return right.text
	case !isClean:
		source = m.selectValue(values, location, isDecided)
	}
	return values[source].getText()
}

// selectValue returns the index of the version to keep, and records a conflict unless isDecided is set.
func (m jsonMerger) selectValue(values versions[*jsonValue], location Location, isDecided bool) int {
	selectCanonical := func(isNumeric bool) (int, bool) {
		return selectVersion(mapVersions(values, func(v *jsonValue) string { return v.getCanonicalText(isNumeric) }))
	}
	source, isClean := selectCanonical(m.isNumeric)
	if isClean || isDecided {
		return source
	}
	hint := ""
	if _, isRespelled := selectCanonical(true); isRespelled {
		hint = numericHint
	}
	if isDeleted(values) {
		m.resolver.addConflict(location, "was deleted on one side and changed on the other%s", hint)
	} else {
		left, right := formatJSON(values[leftIndex].text), formatJSON(values[rightIndex].text)
		left, right = strings.Join(strings.Fields(left), " "), strings.Join(strings.Fields(right), " ")
		m.resolver.addConflict(location, "was changed to both %.40s and %.40s%s",
			min(left, right), max(left, right), hint)
	}
	// Keeping an object lets later heads reveal their conflicts inside it.
	if values[rightIndex].isObject() {
		return rightIndex
	}
	return leftIndex
}

func (m jsonMerger) mergeObjects(objects versions[*jsonValue], pointer jsontext.Pointer) string {
	members := mapVersions(objects, (*jsonValue).getMembers)
	var output strings.Builder
	separator := ""
	for _, name := range mergeOrder(members) {
		member := m.mergeValues(findVersions(members, name), appendName(pointer, name))
		if member.text != "" {
			output.WriteString(separator + member.leadingSpace + member.label + member.text)
			separator = member.trailingSpace + ","
		}
	}
	closingSpace := mergeSpace(objects, func(object *jsonValue) string { return object.closingSpace })
	return "{" + output.String() + closingSpace + "}"
}
