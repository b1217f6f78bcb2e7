// Package merging times merge-base and merge on generated histories, in bkv and in git, and checks
// every answer.
package merging

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/cuvela/bkv/internal/bench"
)

// Options sizes the histories.
type Options struct {
	// Shapes lists the histories to run: "scattered", "prefixed", "criss-cross" and "labs".
	Shapes              []string
	KeyCount, ValueSize int
	// CommitCount is the number of one-key commits on each of two branches.
	CommitCount int
	// RoundCount is the number of times that criss-cross branches merge each other.
	RoundCount         int
	LabCount, DayCount int
	RepeatCount        int
	// GitPath is the git to compare with, 2.38 or later. If it is empty, only bkv is measured.
	GitPath string
	Seed    uint64
}

// system is a version control program under test. It works on the repository in a directory.
type system interface {
	// buildHistory returns the last commit of each operation.
	buildHistory(ctx context.Context, directory string) ([]string, error)
	findMergeBases(ctx context.Context, directory, left, right string) (bench.Result, error)
	// mergeBranches returns the new head of ours, which is the current branch.
	mergeBranches(ctx context.Context, directory, ours string, theirs []string) (string, error)
	// checkContents compares the keys and values at commit with the base and all edits.
	checkContents(ctx context.Context, directory, commit string) error
}

// subject is a system with its repository and its measurements.
type subject struct {
	system
	name, directory       string
	commits               []string
	baseTimes, mergeTimes []time.Duration
}

// Run measures each of options.Shapes. It returns an error for a wrong answer.
func Run(ctx context.Context, environment *bench.Environment, options Options) error {
	if min(options.KeyCount, options.ValueSize, options.CommitCount, options.RoundCount, options.DayCount, options.RepeatCount, options.LabCount-1) < 1 {
		return fmt.Errorf("every count must be at least 1, and the number of labs at least 2")
	}
	options.Seed = cmp.Or(options.Seed, rand.Uint64())
	environment.Printf("seed %d, %d base keys of %d bytes; whole processes, each run listed\n", options.Seed, options.KeyCount, options.ValueSize)
	for _, shape := range options.Shapes {
		var h *history
		switch shape {
		case "scattered", "prefixed":
			h = generateLines(options, shape == "prefixed")
		case "criss-cross":
			h = generateCrissCross(options)
		case "labs":
			h = generateLabs(options)
		default:
			return fmt.Errorf("unknown shape %q; expected scattered, prefixed, criss-cross or labs", shape)
		}
		if err := measureHistory(ctx, environment, shape, h); err != nil {
			return fmt.Errorf("%s: %w", shape, err)
		}
	}
	return nil
}

func measureHistory(ctx context.Context, environment *bench.Environment, shape string, h *history) error {
	subjects := []*subject{{system: bkvSystem{environment, h}, name: "bkv"}}
	if h.GitPath != "" {
		subjects = append(subjects, &subject{system: gitSystem{environment, h}, name: "git"})
	}
	err := bench.RunParallel(ctx, len(subjects), len(subjects), func(ctx context.Context, index int) (err error) {
		s := subjects[index]
		s.directory = environment.GetPath(shape + "-" + s.name)
		s.commits, err = s.buildHistory(ctx, s.directory)
		return err
	})
	for run := 1; err == nil && run <= h.RepeatCount; run++ {
		for _, s := range subjects {
			if err := s.measureRun(ctx, h, run == h.RepeatCount); err != nil {
				return fmt.Errorf("%s: %w", s.name, err)
			}
		}
	}
	if err != nil {
		return err
	}
	environment.Printf("%s: %d one-key commits, %d heads merged\n", shape, h.editCount, 1+len(h.theirs))
	for _, s := range subjects {
		environment.Printf("  %s  merge-base %v  merge %v\n", s.name, s.baseTimes, s.mergeTimes)
	}
	return nil
}

// measureRun works on a copy of the repository, unless isLast is set, so that no run finds the
// objects that an earlier one wrote.
func (s *subject) measureRun(ctx context.Context, h *history, isLast bool) error {
	directory := s.directory
	if !isLast {
		directory += "-copy"
		defer os.RemoveAll(directory)
		if err := os.CopyFS(directory, os.DirFS(s.directory)); err != nil {
			return err
		}
	}
	bench.SyncDisks()
	var theirs, expectedBases []string
	for _, branch := range h.theirs {
		theirs = append(theirs, h.branches[branch])
	}
	for _, index := range h.expectedBases {
		expectedBases = append(expectedBases, s.commits[index])
	}

	result, err := s.findMergeBases(ctx, directory, h.branches[h.ours], theirs[0])
	if err != nil {
		return err
	}
	bases := strings.Fields(string(result.Stdout))
	slices.Sort(bases)
	if slices.Sort(expectedBases); !slices.Equal(bases, expectedBases) {
		return fmt.Errorf("the merge bases are %v, expected %v", bases, expectedBases)
	}
	start := time.Now()
	commit, err := s.mergeBranches(ctx, directory, h.branches[h.ours], theirs)
	if err != nil {
		return err
	}
	s.mergeTimes = append(s.mergeTimes, time.Since(start).Round(100*time.Microsecond))
	s.baseTimes = append(s.baseTimes, result.GetDuration().Round(100*time.Microsecond))
	return s.checkContents(ctx, directory, commit)
}

// mapEdits returns the value of each edited key.
func (h *history) mapEdits() map[string]string {
	values := make(map[string]string, h.editCount)
	for _, edit := range slices.Concat(h.ownEdits...) {
		values[edit.Key] = edit.Value
	}
	return values
}
