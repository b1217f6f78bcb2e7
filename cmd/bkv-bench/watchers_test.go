//go:build unix

package main

import (
	"errors"
	"fmt"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/cuvela/bkv/internal/bench"
)

const shortWatchers = "watchers --watchers 4 --rate 10 --duration 2s --seed 1 "

func TestWatchersSaveEveryCommit(t *testing.T) {
	skipWithoutSSHD(t)
	t.Parallel()
	for _, flags := range []string{"", "--shared-branch main --lazy"} {
		mustRunBench(t, shortWatchers+"--latency 2ms "+flags, "on each of 2 servers, 0 lost", "summary watchers=4", "failures=0")
	}
}

// One watcher reports each of its heads as saved, and pushes only the first.
func TestWatchersDetectACommitThatIsNotOnTheServers(t *testing.T) {
	skipWithoutSSHD(t)
	wrapper := writeBKVWrapper(t, `*/lab-0\ --json\ sync*`, `"$bkv" -C "$2" push >&2; while sleep 0.1; do
		printf '{"time":"2000-01-01T00:00:00Z","msg":"synced","commit":"%s"}\n' $("$bkv" -C "$2" rev-parse HEAD); done`)
	t.Parallel()
	output, err := runBench(t, shortWatchers+"--latency 2ms --bkv "+wrapper)
	if err == nil || !strings.Contains(output, "data loss: saved commit") {
		t.Errorf("error = %v; expected a failure that reports a missing commit", err)
	}
}

func TestWatchersOnSeveralMachinesShareAServer(t *testing.T) {
	directory := t.TempDir()
	_, rootURL, stopServer := mustStartStormServer(t, directory)
	runOnTwoMachines(t, fmt.Sprintf("%s --urls %s/bkv --seed 7", shortWatchers, rootURL), directory, "summary watchers=2")
	stopServer()
	mustRunBench(t, fmt.Sprintf("watchers-report --server-logs %s/machine.jsonl %[1]s/0.json %[1]s/1.json", directory),
		"summary watchers=4", "failures=0")
}

// The syncs fail only if the end of storm-server also ends their sessions.
func TestWatchersRecordAnOutageAndEndOnTheStopFile(t *testing.T) {
	directory := t.TempDir()
	_, rootURL, stopServer := mustStartStormServer(t, directory)
	server, err := url.Parse(rootURL)
	if err != nil {
		t.Fatal(err)
	}
	t.Setenv("BKV_RETRY_TIMEOUT", "5s")
	results, stopPath := directory+"/results.jsonl", directory+"/stop"
	command := exec.Command(filepath.Join(programDirectory, "bkv-bench"), "watchers", "--watchers=2", "--rate=4", "--duration=1h", "--seed=7",
		"--external-faults", "--urls", rootURL+"/bkv", "--directory", directory, "--results", results, "--stop-file", stopPath)
	process := bench.StartProcess(command)
	t.Cleanup(func() {
		// The first signal only ends the commits.
		for !process.HasExited() {
			_ = command.Process.Signal(os.Interrupt) // An error means that the process has exited.
			time.Sleep(100 * time.Millisecond)
		}
	})
	waitForRecord := func(text string) {
		t.Helper()
		if err := bench.WaitUntil(t.Context(), 2*time.Minute, func() error {
			if content, err := os.ReadFile(results); !strings.Contains(string(content), text) {
				return errors.Join(fmt.Errorf("the results lack %s", text), err, bench.CheckRunning(process))
			}
			return nil
		}); err != nil {
			t.Fatal(err)
		}
	}
	waitForRecord(`"kind":"commit"`)
	stopServer()
	waitForRecord(`"exit_code":6`)
	returnTime := float64(time.Now().UnixMilli()) / 1000
	_, _, stopServer = mustRestartStormServer(t, directory, server.Host, mustFindFreeAddress(t))
	mustWriteFile(t, stopPath, "")
	if result := process.Wait(); result.Err() != nil || !strings.Contains(string(result.Stdout), "0 lost") {
		t.Fatalf("error = %v; expected a check without losses in:\n%s", result.Err(), result.Stdout)
	}
	stopServer()
	mustRunBench(t, fmt.Sprintf("watchers-report --server-logs %s/machine.jsonl --events return=%.3f %s", directory, returnTime, results),
		"interval return", "first_recovery labs=", "exit 6: ", "max_connections=", "failures=0")
}
