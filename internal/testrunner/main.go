// Command testrunner runs the module's tests for `make test`, from the module's root. Unlike `go test`, it starts one
// process for each top-level test, so that a package of sequential tests uses every core, and a panic hides no other
// result. All passes share one limit on the number of processes.
//
// Usage: testrunner [flags] PACKAGE...
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"io"
	"maps"
	"os"
	"os/signal"
	"path/filepath"
	"regexp"
	"runtime"
	"slices"
	"strings"
	"syscall"

	"golang.org/x/sync/errgroup"
)

type options struct {
	packagePatterns, passNames []string
	testPattern                string
	jobCount                   int
	isVerbose                  bool
}

func main() {
	var o options
	passNames := flag.String("passes", "default", "the comma-separated passes: default or race")
	flag.StringVar(&o.testPattern, "run", "", "a regular expression that selects top-level tests")
	flag.IntVar(&o.jobCount, "jobs", runtime.GOMAXPROCS(0), "the number of concurrent processes")
	flag.BoolVar(&o.isVerbose, "v", false, "print the elapsed time and the CPU time of each shard")
	flag.Parse()
	o.packagePatterns, o.passNames = flag.Args(), strings.Split(*passNames, ",")
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := runTests(ctx, o, os.Stdout)
	if stop(); err != nil {
		fmt.Fprintln(os.Stderr, "testrunner:", err)
		os.Exit(1)
	}
}

func runTests(ctx context.Context, o options, writer io.Writer) error {
	testPattern, err := regexp.Compile(o.testPattern)
	if err != nil {
		return fmt.Errorf("-run: %w", err)
	}
	if o.jobCount < 1 {
		return fmt.Errorf("-jobs is %d, expected at least 1", o.jobCount)
	}
	outputDirectory, err := os.MkdirTemp("", "bkv-tests-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(outputDirectory)
	suites, err := buildSuites(ctx, o, outputDirectory)
	if err != nil {
		return err
	}

	r := report{writer: writer, isVerbose: o.isVerbose}
	var slowShards, otherShards []*shard
	for _, s := range suites {
		if s.binary.err != nil {
			r.failedCount++
			fmt.Fprintf(writer, "%v\nFAIL\t%s\t[build failed]\n", s.binary.err, s)
			continue
		}
		names := slices.DeleteFunc(slices.Clone(s.binary.testNames), func(name string) bool {
			return !testPattern.MatchString(name) || !s.pass.includesTest(name)
		})
		shardSize := 1
		if unshardedPackages.MatchString(s.binary.directory) {
			shardSize = max(len(names), 1)
		}
		for shardNames := range slices.Chunk(names, shardSize) {
			s.pendingShardCount++
			if shardSize > 1 || slowTests.MatchString(shardNames[0]) {
				slowShards = append(slowShards, &shard{suite: s, testNames: shardNames})
			} else {
				otherShards = append(otherShards, &shard{suite: s, testNames: shardNames})
			}
		}
	}
	runConcurrently(o.jobCount, append(slowShards, otherShards...), func(s *shard) {
		if s.run(ctx); ctx.Err() == nil {
			r.addShard(s)
		}
	})
	if ctx.Err() != nil {
		return context.Cause(ctx)
	}
	fmt.Fprintf(writer, "%d passed, %d failed, %d skipped\n", r.passedCount, r.failedCount, r.skippedCount)
	if r.failedCount > 0 {
		return errors.New("tests have failed")
	}
	if r.passedCount+r.skippedCount == 0 {
		return fmt.Errorf("no test in %q matches -run %q in the passes %q", o.packagePatterns, o.testPattern, o.passNames)
	}
	return nil
}

// buildSuites returns a suite for each selected package in each selected pass. It builds their binaries in
// outputDirectory, and leaves the error of a build in binary.err.
func buildSuites(ctx context.Context, o options, outputDirectory string) (suites []*suite, err error) {
	importPaths, err := listPackages(ctx, o.packagePatterns)
	if err != nil {
		return nil, err
	}
	var binaries []*binary
	importPathsByRace := map[bool][]string{}
	for _, name := range o.passNames {
		passIndex := slices.IndexFunc(allPasses, func(p pass) bool { return p.name == name })
		if passIndex < 0 {
			return nil, fmt.Errorf("-passes has the unknown pass %q", name)
		}
		p := allPasses[passIndex]
		for _, directory := range slices.Sorted(maps.Keys(importPaths)) {
			if !p.includesPackage(directory) {
				continue
			}
			index := slices.IndexFunc(binaries, func(b *binary) bool { return b.directory == directory && b.isRace == p.isRace })
			if index < 0 {
				index = len(binaries)
				path := filepath.Join(outputDirectory, fmt.Sprintf("%d.test.exe", index))
				binaries = append(binaries, &binary{importPath: importPaths[directory], directory: directory, isRace: p.isRace, path: path})
				importPathsByRace[p.isRace] = append(importPathsByRace[p.isRace], importPaths[directory])
			}
			suites = append(suites, &suite{pass: p, binary: binaries[index]})
		}
	}
	// Concurrent go commands would each compile the common dependencies, so one command fills the build cache first.
	// binary.build reports any compile error.
	for isRace, paths := range importPathsByRace {
		_ = newGoCommand(ctx, isRace, "list", append([]string{"-e", "-export", "-test"}, paths...)...).Run()
	}
	runConcurrently(o.jobCount, binaries, func(b *binary) { b.err = b.build(ctx) })
	return suites, ctx.Err()
}

// runConcurrently calls run for each of items, in order, with at most jobCount calls in progress.
func runConcurrently[Item any](jobCount int, items []Item, run func(Item)) {
	var group errgroup.Group
	group.SetLimit(jobCount)
	for _, item := range items {
		group.Go(func() error { run(item); return nil })
	}
	_ = group.Wait() // no call returns an error
}
