package bench

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"
)

// Exit codes of bkv. ExitKilled stands for a process that a signal ended or that did not start.
const (
	ExitKilled      = -1
	ExitOK          = 0
	ExitRefused     = 3
	ExitConflict    = 4
	ExitPartial     = 5
	ExitUnreachable = 6
	ExitNotFound    = 7
	ExitCorrupt     = 8
)

// Report is the union of the fields that bkv prints with --json.
type Report struct {
	Status       string   `json:"status"`
	Name         string   `json:"name"`
	Commit       string   `json:"commit"`
	Parents      []string `json:"parents"`
	Message      string   `json:"message"`
	Key          string   `json:"key"`
	Error        string   `json:"error"`
	KeyCount     int64    `json:"key_count"`
	ObjectCount  int64    `json:"object_count"`
	DataBytes    int64    `json:"data_bytes"`
	IndexBytes   int64    `json:"index_bytes"`
	RequestCount int64    `json:"request_count"`
	RetryCount   int64    `json:"retry_count"`
}

// Result describes a finished process.
type Result struct {
	Args           []string
	ExitCode       int
	Stdout, Stderr []byte
	Start, End     time.Time
	CPUTime        time.Duration
}

// GetDuration returns the time from process start to exit.
func (r Result) GetDuration() time.Duration { return r.End.Sub(r.Start) }

// Err returns nil for exit code 0, and otherwise an error with the command and its diagnostics.
func (r Result) Err() error {
	if r.ExitCode == ExitOK {
		return nil
	}
	return fmt.Errorf("%s: exit code %d: %.1000s %.1000s", strings.Join(r.Args, " "), r.ExitCode, bytes.TrimSpace(r.Stderr), bytes.TrimSpace(r.Stdout))
}

// DecodeJSONLines decodes each JSON value of data as a T.
func DecodeJSONLines[T any](data []byte) ([]T, error) {
	var values []T
	for decoder := json.NewDecoder(bytes.NewReader(data)); ; {
		var value T
		if err := decoder.Decode(&value); errors.Is(err, io.EOF) {
			return values, nil
		} else if err != nil {
			return values, fmt.Errorf("decode JSON value %d: %w", len(values), err)
		}
		values = append(values, value)
	}
}

// Process is a running command.
type Process struct {
	command        *exec.Cmd
	stdout, stderr bytes.Buffer
	done           chan struct{}
	result         Result
}

// StartProcess starts command and captures the output streams that it does not redirect. A failure
// to start is reported by Wait, as ExitKilled.
func StartProcess(command *exec.Cmd) *Process {
	p := &Process{command: command, done: make(chan struct{})}
	if command.Stdout == nil {
		command.Stdout = &p.stdout
	}
	if command.Stderr == nil {
		command.Stderr = &p.stderr
	}
	command.WaitDelay = cmp.Or(command.WaitDelay, time.Minute)
	p.result = Result{Args: command.Args, ExitCode: ExitKilled, Start: time.Now()}
	if err := command.Start(); err != nil {
		p.result.End, p.result.Stderr = time.Now(), []byte(err.Error())
		close(p.done)
		return p
	}
	go func() {
		defer close(p.done)
		err := command.Wait()
		p.result.End = time.Now()
		p.result.Stdout, p.result.Stderr = p.stdout.Bytes(), p.stderr.Bytes()
		if state := command.ProcessState; state != nil {
			p.result.ExitCode, p.result.CPUTime = state.ExitCode(), state.UserTime()+state.SystemTime()
		}
		if errors.Is(err, exec.ErrWaitDelay) { // The output may be truncated.
			p.result.ExitCode, p.result.Stderr = ExitKilled, []byte(err.Error())
		}
	}()
	return p
}

// GetID returns the process ID, or 0 if the process did not start.
func (p *Process) GetID() int {
	if p.command.Process == nil {
		return 0
	}
	return p.command.Process.Pid
}

// Done is closed once the process has exited.
func (p *Process) Done() <-chan struct{} { return p.done }

// HasExited reports whether Wait would return at once.
func (p *Process) HasExited() bool {
	select {
	case <-p.done:
		return true
	default:
		return false
	}
}

// Wait blocks until the process has exited. It may be called repeatedly.
func (p *Process) Wait() Result {
	<-p.done
	return p.result
}

// Kill sends SIGKILL. Like Pause and Resume, it returns an error if the process has exited.
func (p *Process) Kill() error { return p.sendSignal(os.Kill) }

// Stop kills the process, if it is running, and waits for its exit.
func (p *Process) Stop() {
	_ = p.Kill() // An error means that the process has already exited.
	p.Wait()
}

// Interrupt sends SIGINT.
func (p *Process) Interrupt() error { return p.sendSignal(os.Interrupt) }

// Pause sends SIGSTOP.
func (p *Process) Pause() error { return p.sendSignal(pauseSignal) }

// Resume sends SIGCONT.
func (p *Process) Resume() error { return p.sendSignal(resumeSignal) }

func (p *Process) sendSignal(signal os.Signal) error {
	if p.command.Process == nil {
		return os.ErrProcessDone
	}
	return p.command.Process.Signal(signal)
}

// NewCommand prepares any program with the run's variables. It is killed once ctx is done.
func (e *Environment) NewCommand(ctx context.Context, program string, args ...string) *exec.Cmd {
	command := exec.CommandContext(ctx, program, args...)
	command.Dir = e.Root
	// The checks of a workload read each server of a pair alone.
	command.Env = slices.Concat(os.Environ(), []string{"BKV_ALLOW_PARTIAL=1"}, e.Variables)
	return command
}

// RunBKV runs bkv outside any repository. An exit code other than 0 is an error.
func (e *Environment) RunBKV(ctx context.Context, args ...string) (Result, error) {
	result := StartProcess(e.NewCommand(ctx, e.BKVPath, args...)).Wait()
	return result, result.Err()
}

// Client is one repository directory, driven through the command line.
type Client struct {
	Directory string
	// BKVPath is the program that runs the commands. It starts as that of the environment.
	BKVPath     string
	environment *Environment
}

// NewClient names a repository inside the run's directory, without creating it.
func (e *Environment) NewClient(name string) *Client {
	return &Client{Directory: e.GetPath(filepath.FromSlash(name)), BKVPath: e.BKVPath, environment: e}
}

// Init creates an empty repository.
func (c *Client) Init(ctx context.Context) error {
	return StartProcess(c.environment.NewCommand(ctx, c.BKVPath, "init", c.Directory)).Wait().Err()
}

// NewCloneCommand prepares "bkv --json clone" of one server or of a pair.
func (c *Client) NewCloneCommand(ctx context.Context, urls []string, flags ...string) *exec.Cmd {
	args := append([]string{"--json", "clone", urls[0], c.Directory}, flags...)
	for _, url := range urls[1:] {
		args = append(args, "--mirror", url)
	}
	return c.environment.NewCommand(ctx, c.BKVPath, args...)
}

// Clone runs NewCloneCommand. An exit code other than 0 is an error.
func (c *Client) Clone(ctx context.Context, urls []string, flags ...string) (Result, error) {
	result := StartProcess(c.NewCloneCommand(ctx, urls, flags...)).Wait()
	return result, result.Err()
}

// NewCommand prepares "bkv -C DIRECTORY args". Set Stdin or Stdout on it to stream.
func (c *Client) NewCommand(ctx context.Context, args ...string) *exec.Cmd {
	return c.environment.NewCommand(ctx, c.BKVPath, append([]string{"-C", c.Directory}, args...)...)
}

// Run runs one command. An exit code other than 0 is an error.
func (c *Client) Run(ctx context.Context, args ...string) (Result, error) {
	result := StartProcess(c.NewCommand(ctx, args...)).Wait()
	return result, result.Err()
}

// List runs one command with --json, and decodes every line that it prints.
func (c *Client) List(ctx context.Context, args ...string) ([]Report, error) {
	result, err := c.Run(ctx, append([]string{"--json"}, args...)...)
	if err != nil {
		return nil, err
	}
	return DecodeJSONLines[Report](result.Stdout)
}

// ResolveRevision returns the full commit hash of revision.
func (c *Client) ResolveRevision(ctx context.Context, revision string) (string, error) {
	result, err := c.Run(ctx, "rev-parse", revision)
	return string(bytes.TrimSpace(result.Stdout)), err
}

// RunParallel calls run for each index below count, with at most concurrency calls at once. The
// first error cancels the others and is returned.
func RunParallel(ctx context.Context, count, concurrency int, run func(ctx context.Context, index int) error) error {
	group, groupContext := errgroup.WithContext(ctx)
	group.SetLimit(concurrency)
	for index := 0; index < count && groupContext.Err() == nil; index++ {
		group.Go(func() error { return run(groupContext, index) })
	}
	if err := group.Wait(); err != nil {
		return err
	}
	return ctx.Err()
}

// ReadResults decodes a file of JSON Lines, which must not be empty.
func ReadResults[T any](path string) ([]T, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	results, err := DecodeJSONLines[T](data)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	if len(results) == 0 {
		return nil, fmt.Errorf("%s has no results", path)
	}
	return results, nil
}

// CheckRunning returns an error that describes the first of processes that has exited.
func CheckRunning(processes ...*Process) error {
	for _, process := range processes {
		if process.HasExited() {
			result := process.Wait()
			return fmt.Errorf("%v exited early, with code %d: %.500s", result.Args, result.ExitCode, result.Stderr)
		}
	}
	return nil
}

// GetConcurrency returns the number of untimed commands that run at once. They mostly wait for the link.
func GetConcurrency() int { return max(16, 6*runtime.NumCPU()) }
