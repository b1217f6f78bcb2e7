//go:build unix

package main

import (
	"path/filepath"
	"testing"
)

const shortLink = " --latency 2ms --seed 1"

func TestWorkloadsOnAnAgedPair(t *testing.T) {
	t.Parallel()
	aged := filepath.Join(t.TempDir(), "aged")
	mustRunBench(t, "age --pushes 60 --branches 3 --output "+aged, "pushes to 3 branches")
	mustRunBench(t, "daily --tags 5 --latency 2ms --aged "+aged, "each merge and the log equal")
	mustRunBench(t, "pull --counting-latency 2ms --repeats 0 --clone-all --aged "+aged+shortLink, "just after maintenance", "clone all branches")
}
