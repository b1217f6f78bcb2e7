//go:build unix

package main

import (
	"context"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"golang.org/x/crypto/ssh"
	"golang.org/x/crypto/ssh/knownhosts"

	"github.com/cuvela/bkv/internal/bench"
	"github.com/cuvela/bkv/internal/sshtest"
)

const (
	smallStorm    = "storm --http --pushers 10 --rounds 1 --values 5 --latency 5ms --seed 1 "
	smallSSHStorm = "storm --pushers 4 --rounds 1 --small --latency 5ms --seed 1 "
)

// skipWithoutSSHD skips the test if OpenSSH is not installed.
func skipWithoutSSHD(t *testing.T) {
	t.Helper()
	sshtest.MustStart(t, sshtest.Config{})
}

func getBKVPath() string { return filepath.Join(programDirectory, "bkv") }

func mustWriteFile(t *testing.T, path, content string) string {
	t.Helper()
	if err := os.WriteFile(path, []byte(content), 0o700); err != nil {
		t.Fatal(err)
	}
	return path
}

// writeBKVWrapper returns a script that runs action if its arguments match pattern, and otherwise runs $bkv.
// Call it before t.Parallel: a concurrent fork could keep the script busy.
func writeBKVWrapper(t *testing.T, pattern, action string) string {
	t.Helper()
	const script = "#!/bin/sh\nbkv='%s'\ncase \"$*\" in %s) %s;; *) exec \"$bkv\" \"$@\";; esac\n"
	return mustWriteFile(t, filepath.Join(t.TempDir(), "bkv"), fmt.Sprintf(script, getBKVPath(), pattern, action))
}

func TestStormWithKilledAndPausedWriters(t *testing.T) {
	t.Parallel()
	results := filepath.Join(t.TempDir(), "results.jsonl")
	mustRunBench(t, smallStorm+"--kill-rate 0.2 --pause-rate 0.2 --results "+results,
		"20 commits and 100 values are on each of 2 servers", "floor_ratio=")
	mustRunBench(t, "storm-report "+results, "round 1 push     n=10", "summary rounds=1 failures=0")
}

func TestStormWithDeadServer(t *testing.T) {
	t.Parallel()
	mustRunBench(t, smallStorm+"--server-fault dead", "partial=10", "rounds=1 failures=0")
	skipWithoutSSHD(t)
	mustRunBench(t, smallSSHStorm+"--server-fault dead", "partial=4", "rounds=1 failures=0")
}

func TestStormOnSharedBranch(t *testing.T) {
	t.Parallel()
	mustRunBench(t, smallStorm+"--shared-branch main", "10 commits and 50 values are on each of 2 servers")
}

func TestStormOnSharedTable(t *testing.T) {
	t.Parallel()
	for _, rules := range []string{"stored", "explicit"} {
		mustRunBench(t, smallStorm+"--shared-branch main --table-rules "+rules, "20 commits and 50 values are on each of 2 servers")
	}
}

func TestStormOverSFTPWithKilledConnections(t *testing.T) {
	t.Parallel()
	skipWithoutSSHD(t)
	const args = "storm --sftp --pushers 4 --rounds 1 --values 5 --latency 5ms --seed 1 --connection-lifetime 1s"
	mustRunBench(t, args, "4 commits and 20 values are on each of 2 servers")
}

func TestStormWithConnectionFaults(t *testing.T) {
	t.Parallel()
	skipWithoutSSHD(t)
	mustRunBench(t, smallSSHStorm+"--latency 50ms --no-floor --connection-fault-rate 1",
		"connection_faults=", "8 commits and 24 values are on each of 2 servers")
}

func TestStormAlternatesProgramsOverOpenSSH(t *testing.T) {
	t.Parallel()
	skipWithoutSSHD(t)
	output, err := runBench(t, smallSSHStorm+"--rounds 2 --git --baseline "+getBKVPath())
	if err != nil {
		t.Fatal(err)
	}
	phases := regexp.MustCompile(`round \d \w+|check \w+`).FindAllString(output, -1)
	expected := []string{
		"round 1 git", "round 1 baseline", "round 1 push", "round 1 floor",
		"round 2 floor", "round 2 push", "round 2 baseline", "round 2 git", "check baseline", "check push",
	}
	if !slices.Equal(phases, expected) {
		t.Errorf("phases = %q; expected %q", phases, expected)
	}
	if runtime.GOOS == "linux" && strings.Contains(output, "server_cpu=0.00") {
		t.Error("a phase reports no CPU time of sshd")
	}
}

func TestWarmStormRunsAnAgentInEachRepository(t *testing.T) {
	log := filepath.Join(t.TempDir(), "agents")
	wrapper := writeBKVWrapper(t, `*\ agent*`, `[ "$4" = --help ] || { echo "$2" >> '`+log+`'; exec sleep 600; }`)
	baseline := writeBKVWrapper(t, `*\ agent*`, "exit 2")
	t.Parallel()
	skipWithoutSSHD(t)
	mustRunBench(t, smallSSHStorm+"--warm --git --bkv "+wrapper+" --baseline "+baseline,
		"baseline: "+baseline+" has no agent command")
	content, err := os.ReadFile(log)
	repositories := slices.Compact(slices.Sorted(strings.Lines(string(content))))
	if err != nil || len(repositories) != 4 {
		t.Errorf("agents ran in %q, error = %v; expected 4 repositories", repositories, err)
	}
}

func TestStormReportsFalsePartial(t *testing.T) {
	marker := filepath.Join(t.TempDir(), "marker")
	wrapper := writeBKVWrapper(t, `*/3\ --json\ push*`, `"$bkv" "$@"; ! mkdir '`+marker+`' || exit 5`)
	t.Parallel()
	output, err := runBench(t, smallStorm+"--bkv "+wrapper)
	if err == nil || !strings.Contains(output, "failures=1 false_partials=1") {
		t.Errorf("error = %v; expected a failure that reports one false partial", err)
	}
}

func mustFindFreeAddress(t *testing.T) string {
	t.Helper()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	return listener.Addr().String()
}

func mustWriteKey(t *testing.T, path string) ssh.PublicKey {
	t.Helper()
	key, err := sshtest.WriteKey(path)
	if err != nil {
		t.Fatal(err)
	}
	return key
}

// mustStartStormServer runs storm-server in directory, and sets the variables with which clients log in.
// It returns the server's git URL and the URL of its root, in which "bkv" is a new remote.
func mustStartStormServer(t *testing.T, directory string) (gitURL, rootURL string, stop func()) {
	t.Helper()
	skipWithoutSSHD(t)
	if runtime.GOOS != "linux" {
		t.Skip("the machine log requires Linux")
	}
	addresses := []string{mustFindFreeAddress(t), mustFindFreeAddress(t)}
	hostKey := mustWriteKey(t, directory+"/host_key")
	clientKey := mustWriteKey(t, directory+"/client_key")
	mustWriteFile(t, directory+"/authorized_keys", string(ssh.MarshalAuthorizedKey(clientKey)))
	t.Setenv("BKV_SSH_KEY", directory+"/client_key")
	t.Setenv("BKV_KNOWN_HOSTS", mustWriteFile(t, directory+"/known_hosts", knownhosts.Line(addresses, hostKey)))
	gitURL, rootURL, stop = mustRestartStormServer(t, directory, addresses[0], addresses[1])
	if output, err := exec.Command(getBKVPath(), "remote", "init", rootURL+"/bkv").CombinedOutput(); err != nil {
		t.Fatalf("remote init: %v: %s", err, output)
	}
	return gitURL, rootURL, stop
}

// mustRestartStormServer runs storm-server with the keys and the root that are already in directory.
func mustRestartStormServer(t *testing.T, directory, address, gitAddress string) (gitURL, rootURL string, stop func()) {
	t.Helper()
	command := exec.Command(filepath.Join(programDirectory, "bkv-bench"), "storm-server", "--root", "root",
		"--listen", address, "--git-listen", gitAddress,
		"--host-key", "host_key", "--authorized-keys", "authorized_keys")
	command.Dir = directory
	command.Stderr = os.Stderr
	output, err := command.StdoutPipe()
	if err != nil {
		t.Fatal(err)
	}
	process := bench.StartProcess(command)
	logContext, stopLog := context.WithCancel(t.Context())
	var logger sync.WaitGroup
	logger.Go(func() {
		if err := bench.WriteMachineLog(logContext, directory+"/machine.jsonl", bench.MachineLogOptions{Interval: 100 * time.Millisecond}); err != nil {
			t.Error(err)
		}
	})
	stop = func() {
		_ = command.Process.Signal(syscall.SIGTERM) // An error means that the server has exited.
		process.Wait()
		stopLog()
		logger.Wait()
	}
	t.Cleanup(stop)
	if _, err := fmt.Fscanf(output, "listening on %s\nlistening on %s\n", &gitURL, &rootURL); err != nil {
		t.Fatal(err)
	}
	return gitURL, rootURL, stop
}

func TestStormsOnSeveralMachinesShareAServer(t *testing.T) {
	directory := t.TempDir()
	gitURL, rootURL, stopServer := mustStartStormServer(t, directory)
	args := fmt.Sprintf("%s --urls %s/bkv --git --git-urls %s ", smallSSHStorm, rootURL, gitURL)
	t.Setenv("BKV_TRACE", "1")
	runOnTwoMachines(t, args+"--seed 7", directory, "round 1 push     n=4")
	stopServer()
	output, _ := runBench(t, fmt.Sprintf("storm-report --server-logs %s/machine.jsonl %[1]s/0.json %[1]s/1.json", directory))
	for _, expected := range []string{"round 1 git      n=8", "round 1 push     n=8", "rounds=1 failures=0", "records read             n=8", "busy=", "disk_writes_per_push="} {
		if !strings.Contains(output, expected) {
			t.Errorf("the report lacks %q:\n%s", expected, output)
		}
	}
}

// runOnTwoMachines runs a workload twice concurrently, with the results in directory, and requires expected in each output.
func runOnTwoMachines(t *testing.T, args, directory, expected string) {
	t.Helper()
	var machines sync.WaitGroup
	for index := range 2 {
		machines.Go(func() {
			output, err := runBench(t, fmt.Sprintf("%s --machines 2 --machine-index %d --results %s/%[2]d.json", args, index, directory))
			if err != nil || !strings.Contains(output, expected) {
				t.Errorf("machine %d: error = %v; expected %q in:\n%s", index, err, expected, output)
			}
		})
	}
	machines.Wait()
}

func TestStormOnPacketLink(t *testing.T) {
	t.Parallel()
	skipWithoutSSHD(t)
	if output, err := exec.Command("unshare", "--net", "ip", "tuntap", "add", "mode", "tun").CombinedOutput(); err != nil {
		t.Skipf("a packet link is not available: %v: %s", err, output)
	}
	mustRunBench(t, smallSSHStorm+"--packet-link standard --git --server-fault silent",
		"partial=4", "8 commits and 24 values are on each of 2 servers", "link packets=")
}
