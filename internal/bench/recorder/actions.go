package recorder

import (
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/cuvela/bkv/internal/bench"
	"github.com/cuvela/bkv/internal/history"
)

// runRandomAction runs a few commands. It returns an error only if the client cannot continue.
func (c *client) runRandomAction(ctx context.Context) error {
	if len(c.recorder.Features) > 0 && c.recorder.getOldRelease(c.BKVPath) == "" && c.random.IntN(3) == 0 {
		return c.runFeatureAction(ctx)
	}
	switch choice := c.random.IntN(100); {
	case choice < 25:
		return c.commitAndPush(ctx, c.getOwnBranch())
	case choice < 40:
		return c.commitAndPush(ctx, sharedBranch)
	case choice < 49:
		return c.commitAndSync(ctx)
	case choice < 57:
		return c.commitRowAndSync(ctx)
	case choice < 62:
		return errors.Join(c.switchBranch(ctx, sharedBranch), c.pull(ctx))
	case choice < 72:
		return c.fetchAndExport(ctx)
	case choice < 84:
		_, err := c.listRemote(ctx, c.chooseServers(0.8), c.random.IntN(4) == 0)
		return err
	case choice < 87:
		return c.tagAndPush(ctx)
	case choice < 91:
		return c.cloneAndExport(ctx)
	case choice < 97:
		return c.repeatMerge(ctx)
	default:
		return c.syncConflict(ctx)
	}
}

// chooseServers returns one random server with the given probability, and otherwise all of them.
func (c *client) chooseServers(singleProbability float64) []int {
	if c.random.Float64() < singleProbability && !c.evictsValues() {
		return []int{c.random.IntN(len(c.urls))}
	}
	return c.recorder.allServers
}

// commitOn commits to a few of the keys that only this client writes on branch. Low indexes are
// far busier than the rest.
func (c *client) commitOn(ctx context.Context, branch string) error {
	if err := c.switchBranch(ctx, branch); err != nil {
		return err
	}
	keys := make([]string, 1+c.random.IntN(4))
	for index := range keys {
		keys[index] = fmt.Sprintf("%s/%s/%d", branch, c.name, int(c.random.ExpFloat64()*3))
	}
	return c.commitKeys(ctx, keys...)
}

// commitAndPush sometimes pushes to one server only, which splits a contended branch, and sometimes
// adds a new branch to the push, which must share its outcome.
func (c *client) commitAndPush(ctx context.Context, branch string) error {
	if err := c.commitOn(ctx, branch); err != nil {
		return err
	}
	if branch == sharedBranch && c.random.IntN(4) > 0 {
		if err := c.pull(ctx); err != nil {
			return err
		}
	}
	push := &history.Operation{Kind: history.KindPush, Servers: c.chooseServers(0.15)}
	args := []string{"push", c.getRemote(push.Servers), branch}
	if c.random.IntN(12) == 0 {
		name := "atomic/" + c.recorder.generateName()
		commit, err := c.resolveRevision(ctx, branch)
		if err := errors.Join(err, c.runLocal(ctx, "branch", name)); err != nil {
			return err
		}
		push.Sent, args = []history.Head{{Branch: name, Commit: commit}}, append(args, name)
	}
	_, err := c.runOnBranch(ctx, push, args...)
	return err
}

func (c *client) pull(ctx context.Context) error {
	_, err := c.runOnBranch(ctx, &history.Operation{Kind: history.KindPull, Servers: c.recorder.allServers}, "pull", "origin", c.branch)
	return err
}

func (c *client) sync(ctx context.Context) error {
	operation, err := c.runOnBranch(ctx, &history.Operation{Kind: history.KindSync, Servers: c.recorder.allServers}, "sync", "origin")
	if err != nil || operation.ExitCode != bench.ExitConflict {
		return err
	}
	// Without --at, the export includes anything that the conflicted merge staged.
	return c.export(ctx, operation.After)
}

// syncBranches syncs the client's own branch and the shared one.
func (c *client) syncBranches(ctx context.Context, expectedExitCode *int) error {
	for _, branch := range []string{c.getOwnBranch(), sharedBranch} {
		if err := c.switchBranch(ctx, branch); err != nil {
			return err
		}
		operation := &history.Operation{
			Kind: history.KindSync, Servers: c.recorder.allServers, ExpectedExitCode: expectedExitCode,
		}
		if _, err := c.runOnBranch(ctx, operation, "sync", "origin"); err != nil {
			return err
		}
	}
	return nil
}

func (c *client) commitAndSync(ctx context.Context) error {
	if err := c.commitOn(ctx, sharedBranch); err != nil {
		return err
	}
	return c.sync(ctx)
}

// chooseBranch returns the shared branch, or that of a random client.
func (c *client) chooseBranch() string {
	if c.random.IntN(2) == 0 {
		return c.recorder.clients[c.random.IntN(len(c.recorder.clients))].getOwnBranch()
	}
	return sharedBranch
}

func (c *client) fetchAndExport(ctx context.Context) error {
	branch := c.chooseBranch()
	fetch, err := c.fetch(ctx, c.chooseServers(0.5), branch)
	if err != nil || len(fetch.Received) == 0 {
		return err
	}
	return c.export(ctx, fetch.Received[0].Commit, "--at", fetch.Received[0].Commit)
}

// newVisitor returns a client whose repository does not exist yet, and which the caller deletes.
func (c *client) newVisitor() *client {
	visitor := c.recorder.newClient(c.recorder.environment.Root, c.recorder.generateName())
	visitor.receivesSignals, visitor.durations = true, c.durations
	visitor.BKVPath, visitor.urls = c.BKVPath, c.urls
	return visitor
}

// tagAndPush gives the shared branch's head the same tag as every other client that runs it in the same
// interval. A clone whose tag was refused can push no other tag, so each attempt has its own.
func (c *client) tagAndPush(ctx context.Context) error {
	visitor := c.newVisitor()
	defer os.RemoveAll(visitor.Directory)
	clone, err := visitor.clone(ctx, c.recorder.allServers, nil)
	if err != nil || len(clone.Received) == 0 {
		return err
	}
	name := fmt.Sprint("v", time.Now().Unix()/5)
	if err := visitor.runLocal(ctx, "tag", name); err != nil {
		return err
	}
	sent := []history.Head{{Branch: history.TagPrefix + name, Commit: clone.Received[0].Commit}}
	_, err = visitor.runOnBranch(ctx, &history.Operation{Kind: history.KindPush, Servers: c.recorder.allServers, Sent: sent}, "push", "origin", "--tags")
	return err
}

// cloneAndExport reads the shared branch as a client with no memory of the servers.
func (c *client) cloneAndExport(ctx context.Context) error {
	visitor := c.newVisitor()
	visitor.isLazy = c.random.IntN(3) == 0
	defer os.RemoveAll(visitor.Directory)
	clone, err := visitor.clone(ctx, c.chooseServers(0.6), nil)
	if err != nil && visitor.isLazy && len(clone.Servers) < len(c.urls) && c.recorder.DiskLoss {
		return nil // Its only server has lost a head that was never saved. The failures are on record.
	}
	if err != nil || len(clone.Received) == 0 {
		return err
	}
	if !visitor.isLazy {
		visitor.verify(ctx, nil)
	}
	return visitor.export(ctx, clone.Received[0].Commit, "--at", clone.Received[0].Commit)
}

// repeatMerge merges the parents of a recent merge commit again, in random order.
func (c *client) repeatMerge(ctx context.Context) error {
	c.recorder.mutex.Lock()
	merges := c.recorder.merges[max(0, len(c.recorder.merges)-200):]
	c.recorder.mutex.Unlock()
	if len(merges) == 0 {
		return nil
	}
	merge := merges[c.random.IntN(len(merges))]
	if _, err := c.ResolveRevision(ctx, merge.Hash); err != nil {
		return nil // This repository has not fetched that commit.
	}
	first := c.random.IntN(2)
	if err := c.switchBranch(ctx, "repeat/"+c.recorder.generateName(), merge.Parents[first]); err != nil {
		return err
	}
	other := merge.Parents[1-first]
	operation, err := c.runOnBranch(ctx, &history.Operation{Kind: history.KindMerge, Revision: other}, "merge", other)
	if err != nil {
		return err
	}
	return c.export(ctx, operation.After)
}

// syncConflict writes the same key as every other client that runs it in the same interval. Only
// one of them can be saved.
func (c *client) syncConflict(ctx context.Context) error {
	branch := fmt.Sprint("conflict/", time.Now().Unix()/10)
	if commit, err := c.resolveRevision(ctx, branch); err != nil || commit != "" {
		return err
	}
	if err := c.switchBranch(ctx, branch, c.getOwnBranch()); err != nil {
		return err
	}
	if err := c.commitKeys(ctx, branch); err != nil {
		return err
	}
	if err := c.sync(ctx); err != nil {
		return err
	}
	return c.pull(ctx)
}
