// Package cli implements the bkv command on top of the public Go API.
package cli

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"os/signal"
	"runtime/debug"
	"slices"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/failure"
)

// interruptTimeout is how long a command may clean up after a signal. Exiting earlier is safe too.
const interruptTimeout = 5 * time.Second

// The exit codes, which docs/commands.md describes.
const (
	exitOK = iota
	exitFailure
	exitInvalid
	exitRefused
	exitConflict
	exitPartial
	exitUnreachable
	exitNotFound
	exitCorrupt
	exitIncomplete
)

// app is the state of one invocation.
type app struct {
	stdin  *os.File
	stdout *bufio.Writer
	stderr *os.File
	// stdoutIsTerminal turns on the escaping of control characters.
	stdoutIsTerminal bool

	directory string // -C
	json      bool   // --json
	quiet     bool   // --quiet
	// allowsPartial is --allow-partial.
	allowsPartial bool
	// partialRevisionErr is the unreported error of a revision that was resolved on one server of a pair.
	partialRevisionErr error

	// hasStarted is set once the arguments are accepted. An earlier error is a usage error.
	hasStarted bool
	// expectsEmptySelection is set if selecting no key is a normal result, which needs no warning.
	expectsEmptySelection bool
	// hasPrintedJSON is set once the command has produced its --json output, including any error.
	hasPrintedJSON bool
	progress       progressBar
	// transferLabel names the progress bar for transfers. Without one, they show no bar.
	transferLabel string
	// logsProgress is set for a transfer that reports its progress even if stderr is no terminal.
	logsProgress bool
}

// Main runs the command in os.Args and returns its exit code.
func Main() int {
	debug.SetTraceback("crash")  // Go's default exit code for a crash is exitInvalid; this raises SIGABRT instead.
	cobra.MousetrapHelpText = "" // cobra would exit if Windows Explorer, as for a Startup shortcut, started the program
	a := &app{stdin: os.Stdin, stdout: bufio.NewWriterSize(os.Stdout, 64<<10), stderr: os.Stderr, stdoutIsTerminal: isTerminal(os.Stdout)}
	if os.Getenv("BKV_TRACE") == "1" {
		slog.SetDefault(slog.New(slog.NewJSONHandler(os.Stderr, &slog.HandlerOptions{Level: slog.LevelDebug})))
		slog.Debug("started")
	}
	root := newRootCommand(a, os.Args[1:])
	command, err := root.ExecuteContextC(context.Background())
	if err == nil && !command.Runnable() && command.Flags().NArg() > 0 { // cobra has printed only the help text
		err = fmt.Errorf("unknown command %q for %q", command.Flags().Arg(0), command.CommandPath())
	}
	if err != nil && !a.hasStarted {
		a.json = a.json || slices.Contains(os.Args[1:], "--json") // parsing may have stopped before it
		err = newUsageError("%w\nRun `%s --help` for usage.", err, command.CommandPath())
	}
	err = a.addPartialRevision(err)
	if a.json && !a.hasPrintedJSON && err != nil {
		err = a.printResult(struct{}{}, err, nil)
	}
	if flushErr := a.stdout.Flush(); err == nil && flushErr != nil {
		err = fmt.Errorf("the command has finished, with any changes that it makes, and only its output failed: %w", flushErr)
	}
	if err != nil {
		a.printDiagnostic("error", describeError(err))
	}
	return getExitCode(err)
}

// handleSignals returns a context that SIGINT and SIGTERM cancel. A second signal, or
// interruptTimeout, ends the process. Commands that have nothing to clean up keep the default
// action, because every change is atomic.
func (a *app) handleSignals(ctx context.Context) context.Context {
	ctx, stop := signal.NotifyContext(ctx, os.Interrupt, syscall.SIGTERM)
	context.AfterFunc(ctx, func() {
		stop()
		time.Sleep(interruptTimeout)
		a.printDiagnostic("error", describeError(context.Canceled))
		os.Exit(exitFailure)
	})
	return ctx
}

func getExitCode(err error) int {
	if err == nil {
		return exitOK
	}
	// An error of several classes gets the code that most needs attention.
	for _, mapping := range []struct {
		class error
		code  int
	}{
		{bkv.ErrPartial, exitPartial},
		{bkv.ErrCorrupt, exitCorrupt},
		{bkv.ErrConflict, exitConflict},
		{bkv.ErrRefused, exitRefused},
		{bkv.ErrUnreachable, exitUnreachable},
		{bkv.ErrInvalid, exitInvalid},
		{bkv.ErrNotFound, exitNotFound},
		{bkv.ErrIncomplete, exitIncomplete},
	} {
		if errors.Is(err, mapping.class) {
			return mapping.code
		}
	}
	return exitFailure
}

func describeError(err error) string {
	if errors.Is(err, context.Canceled) && getExitCode(err) == exitFailure {
		return "interrupted; running the command again is safe"
	}
	return err.Error()
}

func newUsageError(format string, args ...any) error {
	return failure.Errorf(bkv.ErrInvalid, format, args...)
}
