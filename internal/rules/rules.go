// Package rules merges and compares the contents of values: JSON by field, tables by row key and
// cell, and text by line. A rules file assigns those strategies to key patterns.
//
// A merge is a pure function of its three inputs, and symmetric in the two sides. Text that neither
// side changed is copied byte for byte. Input with more than one reading is refused.
package rules

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/pelletier/go-toml/v2"

	"github.com/cuvela/bkv/internal/codec"
	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/refname"
)

const (
	// MaxFileSize is the size limit of a rules file in bytes.
	MaxFileSize = 1 << 20
	// MaxValueSize is the size limit, in bytes, of a value that a rule merges or compares.
	MaxValueSize = 32 << 20
	// maxElementCount is the limit on the rows, lines or JSON members of one version. Each
	// takes about 100 bytes of memory.
	maxElementCount = 500_000
)

// Strategy names the way in which a rule merges values.
type Strategy string

// The strategies.
const (
	Conflict Strategy = "conflict"
	JSON     Strategy = "json"
	CSV      Strategy = "csv"
	TSV      Strategy = "tsv"
	Union    Strategy = "union"
)

// Rule merges the values of the keys that match Pattern.
type Rule struct {
	Pattern  string
	Strategy Strategy
	// KeyColumns names the columns that identify a row. If it is empty, the first column does.
	KeyColumns []string
	// Delimiter separates cells. If it is 0, it is detected from each version's header.
	Delimiter byte
	// IsHeaderless is set for a table without a header. Its columns are named "1", "2" and so on.
	IsHeaderless bool
}

// Set is an ordered list of rules. An empty Set makes every key changed on both sides a conflict.
type Set []Rule

// ruleTable is one [[rule]] of a rules file.
type ruleTable struct {
	Pattern   string   `toml:"pattern"`
	Merge     Strategy `toml:"merge"`
	Key       any      `toml:"key"`
	Delimiter string   `toml:"delimiter"`
	Header    *bool    `toml:"header"`
}

// Parse reads a rules file, in TOML. A malformed one is failure.ErrInvalid. The result is not nil.
func Parse(data []byte) (Set, error) {
	if len(data) > MaxFileSize {
		return nil, failure.Errorf(failure.ErrInvalid, "the rules are larger than %d bytes", MaxFileSize)
	}
	text, _, err := decodeText(data)
	if err != nil {
		return nil, failure.Errorf(failure.ErrInvalid, "invalid rules: %w", err)
	}
	var file struct {
		Rules []ruleTable `toml:"rule"`
	}
	if err := toml.NewDecoder(strings.NewReader(text)).DisallowUnknownFields().Decode(&file); err != nil {
		return nil, failure.Errorf(failure.ErrInvalid, "invalid rules: %s", describeTOMLError(err))
	}
	set := make(Set, len(file.Rules))
	for index, table := range file.Rules {
		if set[index], err = table.convertToRule(); err != nil {
			return nil, failure.Errorf(failure.ErrInvalid, "invalid rules: rule %d: %w", index+1, err)
		}
	}
	return set, nil
}

func describeTOMLError(err error) string {
	if unknown, ok := errors.AsType[*toml.StrictMissingError](err); ok {
		line, _ := unknown.Errors[0].Position()
		return fmt.Sprintf("line %d: unknown setting %q; a [[rule]] has pattern, merge, key, delimiter and header", line, strings.Join(unknown.Errors[0].Key(), "."))
	}
	if malformed, ok := errors.AsType[*toml.DecodeError](err); ok {
		line, _ := malformed.Position()
		return fmt.Sprintf("line %d: %v", line, err)
	}
	return err.Error()
}

func (t ruleTable) convertToRule() (Rule, error) {
	rule := Rule{Pattern: t.Pattern, Strategy: t.Merge, IsHeaderless: t.Header != nil && !*t.Header}
	switch {
	case t.Pattern == "":
		return rule, errors.New(`pattern is missing; expected for example pattern = "calibration/*.csv"`)
	case !slices.Contains([]Strategy{Conflict, JSON, CSV, TSV, Union}, t.Merge):
		return rule, fmt.Errorf("merge is %q; expected conflict, json, csv, tsv or union", t.Merge)
	case !rule.isTable() && (t.Key != nil || t.Delimiter != "" || t.Header != nil):
		return rule, fmt.Errorf("key, delimiter and header apply only to csv and tsv, not to %s", t.Merge)
	case !rule.isTable():
		return rule, nil
	case len(t.Delimiter) > 1 || strings.ContainsAny(t.Delimiter, "\"\r\n\x00"):
		return rule, fmt.Errorf("delimiter is %q; expected one ASCII character other than a quote or line break", t.Delimiter)
	case t.Delimiter != "":
		rule.Delimiter = t.Delimiter[0]
	case t.Merge == TSV:
		rule.Delimiter = '\t'
	}
	columns, isList := t.Key.([]any)
	if !isList {
		columns = []any{t.Key}
	}
	for _, column := range columns {
		name, _ := column.(string)
		if number, isNumber := column.(int64); isNumber && rule.IsHeaderless {
			name = fmt.Sprint(number)
		}
		rule.KeyColumns = append(rule.KeyColumns, strings.TrimSpace(name))
	}
	if len(columns) == 0 || slices.Contains(rule.KeyColumns, "") {
		return rule, errors.New(`key must name the columns that identify a row, as in key = "channel" or key = ["site", "channel"]`)
	}
	return rule, nil
}

// Find returns the first rule that matches key, or nil if there is none or its strategy is Conflict.
func (s Set) Find(key string) *Rule {
	index := slices.IndexFunc(s, func(rule Rule) bool { return refname.Match(rule.Pattern, key) })
	if index < 0 || s[index].Strategy == Conflict {
		return nil
	}
	return &s[index]
}

// ComputeDigest returns a hash of the rules that ignores the comments and layout of their file.
func (s Set) ComputeDigest() [sha256.Size]byte {
	var encoded []byte
	for _, rule := range s {
		encoded = codec.AppendBytes(codec.AppendBytes(encoded, rule.Pattern), rule.Strategy)
		encoded = codec.AppendBool(append(encoded, rule.Delimiter), rule.IsHeaderless)
		encoded = codec.AppendInt(encoded, len(rule.KeyColumns))
		for _, column := range rule.KeyColumns {
			encoded = codec.AppendBytes(encoded, column)
		}
	}
	return sha256.Sum256(encoded)
}

func (r *Rule) isTable() bool { return r.Strategy == CSV || r.Strategy == TSV }

// Merge returns the three-way merge of left and right. base is empty if both sides added the value.
// Any error is a conflict, and its text gives the reason.
func (r *Rule) Merge(base, left, right []byte) ([]byte, error) {
	if bytes.Compare(left, right) > 0 {
		left, right = right, left
	}
	return r.mergeVersions(base, left, right, &conflictList{})
}

// MergePreferring is Merge, except that a cell or field that both sides changed gets its version in
// preferred. A row or column that one side deleted and the other changed is still a conflict.
func (r *Rule) MergePreferring(base, preferred, other []byte) ([]byte, error) {
	return r.mergeVersions(base, preferred, other, &conflictList{prefersLeft: true})
}

func (r *Rule) mergeVersions(base, left, right []byte, conflicts *conflictList) ([]byte, error) {
	texts, encoding, err := decodeVersions(base, left, right)
	if err != nil {
		return nil, err
	}
	var merged string
	switch r.Strategy {
	case JSON:
		merged, err = mergeJSON(texts, conflicts)
	case CSV, TSV:
		merged, err = r.mergeTables(texts, conflicts)
	case Union:
		merged, err = mergeLines(texts)
	default:
		err = fmt.Errorf("strategy %q merges nothing", r.Strategy)
	}
	if err != nil {
		return nil, err
	}
	return encoding.encodeText(merged)
}

// Validate returns the reason why r cannot merge data with anything, or nil.
func (r *Rule) Validate(data []byte) error {
	_, err := r.Merge(nil, data, data)
	return err
}
