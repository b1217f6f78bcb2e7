// Package flagcheck refuses the command lines in which pflag would silently discard a flag's value.
package flagcheck

import (
	"fmt"
	"io"
	"slices"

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
		return nil
	})
}
