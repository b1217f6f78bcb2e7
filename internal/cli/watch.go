package cli

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"os"
	"os/signal"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"github.com/cenkalti/backoff/v5"
	"github.com/spf13/cobra"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/labservice"
	"github.com/cuvela/bkv/internal/refname"
	"github.com/cuvela/bkv/internal/replica"
	"github.com/cuvela/bkv/internal/transport"
	"github.com/cuvela/bkv/internal/transport/dial"
)

const (
	// commitPollInterval bounds the delay for a commit that causes no notification, such as another
	// host's on a network file system.
	commitPollInterval = time.Second
	// firstRetryDelay doubles with each failure of an outage, up to the interval.
	firstRetryDelay = time.Second
	// While a server is out of service, membershipPollCount polls in each interval replace the retries.
	membershipPollCount = 4
)

type watchFlags struct {
	isEnabled, isVerbose bool
	interval             time.Duration
}

func addWatchFlags(command *cobra.Command) *watchFlags {
	flags := &watchFlags{}
	command.Flags().BoolVar(&flags.isEnabled, "watch", false, "keep syncing, and run the imports and exports of .bkv/watch.toml, until SIGTERM or Ctrl-C")
	command.Flags().DurationVar(&flags.interval, "interval", 30*time.Second, "with --watch, look for remote commits about every `DURATION`")
	command.Flags().BoolVar(&flags.isVerbose, "verbose", false, "with --watch, also log the syncs that changed nothing")
	return flags
}

// watcher is the state of `sync --watch`.
type watcher struct {
	repository   *bkv.Repository
	options      bkv.SyncOptions
	interval     time.Duration
	logger       *slog.Logger
	service      labservice.Service
	poller       labservice.Poller
	retryDelays  backoff.ExponentialBackOff
	failureCount int  // consecutive
	hasSynced    bool // at least once
	// isRejected is set while no server accepts the credentials. A new commit does not start a sync then.
	isRejected bool
	// hasLostServer is set if the last sync was partial because the other server is out of service.
	hasLostServer bool
	// storeChanges is the result of watchStoreChanges.
	storeChanges <-chan struct{}
	// reconnections is ready after the agent has reached a server, until the next sync starts.
	reconnections chan struct{}
	// path is the directory that the user has named, with its symbolic links.
	path string
	// savedCommits has each branch that has been current, with the commit of its last successful sync, or zero.
	savedCommits map[string]bkv.Hash
	// partialHeads are the earlier branches whose push was partial. A partial sync retries only the first.
	partialHeads []bkv.Ref
	// lastHeartbeat is the last one that was attempted. An equal one is due at nextHeartbeatTime.
	lastHeartbeat     heartbeat
	nextHeartbeatTime time.Time
}

func (a *app) newLogger(isVerbose bool) *slog.Logger {
	options := &slog.HandlerOptions{}
	if isVerbose {
		options.Level = slog.LevelDebug
	} else if a.quiet {
		options.Level = slog.LevelWarn
	}
	if a.json {
		return slog.New(slog.NewJSONHandler(os.Stdout, options))
	}
	return slog.New(slog.NewTextHandler(a.stderr, options))
}

// runWatch syncs until ctx is done. It fails only for a mistake in the arguments, and with bkv.ErrReplaced.
func (a *app) runWatch(ctx context.Context, remoteName string, flags *watchFlags, mergeFlags *mergeFlags) error {
	if flags.interval <= 0 {
		return newUsageError("--interval is %s; expected a positive duration", flags.interval)
	}
	w := &watcher{interval: flags.interval, logger: a.newLogger(flags.isVerbose)}
	w.retryDelays = backoff.ExponentialBackOff{InitialInterval: firstRetryDelay, Multiplier: 2, MaxInterval: w.interval}
	w.savedCommits, w.reconnections = map[string]bkv.Hash{}, make(chan struct{}, 1)
	var err error
	if w.path, err = a.getNamedDirectory(); err != nil {
		return err
	}
	var credentials transport.Options
	w.repository, err = a.openRepository(func(options *bkv.Options) {
		credentials = transport.Options{Token: options.Remote.Token, TokenServers: options.Remote.TokenServers}
		options.Remote.OnWarning = func(message string) { w.logger.Warn("warning", "detail", message) }
		options.Remote.StartUpkeep = nil
	})
	if err != nil {
		return err
	}
	defer w.repository.Close()
	remote, err := w.repository.GetRemote(remoteName)
	if err != nil {
		return err
	}
	for _, url := range remote.URLs {
		if err := dial.CheckToken(url, credentials); err != nil {
			return err
		}
	}
	w.options.Remote, w.logger = remote.Name, w.logger.With("remote", remote.Name)
	if w.options.Merge, err = mergeFlags.readOptions(); err != nil {
		return err
	}
	w.service = labservice.Service{Repository: w.repository, Remote: remote, Interval: w.interval, Logger: w.logger}
	if _, err := labservice.ReadConfig(w.repository.Directory()); err != nil {
		return err
	}
	limitServiceMemory()
	// A write to a log whose reader has ended then fails, instead of ending the process.
	brokenPipes := make(chan os.Signal, 1)
	signal.Notify(brokenPipes, syscall.SIGPIPE)
	defer signal.Stop(brokenPipes)
	w.logger.Info("started", "directory", w.repository.Directory(), "interval_seconds", w.interval.Seconds())
	if w.storeChanges, err = watchStoreChanges(ctx, w.repository.Directory()); err != nil {
		w.logger.Warn("warning", "detail", "a commit may wait for a second, as file notifications fail: "+err.Error())
	}
	defer w.startBackgroundTasks(ctx)()
	w.poller = labservice.Poller{Repository: w.repository, RemoteName: remote.Name}
	for ctx.Err() == nil {
		// A commit that arrives during the sync differs from this head, and so starts the next one.
		head, err := w.getCurrentBranch()
		if errors.Is(err, bkv.ErrReplaced) { // Sync reports any other error of the store
			w.logger.Error("stopped", "error", err.Error())
			return err
		}
		delay, isIdle := w.interval, w.hasSynced && w.failureCount == 0 && len(w.savedCommits) == 1 && w.savedCommits[head.Name] == head.Commit
		if !w.poller.RunIfChanged(ctx, head.Name, isIdle && !w.service.NeedsSync(), func() bool {
			delay = w.syncOnce(ctx, head.Name)
			return w.failureCount == 0
		}) {
			w.logger.Debug("unchanged", "branch", head.Name)
			w.sendHeartbeat(ctx, head.Name, nil)
		}
		w.waitForCommit(ctx, head, labservice.AddJitter(delay))
	}
	w.logger.Info("stopped")
	return nil
}

// getNamedDirectory returns the absolute path of the directory that the user has named, with its symbolic links.
func (a *app) getNamedDirectory() (string, error) {
	if filepath.IsAbs(a.directory) {
		return a.directory, nil
	}
	path, err := os.Getwd()
	return path + string(filepath.Separator) + a.directory, err // Join would remove ".." together with a link's name
}

// getCurrentBranchAt also fails with bkv.ErrReplaced if path leads to another clone than repository.
func getCurrentBranchAt(path string, repository *bkv.Repository) (bkv.Ref, error) {
	if resolved, err := filepath.EvalSymlinks(path); err == nil {
		if directory, err := bkv.FindRepository(resolved); err == nil && !isSameFile(directory, repository.Directory()) {
			return bkv.Ref{}, fmt.Errorf("%s: %w; start the command again", path, bkv.ErrReplaced)
		}
	}
	return repository.GetCurrentBranch()
}

// getCurrentBranch adds the current branch to savedCommits.
func (w *watcher) getCurrentBranch() (bkv.Ref, error) {
	branch, err := getCurrentBranchAt(w.path, w.repository)
	if _, found := w.savedCommits[branch.Name]; err == nil && !found {
		w.savedCommits[branch.Name] = bkv.Hash{}
	}
	return branch, err
}

// pushEarlierBranches pushes the branches that a switch has left before their last commit was saved. It retries after each sync.
func (w *watcher) pushEarlierBranches(ctx context.Context, currentName string) {
	if len(w.savedCommits) < 2 || w.isRejected {
		return
	}
	branches, _ := w.repository.ListBranches() // Sync reports an error of the store
	for _, branch := range branches {
		saved, found := w.savedCommits[branch.Name]
		if !found || branch.Name == currentName || ctx.Err() != nil || slices.Contains(w.partialHeads, branch) {
			continue
		}
		if branch.Commit != saved {
			_, _ = w.getCurrentBranch() // each push of an outage takes the retry timeout, and a switch may have occurred
			if _, err := w.repository.Push(ctx, bkv.PushOptions{Remote: w.options.Remote, Branches: []string{refname.Escape(branch.Name)}}); err != nil {
				level := slog.LevelError
				if errors.Is(err, bkv.ErrPartial) {
					level, w.partialHeads = slog.LevelWarn, append(w.partialHeads, branch)
				} else if getExitCode(err) == exitUnreachable && !errors.Is(err, bkv.ErrRejected) {
					level = slog.LevelWarn
				}
				w.logger.Log(ctx, level, "sync failed", "branch", branch.Name, "error", err.Error(), "exit_code", getExitCode(err))
				continue
			}
			w.logger.Info("synced", "branch", branch.Name, "commit", branch.Commit)
		}
		delete(w.savedCommits, branch.Name)
	}
}

// syncOnce runs and logs one sync, and returns the delay until the next.
func (w *watcher) syncOnce(ctx context.Context, branch string) time.Duration {
	select {
	case <-w.reconnections:
	default:
	}
	startTime := time.Now()
	result, err := w.repository.Sync(ctx, w.options)
	if err != nil && ctx.Err() != nil {
		return 0
	}
	w.service.FinishSync(ctx, startTime, err)
	report := newSyncReport(result, err)
	logger := w.logger.With("branch", branch, "status", report.Status, "merge_status", report.MergeStatus,
		"object_count", report.ObjectCount, "data_bytes", report.DataBytes, "index_bytes", report.IndexBytes,
		"retry_count", report.RetryCount, "duration_seconds", time.Since(startTime).Round(time.Millisecond).Seconds())
	delay := w.interval
	hasRejection := errors.Is(err, bkv.ErrRejected)
	w.isRejected = hasRejection && !errors.Is(err, bkv.ErrPartial)
	w.hasLostServer = hasLostServer(err)
	if err == nil {
		level := slog.LevelInfo
		// The status of a new commit is up-to-date if another process, or an unacknowledged attempt, has saved it.
		isUnchanged := result.Status == bkv.PushUpToDate && result.Merge.Commit == w.savedCommits[branch]
		if w.hasSynced && w.failureCount == 0 && isUnchanged {
			level = slog.LevelDebug
		}
		logger.Log(ctx, level, "synced", "commit", result.Merge.Commit)
		w.failureCount, w.hasSynced = 0, true
		w.retryDelays.Reset()
		w.savedCommits[branch] = result.Merge.Commit
	} else {
		// An outage ends by itself. Any other failure needs a person, so it is retried less often.
		level, exitCode := slog.LevelError, getExitCode(err)
		if w.hasLostServer {
			level = slog.LevelWarn
		} else if (exitCode == exitPartial || exitCode == exitUnreachable) && !hasRejection {
			level, delay = slog.LevelWarn, min(w.retryDelays.NextBackOff(), w.interval)
		} else if errors.Is(err, replica.ErrEmpty) && !hasRejection { // A mount may end it. It stays an error, since every store may be lost.
			delay = min(w.retryDelays.NextBackOff(), w.interval)
		}
		w.failureCount++
		logger.Log(ctx, level, "sync failed", "error", err.Error(), "exit_code", exitCode, "failure_count", w.failureCount)
	}
	if !errors.Is(err, bkv.ErrPartial) {
		w.partialHeads = nil
	} else if len(w.partialHeads) > 0 { // the other server may be the working one by now
		w.partialHeads = w.partialHeads[1:]
	}
	w.pushEarlierBranches(ctx, branch)
	w.sendHeartbeat(ctx, branch, err)
	return delay
}

// hasLostServer reports whether syncErr is partial because a server is out of service. One without a store does not count: a poll has no
// file to read there, and a mount returns it without a change of the membership.
func hasLostServer(syncErr error) bool {
	partial, isPartial := errors.AsType[*bkv.PartialError](syncErr)
	if !isPartial {
		return false
	}
	cause := errors.Join(slices.Collect(maps.Values(partial.Causes))...)
	return errors.Is(cause, failure.ErrServerLost) && !errors.Is(cause, replica.ErrEmpty)
}

// scheduleMembershipPoll returns nil unless a server is out of service.
func (w *watcher) scheduleMembershipPoll() <-chan time.Time {
	if !w.hasLostServer {
		return nil
	}
	return time.After(labservice.AddJitter(min(w.retryDelays.NextBackOff(), w.interval/membershipPollCount)))
}

// waitForCommit returns after delay, once the current branch is no longer head, once a job needs a sync, or once a server
// has returned after a failed sync.
func (w *watcher) waitForCommit(ctx context.Context, head bkv.Ref, delay time.Duration) {
	timeout, membershipPoll := time.After(delay), w.scheduleMembershipPoll()
	for {
		select {
		case <-ctx.Done():
			return
		case <-timeout:
			return
		case <-w.reconnections:
			if w.failureCount > 0 {
				w.retryDelays.Reset() // The server may still be too busy for the first sync.
				return
			}
		case <-membershipPoll:
			if w.poller.HasMembershipChanged(ctx) {
				return
			}
			membershipPoll = w.scheduleMembershipPoll()
		case <-w.storeChanges:
		case <-time.After(commitPollInterval):
		}
		current, err := w.getCurrentBranch()
		if errors.Is(err, bkv.ErrReplaced) || (err == nil && current != head && !w.isRejected) || (w.failureCount == 0 && w.service.NeedsSync()) {
			return
		}
	}
}
