package cli

import (
	"fmt"
	"slices"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/cuvela/bkv/internal/flagcheck"
)

// textOnlyAnnotation marks a flag that changes only the output for people.
const textOnlyAnnotation = "bkv_text_only"

// markTextOnly makes command refuse the flags flagNames together with --json, which they would not affect.
func markTextOnly(command *cobra.Command, flagNames ...string) {
	for _, name := range flagNames {
		_ = command.Flags().SetAnnotation(name, textOnlyAnnotation, []string{"true"}) // the flag exists
	}
}

// checkCommandLine refuses, for every command, the arguments that would otherwise be ignored.
// commandLine is the whole command line, and positionalArguments is what command receives of it.
func (a *app) checkCommandLine(command *cobra.Command, commandLine, positionalArguments []string) error {
	if command.DisableFlagParsing { // a shell's request for completions
		return nil
	}
	if err := flagcheck.CheckArguments(command.Flags(), commandLine, "prefix"); err != nil {
		return err
	}
	if command.Name() == "help" {
		_, _, err := command.Root().Find(positionalArguments)
		return err
	}
	// An empty REMOTE or DIR would select the default. Only a value and a key prefix may be empty.
	acceptsEmpty := command.Name() == "put" || command.Name() == "ls"
	if index := slices.Index(positionalArguments, ""); index >= 0 && !acceptsEmpty {
		return fmt.Errorf("argument %d is empty", index+1)
	}
	err := command.ValidateFlagGroups()
	command.Flags().Visit(func(flag *pflag.Flag) {
		if a.json && flag.Annotations[textOnlyAnnotation] != nil {
			err = fmt.Errorf("--%s formats text, and has no effect with --json", flag.Name)
		}
	})
	return err
}
