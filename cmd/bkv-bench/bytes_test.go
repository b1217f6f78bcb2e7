//go:build unix

package main

import "testing"

func TestBytesWorkloadMeasuresEachCase(t *testing.T) {
	t.Parallel()
	mustRunBench(t, "bytes --pushes 5 --values 50 --keys 2000 --edits 10",
		"bytes in total, the mean of 5", "rename: ", "copy: ", "lazy revert: ", "pull of 10 edits in 2000 keys")
}
