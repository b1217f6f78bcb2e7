//go:build unix

package main

import (
	"strings"
	"testing"
)

func TestStormWithEditedAndAppendedValues(t *testing.T) {
	t.Parallel()
	// Each lab has the one new value of round 0, and those of the measured pushes, which replace all previous versions.
	mustRunBench(t, smallStorm+"--mix 20,40,40 --kill-rate 0.2", "30 commits and 110 values are on each of 2 servers")
	skipWithoutSSHD(t)
	mustRunBench(t, smallSSHStorm+"--mix 20,40,40 --rounds 2 --git --baseline "+getBKVPath(),
		"round 0 git", "check baseline: 12 commits and 28 values", "check push: 12 commits and 28 values",
		"summary rounds=2 failures=0")
}

func TestStormRejectsInvalidMix(t *testing.T) {
	t.Parallel()
	for _, mix := range []string{"100", "50,20,20", "110,-10,0"} {
		if output, err := runBench(t, smallStorm+"--mix "+mix); err == nil || !strings.Contains(output, "whose sum is 100") {
			t.Errorf("--mix %s: error = %v; expected a message about the percentages", mix, err)
		}
	}
}
