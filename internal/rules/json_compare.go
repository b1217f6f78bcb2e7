package rules

import (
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
