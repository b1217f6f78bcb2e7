//go:build unix

package main

import (
	"fmt"
	"os"
	"path/filepath"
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
