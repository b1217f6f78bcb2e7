package rules

import (
	"errors"
	"fmt"
	"io"
	"strings"
	"unicode/utf8"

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

// isNonFinite reports whether token is one of the numbers that Python writes, although JSON lacks them.
func isNonFinite(token string) bool {
	return token == "NaN" || token == "Infinity" || token == "-Infinity"
}

// replaceTokens applies replace to each string, number and literal name of a JSON text.
func replaceTokens(text string, replace func(token string) string) string {
	const punctuation = jsonSpace + `{}[],:"`
	var output strings.Builder
	output.Grow(len(text))
	for text != "" {
		length := 1
		if text[0] == '"' {
			for length < len(text) && text[length] != '"' {
				if text[length] == '\\' {
					length++
				}
				length++
			}
			length = min(length+1, len(text))
		} else if strings.IndexByte(punctuation, text[0]) < 0 {
			for length < len(text) && strings.IndexByte(punctuation, text[length]) < 0 {
				length++
			}
		}
		output.WriteString(replace(text[:length]))
		text = text[length:]
	}
	return output.String()
}

// maskNonFinite replaces each non-finite number with a valid one of the same length, which keeps all offsets.
func maskNonFinite(text string) string {
	if !strings.Contains(text, "NaN") && !strings.Contains(text, "Infinity") {
		return text
	}
	return replaceTokens(text, func(token string) string {
		if isNonFinite(token) {
			return strings.Repeat("1", len(token))
		}
		return token
	})
}

func parseJSON(text string) (*jsonValue, error) {
	// The decoder would take two names that differ only in bytes of a legacy encoding for duplicates.
	isLegacy := !utf8.ValidString(text)
	decoder := jsontext.NewDecoder(strings.NewReader(maskNonFinite(text)),
		jsontext.AllowInvalidUTF8(isLegacy), jsontext.AllowDuplicateNames(isLegacy))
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
		return nil, describeJSONError(text, err)
	}
	return document, nil
}

func describeJSONError(text string, err error) error {
	described := errors.New(strings.TrimPrefix(err.Error(), "jsontext: "))
	malformed, hasOffset := errors.AsType[*jsontext.SyntacticError](err)
	if !hasOffset || malformed.ByteOffset >= int64(len(text)) {
		return described
	}
	if strings.IndexByte("/#,]}", text[malformed.ByteOffset]) >= 0 {
		described = fmt.Errorf("%w (JSON has no comments and no trailing commas)", described)
	}
	return newLineError(text[:malformed.ByteOffset], described)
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
		if !utf8.ValidString(member.label) {
			name = member.label[1:strings.LastIndexByte(member.label, '"')]
		}
		if !object.members.addElement(name, member) {
			return nil, fmt.Errorf("duplicate object member name %.80q", name)
		}
		previous = member
	}
}

// getCanonicalText ignores white space, member order, string escapes and, if isNumeric is set, the spelling
// of numbers. It is empty for an absent value, and is meant only for comparison.
func (v *jsonValue) getCanonicalText(isNumeric bool) string {
	// What JSON cannot express becomes a string with this prefix.
	const escape = `\u0000\uffff`
	return formatJSON(replaceTokens(v.getText(), func(token string) string {
		if isNumeric {
			if number, isNumber := normalizeNumber(token, '.'); isNumber {
				return `"` + escape + number + `"`
			}
		}
		if isNonFinite(token) || !utf8.ValidString(token) {
			return fmt.Sprintf(`"%s %x"`, escape, token)
		}
		return token
	}))
}

// formatJSON returns text in compact form with sorted members, or unchanged if it is not strict JSON.
func formatJSON(text string) string {
	formatted := jsontext.Value(text)
	if err := formatted.Format(jsontext.ReorderRawObjects(true)); err != nil {
		return text
	}
	return string(formatted)
}

func (v *jsonValue) getText() string {
	if v == nil {
		return ""
	}
	return v.text
}

func (v *jsonValue) isObject() bool { return v != nil && v.members != nil }

// getMembers returns an empty sequence unless v is an object.
func (v *jsonValue) getMembers() *sequence[jsonValue] {
	if !v.isObject() {
		return &sequence[jsonValue]{}
	}
	return v.members
}

// The methods of jsontext.Pointer would replace the bytes of a legacy encoding.
var (
	pointerEscaper   = strings.NewReplacer("~", "~0", "/", "~1")
	pointerUnescaper = strings.NewReplacer("~0", "~", "~1", "/")
)

func appendName(pointer jsontext.Pointer, name string) jsontext.Pointer {
	return pointer + "/" + jsontext.Pointer(pointerEscaper.Replace(name))
}

// findField returns the value at pointer or nil, and whether the object that would contain it exists.
func (v *jsonValue) findField(pointer string) (field *jsonValue, hasParent bool) {
	for _, token := range strings.Split(pointer, "/")[1:] {
		if !v.isObject() {
			return nil, false
		}
		v = v.members.elements[pointerUnescaper.Replace(token)]
	}
	return v, true
}

func locateField(pointer jsontext.Pointer) Location { return Location{Field: new(string(pointer))} }
