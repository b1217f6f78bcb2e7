package cli

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/transport/dial"
)

// formatTransfer returns a parenthesis for the end of a summary, or "" if no object moved.
func formatTransfer(counters bkv.TransferCounters) string {
	if counters.ObjectCount == 0 {
		return ""
	}
	return fmt.Sprintf(" (%s, %s)", formatCount(counters.ObjectCount, "object"), formatBytes(counters.DataBytes))
}

// splitRemoteArgument separates `[REMOTE] [BRANCH...]`. A first argument that is no remote counts as
// a branch if it is a pattern, contains a slash, or is a known branch. Otherwise it is taken for a
// remote, so that the error names a mistyped one.
func splitRemoteArgument(repository *bkv.Repository, args []string) (remoteName string, branches []string) {
	if len(args) == 0 {
		return "", nil
	}
	first := args[0]
	if _, err := repository.GetRemote(first); err != nil && dial.IsPath(first) && !strings.HasPrefix(first, "/") {
		refs, _ := listAllRefs(repository) // the command reports an error of the store
		isKnown := slices.ContainsFunc(refs, func(ref bkv.Ref) bool {
			_, remoteBranch, _ := strings.Cut(ref.Name, "/")
			return ref.Name == first || remoteBranch == first
		})
		if isKnown || first == "HEAD" || strings.ContainsAny(first, "/*?") {
			return "", args
		}
	}
	return first, args[1:]
}

// classifyInterruption gives a push that a signal has ended the exit code of an unknown outcome.
func classifyInterruption(status bkv.PushStatus, err error) error {
	if status == bkv.PushUnknown && errors.Is(err, context.Canceled) {
		return failure.Errorf(bkv.ErrUnreachable, "interrupted, so the push may or may not be saved; running the command again is safe")
	}
	return err
}

func newPushCommand(a *app) *cobra.Command {
	var options bkv.PushOptions
	command := &cobra.Command{
		Use:   "push [REMOTE] [[REV:]BRANCH...]",
		Short: "Save branches on a remote",
		Long: `Save branches (default: the current one) on a remote. Every ref is checked before any moves. Each then
moves separately, and has its own result.

Exit code 0 means that every server has them durably. 3: the remote has commits that the branch lacks,
so run ` + "`bkv sync`" + `. 5: only one server of the pair has them. 6: the outcome is unknown. After 5 and 6, push again.`,
		Example: `  bkv push
  bkv push origin main 'release/*' --tags
  bkv push origin main:approved`,
		Args:              acceptArguments(0, math.MaxInt),
		ValidArgsFunction: a.completeArguments(completeRemotes, completeRevisions),
	}
	command.Flags().BoolVar(&options.Tags, "tags", false, "also save every tag")
	command.Flags().BoolVar(&options.AllowLarge, "allow-large", false, "push more than the remote's max-push-size")
	pushesAll := command.Flags().Bool("all", false, "save every branch")
	acceptGitFlag(command, "set-upstream", "u")
	command.Flags().BoolVar(&options.Atomic, "atomic", false, "")
	command.Flags().Lookup("atomic").Hidden = true
	command.RunE = a.withTransfer("Pushing", a.withRepository(func(ctx context.Context, repository *bkv.Repository, args []string) error {
		if options.Remote, options.Branches = splitRemoteArgument(repository, args); *pushesAll {
			options.Branches = append(options.Branches, "*")
		}
		result, err := repository.Push(ctx, options)
		err = classifyInterruption(result.Status, err)
		return a.printResult(result, err, func() {
			for _, branch := range result.Branches {
				a.printSummary("%.12s %s", branch.Commit, branch.Name)
			}
			if result.Status == bkv.PushUpToDate {
				a.printSummary("Already saved")
			} else {
				a.printSummary("Saved%s", formatTransfer(result.TransferCounters))
			}
		})
	}))
	return command
}

func newFetchCommand(a *app) *cobra.Command {
	var options bkv.FetchOptions
	command := &cobra.Command{
		Use:   "fetch [REMOTE] [BRANCH...] [--lazy]",
		Short: "Update the remote branches, REMOTE/BRANCH",
		Example: `  bkv fetch
  bkv fetch origin 'lab/*' --lazy
  bkv fetch origin main --prefix calibration/`,
		Args:              acceptArguments(0, math.MaxInt),
		ValidArgsFunction: a.completeArguments(completeRemotes),
	}
	command.Flags().BoolVar(&options.Lazy, "lazy", false, "fetch commits only; the repository is a lazy clone from then on")
	command.Flags().StringArrayVar(&options.Prefixes, "prefix", nil, "in a lazy clone, also download the keys that start with `P`; '' selects all")
	command.Flags().BoolVarP(&options.Tags, "tags", "t", false, "also fetch every tag")
	command.RunE = a.withTransfer("Fetching", a.withRepository(func(ctx context.Context, repository *bkv.Repository, args []string) error {
		options.Remote, options.Branches = splitRemoteArgument(repository, args)
		result, err := repository.Fetch(ctx, options)
		return a.printReadResult(result, err, func() {
			if a.printFetchSummary(result); len(result.Updated) == 0 {
				a.printSummary("No branch has moved%s", formatTransfer(result.TransferCounters))
			}
		})
	}))
	return command
}

func (a *app) printFetchSummary(result bkv.FetchResult) {
	for _, branch := range result.Updated {
		a.printSummary("%.12s %s", branch.Commit, branch.Name)
	}
	if len(result.Updated) > 0 {
		a.printSummary("Fetched%s", formatTransfer(result.TransferCounters))
	}
}

func newPullCommand(a *app) *cobra.Command {
	command := &cobra.Command{
		Use:   "pull [REMOTE] [BRANCH]",
		Short: "Fetch, then merge into the current branch",
		Long:  "Fetch, then merge BRANCH into the current branch. BRANCH may be a pattern, and defaults to the current branch's name.",
		Example: `  bkv pull
  bkv pull origin 'lab/*' --rules rules.toml`,
		Args:              acceptArguments(0, 2),
		ValidArgsFunction: a.completeArguments(completeRemotes),
	}
	flags := addMergeFlags(command)
	flags.addHistoryFlags(command)
	flags.addDryRunFlag(command)
	flags.addExclusionFlags(command)
	command.RunE = a.withTransfer("Fetching", a.withRepository(func(ctx context.Context, repository *bkv.Repository, args []string) error {
		mergeOptions, err := flags.readOptions()
		if err != nil {
			return err
		}
		remoteName, branches := splitRemoteArgument(repository, args)
		if len(branches) > 1 {
			return newUsageError("%s is not a remote, and pull takes one BRANCH; use a pattern, or `bkv fetch` and `bkv merge`", args[0])
		}
		result, err := repository.Pull(ctx, bkv.PullOptions{Remote: remoteName, Branch: getArgument(branches, 0, ""), Merge: mergeOptions})
		a.reportMerge(repository, flags, result.MergeResult)
		return a.printReadResult(result, err, func() {
			a.printFetchSummary(result.FetchResult)
			a.printMergeSummary(result.MergeResult, "Merged as %.12s")
		})
	}))
	return command
}

// syncReport is the JSON output of sync.
type syncReport struct {
	// Status is the push's, or "conflict". It hides the merge's, which is MergeStatus.
	Status      string          `json:"status,omitempty"`
	MergeStatus bkv.MergeStatus `json:"merge_status,omitempty"`
	RoundCount  int             `json:"round_count"`
	bkv.MergeResult
	bkv.TransferCounters
}

func newSyncReport(result bkv.SyncResult, err error) syncReport {
	report := syncReport{string(result.Status), result.Merge.Status, result.RoundCount, result.Merge, result.TransferCounters}
	if getExitCode(err) == exitConflict {
		report.Status = string(bkv.MergeConflict)
	} else if getExitCode(err) == exitUnreachable {
		report.Status = string(bkv.PushUnknown)
	}
	return report
}

func newSyncCommand(a *app) *cobra.Command {
	command := &cobra.Command{
		Use:   "sync [REMOTE] [--watch]",
		Short: "Pull, then push, until the push is not refused",
		Long: `Pull the remote branch that has the current branch's name, then push, until the push is not refused.

With --watch, keep doing so: after each local commit, every --interval, and with backoff after a failure.
Events are logged to stderr, or with --json to stdout. SIGTERM or Ctrl-C ends it with exit code 0.`,
		Example: `  bkv sync
  bkv sync --watch --interval 5m --json`,
		Args:              acceptArguments(0, 1),
		ValidArgsFunction: a.completeArguments(completeRemotes),
	}
	flags := addMergeFlags(command)
	flags.addHistoryFlags(command)
	watch := addWatchFlags(command)
	command.MarkFlagsMutuallyExclusive("watch", "write-resolve")
	syncOnce := a.withTransfer("Syncing", a.withRepository(func(ctx context.Context, repository *bkv.Repository, args []string) error {
		mergeOptions, err := flags.readOptions()
		if err != nil {
			return err
		}
		result, err := repository.Sync(ctx, bkv.SyncOptions{Remote: getArgument(args, 0, ""), Merge: mergeOptions})
		err = classifyInterruption(result.Status, err)
		a.reportMerge(repository, flags, result.Merge)
		return a.printResult(newSyncReport(result, err), err, func() {
			if result.Merge.Status != bkv.MergeUpToDate {
				a.printMergeSummary(result.Merge, "Merged as %.12s")
			}
			a.printSummary("In sync: the commits of the current branch are saved%s", formatTransfer(result.TransferCounters))
		})
	}))
	command.RunE = func(command *cobra.Command, args []string) error {
		if watch.isEnabled {
			return a.runWatch(a.handleSignals(command.Context()), getArgument(args, 0, ""), watch, flags)
		}
		if command.Flags().Changed("interval") || watch.isVerbose {
			return newUsageError("--interval and --verbose need --watch")
		}
		return syncOnce(command, args)
	}
	return command
}
