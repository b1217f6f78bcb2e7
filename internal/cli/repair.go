package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"strings"
	"sync/atomic"
	"time"

	"github.com/spf13/cobra"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/failure"
)

const maxProgressLogInterval = time.Minute

func newRepairCommand(a *app) *cobra.Command {
	var options bkv.RepairOptions
	command := &cobra.Command{
		Use:   "repair [REMOTE]",
		Short: "Bring a stale, empty or corrupt server up to date",
		Long: `Bring a stale, empty or corrupt server up to date from the other server and from this clone, replace
this clone's corrupt objects, and roll back abandoned pushes. Other machines keep working meanwhile.
After an interruption, the same command continues. A split branch is reported, and never merged.

After a server is replaced, emptied or restored from a backup, the repair needs --admit or --start.`,
		Example: `  bkv repair origin
  bkv repair origin --start`,
		Args:              acceptArguments(0, 1),
		ValidArgsFunction: a.completeArguments(completeRemotes),
	}
	command.Flags().BoolVar(&options.Quick, "quick", false, "hash a server's objects only if it is known to have lost data")
	command.Flags().BoolVar(&options.Resume, "resume", false, "do not hash again what an interrupted repair has hashed")
	command.Flags().BoolVar(&options.Start, "start", false, "admit an empty server and return; the clients then fill it")
	command.Flags().BoolVar(&options.AcceptLoss, "accept-loss", false, "put a server back in service even if some heads cannot be restored")
	command.Flags().BoolVar(&options.Admit, "admit", false, "put a replaced or restored server in service, and retire the one that it replaces")
	command.Flags().BoolVar(&options.RolledBack, "rolled-back", false, "admit servers that were all restored under their old directory names, and record a loss")
	command.Flags().BoolVar(&options.SingleServer, "single-server", false, "admit the only server of a remote, if it has lost its file \"state\"")
	command.MarkFlagsMutuallyExclusive("start", "rolled-back")
	command.PreRun = func(*cobra.Command, []string) { a.logsProgress = true }
	command.RunE = a.withTransfer("Repairing", a.withRepository(func(ctx context.Context, repository *bkv.Repository, args []string) error {
		options.Remote = getArgument(args, 0, "")
		result, err := repository.Repair(ctx, options)
		a.printProblems(result.Problems, result.LostValues...)
		return a.printResult(result, err, func() {
			for _, server := range result.Servers {
				a.printSummary("%s: %s", server.URL, describeRepair(server, options.Start, len(result.Servers)))
			}
			if result.LocalObjectCount > 0 {
				a.printSummary("This clone: replaced %s", formatCount(result.LocalObjectCount, "object"))
			}
			if !options.Start {
				a.printSummary("Repair is complete%s", formatTransfer(result.TransferCounters))
			}
		})
	}))
	return command
}

// newProgressLogger returns a progress callback that prints a line to stderr now and then, for a log file.
func (a *app) newProgressLogger(label string) func(transferredBytes, totalBytes int64) {
	startTime, nextLineTime := time.Now(), &atomic.Int64{}
	nextLineTime.Store(int64(time.Second))
	return func(transferredBytes, totalBytes int64) {
		elapsed := time.Since(startTime)
		if due := nextLineTime.Load(); int64(elapsed) >= due && nextLineTime.CompareAndSwap(due, int64(elapsed+min(elapsed, maxProgressLogInterval))) {
			a.progress.printAbove(a.stderr, formatProgress(label, transferredBytes, totalBytes, elapsed)+"\n")
		}
	}
}

func describeRepair(server *bkv.ServerRepair, isOnlyStarted bool, serverCount int) string {
	if isOnlyStarted && server.IsInService {
		return "in service"
	} else if isOnlyStarted && serverCount == 1 {
		return "admitted; no client fills a single server by itself, so run `bkv repair` in a clone that has its commits"
	} else if isOnlyStarted {
		return "admitted; the clients now fill it, and `bkv remote status` shows how far they are"
	}
	var parts []string
	if server.Loss != "" {
		parts = append(parts, "restored (before the repair: "+server.Loss+")")
	}
	if server.CheckedBytes > 0 {
		parts = append(parts, "checked "+formatBytes(server.CheckedBytes))
	}
	if server.ReplacedCount > 0 {
		parts = append(parts, "wrote "+formatCount(server.ReplacedCount, "replacement"))
	}
	if server.MovedRefCount > 0 {
		return strings.Join(append(parts, "updated "+formatCount(server.MovedRefCount, "ref")), ", ")
	}
	return strings.Join(append(parts, "no ref to update"), ", ")
}

func newRemoteStatusCommand(a *app) *cobra.Command {
	printStatus := func(servers []bkv.ServerStatus, err error) error {
		if err != nil && !errors.Is(err, bkv.ErrPartial) {
			return err
		}
		if !a.json {
			for _, server := range servers {
				a.printServerStatus(server)
			}
		}
		return a.printResult(map[string]any{"servers": servers}, cmp.Or(checkServerHealth(servers), err), nil)
	}
	var listsBranches bool
	var minAge time.Duration
	command := &cobra.Command{
		Use:   "status [REMOTE | URL [URL]] [--branches [--older-than DURATION]]",
		Short: "Show each server's health, lag, stale locks and uncommitted bytes",
		Long: `Show each server's health, lag, stale locks and uncommitted bytes.

The exit code is 8 if a server has lost data, 6 if no server is reachable, and 5 if one of a pair is unreachable
or was not named.

With --branches, show instead each branch's last push, and the last heartbeat, release and error of its
watcher. That needs a named remote.`,
		Example:           "  bkv remote status origin\n  bkv remote status origin --branches --older-than 48h",
		Args:              acceptArguments(0, 2),
		ValidArgsFunction: a.completeArguments(completeRemotes),
		RunE: a.withRemoteOrURLs(func(ctx context.Context, urls []string, options bkv.RemoteOptions) error {
			if listsBranches || minAge != 0 {
				return newUsageError("--branches and --older-than need the name of a remote, not a URL")
			}
			return printStatus(bkv.GetRemoteStatus(ctx, urls, options))
		}, func(ctx context.Context, repository *bkv.Repository, name string) error {
			if minAge < 0 || (minAge > 0 && !listsBranches) {
				return newUsageError("--older-than is %s; it needs --branches, and must not be negative", minAge)
			} else if listsBranches {
				return a.printBranchStatuses(ctx, repository, name, minAge)
			}
			return printStatus(repository.GetRemoteStatus(ctx, name))
		}),
	}
	command.Flags().BoolVar(&listsBranches, "branches", false, "list the branches and their watchers")
	command.Flags().DurationVar(&minAge, "older-than", 0, "list only the branches whose last push was more than `DURATION` ago")
	return command
}

// checkServerHealth returns the error that sets the exit code of `remote status`, or nil.
func checkServerHealth(servers []bkv.ServerStatus) error {
	var unreachableURLs []string
	for _, server := range servers {
		if server.Health == bkv.ServerLost || server.MissingCommitCount > 0 {
			return failure.Errorf(bkv.ErrCorrupt, "%s has lost data", server.URL)
		}
		if server.Health == bkv.ServerUnreachable {
			unreachableURLs = append(unreachableURLs, server.URL)
		}
	}
	if len(unreachableURLs) == 0 {
		return nil
	}
	class := bkv.ErrPartial
	if len(unreachableURLs) == len(servers) {
		class = bkv.ErrUnreachable
	}
	return failure.Errorf(class, "cannot reach %s", strings.Join(unreachableURLs, " or "))
}

func (a *app) printServerStatus(server bkv.ServerStatus) {
	a.printf("%s: %s\n", server.URL, server.Health)
	switch server.Health {
	case bkv.ServerUnreachable:
		a.printf("  %s\n", server.Reason)
		return
	case bkv.ServerLost:
		if !strings.Contains(server.Reason, "run `bkv ") {
			server.Reason += "; run `bkv repair`"
		}
		a.printf("  %s\n", server.Reason)
		if server.Epoch > 0 {
			a.printRepairProgress(server)
		}
		return
	}
	a.printf("  %s, %s in %s, epoch %d, format %d\n", formatCount(server.RefCount, "ref"),
		formatBytes(server.CommittedBytes), formatCount(server.PackCount, "pack"), server.Epoch, server.Format)
	a.printf("  %s (%d stale), %s uncommitted\n", formatCount(server.LockCount, "lock"), server.StaleLockCount, formatBytes(server.UncommittedBytes))
	if server.FreeBytes != nil {
		a.printf("  %s free\n", formatBytes(*server.FreeBytes))
	}
	a.printRepairProgress(server)
	a.printf("  the object index is %s behind\n", formatBytes(server.IndexLagBytes))
	if len(server.BehindRefs) > 0 {
		a.printf("  behind on %s; the clients copy that, or run `bkv maintain`\n", formatRefNames(server.BehindRefs))
	}
	if server.MissingBytes > 0 {
		a.printf("  lacks %s that the other server has; the clients copy that, or run `bkv repair --quick`\n", formatBytes(server.MissingBytes))
	}
	if len(server.SplitRefs) > 0 {
		a.printf("  diverged on %s; run `bkv sync` on each branch\n", formatRefNames(server.SplitRefs))
	}
}

func (a *app) printRepairProgress(server bkv.ServerStatus) {
	lastPass := "no pass is complete yet"
	if !server.LastScrubTime.IsZero() {
		lastPass = "the last pass ended " + server.LastScrubTime.Local().Format(time.DateTime)
	}
	a.printf("  %d%% replicated, %d%% scrubbed; %s\n", server.ReplicatedPercent, server.ScrubbedPercent, lastPass)
	if server.RemainingSeconds > 0 {
		a.printf("  the copy needs about %s more\n", time.Duration(server.RemainingSeconds)*time.Second)
	}
	if server.MissingCommitCount > 0 {
		a.printf("  %s without an intact copy; run `bkv verify` on the remote\n", formatCount(server.MissingCommitCount, "commit"))
	}
}

func formatRefNames(names []string) string {
	const maxListedCount = 5
	if len(names) <= maxListedCount {
		return strings.Join(names, ", ")
	}
	return fmt.Sprintf("%s and %d more", strings.Join(names[:maxListedCount], ", "), len(names)-maxListedCount)
}

func newReflogCommand(a *app) *cobra.Command {
	var maxCount uint
	command := &cobra.Command{
		Use:   "reflog [REMOTE] [BRANCH...] [-n N]",
		Short: "Show who moved which branch of a remote, newest first",
		Example: `  bkv reflog origin
  bkv reflog origin 'lab/*' -n 20`,
		ValidArgsFunction: a.completeArguments(completeRemotes),
	}
	command.Flags().UintVarP(&maxCount, "max-count", "n", 0, "show at most `N` moves")
	command.RunE = a.withRepository(func(ctx context.Context, repository *bkv.Repository, args []string) error {
		remoteName, branches := splitRemoteArgument(repository, args)
		entries, err := repository.ReadRecentReflog(ctx, remoteName, int(min(maxCount, math.MaxInt32)), branches...)
		if command.Flags().Changed("max-count") {
			entries = entries[:min(uint(len(entries)), maxCount)]
		}
		return printList(a, iterateSlice(entries, err), func(entry bkv.ReflogEntry) {
			change := fmt.Sprintf("%.12s..%.12s", entry.Previous, entry.Commit)
			if entry.IsTag {
				change = fmt.Sprintf("%-14s%.12s", "(new tag)", entry.Commit)
			} else if entry.Previous.IsZero() {
				change = fmt.Sprintf("%-14s%.12s", "(new branch)", entry.Commit)
			}
			a.printf("%s  %s  %s  %s\n", entry.Time.Local().Format(time.DateTime), change, entry.Name, a.formatKey(entry.Author))
		})
	})
	return command
}
