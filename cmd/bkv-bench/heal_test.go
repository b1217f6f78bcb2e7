//go:build unix

package main

import (
	"testing"

	"github.com/cuvela/bkv/internal/sshtest"
)

func TestHealChecksEveryValueAfterEachDamage(t *testing.T) {
	t.Parallel()
	sshtest.MustStart(t, sshtest.Config{}) // It skips the test without sshd.
	mustRunBench(t, "heal --megabytes 2 --lost-megabytes 1 --missed-pushes 6 --branches 3 --labs 2 --latency 0 --baseline 0 --max-pause 200ms --cases short-pack+backup+scrub-near,copy+fill-4",
		"short-pack: ", "backup: ", "a repeat takes", "check short-pack+backup+scrub-near: ", "check copy+fill-4: ")
}

func TestHealFleetReportsEachPhaseAndChecksEveryValue(t *testing.T) {
	t.Parallel()
	sshtest.MustStart(t, sshtest.Config{}) // It skips the test without sshd.
	mustRunBench(t, "heal-fleet --labs 4 --stored-pushes 8 --missed-pushes 12 --rate 5 --latency 0",
		"copy slices", "check backup: the second server alone has all 60 saved values", "check fill: the second server alone has all 60 saved values")
}
