package cli

import (
	"fmt"
	"regexp"
	"strings"
	"sync"
	"time"
	"unicode"

	"github.com/spf13/cobra"
)

// formatFlag is the value of --format, which is "text" or the one other format of its command.
type formatFlag struct {
	name  string
	isSet bool
}

func (f *formatFlag) Type() string { return "string" }

func (f *formatFlag) String() string {
	if f.isSet {
		return f.name
	}
	return "text"
}

func (f *formatFlag) Set(text string) error {
	if f.isSet = text == f.name; !f.isSet && text != "text" {
		return fmt.Errorf("expected text or %s", f.name)
	}
	return nil
}

func addFormatFlag(command *cobra.Command, name string) *formatFlag {
	format := &formatFlag{name: name}
	command.Flags().Var(format, "format", "print as `FORMAT`: text or "+name)
	markTextOnly(command, "format")
	return format
}

var getNumberPattern = sync.OnceValue(func() *regexp.Regexp { return regexp.MustCompile(`^[-+]?(\d+[.,]?\d*|[.,]\d+)([eE][-+]?\d+)?$`) })

// escapeFormulas gives an apostrophe to each part of field that a spreadsheet would evaluate, unless it is a number. So does a part that
// starts with an apostrophe itself, which makes the escape reversible. A reader whose separator is ";" or a tab sees no quote around
// field, and starts a cell after each such character and line break.
func escapeFormulas(field string) string {
	var escaped strings.Builder
	for isFirst := true; field != ""; isFirst = false {
		end := strings.IndexAny(field, ";\t\r\n") + 1
		if end == 0 {
			end = len(field)
		}
		// The first cell may be all of field, and the last one continues with the next fields.
		cell := field[:end]
		if isFirst {
			cell = field
		}
		visible := strings.TrimLeftFunc(cell, func(character rune) bool { return unicode.IsSpace(character) || !isFirst && character == '"' })
		isNumber := isFirst && getNumberPattern().MatchString(visible) || !isFirst && end < len(field) && getNumberPattern().MatchString(strings.TrimRight(visible, ";\t\r\n"))
		if strings.IndexAny(visible, "=+-@'＝＋－＠") == 0 && !isNumber {
			escaped.WriteByte('\'')
		}
		escaped.WriteString(field[:end])
		field = field[end:]
	}
	return escaped.String()
}

// printCSVRecord prints fields as one record, after escapeFormulas.
func (a *app) printCSVRecord(fields ...string) {
	for index, field := range fields {
		field = escapeFormulas(field)
		if strings.ContainsAny(field, ",;\"\t\r\n ") { // a spreadsheet may take any of these for the delimiter
			field = `"` + strings.ReplaceAll(field, `"`, `""`) + `"`
		}
		fields[index] = field
	}
	a.printText(strings.Join(fields, ",") + "\n")
}

func formatCSVTime(instant time.Time) string {
	if instant.IsZero() {
		return ""
	}
	return instant.UTC().Format(time.RFC3339)
}
