package rules

import (
	"bytes"
	"encoding/json"
	"slices"
	"unicode/utf8"
)

// A JSON string cannot hold the bytes of a legacy encoding. Reports show them as U+FFFD, and add the exact text
// in a member whose name ends in "_base64".

// GetLegacyBytes returns the bytes of text, or nil if text is nil or valid UTF-8.
func GetLegacyBytes(text *string) []byte {
	if text == nil || utf8.ValidString(*text) {
		return nil
	}
	return []byte(*text)
}

// MarshalReport returns report as JSON, with U+FFFD for each byte of a string that is not UTF-8.
func MarshalReport(report any) ([]byte, error) {
	var buffer bytes.Buffer
	encoder := json.NewEncoder(&buffer)
	encoder.SetEscapeHTML(false) // the caller's encoder decides that
	err := encoder.Encode(report)
	return buffer.Bytes(), err
}

// LegacyNames holds those names of a Location that are not UTF-8.
type LegacyNames struct {
	RowBytes    [][]byte `json:"row_base64,omitzero"`
	ColumnBytes []byte   `json:"column_base64,omitzero"`
	FieldBytes  []byte   `json:"field_base64,omitzero"`
}

// GetLegacyNames returns the names of l that are not UTF-8.
func (l Location) GetLegacyNames() LegacyNames {
	names := LegacyNames{ColumnBytes: GetLegacyBytes(&l.Column), FieldBytes: GetLegacyBytes(l.Field)}
	if slices.ContainsFunc(l.Row, func(cell string) bool { return !utf8.ValidString(cell) }) {
		names.RowBytes = mapSlice(l.Row, func(cell string) []byte { return []byte(cell) })
	}
	return names
}

// ReplaceNames returns l with each name that is set in names.
func (l Location) ReplaceNames(names LegacyNames) Location {
	if names.RowBytes != nil {
		l.Row = mapSlice(names.RowBytes, func(cell []byte) string { return string(cell) })
	}
	if names.ColumnBytes != nil {
		l.Column = string(names.ColumnBytes)
	}
	if names.FieldBytes != nil {
		l.Field = new(string(names.FieldBytes))
	}
	return l
}

// MarshalJSON implements json.Marshaler. It adds a base64 member for each text that is not UTF-8.
func (d Difference) MarshalJSON() ([]byte, error) {
	type members Difference
	location := Location{Row: d.Row, Column: d.Column, Field: d.Field}
	return MarshalReport(struct {
		members
		LegacyNames
		OldBytes []byte `json:"old_base64,omitzero"`
		NewBytes []byte `json:"new_base64,omitzero"`
	}{members(d), location.GetLegacyNames(), GetLegacyBytes(d.Old), GetLegacyBytes(d.New)})
}
