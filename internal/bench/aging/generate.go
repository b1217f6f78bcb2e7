package aging

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/cuvela/bkv/internal/backend"
	"github.com/cuvela/bkv/internal/bench"
	"github.com/cuvela/bkv/internal/replica"
	"github.com/cuvela/bkv/internal/slice"
	"github.com/cuvela/bkv/internal/transport"
	"github.com/cuvela/bkv/internal/transport/local"
)

// Options configure Generate.
type Options struct {
	// Output is the directory of the pair. It must not exist.
	Output string
	// PushCount is rounded up to whole days, each with about 24 pushes of each of BranchCount labs.
	PushCount, BranchCount int
	// FullDayCount is the number of last days on which every push adds keys. Before those, one push of each lab a day does.
	FullDayCount int
	Seed         uint64
}

// Generate writes an aged pair with daily merges in both directions, and its Stages. Then bkv builds the indexes.
func Generate(ctx context.Context, environment *bench.Environment, options Options) (err error) {
	if options.Output == "" || min(options.PushCount, options.BranchCount) < 1 {
		return errors.New("--output is required, and --pushes and --branches must be at least 1")
	}
	if options.Output, err = filepath.Abs(options.Output); err != nil {
		return err
	}
	if err := os.Mkdir(options.Output, 0o777); err != nil {
		return err
	}
	roots, start := []string{GetServerRoot(options.Output, 0), GetServerRoot(options.Output, 1)}, time.Now()
	description, err := writeHistory(ctx, roots, options)
	if err != nil {
		return err
	}
	environment.Printf("age: %d pushes to %d branches, %d objects of %d bytes on each server, %.0f s\n",
		description.PushCount, description.BranchCount, description.ObjectCount, description.ObjectBytes, time.Since(start).Seconds())
	client := environment.NewClient("maintainer")
	if _, err := client.Clone(ctx, roots, "--lazy", "--branch", MainBranch); err != nil {
		return err
	}
	result, peakBytes := bench.RunWithPeakMemory(client.NewCommand(ctx, "maintain"))
	environment.Printf("age: first maintain seconds=%.0f memory_mib=%d\n", result.GetDuration().Seconds(), peakBytes>>20)
	return errors.Join(result.Err(), description.write(options.Output))
}

func writeHistory(ctx context.Context, roots []string, options Options) (description Description, _ error) {
	session, err := replica.Open(backend.Config{URLs: roots, Environment: backend.Environment{
		Dial: func(root string, _ func(int)) (transport.Transport, error) {
			return local.NewUnsynced(root, transport.Options{}), nil
		},
	}})
	if err != nil {
		return description, err
	}
	defer session.Close()
	if err := errors.Join(session.Create(ctx), session.RunOperation(ctx, func(ctx context.Context) error { return session.Refresh(ctx, nil) })); err != nil {
		return description, err
	}
	dayCount := (options.PushCount-1)/(24*options.BranchCount) + 1
	f := &fleet{
		writer: writer{Description: &Description{Seed: options.Seed, BranchCount: options.BranchCount}, session: session, appends: map[string][]byte{}},
		random: bench.NewRandom(options.Seed, "pushes"), firstFullDay: dayCount - options.FullDayCount, startTime: time.Now().Unix() - int64(dayCount+2)*secondsPerDay,
	}
	err = f.createBranches(ctx)
	runMinutes := func(count int, directory string) {
		for ; count > 0 && err == nil; count-- {
			err = f.runMinute(ctx)
		}
		err = errors.Join(err, os.MkdirAll(directory, 0o777), f.flushAppends(directory))
	}
	for range dayCount {
		runMinutes(24*60, options.Output)
	}
	description, f.isHeldBack = *f.Description, true
	description.MergedKeyCounts = slices.Clone(f.main.keyCounts)
	for _, lab := range f.labs {
		description.KeyCounts = append(description.KeyCounts, lab.keyCounts[lab.index])
	}
	for index, minuteCount := range []int{24*60 - 10, 10} {
		for _, b := range slices.Concat(f.labs, f.analysts, []*branch{f.main}) {
			b.lastSlice = slice.Address{} // A stage has its own packs.
		}
		runMinutes(minuteCount, filepath.Join(options.Output, Stages[index]))
	}
	return description, err
}
