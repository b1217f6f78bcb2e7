package recorder

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/cuvela/bkv/internal/bench"
	"github.com/cuvela/bkv/internal/history"
)

const (
	serviceCount  = 2
	serviceConfig = `max-size = "1M"
import = [{directory = "instrument", prefix = "service/%s/", min-age = "0s"}]
export = [{directory = "exported", branch = "main"}]
`
	statusInterval = 200 * time.Millisecond
)

var watchArgs = []string{"sync", "--watch", "--interval", "1s"}

// serviceStatus is the output of "bkv status".
type serviceStatus struct {
	Commit  string
	Saved   bool
	Healthy bool `json:"watch_healthy"`
	Watch   []struct {
		Kind, Commit, Error string
		LastSuccessAt       time.Time `json:"last_success_at"`
	}
}

func (c *client) getServiceBranch() string {
	if c == c.recorder.services[0] {
		return sharedBranch
	}
	return c.getOwnBranch()
}

// runService writes files for a watcher that is killed and paused, until deadline.
func (c *client) runService(ctx context.Context, deadline time.Time) error {
	err := errors.Join(c.switchBranch(ctx, c.getServiceBranch()), c.sync(ctx), os.MkdirAll(filepath.Join(c.Directory, "instrument"), 0o777),
		os.WriteFile(filepath.Join(c.Directory, ".bkv", "watch.toml"), fmt.Appendf(nil, serviceConfig, c.name), 0o666))
	if err != nil {
		return err
	}
	watcher := c.startAgent(ctx, watchArgs...)
	var group errgroup.Group
	group.Go(func() error { return watcher.injectFaults(ctx, deadline) })
	for err == nil && time.Now().Before(deadline) {
		err = c.saveFile(ctx)
	}
	err = errors.Join(err, group.Wait(), watcher.checkRunning())
	watcher.process.Stop()
	return err
}

// waitForStatus polls "bkv status" until isDone accepts it, and returns the last one.
func (c *client) waitForStatus(ctx context.Context, timeout time.Duration, isDone func(serviceStatus) bool) (status serviceStatus, err error) {
	err = bench.WaitUntil(ctx, timeout, func() error {
		result, err := c.runRequired(ctx, history.KindLocal, "--json", "status")
		status = serviceStatus{}
		if err := errors.Join(err, json.Unmarshal(result.Stdout, &status)); err != nil || isDone(status) {
			return err
		}
		return errors.Join(fmt.Errorf("the watcher of %s has the status %s", c.name, result.Stdout), bench.Sleep(ctx, statusInterval))
	})
	return status, err
}

// saveFile replaces one file, and records the watcher's commit of it. The time until "status" says "saved" is recorded as a sync.
func (c *client) saveFile(ctx context.Context) error {
	name, temporaryPath := fmt.Sprint(c.random.IntN(4)), filepath.Join(c.Directory, "next")
	key := fmt.Sprintf("service/%s/%s", c.name, name)
	value := c.recorder.generateName() + "\n" + string(c.recorder.corpus.GenerateValue(c.random, 10*meanValueSize))
	sync := &history.Operation{Kind: history.KindSync, Servers: c.recorder.allServers, Branch: c.branch}
	c.begin(sync)
	var err error
	if sync.Before, err = c.resolveRevision(ctx, "HEAD"); err == nil {
		err = errors.Join(os.WriteFile(temporaryPath, []byte(value), 0o666), os.Rename(temporaryPath, filepath.Join(c.Directory, "instrument", name)))
	}
	if err == nil {
		_, err = c.waitForStatus(ctx, setupTimeout, func(status serviceStatus) bool {
			result, _ := c.Run(ctx, "get", key, "--at", status.Commit)
			return string(result.Stdout) == value
		})
	}
	if err != nil {
		return err
	}
	result, err := c.runRequired(ctx, history.KindLog, "--json", "log", "--key", key, "-n", "1")
	var commit history.Commit
	if err := errors.Join(err, json.Unmarshal(result.Stdout, &commit)); err != nil {
		return err
	}
	c.recorder.writer.Write(&history.Operation{
		ID: c.recorder.generateName(), Client: c.name, Kind: history.KindCommit, Start: sync.Start, End: time.Now(),
		Message: commit.Hash, Edits: map[string]string{key: history.DigestValue(value)},
	})
	status, err := c.waitForStatus(ctx, c.recorder.RetryTimeout, func(status serviceStatus) bool { return status.Saved })
	if sync.Sent, sync.End = []history.Head{{Branch: c.branch, Commit: commit.Hash}}, time.Now(); err != nil {
		sync.ExitCode = bench.ExitUnreachable
	}
	sync.After, err = c.resolveRevision(ctx, status.Commit)
	c.recorder.writer.Write(sync)
	return err
}

// auditService requires that the watcher becomes healthy without faults, and records its exported directory. It ends the watcher
// first, because each repetition of the export has a lock file there while it runs.
func (c *client) auditService(ctx context.Context) error {
	fetch, err := c.fetch(ctx, c.recorder.allServers, sharedBranch)
	if err := errors.Join(err, c.switchBranch(ctx, c.getServiceBranch())); err != nil || len(fetch.Received) == 0 {
		return err
	}
	export := &history.Operation{Kind: history.KindExport, Revision: fetch.Received[0].Commit}
	c.begin(export)
	defer c.recorder.endFault(export)
	watcher := c.startAgent(ctx, watchArgs...).process
	defer watcher.Stop()
	_, err = c.waitForStatus(ctx, setupTimeout, func(status serviceStatus) bool {
		return status.Saved && status.Healthy && status.Watch[1].Commit == export.Revision && status.Watch[1].LastSuccessAt.After(export.Start)
	})
	if err = errors.Join(err, watcher.Interrupt()); err == nil {
		select {
		case <-watcher.Done():
		case <-time.After(setupTimeout):
			err = fmt.Errorf("the watcher of %s has not exited %v after SIGINT", c.name, setupTimeout)
		}
	}
	directory, content := os.DirFS(filepath.Join(c.Directory, "exported")), map[string]string{}
	err = errors.Join(err, fs.WalkDir(directory, ".", func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		value, err := fs.ReadFile(directory, path)
		addDigests(content, bench.Record{Key: path, Value: string(value)})
		return err
	}))
	export.Digest = history.DigestContent(content)
	return err
}
