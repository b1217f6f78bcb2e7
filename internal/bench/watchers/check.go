package watchers

import (
	"context"
	"errors"
	"fmt"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cuvela/bkv/internal/bench"
)

const (
	maxCloneAttemptCount = 4
	cloneRetryDelay      = 5 * time.Second
)

// checkServers compares every saved commit and its values with a clone of each server alone, and records the result.
func (w *workload) checkServers(ctx context.Context) {
	if _, err := w.WaitForMachines(ctx); err != nil { // The check must not compete with the last syncs of other machines.
		w.recordError(err)
	}
	var retryCount atomic.Int32
	var message string
	if err := w.checkLabs(ctx, &retryCount); err != nil {
		message = err.Error()
	}
	w.records.add(record{Kind: kindCheck, Time: time.Now().UnixMilli(), Message: message, CloneRetryCount: int(retryCount.Load())})
}

func (w *workload) checkLabs(ctx context.Context, retryCount *atomic.Int32) error {
	var labs []*bench.Lab
	var commitCount int
	for _, current := range w.watchers {
		labs = append(labs, current.Lab)
		commitCount += current.savedCount
	}
	if w.SharedBranch != "" {
		return w.environment.CheckLabs(ctx, "watchers", w.URLs, labs, w.prefix)
	}
	var checks sync.WaitGroup // A failure on one server must not cancel the check of the other.
	errs := make([]error, len(w.URLs))
	for index, url := range w.URLs {
		checks.Go(func() {
			if err := w.checkOwnBranches(ctx, index, retryCount); err != nil {
				errs[index] = fmt.Errorf("clone of %s* from %s: %w", w.prefix, url, err)
			} else {
				w.environment.Printf("check %s: it has all %d saved commits\n", url, commitCount)
			}
		})
	}
	checks.Wait()
	if err := errors.Join(errs...); err != nil {
		return err
	}
	w.environment.Printf("check watchers: %d commits and %d values are on each of %d servers, 0 lost\n",
		commitCount, commitCount*w.ValueCount, len(w.URLs))
	return nil
}

// checkOwnBranches makes one clone of all branches of this machine, so that a server gets few logins.
func (w *workload) checkOwnBranches(ctx context.Context, serverIndex int, retryCount *atomic.Int32) error {
	client := w.environment.NewClient(fmt.Sprint("check-", serverIndex))
	for attemptCount := 1; ; attemptCount++ {
		command := client.NewCloneCommand(ctx, w.URLs[serverIndex:serverIndex+1], "--branch", w.prefix+"*")
		command.Env = append(command.Env, "BKV_NO_DETACH=1", "BKV_TRACE=0") // Its maintenance must not repair what it checks.
		result := bench.StartProcess(command).Wait()
		if result.ExitCode == bench.ExitOK {
			break
		} else if !w.HasExternalFaults || result.ExitCode != bench.ExitUnreachable || attemptCount == maxCloneAttemptCount {
			return result.Err()
		}
		retryCount.Add(1)
		if err := errors.Join(os.RemoveAll(client.Directory), bench.Sleep(ctx, cloneRetryDelay)); err != nil {
			return err
		}
	}
	err := w.runForEachWatcher(ctx, w.getConcurrency(), func(current *watcher, ctx context.Context) error {
		return current.checkSavedCommits(ctx, client)
	})
	if err == nil {
		_, err = client.Run(ctx, "verify")
	}
	return err
}

// checkSavedCommits requires that the clone of client has every commit of w that was reported as saved, with its values.
func (w *watcher) checkSavedCommits(ctx context.Context, client *bench.Client) error {
	saved, revision := bench.NewLab(w.Client, w.Name, w.Branch), "origin/"+w.Branch
	saved.Commits = w.Commits[:w.savedCount]
	for index := range w.savedCount {
		saved.RecordValues(w.getBatch(index))
	}
	if w.savedCount < len(w.Commits) {
		revision = w.Commits[w.savedCount-1]
	}
	if err := bench.CheckCommits(ctx, client, []*bench.Lab{saved}); err != nil {
		return err
	}
	if err := bench.CheckValuesAt(ctx, client, revision, []*bench.Lab{saved}, w.workload.prefix); err != nil {
		return fmt.Errorf("%s: %w", w.Name, err)
	}
	return nil
}
