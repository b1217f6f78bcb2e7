package local

import (
	"context"
	"fmt"
	"strconv"
	"time"

	"github.com/cuvela/bkv/internal/bench"
)

func (w *workload) getSmallValue(key string) string {
	random := bench.NewRandom(w.Seed, key)
	var text []byte
	for len(text) < w.ValueSize {
		text = strconv.AppendUint(text, random.Uint64(), 36)
	}
	return string(text[:w.ValueSize])
}

func (w *workload) measureSmallValues(ctx context.Context, client *bench.Client) error {
	w.environment.Printf("%d values of %d bytes, as unsorted JSON Lines\n", w.KeyCount, w.ValueSize)
	path, err := w.writeInput(w.generateRecords(w.KeyCount, w.getSmallValue))
	if err != nil {
		return err
	}
	if err := w.measureImport(ctx, client, path); err != nil {
		return err
	}
	for _, args := range [][]string{{"ls"}, {"ls", "--json"}, {"export", "-"}} {
		if err := w.measureListing(ctx, client, w.KeyCount, args...); err != nil {
			return err
		}
	}
	if err := w.measureListing(ctx, client, 1, "verify"); err != nil {
		return err
	}
	if err := client.CheckExport(ctx, w.KeyCount, w.getSmallValue); err != nil {
		return err
	}
	if err := w.measureOneKeyCommands(ctx, client); err != nil || w.CommitCount == 0 {
		return err
	}
	return w.measureHistory(ctx, client)
}

// measureOneKeyCommands reads, changes and commits RepeatCount random keys, each with new processes.
func (w *workload) measureOneKeyCommands(ctx context.Context, client *bench.Client) error {
	bench.SyncDisks()
	random := bench.NewRandom(w.Seed, "one key")
	labels := []string{"--version", "get", "put", "commit", "put and commit", "status"}
	durations := map[string][]time.Duration{}
	changedValues := map[string]string{}
	for repeat := range w.RepeatCount {
		key, newValue := w.getKey(random.IntN(w.KeyCount)), w.getSmallValue(strconv.Itoa(repeat))+"."
		expected, isChanged := changedValues[key]
		if !isChanged {
			expected = w.getSmallValue(key)
		}
		changedValues[key] = newValue
		for _, args := range [][]string{{"--version"}, {"get", key}, {"put", key, newValue}, {"commit", "-m", "change"}, {"status"}} {
			result, err := client.Run(ctx, args...)
			if err != nil {
				return err
			}
			if args[0] == "get" && string(result.Stdout) != expected {
				return fmt.Errorf("get %s returned %q, expected %q", key, result.Stdout, expected)
			}
			durations[args[0]] = append(durations[args[0]], result.GetDuration())
		}
		durations["put and commit"] = append(durations["put and commit"], durations["put"][repeat]+durations["commit"][repeat])
	}
	for key, expected := range changedValues {
		if result, err := client.Run(ctx, "get", key, "--at", "main"); err != nil {
			return err
		} else if string(result.Stdout) != expected {
			return fmt.Errorf("get %s after its commit returned %q, expected %q", key, result.Stdout, expected)
		}
	}
	for _, label := range labels {
		getMilliseconds := func(percentile float64) float64 {
			return bench.GetPercentile(durations[label], percentile).Seconds() * 1000
		}
		w.environment.Printf("  %-34s p50 %.2f ms  p99 %.2f ms\n", "one key: "+label, getMilliseconds(50), getMilliseconds(99))
	}
	return nil
}

// measureHistory imports CommitCount commits of one random key each, and searches them.
func (w *workload) measureHistory(ctx context.Context, client *bench.Client) error {
	random := bench.NewRandom(w.Seed, "history")
	changeCounts := map[string]int{}
	var lastKey string
	path, err := w.writeInput(func(yield func(bench.Record) bool) {
		for index := range w.CommitCount {
			lastKey = w.getKey(random.IntN(w.KeyCount)) + "/note"
			changeCounts[lastKey]++
			if !yield(bench.Record{Key: lastKey, Value: strconv.Itoa(index)}) || !yield(bench.Record{Commit: "note"}) {
				return
			}
		}
	})
	if err != nil {
		return err
	}
	if _, err := w.measureCommands(fmt.Sprintf("import %d one-key commits", w.CommitCount), client.NewCommand(ctx, "import", path)); err != nil {
		return err
	}
	if err := w.measureListing(ctx, client, 1+w.RepeatCount+w.CommitCount, "log", "--json"); err != nil {
		return err
	}
	if err := w.measureListing(ctx, client, changeCounts[lastKey], "log", "--json", "--key", lastKey); err != nil {
		return err
	}
	return w.measureListing(ctx, client, len(changeCounts), "diff", fmt.Sprintf("main~%d", w.CommitCount), "main")
}
