package cli

import (
	"strings"
	"testing"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

func visitCommands(command *cobra.Command, visit func(*cobra.Command)) {
	for _, child := range command.Commands() {
		visit(child)
		visitCommands(child, visit)
	}
}

// parseCommandLine checks commandLine as Main does, apart from the number of arguments, and runs nothing.
func parseCommandLine(commandLine []string) (*cobra.Command, error) {
	root := newRootCommand(&app{}, commandLine)
	visitCommands(root, func(command *cobra.Command) {
		command.Args = cobra.ArbitraryArgs
		command.RunE = func(*cobra.Command, []string) error { return nil }
	})
	return root.ExecuteC()
}

func TestEveryRepeatedFlagAddsUpOrIsRefused(t *testing.T) {
	t.Setenv("GOMAXPROCS", "2") // these keep tuneRuntime from changing the test process
	t.Setenv("GOGC", "100")
	visitCommands(newRootCommand(&app{}, []string{"help"}), func(command *cobra.Command) {
		command.Flags().VisitAll(func(flag *pflag.Flag) {
			values, found := map[string][2]string{
				"bool": {"true", "false"}, "boolfunc": {"true", "false"}, "duration": {"1s", "2s"},
			}[flag.Value.Type()]
			if !found {
				values = [2]string{"1", "2"}
			}
			commandLine := strings.Fields(command.CommandPath())[1:]
			commandLine = append(commandLine, "--"+flag.Name+"="+values[0], "--"+flag.Name+"="+values[1])
			parsed, err := parseCommandLine(commandLine)
			list, isList := parsed.Flag(flag.Name).Value.(pflag.SliceValue)
			if err == nil && (!isList || len(list.GetSlice()) != 2) {
				t.Errorf("%q discards a value", commandLine)
			}
		})
	})
}
