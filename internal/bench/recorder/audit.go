package recorder

import (
	"context"
	"errors"
	"os"
	"runtime"
	"slices"
	"strings"
	"time"

	"github.com/cuvela/bkv/internal/bench"
	"github.com/cuvela/bkv/internal/history"
)

// lockRemovalTimeout bounds the wait for the maintenance that a push starts.
const lockRemovalTimeout = 20 * time.Second

// runAudit expects that no other client is running. It makes one push to a new branch, which must
// roll back every abandoned push, and then reads everything from each server alone.
func (r *recorder) runAudit(ctx context.Context) error {
	auditor, err := r.initClient(ctx, "audit/"+r.generateName())
	if err := errors.Join(err, r.environment.WaitForMaintenance(ctx)); err != nil {
		return err
	}
	// Modification times may be rounded down to whole seconds.
	if err := bench.Sleep(ctx, r.LockTimeout+1500*time.Millisecond); err != nil {
		return err
	}
	if _, err := auditor.runOnBranch(ctx, &history.Operation{Kind: history.KindPush, Servers: r.allServers}, "push", "origin"); err != nil {
		return err
	}
	if err := r.runMaintenance(ctx); err != nil { // Only maintenance rolls back.
		return err
	}
	return bench.RunParallel(ctx, len(r.urls), len(r.urls), func(ctx context.Context, server int) error {
		c := r.newClient(r.environment.Root, r.generateName())
		defer os.RemoveAll(c.Directory)
		if err := c.listLocks(ctx, server); err != nil {
			return err
		}
		return c.auditServer(ctx, server)
	})
}

// listLocks records the entries that remain in the server's locks directory.
func (c *client) listLocks(ctx context.Context, server int) error {
	connection, err := bench.OpenTransport(c.urls[server], c.recorder.environment.GetVariable)
	if err != nil {
		return err
	}
	defer connection.Close()
	operation := &history.Operation{Kind: history.KindLocks, Servers: []int{server}}
	c.begin(operation)
	err = bench.WaitUntil(ctx, lockRemovalTimeout, func() error { return findTornPack(ctx, connection) })
	if operation.End = time.Now(); err != nil {
		operation.Problems = []string{err.Error()}
	}
	c.recorder.writer.Write(operation)
	return nil
}

func (c *client) auditServer(ctx context.Context, server int) error {
	servers := []int{server}
	list, err := c.listRemote(ctx, servers, false)
	if err != nil {
		return err
	}
	branches := []string{}
	for _, head := range list.Received {
		branches = append(branches, head.Branch)
	}
	clone, err := c.clone(ctx, servers, branches)
	if err != nil || clone.ExitCode != bench.ExitOK {
		return err
	}
	c.verify(ctx, nil)
	c.verify(ctx, servers)
	tags, err := c.listRemote(ctx, servers, true)
	if err != nil {
		return err
	}
	heads := slices.Concat(clone.Received, tags.Received)
	return bench.RunParallel(ctx, len(heads), runtime.NumCPU(), func(ctx context.Context, index int) error {
		revision := heads[index].Commit
		if name, isTag := strings.CutPrefix(heads[index].Branch, history.TagPrefix); isTag {
			revision = name
		}
		return c.recorder.newClient(c.recorder.environment.Root, c.name).export(ctx, heads[index].Commit, "--at", revision)
	})
}
