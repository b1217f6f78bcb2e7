package month

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/cuvela/bkv/internal/bench"
)

// checkServers compares every file with a clone of each server alone, and those of one lab with its own clone, which has freed most.
func (w *workload) checkServers(ctx context.Context) error {
	for index, url := range w.pair.RootURLs {
		client := w.environment.NewClient("check")
		if _, err := client.Clone(ctx, []string{url}, "--branch", "main"); err != nil {
			return err
		}
		var totalSize int64
		for _, l := range w.labs {
			size, err := l.compareFiles(ctx, client)
			if totalSize += size; err != nil {
				return fmt.Errorf("%s: %w", url, err)
			}
		}
		w.environment.Printf("   server %d has all %.1f MB, byte for byte\n", index+1, float64(totalSize)/1e6)
		if err := os.RemoveAll(client.Directory); err != nil {
			return err
		}
	}
	_, compareErr := w.labs[0].compareFiles(ctx, w.labs[0].Client)
	_, err := w.analyst.Run(ctx, "verify", "origin")
	return errors.Join(compareErr, err)
}

// compareFiles requires that the keys of l in the clone of client are exactly its files, and returns their total size.
func (l *lab) compareFiles(ctx context.Context, client *bench.Client) (totalSize int64, _ error) {
	directory := l.getPath("exported")
	defer os.RemoveAll(directory)
	if _, err := client.Run(ctx, "export", directory, "--prefix", l.name+"/", "--strip-prefix"); err != nil {
		return 0, err
	}
	expectedFiles, expectedErr := os.ReadDir(l.getPath("runs"))
	actualFiles, actualErr := os.ReadDir(directory)
	if err := errors.Join(expectedErr, actualErr); err != nil || len(actualFiles) != len(expectedFiles) {
		return 0, errors.Join(err, fmt.Errorf("%s has %d keys, expected %d", l.name, len(actualFiles), len(expectedFiles)))
	}
	for _, file := range expectedFiles {
		expected, expectedErr := os.ReadFile(l.getPath("runs", file.Name()))
		actual, actualErr := os.ReadFile(filepath.Join(directory, file.Name()))
		if err := errors.Join(expectedErr, actualErr); err != nil || !bytes.Equal(actual, expected) {
			return 0, errors.Join(err, fmt.Errorf("%s/%s differs from its file", l.name, file.Name()))
		}
		totalSize += int64(len(actual))
	}
	return totalSize, nil
}

// printSummary fails if a watcher has logged an error, which means that it needed a person.
func (w *workload) printSummary() (err error) {
	var killCount, transferCount, collectionCount, freedBytes, peakSize, peakMemory int64
	for _, l := range w.labs {
		killCount, peakSize, peakMemory = killCount+l.killCount, max(peakSize, l.peakSize), max(peakMemory, l.peakMemory)
		for _, logged := range l.events {
			switch {
			case logged.Level == "ERROR":
				err = errors.Join(err, fmt.Errorf("%s: %s: %s", l.name, logged.Message, logged.Error))
			case logged.Message == "collected":
				collectionCount, freedBytes, transferCount = collectionCount+1, freedBytes+logged.FreedBytes, transferCount+1
			case logged.DataBytes > 0 || logged.Message == "exported":
				transferCount++
			}
		}
	}
	w.environment.Printf("\nsummary labs=%d days=%d transfers=%d connection_faults=%d kills=%d collections=%d freed_mb=%.1f peak_clone_mb=%.2f peak_watcher_mib=%.0f\n",
		w.LabCount, w.DayCount, transferCount, w.faultCount.Load(), killCount, collectionCount, float64(freedBytes)/1e6, float64(peakSize)/1e6, float64(peakMemory)/(1<<20))
	return err
}
