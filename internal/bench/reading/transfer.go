package reading

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"os"

	"github.com/cuvela/bkv/internal/bench"
)

// TransferOptions configure RunTransfer.
type TransferOptions struct {
	// KeyCount keys are shared by two branches, each of which changes CommitCount of them in one commit each.
	KeyCount, CommitCount, ValueSize int
	Link                             bench.Link
	Seed                             uint64
}

type transferWorkload struct {
	meter
	TransferOptions
	source *bench.Client
}

// RunTransfer times pushes and clones of many small keys and of long histories, and then the merge of
// two such histories in lazy clones.
func RunTransfer(ctx context.Context, environment *bench.Environment, options TransferOptions) (err error) {
	if min(options.CommitCount, options.ValueSize) < 1 || options.KeyCount < 2*options.CommitCount {
		return errors.New("--commits and --value-size must be at least 1, and --keys at least twice --commits")
	}
	w := &transferWorkload{meter: meter{environment: environment}, TransferOptions: options, source: environment.NewClient("source")}
	if w.servers, err = environment.StartRemote(ctx, "server", 2, bench.ServerOptions{Seed: options.Seed, AccessLogDirectory: environment.Root}); err != nil {
		return err
	}
	environment.Printf("%d keys, %d commits a side; seed %d\n", options.KeyCount, options.CommitCount, options.Seed)
	full, lazy := environment.NewClient("full"), environment.NewClient("lazy")
	// Each step is untimed if it has no label.
	for _, step := range []struct {
		label   string
		client  *bench.Client
		args    []string
		records iter.Seq[bench.Record]
	}{
		{client: w.source, args: []string{"clone"}},
		{client: w.source, records: w.generateRecords(0, w.KeyCount, "base")},
		{label: "push keys", client: w.source, args: []string{"push"}},
		{label: "clone keys", client: full, args: []string{"clone", "--branch", "main"}},
		{client: w.source, args: []string{"branch", "other"}},
		{client: w.source, records: w.generateRecords(0, w.CommitCount, "edit")},
		{label: "push commits", client: w.source, args: []string{"push"}},
		{label: "pull commits", client: full, args: []string{"pull"}},
		{client: w.source, args: []string{"switch", "other"}},
		{client: w.source, records: w.generateRecords(w.CommitCount, 2*w.CommitCount, "edit")},
		{client: w.source, args: []string{"push"}},
		{client: w.source, args: []string{"merge", "main"}},
		{label: "lazy clone of one side", client: lazy, args: []string{"clone", "--lazy", "--branch", "main"}},
		{label: "lazy pull, holding one side", client: full, args: []string{"fetch", "--lazy", "origin", "other"}},
		{label: "  merge", client: full, args: []string{"merge", "origin/other"}},
		{label: "lazy pull, holding neither side", client: lazy, args: []string{"fetch", "origin", "other"}},
		{label: "  merge", client: lazy, args: []string{"merge", "origin/other"}},
	} {
		if step.records != nil {
			_, err = step.client.Import(ctx, step.records)
		} else {
			err = w.runStep(ctx, step.label, step.client, step.args)
		}
		if err != nil {
			return err
		}
	}
	return w.checkMerges(ctx, full, lazy)
}

func (w *transferWorkload) runStep(ctx context.Context, label string, client *bench.Client, args []string) error {
	command := client.NewCommand(ctx, append([]string{"--json"}, args...)...)
	if args[0] == "clone" {
		command = client.NewCloneCommand(ctx, w.getURLs(), args[1:]...)
	}
	if label != "" {
		_, err := w.measure(ctx, w.Link, label, command)
		return err
	}
	if err := w.setLink(ctx, bench.Link{}); err != nil {
		return err
	}
	return bench.StartProcess(command).Wait().Err()
}

// getKey returns a key that is uniformly distributed, and ends with index.
func (w *transferWorkload) getKey(index int) string {
	return fmt.Sprintf("%08x/%d", (uint64(index)+w.Seed)*0x9e3779b97f4a7c15>>32, index)
}

func (w *transferWorkload) getValue(key, version string) string {
	return string(bench.GenerateCSV(bench.NewRandom(w.Seed, version+key), w.ValueSize))
}

// generateRecords sets the keys from start to end: in one commit for the version "base", and otherwise
// in one commit each.
func (w *transferWorkload) generateRecords(start, end int, version string) iter.Seq[bench.Record] {
	return func(yield func(bench.Record) bool) {
		for index := start; index < end; index++ {
			key := w.getKey(index)
			if !yield(bench.Record{Key: key, Value: w.getValue(key, version)}) ||
				((version != "base" || index == end-1) && !yield(bench.Record{Commit: key})) {
				return
			}
		}
	}
}

// checkMerges compares the merges with the source's, and the values that the full clone received.
func (w *transferWorkload) checkMerges(ctx context.Context, full, lazy *bench.Client) error {
	err := errors.Join(w.setLink(ctx, bench.Link{}), checkSameCommit(ctx, full, "HEAD", w.source, "HEAD"), checkSameCommit(ctx, lazy, "HEAD", w.source, "HEAD"))
	if err := errors.Join(err, os.RemoveAll(lazy.Directory)); err != nil {
		return err
	}
	err = checkExport(ctx, full, w.KeyCount, func(key string) string {
		var prefix, index int
		if _, err := fmt.Sscanf(key, "%x/%d", &prefix, &index); err == nil && index < 2*w.CommitCount {
			return w.getValue(key, "edit")
		}
		return w.getValue(key, "base")
	})
	if err == nil {
		w.environment.Printf("check: all three merges are one commit, with %d expected values\n", w.KeyCount)
	}
	return err
}
