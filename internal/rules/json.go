package rules

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"strings"

	"github.com/go-json-experiment/json/jsontext"
)

// maxJSONDepth is the limit on nested objects.
const maxJSONDepth = 500

const jsonSpace = " \t\r\n"

// jsonValue is a value with its exact text. Only an object is parsed further.
type jsonValue struct {
	text string
	// members is nil unless the value is an object.
	members *sequence[jsonValue]
	// closingSpace precedes an object's closing brace.
	closingSpace string
	// For a member, leadingSpace precedes its name, and label runs from the name to the value. For a
	// document, leadingSpace precedes the value. trailingSpace lies before the next comma or the end.
	leadingSpace, label, trailingSpace string
}

func parseJSON(text string) (*jsonValue, error) {
	decoder := jsontext.NewDecoder(strings.NewReader(text))
	document, err := parseJSONValue(decoder, text, new(0))
	if err == nil {
		document.leadingSpace = text[:int(decoder.InputOffset())-len(document.text)]
		document.trailingSpace = text[decoder.InputOffset():]
		if strings.Trim(document.trailingSpace, jsonSpace) != "" {
			err = errors.New("text follows the value; merge JSON Lines with the union strategy")
		}
	}
	if errors.Is(err, io.EOF) {
		err = io.ErrUnexpectedEOF
	}
	if err != nil {
		return nil, fmt.Errorf("cannot read a version as JSON: %s", strings.TrimPrefix(err.Error(), "jsontext: "))
	}
	return document, nil
}

// parseJSONValue adds the members of all objects to *memberCount.
func parseJSONValue(decoder *jsontext.Decoder, text string, memberCount *int) (*jsonValue, error) {
	getOffset := func() int { return int(decoder.InputOffset()) }
	if decoder.PeekKind() != '{' {
		raw, err := decoder.ReadValue()
		if err != nil {
			return nil, err
		}
		return &jsonValue{text: text[getOffset()-len(raw) : getOffset()]}, nil
	}
	if decoder.StackDepth() >= maxJSONDepth {
		return nil, fmt.Errorf("objects are nested more than %d deep", maxJSONDepth)
	}
	if _, err := decoder.ReadToken(); err != nil {
		return nil, err
	}
	object, start := &jsonValue{members: &sequence[jsonValue]{}}, getOffset()-1
	for previous := (*jsonValue)(nil); ; {
		previousEnd := getOffset()
		token, err := decoder.ReadToken()
		if err != nil {
			return nil, err
		}
		if token.Kind() == '}' {
			object.text, object.closingSpace = text[start:getOffset()], text[previousEnd:getOffset()-1]
			return object, nil
		}
		if *memberCount++; *memberCount > maxElementCount {
			return nil, newCountError("members")
		}
		name := token.String()
		member, err := parseJSONValue(decoder, text, memberCount)
		if err != nil {
			return nil, err
		}
		prefix := text[previousEnd : getOffset()-len(member.text)]
		if previous != nil {
			previous.trailingSpace, prefix, _ = strings.Cut(prefix, ",")
		}
		member.label = strings.TrimLeft(prefix, jsonSpace)
		member.leadingSpace = prefix[:len(prefix)-len(member.label)]
		object.members.addElement(name, member) // the decoder rejects duplicate names
		previous = member
	}
}

// getCanonicalText ignores white space, member order and string escapes, but not the spelling of
// numbers. It is empty for an absent value.
func (v *jsonValue) getCanonicalText() string {
	if v == nil {
		return ""
	}
	canonical := jsontext.Value(v.text)
	if err := canonical.Format(jsontext.ReorderRawObjects(true)); err != nil {
		return v.text
	}
	return string(canonical)
}

func (v *jsonValue) getText() string {
	if v == nil {
		return ""
	}
	return v.text
}

func (v *jsonValue) isObject() bool { return v != nil && v.members != nil }

func mergeJSON(texts versions[string], conflicts *conflictList) (string, error) {
	var documents versions[*jsonValue]
	for index, text := range texts {
		if index == baseIndex && text == "" {
			continue
		}
		var err error
		if documents[index], err = parseJSON(text); err != nil {
			return "", err
		}
	}
	merged := mergeJSONValues(documents, "", conflicts)
	return merged.leadingSpace + merged.text + merged.trailingSpace, conflicts.getError()
}

// mergeJSONValues returns the text and surrounding space of the merged value. Its text is empty if
// the value is absent.
func mergeJSONValues(values versions[*jsonValue], path jsontext.Pointer, conflicts *conflictList) jsonValue {
	mergeSpace := func(getSpace func(*jsonValue) string) string {
		return mergeStyle(mapVersions(values, func(value *jsonValue) string {
			return getSpace(cmp.Or(value, values[baseIndex], values[leftIndex], values[rightIndex]))
		}))
	}
	merged := jsonValue{
		leadingSpace:  mergeSpace(func(value *jsonValue) string { return value.leadingSpace }),
		label:         mergeSpace(func(value *jsonValue) string { return value.label }),
		trailingSpace: mergeSpace(func(value *jsonValue) string { return value.trailingSpace }),
	}
	index, isClean := selectVersion(mapVersions(values, (*jsonValue).getText))
	switch {
	case isClean:
	case values[leftIndex].isObject() && values[rightIndex].isObject():
		members := mapVersions(values, func(value *jsonValue) *sequence[jsonValue] {
			if !value.isObject() {
				return &sequence[jsonValue]{}
			}
			return value.members
		})
		closingSpace := mergeSpace(func(value *jsonValue) string { return value.closingSpace })
		merged.text = "{" + mergeJSONMembers(members, path, conflicts) + closingSpace + "}"
		return merged
	default:
		canonical := mapVersions(values, (*jsonValue).getCanonicalText)
		index, isClean = selectVersion(canonical)
		if !isClean && isDeleted(values) {
			conflicts.addDispute("field %.200q was deleted on one side and changed on the other", path)
		} else if !isClean {
			left, right := canonical[leftIndex], canonical[rightIndex]
			conflicts.addDispute("field %.200q was changed to both %.40s and %.40s", path, min(left, right), max(left, right))
		}
	}
	merged.text = values[index].getText()
	return merged
}

func mergeJSONMembers(members versions[*sequence[jsonValue]], path jsontext.Pointer, conflicts *conflictList) string {
	var output strings.Builder
	separator := ""
	for _, name := range mergeOrder(members) {
		if member := mergeJSONValues(findVersions(members, name), path.AppendToken(name), conflicts); member.text != "" {
			output.WriteString(separator + member.leadingSpace + member.label + member.text)
			separator = member.trailingSpace + ","
		}
	}
	return output.String()
}
