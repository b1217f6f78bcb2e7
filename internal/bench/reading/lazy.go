package reading

import (
	"context"
	"fmt"
	"slices"

	"github.com/cuvela/bkv/internal/bench"
	"github.com/cuvela/bkv/internal/bench/aging"
)

// LazyOptions configure RunLazy.
type LazyOptions struct {
	// Aged is the output directory of aging.Generate.
	Aged string
	// Each of LabCount labs makes PushCount pushes a day, of ValueCount values.
	LabCount, DayCount, PushCount, ValueCount, ValueSize int
	Link                                                 bench.Link
	Seed                                                 uint64
}

// RunLazy times an analyst who, in a lazy clone of an aged pair, fetches and merges the labs' work of
// each day and pushes the result.
func RunLazy(ctx context.Context, environment *bench.Environment, options LazyOptions) error {
	if min(options.LabCount, options.DayCount, options.PushCount, options.ValueCount, options.ValueSize) < 1 {
		return fmt.Errorf("every count and size must be at least 1")
	}
	p, err := startAgedPair(ctx, environment, options.Aged, options.LabCount, options.Seed)
	if err != nil {
		return err
	}
	analyst := environment.NewClient("analyst")
	if _, err := p.measure(ctx, options.Link, "lazy clone", analyst.NewCloneCommand(ctx, p.getURLs(), "--lazy")); err != nil {
		return err
	}
	for day := 1; day <= options.DayCount; day++ {
		for range options.PushCount {
			err := p.runOnLabs(ctx, p.labs, func(ctx context.Context, l *lab) error {
				_, err := p.pushValues(ctx, l, options.ValueCount, options.ValueSize)
				return err
			})
			if err != nil {
				return err
			}
		}
		var seconds float64
		for _, args := range [][]string{{"fetch"}, {"merge", "origin/lab/*"}, {"push"}} {
			result, err := p.measure(ctx, options.Link, fmt.Sprintf("day %d: %s", day, args[0]), analyst.NewCommand(ctx, append([]string{"--json"}, args...)...))
			if err != nil {
				return err
			}
			seconds += result.duration.Seconds()
		}
		environment.Printf("day %d: total seconds=%.2f\n", day, seconds)
	}
	if err := p.checkMerged(ctx, analyst); err != nil {
		return err
	}
	return p.checkNoValueDownloaded(ctx, analyst)
}

// checkMerged reads every added key from the pushed merge, through a new clone.
func (p *agedPair) checkMerged(ctx context.Context, analyst *bench.Client) error {
	checker := p.environment.NewClient("checker")
	err := p.setLink(ctx, bench.Link{})
	if err == nil {
		_, err = checker.Clone(ctx, p.getURLs(), "--lazy", "--branch", aging.MainBranch)
	}
	if err == nil {
		err = checkSameCommit(ctx, checker, "HEAD", analyst, "HEAD")
	}
	if err != nil {
		return err
	}
	return p.runOnLabs(ctx, p.labs, func(ctx context.Context, l *lab) error {
		return checkExport(ctx, checker, len(l.addedKeys), p.getValue, "--prefix", l.branch+addedInfix)
	})
}

// checkNoValueDownloaded lists the added keys, stops the servers, and then expects that analyst
// cannot read the first and the last value of any lab.
func (p *agedPair) checkNoValueDownloaded(ctx context.Context, analyst *bench.Client) error {
	err := p.runOnLabs(ctx, p.labs, func(ctx context.Context, l *lab) error {
		_, err := analyst.Run(ctx, "ls", l.branch+addedInfix)
		return err
	})
	if err != nil {
		return err
	}
	for _, server := range p.servers {
		server.Stop()
	}
	p.environment.Variables = append(p.environment.Variables, "BKV_RETRY_TIMEOUT=50ms")
	err = bench.RunParallel(ctx, len(p.labs), setupConcurrency, func(ctx context.Context, index int) error {
		keys := p.labs[index].addedKeys
		for _, key := range slices.Concat(keys[:1], keys[len(keys)-1:]) {
			if result, _ := analyst.Run(ctx, "get", key); result.ExitCode != bench.ExitUnreachable {
				return fmt.Errorf("offline get of %q: exit code %d, expected %d", key, result.ExitCode, bench.ExitUnreachable)
			}
		}
		return nil
	})
	if err == nil {
		p.environment.Printf("check: the merge has every added value, and the analyst holds none of %d sampled\n", 2*len(p.labs))
	}
	return err
}
