package recorder

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"os/exec"
	"slices"

	"github.com/cuvela/bkv/internal/bench"
	"github.com/cuvela/bkv/internal/history"
)

const meanValueSize = 6000

func (c *client) newJSONCommand(ctx context.Context, args ...string) *exec.Cmd {
	return c.NewCommand(ctx, append([]string{"--json"}, args...)...)
}

// newAdministrationCommand is newJSONCommand for repair and verify, which only the build under test may run.
func (c *client) newAdministrationCommand(ctx context.Context, args ...string) *exec.Cmd {
	return c.recorder.environment.NewCommand(ctx, c.recorder.environment.BKVPath, append([]string{"-C", c.Directory, "--json"}, args...)...)
}

// switchBranch changes the current branch. With a start revision, it creates the branch there.
func (c *client) switchBranch(ctx context.Context, branch string, start ...string) error {
	if branch == c.branch {
		return nil
	}
	c.branch = branch
	if len(start) > 0 {
		return c.runLocal(ctx, "switch", "-c", branch, start[0])
	}
	return c.runLocal(ctx, "switch", branch)
}

// runOnBranch records a command that sends or moves the current branch.
func (c *client) runOnBranch(ctx context.Context, operation *history.Operation, args ...string) (*history.Operation, error) {
	return operation, c.runCommandOnBranch(ctx, operation, c.newJSONCommand(ctx, args...))
}

func (c *client) runCommandOnBranch(ctx context.Context, operation *history.Operation, command *exec.Cmd) (err error) {
	operation.Branch = c.branch
	if operation.Before, err = c.resolveRevision(ctx, c.branch); err != nil {
		return err
	}
	if operation.Kind == history.KindPush || operation.Kind == history.KindSync {
		operation.Sent = append(operation.Sent, history.Head{Branch: c.branch, Commit: operation.Before})
	}
	c.execute(operation, command)
	if operation.After, err = c.resolveRevision(ctx, c.branch); err == nil {
		c.recorder.writer.Write(operation)
	}
	return err
}

// commitKeys commits a new, unique value for each of keys. Three in four have rows that depend only on their key,
// so that many are sent as deltas.
func (c *client) commitKeys(ctx context.Context, keys ...string) error {
	var records []bench.Record
	for _, key := range keys {
		random := c.random
		if c.random.IntN(4) > 0 {
			random = bench.NewRandom(c.recorder.Seed, key)
		}
		size := bench.GenerateSize(random, meanValueSize)
		if random.IntN(100) == 0 {
			size *= 100
		}
		records = append(records, bench.Record{Key: key, Value: c.recorder.generateName() + "\n" + string(c.recorder.corpus.GenerateValue(random, size))})
	}
	// A deletion always accompanies a new value, so that no commit is empty.
	if len(records) > 2 && records[0].Key != records[len(records)-1].Key {
		records[0] = bench.Record{Key: records[0].Key, Delete: true}
	}
	if c.branch == c.getOwnBranch() {
		records = append(records, c.drawMove()...)
	}
	edits := map[string]string{}
	for _, record := range records {
		if addDigests(edits, record); record.Delete {
			edits[record.Key] = ""
		}
	}
	return c.commitRecords(ctx, records, edits)
}

// commitRecords commits records, whose effect edits describes.
func (c *client) commitRecords(ctx context.Context, records []bench.Record, edits map[string]string) error {
	operation := &history.Operation{Kind: history.KindCommit, Message: c.recorder.generateName(), Edits: edits}
	var input bytes.Buffer
	if err := bench.WriteRecords(&input, slices.Values(append(records, bench.Record{Commit: operation.Message}))); err != nil {
		return err
	}
	command := c.newJSONCommand(ctx, "import", "-")
	command.Stdin = &input
	if err := c.runCommandOnBranch(ctx, operation, command); err != nil || operation.ExitCode == bench.ExitOK {
		return err
	}
	return c.runLocal(ctx, "reset")
}

// export records the digest of a commit's content. flags select it, if it is not the current one.
func (c *client) export(ctx context.Context, commit string, flags ...string) error {
	operation := &history.Operation{Kind: history.KindExport, Revision: commit}
	defer c.recorder.writer.Write(operation)
	result := c.execute(operation, c.NewCommand(ctx, append([]string{"export", "-"}, flags...)...))
	if result.ExitCode != bench.ExitOK {
		return nil
	}
	records, err := bench.DecodeJSONLines[bench.EncodedRecord](result.Stdout)
	content := map[string]string{}
	for _, record := range records {
		record.Value += string(record.Bytes)
		addDigests(content, record.Record)
	}
	operation.Digest = history.DigestContent(content)
	return err
}

// hasReadHeads reports whether a read did its work, on all of its servers or on one.
func hasReadHeads(result bench.Result) bool {
	return result.ExitCode == bench.ExitOK || result.ExitCode == bench.ExitPartial
}

func (c *client) listRemote(ctx context.Context, servers []int, listsTags bool) (*history.Operation, error) {
	operation := &history.Operation{Kind: history.KindList, Servers: servers, ListsTags: listsTags}
	defer c.recorder.writer.Write(operation)
	command := c.newJSONCommand(ctx, "ls-remote", "origin")
	if len(servers) == 1 {
		command = c.recorder.environment.NewCommand(ctx, c.BKVPath, "--json", "ls-remote", c.urls[servers[0]])
	}
	var prefix string
	if listsTags {
		prefix, command.Args = history.TagPrefix, append(command.Args, "--tags")
	}
	result := c.execute(operation, command)
	if !hasReadHeads(result) {
		return operation, nil
	}
	refs, err := bench.DecodeJSONLines[bench.Report](result.Stdout)
	for _, ref := range refs {
		if ref.Error != "" {
			continue // A partial listing ends with its error.
		}
		operation.Received = append(operation.Received, history.Head{Branch: prefix + ref.Name, Commit: ref.Commit})
	}
	return operation, err
}

// receive records a fetch or clone, with the heads of branches that it left under remote.
func (c *client) receive(ctx context.Context, operation *history.Operation, command *exec.Cmd, remote string, branches []string) error {
	result := c.execute(operation, command)
	// A partial fetch of an absent branch leaves the remote branch of an earlier fetch.
	if hasReadHeads(result) && !bytes.Contains(result.Stdout, []byte("has no branch")) {
		for _, branch := range branches {
			commit, err := c.resolveRevision(ctx, remote+"/"+branch)
			if err != nil {
				return err
			}
			if commit != "" {
				operation.Received = append(operation.Received, history.Head{Branch: branch, Commit: commit})
			}
		}
	}
	c.recorder.writer.Write(operation)
	return nil
}

func (c *client) fetch(ctx context.Context, servers []int, branch string) (*history.Operation, error) {
	operation := &history.Operation{Kind: history.KindFetch, Servers: servers, Branches: []string{branch}}
	remote := c.getRemote(servers)
	return operation, c.receive(ctx, operation, c.newJSONCommand(ctx, "fetch", remote, branch), remote, operation.Branches)
}

// clone records a clone of the shared branch, or of the whole remote if allBranches lists its branches.
func (c *client) clone(ctx context.Context, servers []int, allBranches []string) (*history.Operation, error) {
	operation := &history.Operation{Kind: history.KindClone, Servers: servers}
	var flags []string
	if allBranches == nil {
		operation.Branches, flags = []string{sharedBranch}, []string{"--branch", sharedBranch}
	}
	if c.isLazy {
		flags = append(flags, "--lazy")
	}
	command := c.NewCloneCommand(ctx, c.getURLs(servers), flags...)
	return operation, c.receive(ctx, operation, command, "origin", slices.Concat(operation.Branches, allBranches))
}

// verify records the verification of one server, or of the repository if servers is empty.
func (c *client) verify(ctx context.Context, servers []int) {
	operation := &history.Operation{Kind: history.KindVerify, Servers: servers}
	result := c.execute(operation, c.newAdministrationCommand(ctx, append([]string{"verify"}, c.getURLs(servers)...)...))
	var report struct{ Problems []json.RawMessage }
	if err := json.Unmarshal(result.Stdout, &report); err != nil {
		operation.Problems = []string{fmt.Sprint("invalid output: ", err)}
	}
	for _, problem := range report.Problems[:min(len(report.Problems), 5)] {
		operation.Problems = append(operation.Problems, string(problem))
	}
	c.recorder.writer.Write(operation)
}
