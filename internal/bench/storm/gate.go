package storm

import (
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"runtime"
	"time"

	"github.com/cuvela/bkv/internal/bench"
)

const shellPath = "/bin/sh"

// gate holds started processes until one close of a pipe releases them all. A process waits at the gate
// by writing one byte to descriptor 3, closing that descriptor, and reading stdin to its end.
type gate struct {
	processes []*bench.Process
	writer    *os.File
}

// addGateWait wraps command in a shell that waits at the gate. The fork is therefore outside the
// timed interval, and the exec is inside it.
func addGateWait(command *exec.Cmd) *exec.Cmd {
	const script = `echo >&3; exec 3>&-; read line; exec "$@"`
	command.Args = append([]string{"sh", "-c", script, "sh", command.Path}, command.Args[1:]...)
	command.Path = shellPath
	return command
}

// waitAtGate makes the current process wait at the gate of its parent.
func waitAtGate() error {
	ready := os.NewFile(3, "gate")
	_, err := ready.WriteString("\n")
	if err := errors.Join(err, ready.Close()); err != nil {
		return err
	}
	_, err = io.ReadAll(os.Stdin)
	return err
}

// startAtGate starts commands, and returns once they all wait at the gate and the disks are synced.
func startAtGate(commands []*exec.Cmd) (*gate, error) {
	readyReader, readyWriter, err := os.Pipe()
	if err != nil {
		return nil, err
	}
	defer readyReader.Close()
	defer readyWriter.Close()
	gateReader, gateWriter, err := os.Pipe()
	if err != nil {
		return nil, err
	}
	defer gateReader.Close()

	g := &gate{writer: gateWriter}
	pendingCount := 0
	for _, command := range commands {
		if pendingCount++; pendingCount > bench.GetConcurrency() { // A warm floor logs in before the gate.
			_ = readyReader.SetReadDeadline(time.Now().Add(floorTimeout)) // A process that has failed is reported below.
			readCount, _ := readyReader.Read(make([]byte, 1))
			if pendingCount -= readCount; readCount == 0 {
				break
			}
		}
		command.Stdin = gateReader
		command.ExtraFiles = []*os.File{readyWriter}
		g.processes = append(g.processes, bench.StartProcess(bench.SetOwnSession(command)))
	}
	readyWriter.Close()
	if _, err := io.ReadFull(readyReader, make([]byte, pendingCount)); err != nil {
		err = errors.Join(err, bench.CheckRunning(g.processes...))
		g.killProcesses()
		return nil, fmt.Errorf("start %d processes: %w", len(commands), err)
	}
	bench.SyncDisks()
	runtime.GC()
	return g, nil
}

// releaseProcesses opens the gate, and returns the time at which it did.
func (g *gate) releaseProcesses() time.Time {
	start := time.Now()
	g.writer.Close()
	return start
}

func (g *gate) killProcesses() {
	for _, process := range g.processes {
		process.Stop()
	}
	g.writer.Close()
}
