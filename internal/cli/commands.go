package cli

import (
	"slices"

	"github.com/spf13/cobra"

	"github.com/cuvela/bkv/internal/version"
)

type commandEntry struct {
	name       string
	newCommand func(*app) *cobra.Command
}

type commandGroup struct {
	title   string
	entries []commandEntry
}

// listCommandGroups returns the commands in the order of the help text.
func listCommandGroups() []commandGroup {
	return []commandGroup{
		{"Start a repository:", []commandEntry{
			{"init", newInitCommand},
			{"clone", newCloneCommand},
		}},
		{"Change data:", []commandEntry{
			{"put", newPutCommand},
			{"rm", newRemoveCommand},
			{"import", newImportCommand},
			{"restore", newRestoreCommand},
			{"reset", newResetCommand},
			{"status", newStatusCommand},
			{"commit", newCommitCommand},
		}},
		{"Read data and history:", []commandEntry{
			{"get", newGetCommand},
			{"ls", newListCommand},
			{"du", newDiskUsageCommand},
			{"export", newExportCommand},
			{"log", newLogCommand},
			{"blame", newBlameCommand},
			{"show", newShowCommand},
			{"diff", newDiffCommand},
			{"rev-parse", newRevParseCommand},
			{"merge-base", newMergeBaseCommand},
			{"serve", newServeCommand},
		}},
		{"Branch and merge:", []commandEntry{
			{"branch", newBranchCommand},
			{"switch", newSwitchCommand},
			{"tag", newTagCommand},
			{"merge", newMergeCommand},
			{"revert", newRevertCommand},
			{"cherry-pick", newCherryPickCommand},
		}},
		{"Work with remotes:", []commandEntry{
			{"remote", newRemoteCommand},
			{"ls-remote", newListRemoteCommand},
			{"push", newPushCommand},
			{"fetch", newFetchCommand},
			{"pull", newPullCommand},
			{"sync", newSyncCommand},
			{"agent", newAgentCommand},
			{"reflog", newReflogCommand},
		}},
		{"Check and maintain:", []commandEntry{
			{"verify", newVerifyCommand},
			{"repair", newRepairCommand},
			{"maintain", newMaintainCommand},
			{"gc", newGCCommand},
			{"metrics", newMetricsCommand},
		}},
	}
}

// addCommands adds the commands that args can select to root. Constructing them all costs about 4%
// of a short command, so that is done only for help, completion and errors.
func addCommands(a *app, root *cobra.Command, args []string) {
	groups := listCommandGroups()
	isNamed := func(entry commandEntry) bool { return slices.Contains(args, entry.name) }
	needsAll := !slices.ContainsFunc(groups, func(group commandGroup) bool { return slices.ContainsFunc(group.entries, isNamed) }) ||
		slices.ContainsFunc(args, func(argument string) bool {
			return slices.Contains([]string{"help", "--help", "-h", cobra.ShellCompRequestCmd, cobra.ShellCompNoDescRequestCmd}, argument)
		})
	if needsAll || slices.Contains(args, "--version") || slices.Contains(args, "-v") {
		root.Version = version.Describe()
	}
	for _, group := range groups {
		root.AddGroup(&cobra.Group{ID: group.title, Title: group.title})
		for _, entry := range group.entries {
			if needsAll || isNamed(entry) {
				command := entry.newCommand(a)
				command.GroupID = group.title
				root.AddCommand(command)
			}
		}
	}
}
