package storm

import (
	"context"
	"fmt"
	"io"
	"os"
	"os/exec"
	"runtime"
	"time"

	"github.com/cuvela/bkv/internal/bench"
)

// gateScript reports readiness on descriptor 3, blocks until stdin is closed, then replaces itself
// with its arguments. The fork is therefore outside the timed interval, and the exec is inside it.
const gateScript = `echo >&3; read line; exec "$@" 3>&-`

// releaseTogether creates one blocked process for each command, waits until startTime (which may be
// zero), and releases all of them with one close of a pipe. It returns the time of the release.
func releaseTogether(ctx context.Context, commands []*exec.Cmd, startTime time.Time) ([]*bench.Process, time.Time, error) {
	shell, err := exec.LookPath("sh")
	if err != nil {
		return nil, time.Time{}, err
	}
	gateReader, gateWriter, err := os.Pipe()
	if err != nil {
		return nil, time.Time{}, err
	}
	defer gateReader.Close()
	defer gateWriter.Close()
	readyReader, readyWriter, err := os.Pipe()
	if err != nil {
		return nil, time.Time{}, err
	}
	defer readyReader.Close()

	processes := make([]*bench.Process, len(commands))
	for index, command := range commands {
		command.Args = append([]string{"sh", "-c", gateScript, "sh", command.Path}, command.Args[1:]...)
		command.Path, command.Stdin, command.ExtraFiles = shell, gateReader, []*os.File{readyWriter}
		processes[index] = bench.StartProcess(command)
	}
	readyWriter.Close()
	if err = waitUntilReady(ctx, processes, readyReader, startTime); err != nil {
		for _, process := range processes {
			_ = process.Kill() // An error means that the process is not running.
			process.Wait()
		}
		return nil, time.Time{}, err
	}
	// The deferred close of gateWriter is the release.
	return processes, time.Now(), nil
}

func waitUntilReady(ctx context.Context, processes []*bench.Process, ready io.Reader, startTime time.Time) error {
	for _, process := range processes {
		select {
		case <-process.Done():
			return fmt.Errorf("start %d processes: %w", len(processes), process.Wait().Err())
		default:
		}
	}
	if _, err := io.ReadFull(ready, make([]byte, len(processes))); err != nil {
		return fmt.Errorf("start %d processes: %w", len(processes), err)
	}
	bench.SyncDisks()
	runtime.GC()
	if !startTime.IsZero() && time.Now().After(startTime) {
		return fmt.Errorf("ready %v after the scheduled start; increase --start-time or --phase-interval", time.Since(startTime).Round(time.Millisecond))
	}
	return bench.Sleep(ctx, time.Until(startTime))
}
