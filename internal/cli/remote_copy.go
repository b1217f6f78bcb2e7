package cli

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/cuvela/bkv"
)

func newRemoteCopyCommand(a *app) *cobra.Command {
	var options bkv.CopyOptions
	command := &cobra.Command{
		Use:   "copy SOURCE DESTINATION [--replace | --retire-source]",
		Short: "Save all branches and tags of one remote on another",
		Long: `Save all branches and tags of one remote on another, with their reflogs. SOURCE and DESTINATION are each the
name of a remote, or the URL of a single server. Create DESTINATION with "bkv remote init" first.

The data streams through this machine, and is verified on the way. A repeat copies only what is new, also
after an interruption. A ref that has diverged is refused, and the others are copied.`,
		Example:           "  bkv remote copy origin sftp://backup@offsite/srv/results",
		Args:              acceptArguments(2, 2),
		ValidArgsFunction: a.completeArguments(completeRemotes, completeRemotes),
	}
	command.Flags().BoolVar(&options.Replace, "replace", false, "let the clones of SOURCE, and of the remote that it is a copy of, use DESTINATION instead")
	command.Flags().BoolVar(&options.RetireSource, "retire-source", false, "complete a move: like --replace, and take the servers of SOURCE out of service for good")
	command.PreRun = func(*cobra.Command, []string) { a.logsProgress = true }
	command.RunE = a.withTransfer("Copying", func(command *cobra.Command, args []string) error {
		var remotes [][]string
		resolve := a.withRemoteOrURLs(func(_ context.Context, urls []string, _ bkv.RemoteOptions) error {
			remotes = append(remotes, urls)
			return nil
		}, func(_ context.Context, repository *bkv.Repository, name string) error {
			remote, err := repository.GetRemote(name)
			remotes = append(remotes, remote.URLs)
			return err
		})
		for index, argument := range args {
			if argument == "" {
				return newUsageError("SOURCE and DESTINATION must not be empty")
			} else if err := resolve(command, args[index:index+1]); err != nil {
				return err
			}
		}
		remoteOptions, err := a.readRemoteOptions()
		if err != nil {
			return err
		}
		result, err := bkv.CopyRemote(command.Context(), remotes[0], remotes[1], options, remoteOptions)
		return a.printResult(result, classifyInterruption(result.Status, err), func() {
			if result.Status == bkv.PushUpToDate {
				a.printSummary("Already saved")
			} else {
				a.printSummary("Saved (%s)", formatBytes(result.DataBytes))
			}
		})
	})
	return command
}
