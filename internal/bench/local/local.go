// Package local measures the commands that contact no server: their time from process start to
// exit, and their peak memory. It checks every key and value that they return.
package local

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"iter"
	"math/rand/v2"
	"os"
	"os/exec"
	"strings"
	"time"

	"github.com/cuvela/bkv/internal/bench"
)

// Options sets the size of each part of the workload. A part of size 0 is skipped.
type Options struct {
	KeyCount       int
	ValueSize      int
	CommitCount    int
	RepeatCount    int
	TableCount     int
	LargeValueSize int64
	InputDirectory string
	Seed           uint64
}

type workload struct {
	Options
	environment *bench.Environment
}

// Run measures each part in a repository of its own, and prints one row for each command.
func Run(ctx context.Context, environment *bench.Environment, options Options) (err error) {
	if options.ValueSize < 1 || options.RepeatCount < 1 || min(options.KeyCount, options.CommitCount, options.TableCount) < 0 {
		return errors.New("--value-size and --repeats must be positive, and the counts must not be negative")
	}
	w := &workload{Options: options, environment: environment}
	w.Seed = cmp.Or(options.Seed, rand.Uint64())
	if w.InputDirectory, err = os.MkdirTemp(cmp.Or(options.InputDirectory, environment.Root), "input-"); err != nil {
		return err
	}
	defer os.RemoveAll(w.InputDirectory)
	environment.Printf("seed %d; memory is the peak of anonymous resident memory, which contains the heap\n", w.Seed)
	for _, part := range []struct {
		isEnabled bool
		run       func(context.Context, *bench.Client) error
	}{
		{w.KeyCount > 0, w.measureSmallValues},
		{w.TableCount > 0, w.measureTablesAsJSONLines},
		{w.TableCount > 0, w.measureTablesAsFiles},
		{w.LargeValueSize > 0, w.measureLargeValue},
	} {
		if !part.isEnabled {
			continue
		}
		client := environment.NewClient("repository")
		if err := client.Init(ctx); err != nil {
			return err
		}
		if err := errors.Join(part.run(ctx, client), os.RemoveAll(client.Directory)); err != nil {
			return err
		}
	}
	return nil
}

// measureCommands runs commands in turn, and prints their total time and their peak memory.
func (w *workload) measureCommands(label string, commands ...*exec.Cmd) (last bench.Result, err error) {
	var duration, cpuTime time.Duration
	var peakBytes int64
	for _, command := range commands {
		var commandPeakBytes int64
		last, commandPeakBytes = bench.RunWithPeakMemory(command)
		if peakBytes = max(peakBytes, commandPeakBytes); last.Err() != nil {
			return last, last.Err()
		}
		duration, cpuTime = duration+last.GetDuration(), cpuTime+last.CPUTime
	}
	w.environment.Printf("  %-34s %8.3f s  cpu %7.2f s  memory %4d MiB\n", label, duration.Seconds(), cpuTime.Seconds(), peakBytes>>20)
	return last, nil
}

// measureImport times the import of path and its commit, and then deletes path.
func (w *workload) measureImport(ctx context.Context, client *bench.Client, path string) error {
	bench.SyncDisks()
	if _, err := w.measureCommands("import and commit", client.NewCommand(ctx, "import", path), client.NewCommand(ctx, "commit", "-m", "import")); err != nil {
		return err
	}
	return os.RemoveAll(path)
}

// measureListing times a command that must print expectedCount lines.
func (w *workload) measureListing(ctx context.Context, client *bench.Client, expectedCount int, args ...string) error {
	var counter lineCounter
	command := client.NewCommand(ctx, args...)
	command.Stdout = &counter
	if _, err := w.measureCommands(fmt.Sprintf("%.34s", strings.Join(args, " ")), command); err != nil {
		return err
	}
	if int(counter) != expectedCount {
		return fmt.Errorf("%v printed %d lines, expected %d", args, counter, expectedCount)
	}
	return nil
}

type lineCounter int

func (c *lineCounter) Write(data []byte) (int, error) {
	*c += lineCounter(bytes.Count(data, []byte("\n")))
	return len(data), nil
}

// writeInput writes records to a new JSON Lines file, and returns its path.
func (w *workload) writeInput(records iter.Seq[bench.Record]) (string, error) {
	file, err := os.CreateTemp(w.InputDirectory, "*.jsonl")
	if err != nil {
		return "", err
	}
	output := bufio.NewWriterSize(file, 1<<20)
	return file.Name(), errors.Join(bench.WriteRecords(output, records), output.Flush(), file.Close())
}

// generateRecords yields count records whose keys are uniform within 600 prefixes, in no order.
func (w *workload) generateRecords(count int, getValue func(key string) string) iter.Seq[bench.Record] {
	return func(yield func(bench.Record) bool) {
		for index := range count {
			if key := w.getKey(index); !yield(bench.Record{Key: key, Value: getValue(key)}) {
				return
			}
		}
	}
}

// getKey returns a different key for each index: multiplying by an odd number is a bijection.
func (w *workload) getKey(index int) string {
	mixed := (uint64(index) + w.Seed) * 0x9e3779b97f4a7c15
	return fmt.Sprintf("lab/%03d/%016x", (mixed>>20)%600, mixed)
}

func (w *workload) measureLargeValue(ctx context.Context, client *bench.Client) error {
	w.environment.Printf("one incompressible value of %d bytes, through pipes\n", w.LargeValueSize)
	openValue := func() io.Reader {
		return io.LimitReader(rand.NewChaCha8(sha256.Sum256(fmt.Append(nil, w.Seed))), w.LargeValueSize)
	}
	put := client.NewCommand(ctx, "put", "large", "--file", "-")
	put.Stdin = openValue()
	if _, err := w.measureCommands("put and commit", put, client.NewCommand(ctx, "commit", "-m", "large")); err != nil {
		return err
	}
	actual, expected := sha256.New(), sha256.New()
	get := client.NewCommand(ctx, "get", "large")
	get.Stdout = actual
	if _, err := w.measureCommands("get", get); err != nil {
		return err
	}
	if _, err := io.Copy(expected, openValue()); err != nil || !bytes.Equal(actual.Sum(nil), expected.Sum(nil)) {
		return errors.Join(errors.New("get returned wrong bytes for the large value"), err)
	}
	if err := w.measureListing(ctx, client, 1, "export", "-"); err != nil {
		return err
	}
	return w.measureListing(ctx, client, 1, "verify")
}
