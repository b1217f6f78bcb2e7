// Package bench is the framework of bkv-bench: a temporary directory, real bkv and bkv-fileserver
// processes, generated data and statistics. Workloads drive the product through its command line,
// so they can measure any build of it.
package bench

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/cuvela/bkv/internal/sshtest"
)

// Options are the settings that all workloads share. The zero value is valid.
type Options struct {
	// BKVPath and FileServerPath default to the programs beside the running executable.
	BKVPath        string
	FileServerPath string
	// Directory is the parent of the run's own directory. The default is os.TempDir.
	Directory string
	// Keep leaves the run's directory on disk.
	Keep bool
	// Output receives the report. The default is os.Stdout.
	Output io.Writer
}

// Environment owns the directory and the servers of one run. It is safe for concurrent use.
type Environment struct {
	Options
	// Root is the absolute path of the run's own directory.
	Root string
	// Variables holds NAME=VALUE settings that are added to the environment of every command.
	// Change it only while no command is starting.
	Variables []string

	mutex    sync.Mutex
	cleanups []func()
	// firstSSHD shares its client key and its known_hosts file with every later sshd.
	firstSSHD *sshtest.Server
}

// NewEnvironment locates the programs and creates the run's directory.
func NewEnvironment(options Options) (*Environment, error) {
	var err error
	if options.BKVPath, err = FindProgram("bkv", options.BKVPath); err != nil {
		return nil, err
	}
	if options.FileServerPath, err = FindProgram("bkv-fileserver", options.FileServerPath); err != nil {
		return nil, err
	}
	if options.Output == nil {
		options.Output = os.Stdout
	}
	if options.Directory != "" {
		if err := os.MkdirAll(options.Directory, 0o777); err != nil {
			return nil, err
		}
	}
	root, err := os.MkdirTemp(options.Directory, "bkv-bench-")
	if err != nil {
		return nil, err
	}
	root, err = filepath.Abs(root)
	return &Environment{Options: options, Root: root}, err
}

// FindProgram returns the absolute form of path, which defaults to name beside the running executable.
func FindProgram(name, path string) (string, error) {
	if path == "" {
		executable, err := os.Executable()
		if err != nil {
			return "", err
		}
		path = filepath.Join(filepath.Dir(executable), name)
	}
	path, err := exec.LookPath(path)
	if err != nil {
		return "", fmt.Errorf("find %s: %w; run \"make build\", or pass --%s", name, err, strings.TrimPrefix(name, "bkv-"))
	}
	return filepath.Abs(path)
}

// GetPath returns the absolute path of elements inside the run's directory.
func (e *Environment) GetPath(elements ...string) string {
	return filepath.Join(append([]string{e.Root}, elements...)...)
}

// GetVariable returns the value that commands of this run see for the environment variable name.
func (e *Environment) GetVariable(name string) string {
	for _, setting := range slices.Backward(e.Variables) {
		if value, found := strings.CutPrefix(setting, name+"="); found {
			return value
		}
	}
	return os.Getenv(name)
}

// Printf writes to the report.
func (e *Environment) Printf(format string, args ...any) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	fmt.Fprintf(e.Output, format, args...)
}

// AddCleanup registers a function for Close, which calls them in reverse order.
func (e *Environment) AddCleanup(cleanup func()) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.cleanups = append(e.cleanups, cleanup)
}

// Close waits for detached maintenance, stops the servers and deletes the run's directory.
func (e *Environment) Close() error {
	waitErr := e.WaitForMaintenance(context.Background())
	for _, cleanup := range slices.Backward(e.cleanups) {
		cleanup()
	}
	if e.Keep {
		e.Printf("data kept in %s\n", e.Root)
		return waitErr
	}
	// Without /proc, a detached process may still be creating files.
	return errors.Join(waitErr, WaitUntil(context.Background(), 30*time.Second, func() error { return os.RemoveAll(e.Root) }))
}

// WaitForMaintenance waits until no detached "bkv maintain" process of this run remains, so that
// none competes with the next timed phase. It returns at once on systems other than Linux.
func (e *Environment) WaitForMaintenance(ctx context.Context) error {
	if runtime.GOOS != "linux" {
		return nil
	}
	return WaitUntil(ctx, 2*time.Minute, func() error {
		processes, _ := filepath.Glob("/proc/[0-9]*")
		for _, process := range processes {
			commandLine, _ := os.ReadFile(process + "/cmdline")
			workingDirectory, _ := os.Readlink(process + "/cwd")
			if strings.Contains(string(commandLine), "\x00maintain\x00") && strings.Contains(string(commandLine)+workingDirectory, e.Root) {
				return fmt.Errorf("bkv maintain (process %s) is still running", filepath.Base(process))
			}
		}
		return nil
	})
}

// WaitUntil polls check until it returns nil, and returns its last error after timeout.
func WaitUntil(ctx context.Context, timeout time.Duration, check func() error) error {
	deadline := time.Now().Add(timeout)
	for {
		err := check()
		if err == nil || time.Now().After(deadline) {
			return err
		}
		if err := Sleep(ctx, 50*time.Millisecond); err != nil {
			return err
		}
	}
}

// Sleep waits for duration, or returns the error of ctx once it is done.
func Sleep(ctx context.Context, duration time.Duration) error {
	select {
	case <-ctx.Done():
		return ctx.Err()
	case <-time.After(duration):
		return nil
	}
}

// CreateServerRoots returns the absolute path of each of roots, which default to two new directories.
func (e *Environment) CreateServerRoots(roots []string) ([]string, error) {
	if len(roots) == 0 {
		roots = []string{e.GetPath("server-0"), e.GetPath("server-1")}
	}
	var absoluteRoots []string
	for _, root := range roots {
		absoluteRoot, err := CreateDirectory(root)
		if err != nil {
			return nil, err
		}
		absoluteRoots = append(absoluteRoots, absoluteRoot)
	}
	return absoluteRoots, nil
}

// CreateDirectory creates path if necessary, and returns its absolute form.
func CreateDirectory(path string) (string, error) {
	if err := os.MkdirAll(path, 0o777); err != nil {
		return "", err
	}
	return filepath.Abs(path)
}
