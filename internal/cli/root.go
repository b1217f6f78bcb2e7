package cli

import (
	"context"
	"errors"
	"os"
	"slices"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"github.com/cuvela/bkv"
)

// newRootCommand returns the command tree for the command line args.
func newRootCommand(a *app, args []string) *cobra.Command {
	cobra.EnableCommandSorting = false
	root := &cobra.Command{
		Use:   "bkv",
		Short: "A versioned key-value store with branches, merges and plain file servers as remotes",
		Long: `bkv is a versioned key-value store with branches, merges and plain file servers as remotes.

A REV is a branch, a tag, REMOTE/BRANCH, HEAD, a commit hash or a unique prefix of one, or REV~N.
BRANCH@{DATE}, such as 'main@{1 week ago}', is the head that the branch had on the remote then.

Exit codes: 0 done; 1 other error; 2 wrong usage or bad input; 3 push refused; 4 merge conflict;
5 done on only some servers; 6 remote unreachable or outcome unknown; 7 key or revision not found;
8 corrupt data; 9 some files were not imported. After 5 and 6, running the command again is safe.`,
		Example: `  bkv init lab && cd lab
  bkv put calibration/gain 1.02
  bkv commit -m "Calibrate the gain"
  bkv get calibration/gain --at main`,
		SilenceErrors: true,
		SilenceUsage:  true,
		PersistentPreRunE: func(command *cobra.Command, positionalArguments []string) error {
			tuneRuntime(command.Name())
			err := a.checkCommandLine(command, args, positionalArguments)
			a.hasStarted = err == nil
			return err
		},
	}
	flags := root.PersistentFlags()
	flags.StringVarP(&a.directory, "directory", "C", "", "run as if started in `DIR`")
	flags.BoolVar(&a.json, "json", false, "print one JSON object, or one per line for a listing")
	flags.BoolVarP(&a.quiet, "quiet", "q", false, "print no progress and no summary")
	flags.BoolVar(&a.allowsPartial, "allow-partial", false, "exit 0, not 5, if a read reaches only one server of a pair")
	addCommands(a, root, args)
	args = expandCountShorthand(root, protectNegativeNumber(root, args))
	root.SetArgs(args)
	return root
}

// protectNegativeNumber rewrites `put KEY -1.5` so that the value is not parsed as flags.
func protectNegativeNumber(root *cobra.Command, args []string) []string {
	index := slices.IndexFunc(args, func(argument string) bool {
		_, err := strconv.ParseFloat(argument, 64)
		return err == nil && strings.HasPrefix(argument, "-")
	})
	if index < 0 || slices.Contains(args, "--") {
		return args
	}
	command, before, err := root.Find(args[:index])
	if err != nil || command.Name() != "put" || command.ParseFlags(before) != nil || command.Flags().NArg() != 1 {
		return args
	}
	return slices.Concat(args[:index], args[index+1:], []string{"--", args[index]})
}

// expandCountShorthand rewrites git's `log -5` as `log --max-count=5`.
func expandCountShorthand(root *cobra.Command, args []string) []string {
	index := slices.IndexFunc(args, func(argument string) bool {
		return len(argument) > 1 && argument[0] == '-' && strings.Trim(argument[1:], "0123456789") == ""
	})
	if index < 0 {
		return args
	}
	// The flags before it fail to parse if it is the value of the last one.
	command, before, err := root.Find(args[:index])
	if err != nil || command.Flags().Lookup("max-count") == nil || command.ParseFlags(before) != nil {
		return args
	}
	return slices.Concat(args[:index], []string{"--max-count=" + args[index][1:]}, args[index+1:])
}

// acceptGitFlag adds a hidden flag of git that asks for what command does in any case.
func acceptGitFlag(command *cobra.Command, name, shorthand string) {
	command.Flags().BoolFuncP(name, shorthand, "", func(value string) error {
		if value != "true" {
			return errors.New("the flag cannot be turned off")
		}
		return nil
	})
	command.Flags().Lookup(name).Hidden = true
}

// runFunction is the type of cobra.Command.RunE.
type runFunction = func(command *cobra.Command, args []string) error

// repositoryFunction is the body of a command that works in a repository.
type repositoryFunction func(ctx context.Context, repository *bkv.Repository, args []string) error

// withRepository returns a RunE that opens the repository, calls run, and closes the repository.
func (a *app) withRepository(run repositoryFunction) runFunction {
	return func(command *cobra.Command, args []string) error {
		repository, err := a.openRepository()
		if err != nil {
			return err
		}
		err = run(command.Context(), repository, args)
		a.progress.stop()
		return errors.Join(err, repository.Close())
	}
}

// withSignals returns a RunE whose context SIGINT and SIGTERM cancel, for a command that cleans up.
func (a *app) withSignals(run runFunction) runFunction {
	return func(command *cobra.Command, args []string) error {
		command.SetContext(a.handleSignals(command.Context()))
		return run(command, args)
	}
}

// enterDirectory applies -C. As in git, relative paths in the arguments then start from there.
func (a *app) enterDirectory() error {
	if a.directory == "" {
		return nil
	}
	if err := os.Chdir(a.directory); err != nil {
		return newUsageError("-C: %w", err)
	}
	a.directory = ""
	return nil
}

// openRepository opens the repository with the options from the environment, as changed by adjustments.
func (a *app) openRepository(adjustments ...func(*bkv.Options)) (*bkv.Repository, error) {
	if err := a.enterDirectory(); err != nil {
		return nil, err
	}
	directory, err := bkv.FindRepository(".")
	if err != nil {
		return nil, err
	}
	options, err := a.readOptions()
	if err != nil {
		return nil, err
	}
	for _, adjust := range adjustments {
		adjust(&options)
	}
	return bkv.Open(directory, options)
}

// getArgument returns args[index], or fallback if there are fewer arguments.
func getArgument(args []string, index int, fallback string) string {
	if index < len(args) {
		return args[index]
	}
	return fallback
}

// acceptArguments accepts minCount to maxCount arguments, and otherwise shows the command's usage line.
func acceptArguments(minCount, maxCount int) cobra.PositionalArgs {
	return func(command *cobra.Command, args []string) error {
		if len(args) < minCount || len(args) > maxCount {
			return newUsageError("wrong number of arguments (%d); usage: %s", len(args), strings.TrimSuffix(command.UseLine(), " [flags]"))
		}
		return nil
	}
}
