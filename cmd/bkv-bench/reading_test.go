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
	mustRunBench(t, "lazy --days 2 --pushes 2 --values 5 --aged "+aged+shortLink, "the analyst holds none of 6")
	mustRunBench(t, "pull --counting-latency 2ms --repeats 0 --clone-all --aged "+aged+shortLink, "just after maintenance", "clone all branches")
}

func TestTransfer(t *testing.T) {
	t.Parallel()
	mustRunBench(t, "transfer --keys 2000 --commits 100"+shortLink, "all three merges are one commit")
}
