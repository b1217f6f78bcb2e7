// Package merging times merge-base and merge on a generated history, in bkv and in git, and checks
// every answer.
package merging

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"strings"
	"time"

	"github.com/cuvela/bkv/internal/bench"
)

// Options sizes the history.
type Options struct {
	KeyCount, ValueSize int
	// CommitCount is the number of one-key commits on each of two branches.
	CommitCount int
	RepeatCount int
	// GitPath is the git to compare with, 2.38 or later. If it is empty, only bkv is measured.
	GitPath string
	Seed    uint64
}

// system is a version control program under test. It works on the repository in a directory.
type system interface {
	// buildHistory returns the commit of mainBranch.
	buildHistory(ctx context.Context, directory string) (string, error)
	findMergeBases(ctx context.Context, directory string) (bench.Result, error)
	// mergeBranches returns the new head of ourBranch.
	mergeBranches(ctx context.Context, directory string) (string, error)
	// checkContents compares the keys and values at commit with the base and all edits.
	checkContents(ctx context.Context, directory, commit string) error
}

// subject is a system with its repository and its measurements.
type subject struct {
	system
	name, directory, baseCommit string
	baseTimes, mergeTimes       []time.Duration
}

// Run alternates between the systems. It returns an error for a wrong answer.
func Run(ctx context.Context, environment *bench.Environment, options Options) error {
	if min(options.KeyCount, options.ValueSize, options.CommitCount, options.RepeatCount) < 1 {
		return errors.New("--keys, --value-size, --commits and --repeats must be positive")
	}
	options.Seed = cmp.Or(options.Seed, rand.Uint64())
	environment.Printf("seed %d, %d base keys of %d bytes, %d one-key commits on each side; whole processes, each run listed\n",
		options.Seed, options.KeyCount, options.ValueSize, options.CommitCount)
	subjects := []*subject{{system: bkvSystem{environment, history(options)}, name: "bkv"}}
	if options.GitPath != "" {
		subjects = append(subjects, &subject{system: gitSystem{environment, history(options)}, name: "git"})
	}
	err := bench.RunParallel(ctx, len(subjects), len(subjects), func(ctx context.Context, index int) (err error) {
		s := subjects[index]
		s.directory = environment.GetPath(s.name)
		s.baseCommit, err = s.buildHistory(ctx, s.directory)
		return err
	})
	if err != nil {
		return err
	}
	for run := 1; run <= options.RepeatCount; run++ {
		for _, s := range subjects {
			if err := s.measureRun(ctx, run == options.RepeatCount); err != nil {
				return fmt.Errorf("%s: %w", s.name, err)
			}
		}
	}
	for _, s := range subjects {
		environment.Printf("  %s  merge-base %v  merge %v\n", s.name, s.baseTimes, s.mergeTimes)
	}
	return nil
}

// measureRun works on a copy of the repository, unless isLast is set, so that no run finds the
// objects that an earlier one wrote.
func (s *subject) measureRun(ctx context.Context, isLast bool) error {
	directory := s.directory
	if !isLast {
		directory += "-copy"
		defer os.RemoveAll(directory)
		if err := os.CopyFS(directory, os.DirFS(s.directory)); err != nil {
			return err
		}
	}
	bench.SyncDisks()
	result, err := s.findMergeBases(ctx, directory)
	if err != nil {
		return err
	}
	if bases := strings.TrimSpace(string(result.Stdout)); bases != s.baseCommit {
		return fmt.Errorf("the merge bases are %q, expected %s", bases, s.baseCommit)
	}
	start := time.Now()
	commit, err := s.mergeBranches(ctx, directory)
	if err != nil {
		return err
	}
	s.mergeTimes = append(s.mergeTimes, time.Since(start).Round(100*time.Microsecond))
	s.baseTimes = append(s.baseTimes, result.GetDuration().Round(100*time.Microsecond))
	return s.checkContents(ctx, directory, commit)
}
