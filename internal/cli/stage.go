package cli

import (
	"context"
	"errors"
	"io"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/cuvela/bkv"
)

func newInitCommand(a *app) *cobra.Command {
	return &cobra.Command{
		Use:     "init [DIR]",
		Short:   "Create an empty repository on branch main",
		Example: "  bkv init lab",
		Args:    acceptArguments(0, 1),
		RunE: func(_ *cobra.Command, args []string) error {
			options, err := a.readOptions()
			if err != nil {
				return err
			}
			repository, err := bkv.Init(a.resolvePath(getArgument(args, 0, ".")), options)
			if err != nil {
				return err
			}
			result := map[string]string{"directory": repository.Directory(), "branch": bkv.DefaultBranch}
			return a.printResult(result, repository.Close(), func() {
				a.printSummary("Created an empty repository in %s", repository.Directory())
			})
		},
	}
}

// resolvePath applies -C to path, for a command that may have to create that directory.
func (a *app) resolvePath(path string) string {
	if filepath.IsAbs(path) {
		return path
	}
	if resolved, err := filepath.EvalSymlinks(a.directory); err == nil { // Join would remove ".." together with a link's name
		return filepath.Join(resolved, path)
	}
	return filepath.Join(a.directory, path)
}

// openInput opens a path from the command line, where "-" is stdin.
func (a *app) openInput(path string) (*os.File, os.FileInfo, error) {
	file := a.stdin
	if path != "-" {
		var err error
		if file, err = os.Open(path); err != nil {
			return nil, nil, newUsageError("%w", err)
		}
	}
	info, err := file.Stat()
	if err != nil {
		return nil, nil, errors.Join(err, file.Close())
	}
	return file, info, nil
}

// progressReader adds the bytes that it reads to a progress bar.
type progressReader struct {
	file *os.File
	bar  *progressBar
}

func (r progressReader) Read(destination []byte) (int, error) {
	byteCount, err := r.file.Read(destination)
	r.bar.addBytes(int64(byteCount))
	return byteCount, err
}

// Stat lets the repository see that the file is private.
func (r progressReader) Stat() (os.FileInfo, error) { return r.file.Stat() }

// Name lets the repository read the file's access control list.
func (r progressReader) Name() string { return r.file.Name() }

// trackInput shows the progress of reading file, unless the user is typing it.
func (a *app) trackInput(label string, file *os.File, info os.FileInfo) io.Reader {
	if !a.showsProgress() || isTerminal(file) {
		return file
	}
	a.progress.start(a.stderr, label)
	if info.Mode().IsRegular() {
		a.progress.totalBytes.Store(info.Size())
	}
	return progressReader{file, &a.progress}
}

func newPutCommand(a *app) *cobra.Command {
	var path string
	command := &cobra.Command{
		Use:   "put KEY [VALUE]",
		Short: "Stage a value",
		Long:  "Stage a value. Without VALUE and --file, the value is read from stdin.",
		Example: `  bkv put calibration/gain 1.02
  bkv put runs/17.csv --file run.csv
  instrument-dump | bkv put runs/18.bin`,
		Args:              acceptArguments(1, 2),
		ValidArgsFunction: a.completeArguments(completeKeys),
	}
	command.Flags().StringVarP(&path, "file", "f", "-", "read the value from `FILE`; - is stdin")
	command.RunE = a.withRepository(func(ctx context.Context, repository *bkv.Repository, args []string) error {
		result := map[string]string{"key": args[0]}
		if len(args) == 2 {
			if command.Flags().Changed("file") {
				return newUsageError("give either VALUE or --file, not both")
			}
			return a.printResult(result, repository.Put(ctx, args[0], strings.NewReader(args[1])), nil)
		}
		file, info, err := a.openInput(path)
		if err != nil {
			return err
		}
		defer file.Close()
		if info.IsDir() {
			return newUsageError("%s is a directory; stage it with `bkv import`", path)
		}
		if isTerminal(file) {
			a.printDiagnostic("note", "reading the value from the terminal; end it with Ctrl-D")
		}
		content := a.trackInput("Storing", file, info)
		if path == "-" {
			return a.printResult(result, repository.Put(ctx, args[0], content), nil)
		}
		return a.printResult(result, repository.PutFile(ctx, args[0], path, content), nil)
	})
	return command
}

func newRemoveCommand(a *app) *cobra.Command {
	var prefixes []string
	command := &cobra.Command{
		Use:   "rm (KEY | --prefix P...)",
		Short: "Stage the deletion of a key",
		Example: `  bkv rm runs/17.csv
  bkv rm --prefix runs/2025/`,
		Args:              acceptArguments(0, 1),
		ValidArgsFunction: a.completeArguments(completeKeys),
	}
	command.Flags().StringArrayVar(&prefixes, "prefix", nil, "delete every key that starts with `P`; may be repeated")
	command.RunE = a.withRepository(func(ctx context.Context, repository *bkv.Repository, args []string) error {
		if (len(args) == 1) == (len(prefixes) > 0) || slices.Contains(prefixes, "") {
			return newUsageError("name either a KEY or a --prefix that is not empty")
		}
		if len(args) == 1 {
			return a.printResult(map[string]string{"key": args[0]}, repository.Delete(ctx, args[0]), nil)
		}
		result, err := repository.StageDeletions(ctx, prefixes)
		if err != nil {
			return err
		}
		return a.printResult(result, nil, func() {
			a.printSummary("Staged the deletion of %s", formatCount(result.KeyCount, "key"))
			a.printStageResult(result)
		})
	})
	return command
}

// printStageResult lists the changes of result, unless --quiet is set.
func (a *app) printStageResult(result bkv.StageResult) {
	if a.quiet {
		return
	}
	for _, change := range result.Changes {
		a.printText("  ")
		a.printChange(change)
	}
	if omittedCount := result.KeyCount - int64(len(result.Changes)); omittedCount > 0 {
		a.printf("  and %d more\n", omittedCount)
	}
}

func newRestoreCommand(a *app) *cobra.Command {
	var prefixes []string
	command := &cobra.Command{
		Use:   "restore [KEY...] [--prefix P]... [--at REV]",
		Short: "Stage keys as they are at a revision",
		Long: `Stage keys as they are at a revision. A selected key that does not exist there is deleted.
Without --at, this discards the staged changes to the selected keys.`,
		Example: `  bkv restore calibration/gain
  bkv restore --prefix calibration/ --at v12 && bkv commit -m "Go back to v12"`,
		Args:              acceptArguments(0, math.MaxInt),
		ValidArgsFunction: a.completeArguments(completeKeys, completeKeys),
	}
	revision := a.addRevisionFlag(command, "HEAD")
	command.Flags().StringArrayVar(&prefixes, "prefix", nil, "select the keys that start with `P`; '' selects all")
	command.RunE = a.withRepository(func(ctx context.Context, repository *bkv.Repository, keys []string) error {
		if len(keys)+len(prefixes) == 0 {
			return newUsageError("name a KEY or a --prefix; `bkv reset` discards all staged changes")
		}
		a.warnOfUnmatchedPrefixesAt(ctx, repository, prefixes, bkv.Staged, string(*revision))
		result, err := repository.StageRestore(ctx, string(*revision), keys, prefixes)
		return a.printResult(result, err, func() {
			a.printSummary("Restored %s from %s", formatCount(result.KeyCount, "key"), *revision)
			a.printStageResult(result)
		})
	})
	return command
}

func newResetCommand(a *app) *cobra.Command {
	var options bkv.ResetOptions
	command := &cobra.Command{
		Use:   "reset [--hard | --soft] [REV]",
		Short: "Discard staged changes, and commits that were never pushed",
		Long: `Discard all staged changes, and move the current branch back to REV. It refuses to drop a commit that
may have reached a server; ` + "`bkv revert`" + ` undoes such a commit. No file is changed.`,
		Example: `  bkv reset
  bkv reset --soft HEAD~1 && bkv rm lab/17/.env && bkv commit -m "Add the runs"
  bkv reset --hard origin/lab/17`,
		Args:              acceptArguments(0, 1),
		ValidArgsFunction: a.completeArguments(completeRevisions),
	}
	command.Flags().Bool("hard", false, "discard the changes of the dropped commits, and the staged ones (default)")
	command.Flags().BoolVar(&options.KeepChanges, "soft", false, "keep the changes of the dropped commits, and the staged ones, staged")
	command.MarkFlagsMutuallyExclusive("hard", "soft")
	command.RunE = a.withRepository(func(ctx context.Context, repository *bkv.Repository, args []string) error {
		if len(args) == 0 && options.KeepChanges {
			return newUsageError("--soft needs the REV to go back to, such as HEAD~1")
		} else if len(args) == 0 {
			return a.printResult(struct{}{}, repository.Reset(ctx), nil)
		}
		result, err := repository.ResetTo(ctx, args[0], options)
		return a.printResult(result, err, func() {
			if result.DroppedCount > 0 {
				a.printSummary("Dropped %s; `bkv branch NAME %.12s` brings them back", formatCount(result.DroppedCount, "commit"), result.Previous)
			}
		})
	})
	return command
}

func newCommitCommand(a *app) *cobra.Command {
	var paragraphs []string
	var allowEmpty bool
	command := &cobra.Command{
		Use:               "commit -m MESSAGE",
		Short:             "Commit the staged changes to the current branch",
		Long:              "Commit the staged changes to the current branch. The author is $BKV_AUTHOR, or USER@HOST.",
		Example:           `  bkv commit -m "Add the morning's runs"`,
		Args:              acceptArguments(0, 0),
		ValidArgsFunction: cobra.NoFileCompletions,
	}
	command.Flags().StringArrayVarP(&paragraphs, "message", "m", nil, "the commit's `MESSAGE`; several are joined as paragraphs")
	command.Flags().BoolVar(&allowEmpty, "allow-empty", false, "commit even if nothing is staged")
	command.RunE = a.withRepository(func(ctx context.Context, repository *bkv.Repository, _ []string) (err error) {
		if len(paragraphs) == 0 {
			return newUsageError("a commit needs a message; give it with -m MESSAGE")
		}
		message := strings.Join(paragraphs, "\n\n")
		var commit bkv.Hash
		if allowEmpty {
			err = repository.Update(ctx, func(batch *bkv.Batch) (err error) {
				commit, err = batch.Commit(ctx, message)
				return err
			})
		} else {
			commit, err = repository.Commit(ctx, message)
		}
		if err != nil {
			return err
		}
		return a.printResult(commitResult{commit}, nil, func() { a.printSummary("[%.12s] %s", commit, getSubject(message)) })
	})
	return command
}

// commitResult is the JSON output of a command whose result is a commit hash.
type commitResult struct {
	Commit bkv.Hash `json:"commit"`
}

// getSubject returns the first line of a commit message.
func getSubject(message string) string {
	subject, _, _ := strings.Cut(message, "\n")
	return subject
}
