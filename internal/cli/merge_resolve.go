package cli

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
	"golang.org/x/text/encoding"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/rules"
)

// maxResolveFileSize bounds a --resolve file, which is held in memory. "file" streams a value of any size.
const maxResolveFileSize = 128 << 20

// stringList is a JSON array of strings, or a single string.
type stringList []string

// UnmarshalJSONFrom implements json.UnmarshalerFrom.
func (l *stringList) UnmarshalJSONFrom(decoder *jsontext.Decoder) error {
	if decoder.PeekKind() != '"' {
		return json.UnmarshalDecode(decoder, (*[]string)(l))
	}
	*l = make(stringList, 1)
	return json.UnmarshalDecode(decoder, &(*l)[0])
}

// MarshalJSONTo implements json.MarshalerTo.
func (l stringList) MarshalJSONTo(encoder *jsontext.Encoder) error {
	if len(l) == 1 {
		return json.MarshalEncode(encoder, l[0])
	}
	return json.MarshalEncode(encoder, []string(l))
}

// choiceRecord is a choice for one cell or, without a location, for a whole value.
type choiceRecord struct {
	Row        stringList `json:"row,omitzero"`
	Occurrence int        `json:"occurrence,omitzero"`
	Column     string     `json:"column,omitzero"`
	Field      *string    `json:"field,omitzero"`
	Lines      []int      `json:"lines,omitzero"`
	rules.LegacyNames

	Take   *string `json:"take,omitzero"`
	Value  *string `json:"value,omitzero"`
	Delete bool    `json:"delete,omitzero"`
	// Reason and Choices only inform the person who fills in the file.
	Reason  string            `json:"reason,omitzero"`
	Choices map[string]string `json:"choices,omitzero"`
}

// resolveRecord is one line of a --resolve file.
type resolveRecord struct {
	Key    string         `json:"key"`
	Prefer stringList     `json:"prefer,omitzero"`
	Cells  []choiceRecord `json:"cells,omitzero"`
	choiceRecord
	ValueBase64 []byte `json:"value_base64,omitzero"`
	File        string `json:"file,omitzero"`
	ConflictID  string `json:"conflict_id,omitzero"`
}

func (r choiceRecord) getLocation() rules.Location {
	location := rules.Location{Row: r.Row, Occurrence: r.Occurrence, Column: r.Column, Field: r.Field, Lines: r.Lines}
	return location.ReplaceNames(r.LegacyNames)
}

// hasLocation is also true for an empty row list, so that such a record never decides a whole value.
func (r choiceRecord) hasLocation() bool {
	hasLegacyName := r.RowBytes != nil || r.ColumnBytes != nil || r.FieldBytes != nil
	return hasLegacyName || r.Row != nil || r.Occurrence != 0 || r.Column != "" || r.Field != nil || r.Lines != nil
}

func (r choiceRecord) getTake() string { return *cmp.Or(r.Take, new("")) }

func (r choiceRecord) hasChoice() bool { return r.getTake() != "" || r.Value != nil || r.Delete }

// convertRecord returns the resolution of a record of a file in directory, and whether it has any choice.
func convertRecord(record resolveRecord, directory string) (resolution bkv.Resolution, hasChoice bool) {
	resolution = bkv.Resolution{
		Key: record.Key, Value: record.ValueBase64, ValuePath: record.File, ConflictID: record.ConflictID,
	}
	if record.File != "" && !filepath.IsAbs(record.File) {
		resolution.ValuePath = filepath.Join(directory, record.File)
	}
	preferredSides := slices.DeleteFunc(record.Prefer, func(side string) bool { return side == "" })
	if len(preferredSides) > 0 {
		resolution.Prefer, resolution.ThenPrefer = preferredSides[0], preferredSides[1:]
	}
	if record.hasLocation() {
		record.Cells = append(record.Cells, record.choiceRecord)
	} else {
		resolution.Take, resolution.Delete = record.getTake(), record.Delete
		if record.Value != nil {
			resolution.Value = append([]byte{}, *record.Value...)
		}
	}
	for _, cell := range record.Cells {
		if cell.hasChoice() {
			resolution.Cells = append(resolution.Cells, bkv.CellResolution{
				CellLocation: bkv.CellLocation(cell.getLocation()),
				Take:         cell.getTake(),
				Value:        cell.Value,
				Delete:       cell.Delete,
			})
		}
	}
	isPartial := len(preferredSides) > 0 || len(resolution.Cells) > 0
	return resolution, isPartial || record.hasChoice() || record.ValueBase64 != nil || record.File != ""
}

func readResolveText(path string) (string, error) {
	file, err := os.Open(path)
	if err != nil {
		return "", newUsageError("--resolve: %w", err)
	}
	defer file.Close()
	decoded := transform.NewReader(file, unicode.BOMOverride(encoding.Nop.NewDecoder()))
	data, err := io.ReadAll(io.LimitReader(decoded, maxResolveFileSize+1))
	if err != nil {
		return "", newUsageError("--resolve: %w", err)
	}
	if len(data) > maxResolveFileSize {
		return "", newUsageError(`%s is larger than %s; give large values as "file": PATH`,
			path, formatBytes(maxResolveFileSize))
	}
	return string(data), nil
}

// readResolveFile skips the records in which nothing is chosen yet.
func readResolveFile(path string) (resolutions []bkv.Resolution, err error) {
	text, err := readResolveText(path)
	if err != nil {
		return nil, err
	}
	decoder := jsontext.NewDecoder(strings.NewReader(text))
	partsByKey := map[string]resolvedParts{}
	for {
		start := len(text) - len(strings.TrimLeft(text[decoder.InputOffset():], " \t\r\n"))
		if start == len(text) {
			return resolutions, nil
		}
		record, err := decodeRecord(decoder)
		resolution, hasChoice := convertRecord(record, filepath.Dir(path))
		if err == nil && hasChoice {
			resolutions = append(resolutions, resolution)
			parts := partsByKey[resolution.Key]
			err = parts.addResolution(resolution)
			partsByKey[resolution.Key] = parts
		}
		if err != nil {
			return nil, newUsageError("%s: line %d: %w", path, 1+strings.Count(text[:start], "\n"), err)
		}
	}
}

// resolvedParts records what the lines of one file have decided about a key.
type resolvedParts struct {
	hasWholeValue, hasPreferredSides bool
	cells                            map[rules.LocationID]bool
}

// addResolution fails if an earlier line has decided something that resolution decides.
func (r *resolvedParts) addResolution(resolution bkv.Resolution) error {
	hasPreferredSides := resolution.Prefer != ""
	isWholeValue := !hasPreferredSides && len(resolution.Cells) == 0
	switch {
	case isWholeValue && r.hasWholeValue, hasPreferredSides && r.hasPreferredSides:
		return fmt.Errorf("key %q appears twice", resolution.Key)
	case r.hasWholeValue, isWholeValue && (r.hasPreferredSides || r.cells != nil):
		return fmt.Errorf("key %q is resolved both as a whole and by cells", resolution.Key)
	}
	r.hasWholeValue = isWholeValue
	r.hasPreferredSides = r.hasPreferredSides || hasPreferredSides
	for _, cell := range resolution.Cells {
		location := rules.Location(cell.CellLocation)
		if r.cells[location.GetID()] {
			return fmt.Errorf("%s of key %q appears twice", location, resolution.Key)
		}
		if r.cells == nil {
			r.cells = map[rules.LocationID]bool{}
		}
		r.cells[location.GetID()] = true
	}
	return nil
}

func decodeRecord(decoder *jsontext.Decoder) (record resolveRecord, err error) {
	err = json.UnmarshalDecode(decoder, &record, json.RejectUnknownMembers(true))
	switch {
	case err != nil:
		return record, fmt.Errorf(`%s; expected for example {"key": "k", "take": "ours"} or `+
			`{"key": "k", "row": "2", "column": "gain", "value": "1.5"}`, describeDecodingError(err))
	case record.Key == "":
		return record, errors.New(`"key" is missing`)
	case record.hasLocation() && record.Prefer != nil:
		return record, errors.New(`"prefer" applies to a whole key; use "take" for one cell or field`)
	case record.hasLocation() && (record.ValueBase64 != nil || record.File != ""):
		return record, errors.New(`"value_base64" and "file" apply to a whole key; use "value" or "take" for one cell or field`)
	case record.Value != nil && record.ValueBase64 != nil:
		return record, errors.New(`both "value" and "value_base64" are set`)
	}
	return record, nil
}

// describeDecodingError words an error of package json without the names of Go types.
func describeDecodingError(err error) string {
	if syntaxErr, found := errors.AsType[*jsontext.SyntacticError](err); found {
		return fmt.Sprintf("invalid JSON: %v", syntaxErr.Err)
	}
	semanticErr, found := errors.AsType[*json.SemanticError](err)
	if !found {
		return err.Error()
	}
	member := strings.TrimPrefix(string(semanticErr.JSONPointer), "/")
	kindName := map[jsontext.Kind]string{
		'"': "a string", '0': "a number", 't': "true", 'f': "false", '[': "an array", '{': "an object",
	}[semanticErr.JSONKind]
	switch {
	case errors.Is(err, json.ErrUnknownName):
		return fmt.Sprintf("unknown member %q", member)
	case member == "":
		return "each line must be one JSON object, not " + kindName
	case member == "value_base64":
		return `"value_base64" is not a base64 string`
	}
	return fmt.Sprintf("%q cannot be %s", member, kindName)
}
