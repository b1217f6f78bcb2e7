package rules

import (
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/pelletier/go-toml/v2"

	"github.com/cuvela/bkv/internal/failure"
)

// ruleTable is one [[rule]] of a rules file.
type ruleTable struct {
	Pattern   string   `toml:"pattern"`
	Merge     Strategy `toml:"merge"`
	Key       any      `toml:"key"`
	Delimiter string   `toml:"delimiter"`
	Header    *bool    `toml:"header"`
	Rows      string   `toml:"rows"`
	Compare   string   `toml:"compare"`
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
		const settings = "pattern, merge, key, rows, delimiter, header and compare"
		name := strings.Join(unknown.Errors[0].Key(), ".")
		return fmt.Sprintf("line %d: unknown setting %q; a [[rule]] has %s", line, name, settings)
	}
	if malformed, ok := errors.AsType[*toml.DecodeError](err); ok {
		line, _ := malformed.Position()
		return fmt.Sprintf("line %d: %v", line, err)
	}
	return err.Error()
}

func (t ruleTable) convertToRule() (rule Rule, err error) {
	rule = Rule{
		Pattern: t.Pattern, Strategy: t.Merge,
		IsHeaderless: t.Header != nil && !*t.Header, IsNumeric: t.Compare == "numeric",
	}
	switch {
	case t.Pattern == "":
		return rule, errors.New(`pattern is missing; expected for example pattern = "calibration/*.csv"`)
	case !slices.Contains([]Strategy{AlwaysConflict, JSON, CSV, TSV, Union}, t.Merge):
		return rule, fmt.Errorf("merge is %q; expected conflict, json, csv, tsv or union", t.Merge)
	case !slices.Contains([]string{"", "text", "numeric"}, t.Compare):
		return rule, fmt.Errorf("compare is %q; expected text or numeric", t.Compare)
	case t.Compare != "" && !rule.isTable() && t.Merge != JSON:
		return rule, fmt.Errorf("compare applies only to csv, tsv and json, not to %s", t.Merge)
	case !rule.isTable() && (t.Key != nil || t.Rows != "" || t.Delimiter != "" || t.Header != nil):
		return rule, fmt.Errorf("key, rows, delimiter and header apply only to csv and tsv, not to %s", t.Merge)
	case !rule.isTable():
		return rule, nil
	}
	if rule.Delimiter, err = t.parseDelimiter(); err != nil {
		return rule, err
	}
	switch {
	case t.Rows == "" || t.Rows == "key":
		err = rule.setKeyColumns(t.Key)
	case t.Rows != "position":
		err = fmt.Errorf("rows is %q; expected key or position", t.Rows)
	case t.Key != nil:
		err = errors.New(`key does not apply with rows = "position"`)
	}
	return rule, err
}

func (t ruleTable) parseDelimiter() (byte, error) {
	switch {
	case t.Delimiter == "whitespace":
		return whitespaceDelimiter, nil
	case len(t.Delimiter) > 1 || strings.ContainsAny(t.Delimiter, "\"\r\n\x00"):
		return 0, fmt.Errorf(
			`delimiter is %q; expected "whitespace", or one ASCII character other than a quote or line break`,
			t.Delimiter)
	case t.Delimiter != "":
		return t.Delimiter[0], nil
	case t.Merge == TSV:
		return '\t', nil
	}
	return 0, nil
}

// setKeyColumns applies the key setting: a column's name or number, or a list of either.
func (r *Rule) setKeyColumns(setting any) error {
	columns, isList := setting.([]any)
	if !isList {
		columns = []any{setting}
	}
	numberCount := 0
	for _, column := range columns {
		switch column := column.(type) {
		case string:
			r.KeyColumns = append(r.KeyColumns, strings.TrimSpace(column))
		case int64:
			if column < 1 || column > maxColumnCount {
				return fmt.Errorf("key is %d; columns are numbered from 1 to %d", column, maxColumnCount)
			}
			r.KeyColumns = append(r.KeyColumns, strconv.FormatInt(column, 10))
			numberCount++
		}
	}
	if len(columns) == 0 || len(r.KeyColumns) < len(columns) {
		return errors.New(`key must name the columns that identify a row, as in key = "channel" or ` +
			`key = ["site", "channel"]; if none does, set rows = "position"`)
	}
	r.HasKeyNumbers = numberCount > 0 && !r.IsHeaderless
	if r.HasKeyNumbers && numberCount < len(columns) {
		return errors.New("key mixes column names and numbers")
	}
	return nil
}
