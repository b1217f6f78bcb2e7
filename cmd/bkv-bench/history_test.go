//go:build unix

package main

import (
	"cmp"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestHistoryRunsNoRepairInTheCloneOfAnEarlierRelease(t *testing.T) {
	// Of three clients, c0 and c2 run the earlier release.
	path := filepath.Join(t.TempDir(), "bkv")
	script := fmt.Sprintf("#!/bin/sh\ncase \"$*\" in */c[02]\\ --json\\ repair*) exit 1;; esac\nexec '%s/bkv' \"$@\"\n", programDirectory)
	if err := os.WriteFile(path, []byte(script), 0o755); err != nil {
		t.Fatal(err)
	}
	programs := fmt.Sprintf("--bkv %s --old-bkv %s/bkv --old-release 0.2 ", path, programDirectory)
	mustRunBench(t, shortHistory+programs+"--clients 3 --duration 3s --bit-rot --phases load,audit", "violations=0", "\nrepair ")
}

func TestHistoryWithEveryFeature(t *testing.T) {
	skipWithoutSSHD(t)
	t.Parallel()
	mustRunBench(t, shortHistory+"--duration 5s --retry-timeout 500ms --sftp --with partitions,gc,services,copy,dates,patterns",
		"violations=0", "\ndate         ok", "\ncopy         ok", "\ngc ")
}

// Each case gives one feature a defective bkv, as a branch of a shell case statement. $2 is the clone, and $bkv the real program.
func TestHistoryDetectsADefectOfEachFeature(t *testing.T) {
	const privateRemote = `$bkv remote init -q "$2.remote"; $bkv -C "$2" remote add -q private "$2.remote"; exec $bkv "$@" private`
	for feature, testCase := range map[string]struct{ defect, expected string }{
		"gc":       {`*"remote gc"*) rm "$2"/../server-?/store-*/packs/*/*`, "recovery     FAILED"},
		"services": {`*--watch*|*status) ` + privateRemote, "saved        FAILED"},
		"copy":     {`*"remote copy"*) exit 0`, "copy         FAILED"},
		"dates":    {`*@{*) exec $bkv -C "$2" rev-parse "${4%@*}"`, "date         FAILED"},
		"patterns": {`*"fetch origin "*\*) exit 0`, "saved        FAILED"},
	} {
		// The scripts are written before any parallel test forks, which could make them busy.
		path := filepath.Join(t.TempDir(), "bkv")
		script := fmt.Sprintf("#!/bin/sh\nbkv='%s/bkv'\ncase \"$*\" in %s;; esac\nexec $bkv \"$@\"\n", programDirectory, testCase.defect)
		if err := os.WriteFile(path, []byte(script), 0o755); err != nil {
			t.Fatal(err)
		}
		t.Run(feature, func(t *testing.T) {
			t.Parallel()
			phases := map[string]string{"gc": "drain,audit", "dates": "load,drain", "services": "load,audit"}[feature]
			args := fmt.Sprintf("--duration 5s --with %s --phases %s --bkv %s", feature, cmp.Or(phases, "load"), path)
			if output, _ := runBench(t, shortHistory+args); !strings.Contains(output, testCase.expected) {
				t.Errorf("output lacks %q", testCase.expected)
			}
		})
	}
}
