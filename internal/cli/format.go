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

// printCSVRecord prints fields as one record. A field that a spreadsheet would evaluate gets a leading apostrophe, unless
// it is a number. So does one that has a leading apostrophe itself, which makes the escape reversible.
func (a *app) printCSVRecord(fields ...string) {
	for index, field := range fields {
		if visible := strings.TrimLeftFunc(field, unicode.IsSpace); strings.IndexAny(visible, "=+-@'＝＋－＠") == 0 && !getNumberPattern().MatchString(visible) {
			field = "'" + field
		}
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
