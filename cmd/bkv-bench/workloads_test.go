//go:build unix

package main

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	// These imports make the test cache depend on the programs that TestMain builds.
	_ "github.com/cuvela/bkv/internal/cli"
	_ "github.com/cuvela/bkv/internal/fileserver"
	"github.com/cuvela/bkv/internal/sshtest"
)

// programDirectory holds bkv, bkv-fileserver and bkv-bench.
var programDirectory string

func TestMain(m *testing.M) {
	var err error
	if programDirectory, err = os.MkdirTemp("", "bkv-programs-"); err != nil {
		panic(err)
	}
	defer os.RemoveAll(programDirectory)
	if output, err := exec.Command("go", "build", "-o", programDirectory, "../...").CombinedOutput(); err != nil {
		panic(fmt.Sprintf("go build: %v\n%s", err, output))
	}
	m.Run()
}

// runBench runs bkv-bench with the space-separated args, and returns its combined output.
func runBench(t *testing.T, args string) (string, error) {
	t.Helper()
	command := exec.Command(filepath.Join(programDirectory, "bkv-bench"), strings.Fields(args)...)
	command.Env = append(os.Environ(), "TMPDIR="+t.TempDir())
	output, err := command.CombinedOutput()
	t.Logf("bkv-bench %s\n%s", args, output)
	return string(output), err
}

func mustRunBench(t *testing.T, args string, expectedTexts ...string) {
	t.Helper()
	output, err := runBench(t, args)
	if err != nil {
		t.Fatal(err)
	}
	for _, expected := range expectedTexts {
		if !strings.Contains(output, expected) {
			t.Errorf("output lacks %q", expected)
		}
	}
}

const shortHistory = "history --clients 6 --lock-timeout 500ms --stall 700ms --seed 1 "

func TestHistoryKeepsEveryPromise(t *testing.T) {
	t.Parallel()
	mustRunBench(t, shortHistory+"--duration 5s", "violations=0")
}

func TestHistoryOverSFTPWithConnectionFaults(t *testing.T) {
	t.Parallel()
	sshtest.MustStart(t, sshtest.Config{}) // Skips the test without sshd.
	const flags = "--duration 3s --sftp --connection-fault-rate 0.02 --retry-timeout 1s --phases load,audit"
	mustRunBench(t, shortHistory+flags, "violations=0", "\nconnection ")
}

func TestHistoryWithKilledAndPausedAgents(t *testing.T) {
	t.Parallel()
	sshtest.MustStart(t, sshtest.Config{}) // Skips the test without sshd.
	mustRunBench(t, shortHistory+"--duration 3s --sftp --agents --phases load,drain,audit", "violations=0", "\nagent ")
}

func TestHistoryHealsWithoutRepair(t *testing.T) {
	t.Parallel()
	mustRunBench(t, shortHistory+"--duration 8s --disk-loss --self-heal --phases load,heal,audit",
		"violations=0", "\nempty-disk ", "\nmaintain ")
}

func TestHistoryWithDiskLossAndBitRot(t *testing.T) {
	t.Parallel()
	mustRunBench(t, shortHistory+"--duration 8s --disk-loss --bit-rot", "violations=0", "\nbit-rot ")
}

func TestMergeWorkloadChecksBothPrograms(t *testing.T) {
	t.Parallel()
	gitPath, err := exec.LookPath("git")
	if err != nil {
		t.Skip(err)
	}
	if usage, _ := exec.Command(gitPath, "merge-tree", "-h").CombinedOutput(); !strings.Contains(string(usage), "write-tree") {
		t.Skip("git is older than 2.38")
	}
	mustRunBench(t, "merge --keys 30 --commits 20 --repeats 2 --git "+gitPath, "bkv  merge-base", "git  merge-base")
}

func TestDemo(t *testing.T) {
	skipWithoutSSHD(t)
	t.Parallel()
	mustRunBench(t, "demo", "byte for byte")
}

// writeDishonestBKV returns a wrapper of bkv that reports pushes of the client in directory NAME as
// saved, and sends nothing.
func writeDishonestBKV(t *testing.T, name string) string {
	t.Helper()
	path := filepath.Join(t.TempDir(), "bkv")
	script := fmt.Sprintf("#!/bin/sh\ncase \"$*\" in */%s\\ --json\\ push*) echo '{\"status\":\"saved\"}'; exit;; esac\nexec '%s/bkv' \"$@\"\n", name, programDirectory)
	if err := os.WriteFile(path, []byte(script), 0o755); err != nil {
		t.Fatal(err)
	}
	return path
}

func TestWorkloadsDetectLostPush(t *testing.T) {
	// The scripts are written before any parallel test forks, which could make them busy.
	for args, expected := range map[string]string{
		smallStorm + "--bkv " + writeDishonestBKV(t, "3"):                                              "data loss",
		shortHistory + "--duration 3s --phases load,audit --old-bkv " + writeDishonestBKV(t, "c[0-9]"): "saved        FAILED",
		shortHistory + "--duration 3s --phases load,audit --bkv " + writeDishonestBKV(t, "c[0-9]"):     "saved        FAILED",
	} {
		t.Run(strings.Fields(args)[0], func(t *testing.T) {
			t.Parallel()
			if output, err := runBench(t, args); err == nil || !strings.Contains(output, expected) {
				t.Errorf("error = %v; expected a failure that reports %q", err, expected)
			}
		})
	}
}
