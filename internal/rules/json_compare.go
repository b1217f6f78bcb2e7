package rules

import (
	"cmp"
	"strings"

	"github.com/go-json-experiment/json/jsontext"
)

func (r *Rule) isSameJSON(first, second *jsonValue) bool {
	return first.getText() == second.getText() ||
		first.getCanonicalText(r.IsNumeric) == second.getCanonicalText(r.IsNumeric)
}

func (r *Rule) compareJSON(oldText, newText string) ([]Difference, error) {
	documents, err := parseDocuments(oldText, newText)
	if err != nil {
		return nil, err
	}
	return r.compareFields("", documents[baseIndex], documents[leftIndex]), nil
}

func (r *Rule) compareFields(pointer jsontext.Pointer, oldValue, newValue *jsonValue) []Difference {
	if oldValue.isObject() && newValue.isObject() && oldValue.text != newValue.text {
		var differences []Difference
		for _, name := range listAllNames(oldValue.members, newValue.members) {
			oldMember, newMember := oldValue.members.elements[name], newValue.members.elements[name]
			differences = append(differences, r.compareFields(appendName(pointer, name), oldMember, newMember)...)
		}
		return differences
	}
	if r.isSameJSON(oldValue, newValue) {
		return nil
	}
	return []Difference{{
		Field: new(string(pointer)),
		Old:   content{formatJSON(oldValue.getText()), oldValue != nil}.getPointer(),
		New:   content{formatJSON(newValue.getText()), newValue != nil}.getPointer(),
	}}
}

func (r *Rule) newJSONInspector(baseText, text string) (inspector, error) {
	documents, err := parseDocuments(baseText, text)
	if err != nil {
		return nil, err
	}
	return func(conflict Conflict) elementChange {
		before, _ := documents[baseIndex].findField(*conflict.Field)
		after, hasParent := documents[leftIndex].findField(*conflict.Field)
		return elementChange{
			before:    content{before.getText(), before != nil},
			after:     content{after.getText(), after != nil},
			isChanged: hasParent && !r.isSameJSON(before, after),
		}
	}, nil
}

// CompareJSONFields is Compare for JSON, and also lists each field of an object that only one version has. An empty
// version has no fields.
func (r *Rule) CompareJSONFields(oldData, newData []byte) ([]Difference, error) {
	oldText, newText, err := decodePair(oldData, newData)
	if err != nil {
		return nil, err
	}
	differences, err := r.compareJSON(cmp.Or(oldText, "{}"), cmp.Or(newText, "{}"))
	if err != nil {
		return nil, err
	}
	for index := 0; index < len(differences); index++ {
		difference := differences[index]
		if oldObject, newObject := parseObject(difference.Old), parseObject(difference.New); oldObject.text != newObject.text {
			differences = append(differences, r.compareFields(jsontext.Pointer(*difference.Field), oldObject, newObject)...)
		}
	}
	return differences, nil
}

// parseObject returns the object in text, or an empty one if text is nil or another value.
func parseObject(text *string) *jsonValue {
	if text != nil && strings.HasPrefix(*text, "{") {
		if object, err := parseJSON(*text); err == nil {
			return object
		}
	}
	empty, _ := parseJSON("{}")
	return empty
}
