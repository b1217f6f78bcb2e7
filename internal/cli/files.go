package cli

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"sync"

	"github.com/spf13/cobra"

	"github.com/cuvela/bkv"
)

func newImportCommand(a *app) *cobra.Command {
	var options bkv.ImportOptions
	command := &cobra.Command{
		Use:   "import PATH [--prefix P]",
		Short: "Stage a directory tree or a JSON Lines file",
		Long: `Stage a directory tree, whose relative paths become the keys, or a JSON Lines file (- is stdin).
Only what differs is staged. After an error, nothing is.

Each line of JSON Lines is one of:
  {"key": KEY, "value": TEXT}
  {"key": KEY, "value_base64": BASE64}
  {"key": KEY, "delete": true}
  {"commit": MESSAGE}                    commits what is staged so far`,
		Example: `  bkv import results --prefix lab/17/
  bkv import results --prefix lab/17/ --delete
  bkv import history.jsonl`,
		Args: acceptArguments(1, 1),
	}
	command.Flags().StringVar(&options.Prefix, "prefix", "", "add `P` to the start of each key")
	command.Flags().BoolVar(&options.DeleteMissing, "delete", false, "also delete the keys under the prefix that PATH lacks")
	// A signal ends the process at once. Handling it could lose a race with the end of input from a
	// producer that the same Ctrl-C has stopped, and stage a truncated input.
	command.RunE = a.withRepository(func(ctx context.Context, repository *bkv.Repository, args []string) error {
		result, err := a.importPath(ctx, repository, args[0], options)
		if err != nil {
			return err
		}
		return a.printResult(result, nil, func() {
			if result.CommitCount == 0 {
				a.printSummary("Imported %s; `bkv status` shows what changed", formatCount(result.KeyCount, "key"))
			} else {
				a.printSummary("Imported %s in %s, up to %.12s", formatCount(result.KeyCount, "key"), formatCount(result.CommitCount, "commit"), result.Commit)
			}
		})
	})
	return command
}

func (a *app) importPath(ctx context.Context, repository *bkv.Repository, path string, options bkv.ImportOptions) (result bkv.ImportResult, err error) {
	file, info, err := a.openInput(path)
	if err != nil {
		return result, err
	}
	defer file.Close()
	if !info.IsDir() {
		if result, err = repository.ImportJSONLines(ctx, a.trackInput("Importing", file, info), options); errors.Is(err, bkv.ErrInvalid) {
			err = fmt.Errorf("%s: %w; nothing was staged", file.Name(), err)
		}
		return result, err
	}
	options.AddProgress = a.progress.addBytes
	options.ReportSkipped = func(name string) {
		a.printWarning(fmt.Sprintf("skipped %q: it is not a regular file", filepath.Join(path, name)))
	}
	defer a.trackProgress(ctx, "Importing", func(ctx context.Context) int64 { return measureDirectory(ctx, path) })()
	return repository.ImportDirectory(ctx, path, options)
}

// trackProgress starts the progress bar, if one is wanted, and runs measureTotal in the background
// for its total. The result waits for measureTotal.
func (a *app) trackProgress(ctx context.Context, label string, measureTotal func(context.Context) int64) (stop func()) {
	var measuring sync.WaitGroup
	ctx, cancel := context.WithCancel(ctx)
	if a.showsProgress() {
		a.progress.start(a.stderr, label)
		measuring.Go(func() { a.progress.totalBytes.Store(measureTotal(ctx)) })
	}
	return func() {
		cancel()
		measuring.Wait()
	}
}

// measureDirectory estimates the bytes that importing directory reads.
func measureDirectory(ctx context.Context, directory string) (totalBytes int64) {
	_ = fs.WalkDir(os.DirFS(directory), ".", func(_ string, entry fs.DirEntry, err error) error { // the import reports errors
		if err != nil || (entry.IsDir() && entry.Name() == ".bkv") {
			return fs.SkipDir
		}
		if info, err := entry.Info(); err == nil && info.Mode().IsRegular() {
			totalBytes += info.Size()
		}
		return ctx.Err()
	})
	return totalBytes
}

func measureValues(ctx context.Context, snapshot *bkv.Snapshot, prefix string) (totalBytes int64) {
	for entry, err := range snapshot.List(ctx, prefix) {
		if err != nil {
			return 0 // the export reports it
		}
		totalBytes += entry.Size
	}
	return totalBytes
}

func newExportCommand(a *app) *cobra.Command {
	options := bkv.ExportOptions{AddProgress: a.progress.addBytes}
	command := &cobra.Command{
		Use:   "export PATH [--at REV] [--prefix P]",
		Short: "Write keys to a directory tree or a JSON Lines file",
		Long: `Write keys to a directory tree, or to JSON Lines if PATH ends in .jsonl or is - (stdout).

Existing files are replaced, and nothing is written outside PATH. A key that cannot be a file, such
as ../x, is reported; the other keys are written, and the exit code is 1.`,
		Example: `  bkv export snapshot --at v12
  bkv export lab17.jsonl --prefix lab/17/`,
		Args: acceptArguments(1, 1),
	}
	command.Flags().StringVar(&options.Prefix, "prefix", "", "export only the keys that start with `P`, which they keep")
	command.RunE = a.withSignals(a.withSnapshot(command, func(ctx context.Context, snapshot *bkv.Snapshot, args []string) error {
		path := args[0]
		if path != "-" || !a.stdoutIsTerminal {
			defer a.trackProgress(ctx, "Exporting", func(ctx context.Context) int64 { return measureValues(ctx, snapshot, options.Prefix) })()
		}
		if path == "-" {
			_, err := snapshot.ExportJSONLines(ctx, a.stdout, options)
			return err
		}
		result, err := exportPath(ctx, snapshot, path, options)
		for _, skipped := range result.Skipped {
			a.printWarning(fmt.Sprintf("skipped key %q: %s", skipped.Key, skipped.Reason))
		}
		return a.printResult(result, err, func() { a.printSummary("Exported %s to %s", formatCount(result.KeyCount, "key"), path) })
	}))
	return command
}

func exportPath(ctx context.Context, snapshot *bkv.Snapshot, path string, options bkv.ExportOptions) (bkv.ExportResult, error) {
	info, err := os.Stat(path)
	isDirectory, isFile := err == nil && info.IsDir(), err == nil && !info.IsDir()
	switch extension := strings.ToLower(filepath.Ext(path)); {
	case !isDirectory && (extension == ".jsonl" || extension == ".ndjson"):
		return exportFile(ctx, snapshot, path, options)
	case isFile || path == "":
		return bkv.ExportResult{}, newUsageError("cannot export to %q; name a directory, a .jsonl file, or - for stdout", path)
	}
	return snapshot.ExportDirectory(ctx, path, options)
}

// exportFile writes JSON Lines to a temporary file and renames it, so that path is never incomplete.
func exportFile(ctx context.Context, snapshot *bkv.Snapshot, path string, options bkv.ExportOptions) (bkv.ExportResult, error) {
	mode := fs.FileMode(0o666)
	if info, err := os.Stat(path); err == nil {
		mode = info.Mode().Perm()
	}
	if err := os.MkdirAll(filepath.Dir(path), 0o777); err != nil {
		return bkv.ExportResult{}, err
	}
	file, err := os.OpenFile(filepath.Join(filepath.Dir(path), ".bkv-export-"+rand.Text()), os.O_WRONLY|os.O_CREATE|os.O_EXCL, mode)
	if err != nil {
		return bkv.ExportResult{}, err
	}
	result, err := snapshot.ExportJSONLines(ctx, file, options)
	if err = errors.Join(err, file.Close()); err == nil {
		err = os.Rename(file.Name(), path)
	}
	if err != nil {
		return bkv.ExportResult{}, errors.Join(err, os.Remove(file.Name()))
	}
	return result, nil
}
