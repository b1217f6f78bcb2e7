package main

import (
	"context"
	"fmt"
	"io"
	"runtime"
	"slices"
	"strings"
	"sync"
	"time"
)

// maxShardThreads is the largest GOMAXPROCS of a shard, and so the most tests that a shard runs in parallel.
const maxShardThreads = 4

// A suite is one package in one pass.
type suite struct {
	pass   pass
	binary *binary

	// report.mutex guards these fields.
	pendingShardCount         int
	hasFailed                 bool
	cpuTime, longestShardTime time.Duration
}

func (s *suite) String() string { return s.binary.importPath + " [" + s.pass.name + "]" }

// A shard is one process, which runs some top-level tests of a suite.
type shard struct {
	suite     *suite
	testNames []string

	output               string
	err                  error
	cpuTime, elapsedTime time.Duration
}

func (s *shard) run(ctx context.Context) {
	b, start := s.suite.binary, time.Now()
	environment := slices.Concat(s.suite.pass.environment, b.environment,
		[]string{fmt.Sprint("GOMAXPROCS=", min(runtime.GOMAXPROCS(0), maxShardThreads))})
	command := newCommand(ctx, b.directory, environment, b.path,
		"-test.v", "-test.paniconexit0", "-test.timeout=30m", "-test.run=^("+strings.Join(s.testNames, "|")+")$")
	output, err := command.CombinedOutput()
	s.output, s.err, s.elapsedTime = string(output), err, time.Since(start)
	if state := command.ProcessState; state != nil {
		s.cpuTime = state.UserTime() + state.SystemTime()
	}
}

// A report prints the results of shards as they end. It is safe for concurrent use.
type report struct {
	writer    io.Writer
	isVerbose bool

	mutex                                  sync.Mutex
	passedCount, failedCount, skippedCount int
}

// addShard counts a test as failed unless the output of s reports it as passed or skipped, so no test is dropped
// silently. A process that fails after its tests, as for a leaked goroutine, counts as one failure.
func (r *report) addShard(s *shard) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	var failedNames []string
	for _, name := range s.testNames {
		switch {
		case strings.Contains(s.output, "--- PASS: "+name+" ("):
			r.passedCount++
		case strings.Contains(s.output, "--- SKIP: "+name+" ("):
			r.skippedCount++
		default:
			failedNames = append(failedNames, name)
		}
	}
	if s.err != nil && len(failedNames) == 0 {
		failedNames = []string{"the process of " + strings.Join(s.testNames, ", ")}
	}
	if len(failedNames) > 0 {
		r.failedCount += len(failedNames)
		s.suite.hasFailed = true
		fmt.Fprintf(r.writer, "%s\nFAILED in %s: %s (process error: %v)\n", s.output, s.suite, strings.Join(failedNames, ", "), s.err)
	}
	if r.isVerbose {
		fmt.Fprintf(r.writer, "shard\t%s\t%.1fs\t%.1fs CPU\t%s\n", s.suite, s.elapsedTime.Seconds(), s.cpuTime.Seconds(), s.testNames[0])
	}
	s.suite.cpuTime += s.cpuTime
	s.suite.longestShardTime = max(s.suite.longestShardTime, s.elapsedTime)
	if s.suite.pendingShardCount--; s.suite.pendingShardCount == 0 {
		status := "ok  "
		if s.suite.hasFailed {
			status = "FAIL"
		}
		fmt.Fprintf(r.writer, "%s\t%s\t%.1fs CPU, longest shard %.1fs\n", status, s.suite, s.suite.cpuTime.Seconds(), s.suite.longestShardTime.Seconds())
	}
}
