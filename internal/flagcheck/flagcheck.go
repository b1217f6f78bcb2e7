// Package flagcheck refuses the command lines in which pflag would silently discard a flag's value.
package flagcheck

import (
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/spf13/pflag"
)

// CheckArguments examines arguments, which flags has already parsed. It returns an error if a flag
// that holds one value is given two different ones, or an empty one. An empty value, such as an unset
// shell variable, would otherwise select the default. The flags in emptyAllowedNames may be empty.
func CheckArguments(flags *pflag.FlagSet, arguments []string, emptyAllowedNames ...string) error {
	parser := pflag.NewFlagSet("", pflag.ContinueOnError)
	parser.SetOutput(io.Discard)
	parser.AddFlagSet(flags)
	values := map[string]string{}
	return parser.ParseAll(arguments, func(flag *pflag.Flag, value string) error {
		if _, isList := flag.Value.(pflag.SliceValue); isList {
			return nil
		}
		if value == "" && !slices.Contains(emptyAllowedNames, flag.Name) {
			return fmt.Errorf("the value of --%s is empty", flag.Name)
		}
		if previous, found := values[flag.Name]; found && previous != value {
			return fmt.Errorf("--%s takes one value, but is given two different ones", flag.Name)
		}
		values[flag.Name] = value
		return checkNumber(flag, value)
	})
}

// checkNumber refuses a negative duration, and an integer that pflag would not read as a decimal one.
func checkNumber(flag *pflag.Flag, value string) error {
	typeName := flag.Value.Type()
	switch {
	case typeName == "duration" && strings.HasPrefix(value, "-"):
		return fmt.Errorf("the value of --%s, %s, is negative", flag.Name, value)
	case strings.Contains(typeName, "int") && len(value) > 1 && value[0] == '0':
		return fmt.Errorf("the value of --%s is %s; expected a decimal number without a leading zero", flag.Name, value)
	}
	return nil
}
