package recorder

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/cuvela/bkv/internal/history"
)

// runFeatureAction runs the command of a random one of Features, if that has one.
func (c *client) runFeatureAction(ctx context.Context) error {
	switch c.recorder.Features[c.random.IntN(len(c.recorder.Features))] {
	case featureDates:
		return c.resolveDates(ctx, 3)
	case featurePatterns:
		return c.fetchPattern(ctx)
	case featureCollection:
		c.collectGarbage(ctx, c.random.IntN(2) == 0)
	}
	return nil
}

// evictsValues reports whether the client limits its size. It has no remote of one server, on which nothing would count as saved.
func (c *client) evictsValues() bool {
	return c.isLazy && c.recorder.hasFeature(featureCollection) || slices.Contains(c.recorder.services, c)
}

func (c *client) collectGarbage(ctx context.Context, isRemote bool) {
	args := []string{"gc"}
	if isRemote {
		args = []string{"remote", "gc", "origin", "--older-than", "1s"}
	} else if c.evictsValues() {
		args = append(args, "--max-size", "1")
	}
	var report struct {
		FreedBytes   int64 `json:"freed_bytes"`
		EvictedCount int64 `json:"evicted_count"`
	}
	_ = json.Unmarshal(c.runOnRemote(ctx, history.KindCollect, args...).Stdout, &report) // A killed command has no report.
	if c.recorder.evictedCount.Add(report.EvictedCount); isRemote {
		c.recorder.freedRemoteBytes.Add(report.FreedBytes)
	}
}

// resolveDates fetches a random branch, and records its head at dateCount random times of the run.
func (c *client) resolveDates(ctx context.Context, dateCount int) error {
	branch := c.chooseBranch()
	fetch, err := c.fetch(ctx, c.recorder.allServers, branch)
	for index := 0; index < dateCount && len(fetch.Received) > 0; index++ {
		c.resolveDate(ctx, branch, c.recorder.startTime.Add(time.Duration(c.random.Int64N(int64(time.Since(c.recorder.startTime))))))
	}
	return err
}

func (c *client) resolveDate(ctx context.Context, branch string, date time.Time) {
	operation := &history.Operation{Kind: history.KindDate, Servers: c.recorder.allServers, Branches: []string{branch}, Date: date, ExpectedExitCode: anyExitCode}
	defer c.recorder.writer.Write(operation)
	result := c.execute(operation, c.NewCommand(ctx, "rev-parse", fmt.Sprintf("origin/%s@{%s}", branch, date.Format(time.RFC3339Nano))))
	if commit := bytes.TrimSpace(result.Stdout); hasReadHeads(result) && len(commit) > 0 {
		operation.Received = []history.Head{{Branch: branch, Commit: string(commit)}}
	} else if bytes.Contains(result.Stderr, []byte("which is not here")) {
		operation.Date = time.Time{} // Exit code 7 concerns the commit, and not the branch.
	}
}

// fetchPattern fetches the clients' own branches, by a pattern or as part of all branches.
func (c *client) fetchPattern(ctx context.Context) error {
	operation := &history.Operation{Kind: history.KindFetch, Servers: c.recorder.allServers}
	for _, other := range c.recorder.clients {
		operation.Branches = append(operation.Branches, other.getOwnBranch())
	}
	pattern := []string{"lab/*", "*"}[c.random.IntN(2)]
	return c.receive(ctx, operation, c.newJSONCommand(ctx, "fetch", "origin", pattern), "origin", operation.Branches)
}

func (r *recorder) getCopyPath() string { return r.environment.GetPath("copy") }

// copyUnderLoad repeats "bkv remote copy" until deadline, once the remote has the current format.
func (r *recorder) copyUnderLoad(ctx context.Context, deadline time.Time) error {
	if r.copier == nil {
		r.copier = r.newClient(r.environment.Root, r.Name+"-copier")
		r.copier.BKVPath = r.environment.BKVPath
		if err := errors.Join(r.copier.initWithRemote(ctx), r.copier.runLocal(ctx, "remote", "init", r.getCopyPath())); err != nil {
			return err
		}
	}
	r.copier.receivesSignals = true
	defer func() { r.copier.receivesSignals = false }()
	for r.copier.sleepRandomly(ctx, r.LockTimeout/2) == nil && time.Now().Before(deadline) {
		if r.Upgrade && !r.isUpgraded.Load() {
			continue
		}
		if _, err := r.copier.copyRemote(ctx); err != nil {
			return err
		}
	}
	return nil
}

func (c *client) copyRemote(ctx context.Context) ([]history.Head, error) {
	operation := &history.Operation{Kind: history.KindCopy, Servers: c.recorder.allServers, ExpectedExitCode: anyExitCode}
	defer c.recorder.writer.Write(operation)
	c.execute(operation, c.newJSONCommand(ctx, "remote", "copy", "origin", c.recorder.getCopyPath()))
	refs, err := c.List(ctx, "ls-remote", c.recorder.getCopyPath())
	for _, ref := range refs {
		operation.Received = append(operation.Received, history.Head{Branch: ref.Name, Commit: ref.Commit})
	}
	return operation.Received, err
}

// auditCopy updates the copy, verifies it, and exports each of its heads from a clone.
func (c *client) auditCopy(ctx context.Context) error {
	heads, err := c.copyRemote(ctx)
	reader := c.recorder.newClient(c.recorder.environment.Root, c.recorder.generateName())
	_, cloneErr := reader.Clone(ctx, []string{c.recorder.getCopyPath()})
	if err := errors.Join(err, cloneErr, c.runLocal(ctx, "verify", c.recorder.getCopyPath())); err != nil {
		return err
	}
	for _, head := range heads {
		_, resolveErr := reader.resolveRevision(ctx, head.Commit)
		err = errors.Join(err, resolveErr, reader.export(ctx, head.Commit, "--at", head.Commit))
	}
	return err
}
