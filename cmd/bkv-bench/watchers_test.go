//go:build unix

package main

import (
	"fmt"
	"os/exec"
	"runtime"
	"strings"
	"testing"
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
	skipWithoutSSHD(t)
	if runtime.GOOS != "linux" {
		t.Skip("the machine log requires Linux")
	}
	directory := t.TempDir()
	_, rootURL, stopServer := mustStartStormServer(t, directory)
	if output, err := exec.Command(getBKVPath(), "remote", "init", rootURL+"/bkv").CombinedOutput(); err != nil {
		t.Fatalf("remote init: %v: %s", err, output)
	}
	runOnTwoMachines(t, fmt.Sprintf("%s --urls %s/bkv --seed 7", shortWatchers, rootURL), directory, "summary watchers=2")
	stopServer()
	mustRunBench(t, fmt.Sprintf("watchers-report --server-logs %s/machine.jsonl %[1]s/0.json %[1]s/1.json", directory),
		"summary watchers=4", "failures=0")
}
