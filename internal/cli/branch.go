package cli

import (
	"context"
	"errors"

	"github.com/spf13/cobra"

	"github.com/cuvela/bkv"
)

// listedBranch is one line of `bkv branch`.
type listedBranch struct {
	bkv.Ref
	IsCurrent bool `json:"current"`
}

func newBranchCommand(a *app) *cobra.Command {
	var listRemote, listAll, deleteMerged, deleteAny, showCurrent bool
	command := &cobra.Command{
		Use:   "branch [NAME [REV]]",
		Short: "List, create or delete branches",
		Example: `  bkv branch --all
  bkv branch experiment v12
  bkv branch -d experiment`,
		Args:              acceptArguments(0, 2),
		ValidArgsFunction: a.completeArguments(completeRevisions, completeRevisions),
	}
	flags := command.Flags()
	flags.BoolVarP(&listRemote, "remotes", "r", false, "list the remote branches, as last fetched")
	flags.BoolVarP(&listAll, "all", "a", false, "list the local and the remote branches")
	flags.BoolVarP(&deleteMerged, "delete", "d", false, "delete NAME, if another branch or tag contains its commits")
	flags.BoolVarP(&deleteAny, "force-delete", "D", false, "delete NAME in any case")
	flags.BoolVar(&showCurrent, "show-current", false, "print the current branch's name")
	for _, name := range []string{"remotes", "all", "delete", "force-delete"} {
		command.MarkFlagsMutuallyExclusive("show-current", name)
	}
	command.RunE = a.withRepository(func(ctx context.Context, repository *bkv.Repository, args []string) error {
		switch {
		case (listRemote || listAll || showCurrent) && len(args) > 0:
			return newUsageError("--remotes, --all and --show-current only list branches, and take no NAME")
		case showCurrent:
			current, err := repository.GetCurrentBranch()
			return a.printResult(current, err, func() { a.printf("%s\n", current.Name) })
		case deleteMerged || deleteAny:
			if len(args) != 1 {
				return newUsageError("name one branch to delete")
			}
			branch, err := repository.DeleteBranch(ctx, args[0], deleteAny)
			return a.printRef("Deleted branch", branch, err)
		case len(args) > 0:
			branch, err := repository.CreateBranch(ctx, args[0], getArgument(args, 1, "HEAD"))
			return a.printRef("Created branch", branch, err)
		}
		return a.printBranches(repository, listAll || !listRemote, listAll || listRemote)
	})
	return command
}

func (a *app) printBranches(repository *bkv.Repository, includeLocal, includeRemote bool) error {
	current, currentErr := repository.GetCurrentBranch()
	local, localErr := repository.ListBranches()
	remote, remoteErr := repository.ListRemoteBranches()
	if err := errors.Join(currentErr, localErr, remoteErr); err != nil {
		return err
	}
	var branches []listedBranch
	for index, ref := range append(local, remote...) {
		if isLocal := index < len(local); (isLocal && includeLocal) || (!isLocal && includeRemote) {
			branches = append(branches, listedBranch{Ref: ref, IsCurrent: isLocal && ref.Name == current.Name})
		}
	}
	return printList(a, iterateSlice(branches, nil), func(branch listedBranch) {
		marker := " "
		if branch.IsCurrent {
			marker = "*"
		}
		a.printf("%s %s\n", marker, branch.Name)
	})
}

// printRef ends a command that did action to ref.
func (a *app) printRef(action string, ref bkv.Ref, err error) error {
	if err != nil {
		return err
	}
	return a.printResult(ref, nil, func() {
		if ref.Commit.IsZero() {
			a.printSummary("%s %s, which has no commits yet", action, ref.Name)
		} else {
			a.printSummary("%s %s at %.12s", action, ref.Name, ref.Commit)
		}
	})
}

func newSwitchCommand(a *app) *cobra.Command {
	var create bool
	command := &cobra.Command{
		Use:   "switch [-c] NAME [REV]",
		Short: "Change the current branch",
		Long: `Change the current branch. A branch that only a remote has is created from there.
Staged changes are carried over, unless the two branches differ in a staged key.`,
		Example: `  bkv switch -c lab/17
  bkv switch main`,
		Args:              acceptArguments(1, 2),
		ValidArgsFunction: a.completeArguments(completeRevisions, completeRevisions),
	}
	command.Flags().BoolVarP(&create, "create", "c", false, "create the branch, at REV or at the current commit")
	command.RunE = a.withRepository(func(ctx context.Context, repository *bkv.Repository, args []string) error {
		if create {
			branch, err := repository.SwitchToNewBranch(ctx, args[0], getArgument(args, 1, "HEAD"))
			return a.printRef("Switched to the new branch", branch, err)
		}
		if len(args) > 1 {
			return newUsageError("REV is the start of a new branch; add -c to create %s", args[0])
		}
		branch, err := repository.Switch(ctx, args[0])
		return a.printRef("Switched to branch", branch, err)
	})
	return command
}

func newTagCommand(a *app) *cobra.Command {
	return &cobra.Command{
		Use:               "tag [NAME [REV]]",
		Short:             "List or create tags, which never move",
		Example:           "  bkv tag v12 main && bkv push --tags",
		Args:              acceptArguments(0, 2),
		ValidArgsFunction: a.completeArguments(completeRevisions, completeRevisions),
		RunE: a.withRepository(func(ctx context.Context, repository *bkv.Repository, args []string) error {
			if len(args) == 0 {
				return printList(a, iterateSlice(repository.ListTags()), func(tag bkv.Ref) { a.printf("%s\n", tag.Name) })
			}
			tag, err := repository.CreateTag(ctx, args[0], getArgument(args, 1, "HEAD"))
			return a.printRef("Created tag", tag, err)
		}),
	}
}
