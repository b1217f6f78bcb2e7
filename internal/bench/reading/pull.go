package reading

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/cuvela/bkv/internal/bench"
	"github.com/cuvela/bkv/internal/bench/aging"
	"github.com/cuvela/bkv/internal/objectindex"
)

// PullOptions configure RunPull.
type PullOptions struct {
	// Aged is the output directory of aging.Generate.
	Aged string
	// CountingLatency is the round-trip time of the link without faults on which round trips are counted.
	CountingLatency time.Duration
	// Link is the link of the timed lazy reads, which run RepeatCount times.
	Link        bench.Link
	RepeatCount int
	// ClonesAll adds a full clone of every branch.
	ClonesAll bool
	Seed      uint64
}

const (
	pulledObjectCount = 2000
	pulledValueSize   = 100
	// movingBranchCount is the number of branches that other clients push to.
	movingBranchCount = 20
)

type pullWorkload struct {
	*agedPair
	options      PullOptions
	countingLink bench.Link
	// follower is a full clone of the first lab's branch, and observer a lazy clone of all branches.
	follower, observer *bench.Client
}

// RunPull measures pulls, lazy reads and comparisons on a copy of an aged pair: first with
// unindexed pushes, then just after "bkv maintain".
func RunPull(ctx context.Context, environment *bench.Environment, options PullOptions) error {
	options.Seed = cmp.Or(options.Seed, uint64(rand.Uint32()))
	pair, err := startAgedPair(ctx, environment, options.Aged, 1+movingBranchCount, options.Seed)
	if err != nil {
		return err
	}
	if len(pair.labs) < 3 {
		return errors.New("the aged pair needs at least 3 branches")
	}
	w := &pullWorkload{
		agedPair: pair, options: options, countingLink: bench.Link{Latency: options.CountingLatency},
		follower: environment.NewClient("follower"), observer: environment.NewClient("observer"),
	}
	if _, err := w.measure(ctx, options.Link, "clone one branch", w.follower.NewCloneCommand(ctx, w.getURLs(), "--branch", w.labs[0].branch)); err != nil {
		return err
	}
	if _, err := w.measure(ctx, options.Link, "lazy clone of all branches", w.observer.NewCloneCommand(ctx, w.getURLs(), "--lazy")); err != nil {
		return err
	}
	for _, phase := range []struct {
		name    string
		prepare func(context.Context) error
	}{{"just before maintenance", w.addUnindexedPushes}, {"just after maintenance", w.maintain}} {
		environment.Printf("\n%s\n", phase.name)
		for _, step := range []func(context.Context, func(context.Context) error) error{w.measurePulls, w.measureFetches, w.measureIdleReads, w.measureComparisons} {
			if err := step(ctx, phase.prepare); err != nil {
				return err
			}
		}
	}
	if options.ClonesAll {
		return w.measureFullClone(ctx)
	}
	return nil
}

// pushToOthers pushes one value to each of count branches other than the first lab's.
func (w *pullWorkload) pushToOthers(ctx context.Context, count int) error {
	others := w.labs[1:]
	return w.runOnLabs(ctx, others[:min(count, len(others))], func(ctx context.Context, l *lab) error {
		_, err := w.pushValues(ctx, l, 1, pulledValueSize)
		return err
	})
}

// addUnindexedPushes pushes to every other branch.
func (w *pullWorkload) addUnindexedPushes(ctx context.Context) error {
	return w.pushToOthers(ctx, movingBranchCount)
}

func (w *pullWorkload) maintain(ctx context.Context) error {
	if err := errors.Join(w.environment.WaitForMaintenance(ctx), w.setLink(ctx, bench.Link{})); err != nil {
		return err
	}
	result, peakBytes := bench.RunWithPeakMemory(w.follower.NewCommand(ctx, "maintain"))
	w.environment.Printf("%-34s seconds=%.2f memory_mib=%d\n", "(maintain)", result.GetDuration().Seconds(), peakBytes>>20)
	return result.Err()
}

func (w *pullWorkload) measurePulls(ctx context.Context, prepare func(context.Context) error) error {
	writer := w.labs[0]
	for _, pushCount := range []int{1, 10} {
		var storedBytes int64
		for range pushCount {
			if err := w.pushToOthers(ctx, 3); err != nil {
				return err
			}
			report, err := w.pushValues(ctx, writer, pulledObjectCount/pushCount, pulledValueSize)
			if storedBytes += report.DataBytes / 2; err != nil {
				return err
			}
		}
		if err := prepare(ctx); err != nil {
			return err
		}
		label := fmt.Sprintf("pull %d pushes of %.1f KiB", pushCount, float64(storedBytes)/1024)
		pulled, err := w.measure(ctx, w.countingLink, label, w.follower.NewCommand(ctx, "--json", "pull"))
		if err != nil {
			return err
		}
		if pulled.RetryCount == 0 && pulled.DataBytes+pulled.IndexBytes != pulled.readBytes {
			return fmt.Errorf("the pull reports %d + %d bytes, and the access logs %d", pulled.DataBytes, pulled.IndexBytes, pulled.readBytes)
		}
	}
	for _, command := range []string{"pull", "push"} {
		result, err := w.measure(ctx, w.countingLink, command+" of nothing new", w.follower.NewCommand(ctx, "--json", command))
		if err != nil {
			return err
		}
		if result.Status != "up-to-date" {
			return fmt.Errorf("%s of nothing new has the status %q", command, result.Status)
		}
	}
	return errors.Join(checkSameCommit(ctx, w.follower, "HEAD", writer.Client, "HEAD"),
		w.follower.CheckExport(ctx, w.KeyCounts[0]+len(writer.addedKeys), w.getValue, "--prefix", writer.branch+"/"))
}

// measureFetches fetches all branches after none, one and many of them have moved.
func (w *pullWorkload) measureFetches(ctx context.Context, prepare func(context.Context) error) error {
	for _, movedCount := range []int{0, 1, len(w.labs) - 1} {
		err := w.setLink(ctx, bench.Link{})
		if err == nil {
			_, err = w.observer.Run(ctx, "fetch")
		}
		if err == nil && movedCount > 0 {
			err = errors.Join(w.pushToOthers(ctx, movedCount), prepare(ctx))
		}
		if err == nil {
			_, err = w.measure(ctx, w.countingLink, fmt.Sprintf("lazy fetch of all, %d moved", movedCount), w.observer.NewCommand(ctx, "--json", "fetch"))
		}
		for _, l := range w.labs {
			err = errors.Join(err, checkSameCommit(ctx, w.observer, "origin/"+l.branch, l.Client, "HEAD"))
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// measureIdleReads measures what needs no further push: lazy reads and the size.
func (w *pullWorkload) measureIdleReads(ctx context.Context, _ func(context.Context) error) error {
	random := w.labs[0].random
	for repeat := range 1 + w.options.RepeatCount {
		link, label := w.options.Link, "lazy clone and get, timed"
		if repeat == 0 {
			link, label = w.countingLink, "lazy clone and get"
		}
		lab := random.IntN(w.BranchCount)
		client, key := w.environment.NewClient("reader"), aging.GetKey(lab, random.IntN(max(w.MergedKeyCounts[lab], 1)))
		result, err := w.measure(ctx, link, label, client.NewCloneCommand(ctx, w.getURLs(), "--lazy", "--branch", aging.MainBranch), client.NewCommand(ctx, "get", key))
		if err == nil && string(result.Stdout) != w.getValue(key) {
			err = fmt.Errorf("key %q has the value %q, expected %q", key, result.Stdout, w.getValue(key))
		}
		if err := errors.Join(err, os.RemoveAll(client.Directory)); err != nil {
			return err
		}
	}
	size, err := bench.MeasureDirectory(w.servers[0].Root)
	indexPaths, _ := filepath.Glob(filepath.Join(w.servers[0].Root, "store-*", objectindex.Directory))
	indexSize, indexErr := bench.MeasureDirectory(strings.Join(indexPaths, ""))
	objectBytes := w.ObjectBytes + w.addedBytes.Load()
	overhead := float64(size-objectBytes) / float64(w.PushCount)
	w.environment.Printf("%-34s megabytes=%.1f object_megabytes=%.1f index_megabytes=%.1f other_bytes_per_push=%.0f\n",
		"size of one server", float64(size)/1e6, float64(objectBytes)/1e6, float64(indexSize)/1e6, overhead)
	return errors.Join(err, indexErr)
}

// measureComparisons compares the two servers while they are equal, and then after a partial push.
func (w *pullWorkload) measureComparisons(ctx context.Context, prepare func(context.Context) error) error {
	writer := w.labs[len(w.labs)-1]
	if err := w.measureComparison(ctx, "compare equal servers", 0); err != nil {
		return err
	}
	if err := errors.Join(w.setLink(ctx, bench.Link{}), prepare(ctx), w.commitValues(ctx, writer, pulledObjectCount, pulledValueSize)); err != nil {
		return err
	}
	w.servers[1].Stop()
	var partial bench.Report
	if result, err := writer.Run(ctx, "--json", "push"); result.ExitCode != bench.ExitPartial || json.Unmarshal(result.Stdout, &partial) != nil {
		return errors.Join(errors.New("a push with one server stopped is not partial"), err)
	}
	if err := errors.Join(w.environment.WaitForMaintenance(ctx), w.servers[1].Restart(ctx)); err != nil {
		return err
	}
	if err := w.measureComparison(ctx, fmt.Sprintf("compare servers %d objects apart", partial.ObjectCount), partial.ObjectCount); err != nil {
		return err
	}
	// Maintenance would copy the push to the second server if that were running.
	w.servers[1].Stop()
	if result, err := writer.Run(ctx, "maintain"); result.ExitCode != bench.ExitPartial {
		return errors.Join(errors.New("maintenance with one server stopped is not partial"), err)
	}
	if err := w.servers[1].Restart(ctx); err != nil {
		return err
	}
	if err := w.measureComparison(ctx, "the same, once they are indexed", partial.ObjectCount); err != nil {
		return err
	}
	w.addedBytes.Add(partial.DataBytes)
	_, err := writer.Run(ctx, "push")
	return err
}

func (w *pullWorkload) measureComparison(ctx context.Context, label string, expectedCount int64) error {
	result, err := w.measure(ctx, w.countingLink, label, w.follower.NewCommand(ctx, "--json", "verify", "origin", "--quick"))
	if err != nil {
		return err
	}
	var report struct {
		Comparison *struct {
			OnlyFirstCount  int64 `json:"only_first_count"`
			OnlySecondCount int64 `json:"only_second_count"`
		} `json:"comparison"`
	}
	if json.Unmarshal(result.Stdout, &report) != nil || report.Comparison == nil || report.Comparison.OnlyFirstCount != expectedCount || report.Comparison.OnlySecondCount != 0 {
		return fmt.Errorf("the comparison is %s, expected %d objects only on the first server", result.Stdout, expectedCount)
	}
	return nil
}

func (w *pullWorkload) measureFullClone(ctx context.Context) error {
	client := w.environment.NewClient("full")
	if _, err := w.measure(ctx, bench.Link{}, "clone all branches, no delay", client.NewCloneCommand(ctx, w.getURLs())); err != nil {
		return err
	}
	return client.CheckExport(ctx, w.MergedKeyCounts[0], w.getValue, "--prefix", aging.GetBranch(0)+"/")
}
