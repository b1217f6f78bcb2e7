package aging

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"runtime"
	"runtime/debug"
	"sync"
	"time"

	"github.com/cuvela/bkv/internal/backend/legacy"
	"github.com/cuvela/bkv/internal/bench"
	"github.com/cuvela/bkv/internal/remote"
)

// Options configure Generate.
type Options struct {
	// Output is the directory of the pair. It must not exist.
	Output                          string
	PushCount, BranchCount, Workers int
	Seed                            uint64
}

// Generate writes an aged pair through the push and upkeep code of the product, in this process and
// without fsync. Then bkv merges all branches into MainBranch. Equal options give equal commits.
func Generate(ctx context.Context, environment *bench.Environment, options Options) error {
	if options.Output == "" || min(options.PushCount, options.BranchCount, options.Workers) < 1 {
		return errors.New("--output is required, and --pushes, --branches and --workers must be at least 1")
	}
	if err := os.Mkdir(options.Output, 0o777); err != nil {
		return err
	}
	description := Description{Seed: options.Seed, BranchCount: options.BranchCount, PushesPerBranch: (options.PushCount-1)/options.BranchCount + 1}
	start := time.Now()
	if err := pushAll(ctx, environment, options, &description); err != nil {
		return err
	}
	environment.Printf("age: %d pushes to %d branches, %d objects of %d bytes on each server, %.0f s\n",
		description.GetPushCount(), description.BranchCount, description.ObjectCount, description.ObjectBytes, time.Since(start).Seconds())
	if err := description.write(options.Output); err != nil {
		return err
	}
	if err := mergeLabs(ctx, environment, options.Output, &description); err != nil {
		return err
	}
	return description.write(options.Output)
}

// pushAll pushes in rounds, in each of which every lab pushes once. Pushes here are thousands of times
// more frequent than real ones, so while one step of upkeep runs, the others write at most a
// checkpoint. The last round is sequential, and does every step that is due.
func pushAll(ctx context.Context, environment *bench.Environment, options Options, description *Description) (err error) {
	defer debug.SetGCPercent(debug.SetGCPercent(800))
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(min(options.Workers, runtime.NumCPU())))
	servers := []*fastDirectory{newFastDirectory(GetServerRoot(options.Output, 0)), newFastDirectory(GetServerRoot(options.Output, 1))}
	labs := make([]*lab, description.BranchCount)
	for index := range labs {
		if labs[index], err = newLab(ctx, *description, servers, index); err != nil {
			return err
		}
		defer labs[index].session.Close()
	}
	if err := labs[0].session.Create(ctx, remote.LatestVersion); err != nil {
		return err
	}
	var upkeep, checkpoint sync.Mutex
	random, lastReport := bench.NewRandom(options.Seed, "order"), time.Now()
	for round := 1; round <= description.PushesPerBranch; round++ {
		workerCount := options.Workers
		if round == description.PushesPerBranch {
			workerCount = 1
		}
		order := random.Perm(len(labs))
		err := bench.RunParallel(ctx, len(labs), workerCount, func(ctx context.Context, index int) error {
			pusher := labs[order[index]]
			isUpkeepDue, err := pusher.pushNextCommit(ctx)
			switch {
			case err != nil || !isUpkeepDue:
				return err
			case upkeep.TryLock():
				defer upkeep.Unlock()
				return legacy.MaintainServers(ctx, pusher.session, legacy.Scope{Duration: time.Minute})
			case checkpoint.TryLock():
				defer checkpoint.Unlock()
				return legacy.MaintainServers(ctx, pusher.session, legacy.Scope{OnlyCheckpoint: true})
			}
			return nil
		})
		if err != nil {
			return err
		}
		if time.Since(lastReport) > 30*time.Second {
			environment.Printf("age: %d of %d pushes\n", round*len(labs), description.GetPushCount())
			lastReport = time.Now()
		}
	}
	var objectCount, objectBytes int64
	for _, pusher := range labs {
		counters := pusher.session.GetCounters()
		objectCount, objectBytes = objectCount+counters.ObjectCount, objectBytes+counters.DataBytes
	}
	description.ObjectCount, description.ObjectBytes = objectCount/2, objectBytes/2
	return nil
}

// mergeLabs merges every branch in a lazy clone, and pushes the result as MainBranch.
func mergeLabs(ctx context.Context, environment *bench.Environment, directory string, description *Description) error {
	analyst := environment.NewClient("analyst")
	clone := analyst.NewCloneCommand(ctx, []string{GetServerRoot(directory, 0), GetServerRoot(directory, 1)}, "--lazy")
	var last bench.Report
	for _, step := range []struct {
		name string
		args []string
	}{{"clone", nil}, {"merge", []string{"origin/lab/*"}}, {"push", nil}} {
		command := clone
		if step.name != "clone" {
			command = analyst.NewCommand(ctx, append([]string{"--json", step.name}, step.args...)...)
		}
		result, peakBytes := bench.RunWithPeakMemory(command)
		if err := errors.Join(result.Err(), json.Unmarshal(result.Stdout, &last)); err != nil {
			return fmt.Errorf("create %s: %w", MainBranch, err)
		}
		environment.Printf("age: lazy %-5s seconds=%.2f memory_mib=%d\n", step.name, result.GetDuration().Seconds(), peakBytes>>20)
	}
	description.ObjectCount, description.ObjectBytes = description.ObjectCount+last.ObjectCount/2, description.ObjectBytes+last.DataBytes/2
	return nil
}
