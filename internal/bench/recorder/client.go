package recorder

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/cuvela/bkv/internal/bench"
	"github.com/cuvela/bkv/internal/history"
)

const (
	sharedBranch = "main"
	setupTimeout = 2 * time.Minute
)

// anyExitCode, as an operation's ExpectedExitCode, permits every documented outcome even without faults.
var anyExitCode = new(int)

// client is one repository. It runs one command at a time.
type client struct {
	*bench.Client
	recorder *recorder
	// urls are the servers' addresses at the client's site.
	urls            []string
	name, branch    string
	random          *rand.Rand
	isLazy          bool
	receivesSignals bool
	// durations holds the duration of the latest undisturbed command of each kind.
	durations map[history.Kind]time.Duration
	// movedKeys are the keys that drawMove has added and not deleted.
	movedKeys []string
}

func (r *recorder) newClient(directory, name string) *client {
	c := &client{Client: r.environment.NewClient(name), recorder: r, name: name, branch: sharedBranch, durations: map[history.Kind]time.Duration{}}
	c.Directory, c.random = filepath.Join(directory, name), bench.NewRandom(r.Seed, name)
	c.urls = r.urls
	if r.Upgrade && !r.isUpgraded.Load() {
		c.BKVPath = r.OldBKVPath
	}
	return c
}

// getOldRelease returns the Operation.OldRelease of a command that runs the program at programPath.
func (r *recorder) getOldRelease(programPath string) string {
	if programPath == r.OldBKVPath {
		return r.OldRelease
	}
	return ""
}

// initWithRemote creates an empty repository that knows all servers as "origin".
func (c *client) initWithRemote(ctx context.Context) error {
	return errors.Join(c.Init(ctx), c.runLocal(ctx, append([]string{"remote", "add", "origin"}, c.urls...)...))
}

func (c *client) getOwnBranch() string { return "lab/" + c.name }

// getRemote returns the name of the remote that consists of servers.
func (c *client) getRemote(servers []int) string {
	if len(servers) == len(c.urls) {
		return "origin"
	}
	return fmt.Sprint("server", servers[0])
}

func (c *client) getURLs(servers []int) (urls []string) {
	for _, server := range servers {
		urls = append(urls, c.urls[server])
	}
	return urls
}

func (c *client) isSetUp() bool {
	_, err := os.Stat(c.Directory + ".ready")
	return err == nil
}

// open clones the remote, or resumes the repository of a run that may have been killed.
func (c *client) open(ctx context.Context) error {
	if c.isSetUp() {
		c.verify(ctx, nil)
		return errors.Join(c.runLocal(ctx, "reset"), c.runLocal(ctx, "switch", sharedBranch))
	}
	err := bench.WaitUntil(ctx, setupTimeout, func() error {
		if err := os.RemoveAll(c.Directory); err != nil {
			return err
		}
		clone, err := c.clone(ctx, c.recorder.allServers, nil)
		if err == nil && len(clone.Received) == 0 {
			return fmt.Errorf("clone: exit code %d, no branch: %s", clone.ExitCode, clone.Diagnostics)
		}
		return err
	})
	if err != nil {
		return err
	}
	for server := range c.urls {
		if len(c.urls) > 1 && !c.evictsValues() {
			err = errors.Join(err, c.runLocal(ctx, "remote", "add", c.getRemote([]int{server}), c.urls[server]))
		}
	}
	if err := errors.Join(err, c.runLocal(ctx, "branch", c.getOwnBranch())); err != nil {
		return err
	}
	marker, err := os.Create(c.Directory + ".ready")
	if err != nil {
		return err
	}
	return errors.Join(marker.Sync(), marker.Close())
}

// begin records the start of operation.
func (c *client) begin(operation *history.Operation) {
	operation.ID, operation.Client, operation.Lazy, operation.Start = c.recorder.generateName(), c.name, c.isLazy, time.Now()
	if operation.ExpectedExitCode == anyExitCode {
		operation.ExpectedExitCode = nil
	} else if operation.ExpectedExitCode == nil && !c.recorder.hasFaults {
		operation.ExpectedExitCode = new(bench.ExitOK)
	}
	c.recorder.writer.Write(operation)
}

// execute records the start of operation, and runs command, possibly with a signal. The caller
// completes operation and writes it again.
func (c *client) execute(operation *history.Operation, command *exec.Cmd) bench.Result {
	// Most commands under load have the default. The other phases read one server alone, and expect exit code 0.
	operation.AllowsPartial = len(operation.Servers) == 1
	if c.receivesSignals {
		operation.AllowsPartial = c.random.IntN(5) == 0
		command.Env = append(command.Env, "BKV_RETRY_TIMEOUT="+c.recorder.RetryTimeout.String())
	}
	command.Env = append(command.Env, fmt.Sprint("BKV_ALLOW_PARTIAL=", operation.AllowsPartial))
	operation.OldRelease = c.recorder.getOldRelease(command.Args[0])
	operation.MovesRefsSeparately = len(operation.Sent) > 1
	c.begin(operation)
	process := bench.StartProcess(command)
	if c.receivesSignals && len(operation.Servers) > 0 {
		operation.Fault = c.injectSignal(process, c.durations[operation.Kind])
	}
	result := process.Wait()
	if operation.Fault == "" && result.ExitCode == bench.ExitOK {
		c.durations[operation.Kind] = min(result.GetDuration(), time.Second)
	}
	var report struct {
		Status, Error string
		Conflicts     []struct{ Key string }
		Refs          []history.RefStatus
	}
	_ = json.Unmarshal(result.Stdout, &report) // Listings and killed commands have no single report.
	operation.End, operation.ExitCode, operation.Status = result.End, result.ExitCode, report.Status
	operation.RefStatuses = report.Refs
	for _, conflict := range report.Conflicts {
		operation.ConflictKeys = append(operation.ConflictKeys, conflict.Key)
	}
	operation.Diagnostics = strings.TrimSpace(fmt.Sprintf("%.600s %.600s", report.Error, result.Stderr))
	if bytes.Contains(result.Stderr, []byte("panic: ")) {
		operation.Diagnostics = fmt.Sprintf("%.4000s", result.Stderr)
	}
	c.classifyServers(operation, string(result.Stderr))
	return result
}

// classifyServers sets SkippedServers and StaleServers of operation from the command's stderr. A stale server
// is skipped only if the read says so: otherwise the command has compared it with the other server.
func (c *client) classifyServers(operation *history.Operation, stderr string) {
	for _, server := range operation.Servers {
		warning := c.urls[server] + ": not used: "
		isStale := slices.ContainsFunc([]string{"the server has lost data", "it has been admitted", "its return to service has reached only"},
			func(reason string) bool { return strings.Contains(stderr, warning+reason) })
		if isStale {
			operation.StaleServers = append(operation.StaleServers, server)
		}
		peerURL := c.urls[(server+1)%len(c.urls)]
		if strings.Contains(stderr, warning) && !isStale || strings.Contains(stderr, "read from "+peerURL+" only") {
			operation.SkippedServers = append(operation.SkippedServers, server)
		}
	}
}

// injectSignal may kill or pause process at a random time within its typical duration.
func (c *client) injectSignal(process *bench.Process, typicalDuration time.Duration) (fault string) {
	choice := c.random.Float64()
	if choice >= c.recorder.KillRate+c.recorder.PauseRate {
		return ""
	}
	select {
	case <-process.Done():
		return ""
	case <-time.After(time.Duration(c.random.Float64() * float64(max(typicalDuration, 100*time.Millisecond)))):
	}
	if choice < c.recorder.KillRate && process.Kill() == nil {
		return history.FaultKilled
	}
	if choice >= c.recorder.KillRate && process.Pause() == nil {
		time.Sleep(time.Duration((1.5 + 1.5*c.random.Float64()) * float64(c.recorder.LockTimeout)))
		_ = process.Resume() // An error means that the process exited before the pause took effect.
		return history.FaultPaused
	}
	return ""
}

// runLocal runs a command that the workload depends on. A lazy clone repeats it while it cannot
// reach a server.
func (c *client) runLocal(ctx context.Context, args ...string) error {
	_, err := c.runRequired(ctx, history.KindLocal, args...)
	return err
}

// runRequired is runLocal with the output. It records only failures, which keeps the record short.
func (c *client) runRequired(ctx context.Context, kind history.Kind, args ...string) (bench.Result, error) {
	for deadline := time.Now().Add(setupTimeout); ; {
		result, err := c.Run(ctx, args...)
		if err == nil || ctx.Err() != nil || result.ExitCode == bench.ExitNotFound && args[0] == "rev-parse" {
			return result, ctx.Err()
		}
		c.recorder.writer.Write(&history.Operation{
			ID: c.recorder.generateName(), Client: c.name, Kind: kind, OldRelease: c.recorder.getOldRelease(c.BKVPath),
			Lazy:  c.isLazy || c.evictsValues() && result.ExitCode == bench.ExitUnreachable,
			Start: result.Start, End: result.End, ExitCode: result.ExitCode, Diagnostics: err.Error(),
		})
		// A collection makes a full clone download, as a lazy one does.
		isTransient := (c.isLazy || c.evictsValues()) && result.ExitCode == bench.ExitUnreachable || c.isLazy && result.ExitCode == bench.ExitCorrupt
		if c.isLazy && c.recorder.Upgrade && bytes.Contains(result.Stderr, []byte("upgrade bkv")) {
			if isTransient = true; c.recorder.isUpgraded.Load() {
				c.BKVPath = c.recorder.environment.BKVPath
			}
		}
		if !isTransient || time.Now().After(deadline) {
			return result, err
		}
		if err := bench.Sleep(ctx, 200*time.Millisecond); err != nil {
			return result, err
		}
	}
}

// resolveRevision returns the commit of revision, or "" if there is none, and records its ancestry.
func (c *client) resolveRevision(ctx context.Context, revision string) (string, error) {
	result, err := c.runRequired(ctx, history.KindLocal, "rev-parse", revision)
	if err != nil || result.ExitCode == bench.ExitNotFound {
		return "", err
	}
	commit := string(bytes.TrimSpace(result.Stdout))
	c.recorder.mutex.Lock()
	isKnown := c.recorder.knownCommits[commit]
	c.recorder.mutex.Unlock()
	if isKnown {
		return commit, nil
	}
	if result, err = c.runRequired(ctx, history.KindLog, "--json", "log", commit); err != nil {
		return "", err
	}
	commits, err := bench.DecodeJSONLines[history.Commit](result.Stdout)
	c.recorder.addCommits(&history.Operation{ID: c.recorder.generateName(), Client: c.name, Kind: history.KindLog, Start: result.Start, End: result.End}, commits)
	return commit, err
}

// addCommits records log with those of commits that are new.
func (r *recorder) addCommits(log *history.Operation, commits []history.Commit) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, commit := range commits {
		if !r.knownCommits[commit.Hash] {
			r.knownCommits[commit.Hash] = true
			log.Commits = append(log.Commits, commit)
			if len(commit.Parents) == 2 {
				r.merges = append(r.merges, commit)
			}
		}
	}
	r.writer.Write(log)
}
