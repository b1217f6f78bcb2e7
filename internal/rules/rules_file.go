package rules

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/pelletier/go-toml/v2"

	"github.com/cuvela/bkv/internal/failure"
)

// ruleTable is one [[rule]] of a rules file.
type ruleTable struct {
	Pattern, Merge, Delimiter, Rows, Compare, RecordStart, Separator string
	Key                                                              any
	Header, StableRows                                               *bool
}

// Parse reads a rules file that a user has just given. Unlike ParseStored, it returns failure.ErrInvalid for a single invalid rule.
func Parse(data []byte) (Set, error) {
	set, err := ParseStored(data)
	for _, rule := range set {
		if rule.Problem != "" {
			return nil, failure.Errorf(failure.ErrInvalid, "invalid rules: %s", rule.Problem)
		}
	}
	return set, err
}

// ParseStored reads a rules file. An invalid rule gets a Problem, and keeps its position, so no later rule merges its
// keys. A file that is not a list of rules in TOML is failure.ErrInvalid. The result is not nil.
func ParseStored(data []byte) (Set, error) {
	if len(data) > MaxFileSize {
		return nil, failure.Errorf(failure.ErrInvalid, "the rules are larger than %d bytes", MaxFileSize)
	}
	text, _, err := decodeText(data)
	if err == nil {
		err = checkKeyCounts(text)
	}
	if err != nil {
		return nil, failure.Errorf(failure.ErrInvalid, "invalid rules: %w", err)
	}
	var file struct {
		Rules []map[string]any `toml:"rule"`
	}
	if err := toml.NewDecoder(strings.NewReader(text)).DisallowUnknownFields().Decode(&file); err != nil {
		return nil, failure.Errorf(failure.ErrInvalid, "invalid rules: %s", describeTOMLError(err))
	}
	set := make(Set, len(file.Rules))
	for index, settings := range file.Rules {
		table, decodeErr := decodeRuleTable(settings)
		rule, err := table.convertToRule()
		if err = cmp.Or(decodeErr, err); err != nil {
			// A rule without a pattern may have been meant for any key.
			rule = Rule{Pattern: cmp.Or(table.Pattern, "*"), Strategy: rule.Strategy, Problem: fmt.Sprintf("rule %d: %v", index+1, err)}
		}
		if err != nil || table.StableRows != nil || rule.IsText() && rule.Strategy != Union {
			declaration, _ := json.Marshal(settings) // only nan and inf fail, and no setting accepts those
			rule.declaration = cmp.Or(string(declaration), "{}")
		}
		set[index] = rule
	}
	return set, nil
}

func describeTOMLError(err error) string {
	if unknown, ok := errors.AsType[*toml.StrictMissingError](err); ok {
		line, _ := unknown.Errors[0].Position()
		return fmt.Sprintf("line %d: unknown setting %q; expected [[rule]]", line, strings.Join(unknown.Errors[0].Key(), "."))
	}
	if malformed, ok := errors.AsType[*toml.DecodeError](err); ok {
		line, _ := malformed.Position()
		return fmt.Sprintf("line %d: %v", line, err)
	}
	return err.Error()
}

// decodeRuleTable decodes every valid setting, and returns the error of the first other one. Names ignore case.
func decodeRuleTable(settings map[string]any) (t ruleTable, firstErr error) {
	texts := map[string]*string{
		"pattern": &t.Pattern, "merge": &t.Merge, "delimiter": &t.Delimiter, "rows": &t.Rows, "compare": &t.Compare,
		"record_start": &t.RecordStart, "separator": &t.Separator,
	}
	flags, isDecoded := map[string]**bool{"header": &t.Header, "stable_rows": &t.StableRows}, map[string]bool{}
	for _, spelling := range slices.Sorted(maps.Keys(settings)) {
		var err error
		name, setting := strings.ToLower(spelling), settings[spelling]
		text, isText := setting.(string)
		switch flag, isFlag := setting.(bool); {
		case isDecoded[name]:
			t.Pattern, err = "", fmt.Errorf("%s is set twice", name)
		case name == "key":
			t.Key = setting
		case texts[name] != nil && isText:
			*texts[name] = text
		case texts[name] != nil:
			err = fmt.Errorf("%s is %.40s; expected a string in quotes", name, fmt.Sprint(setting))
		case flags[name] != nil && isFlag:
			*flags[name] = &flag
		case flags[name] != nil:
			err = fmt.Errorf("%s is %.40q; expected true or false, without quotes", name, fmt.Sprint(setting))
		default:
			err = fmt.Errorf("unknown setting %.40q; a [[rule]] has pattern, merge, key, rows, stable_rows, delimiter, header, "+
				"compare, record_start and separator", spelling)
		}
		firstErr, isDecoded[name] = cmp.Or(firstErr, err), true
	}
	return t, firstErr
}

func (t ruleTable) convertToRule() (rule Rule, err error) {
	rule = Rule{
		Pattern: t.Pattern, Strategy: Strategy(t.Merge),
		IsHeaderless: t.Header != nil && !*t.Header, IsNumeric: t.Compare == "numeric",
		HasStableRows: t.StableRows != nil && *t.StableRows, RecordStart: t.RecordStart, Separator: t.Separator,
	}
	if _, err := regexp.Compile(t.RecordStart); err != nil {
		return rule, fmt.Errorf("record_start is %q: %w", t.RecordStart, err)
	}
	switch {
	case t.Pattern == "":
		return rule, errors.New(`pattern is missing; expected for example pattern = "calibration/*.csv"`)
	case !rule.IsTable() && !rule.IsText() && rule.Strategy != JSON && rule.Strategy != AlwaysConflict:
		return Rule{}, fmt.Errorf("merge is %q; expected conflict, json, csv, tsv, log, set or settings", t.Merge)
	case (t.Separator != "") != (rule.Strategy == Settings):
		return rule, errors.New(`merge = "settings", and no other strategy, needs a separator such as "="`)
	case t.RecordStart != "" && (!rule.IsText() || rule.Strategy == Union):
		return rule, fmt.Errorf("record_start applies only to log, set and settings, not to %s", t.Merge)
	case t.StableRows != nil && t.Key == nil:
		return rule, errors.New("stable_rows applies only to csv and tsv with a key")
	case !slices.Contains([]string{"", "text", "numeric"}, t.Compare):
		return rule, fmt.Errorf("compare is %q; expected text or numeric", t.Compare)
	case t.Compare != "" && !rule.IsTable() && rule.Strategy != JSON:
		return rule, fmt.Errorf("compare applies only to csv, tsv and json, not to %s", t.Merge)
	case !rule.IsTable() && (t.Key != nil || t.Rows != "" || t.Delimiter != "" || t.Header != nil):
		return rule, fmt.Errorf("key, rows, delimiter and header apply only to csv and tsv, not to %s", t.Merge)
	case !rule.IsTable():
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
	case Strategy(t.Merge) == TSV:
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
