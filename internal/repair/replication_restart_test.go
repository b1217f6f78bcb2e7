package repair_test

import (
	"testing"
	"time"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/remote"
	. "github.com/cuvela/bkv/internal/remotetest"
	"github.com/cuvela/bkv/internal/repair"
)

// The pushes after the lost value cannot be copied, so each replay from offset 0 reaches a plan that is too large.
func TestShortStepsDoNotRestartAReplicationForEver(t *testing.T) {
	const maxPlanSize, maxStepCount = 20, 150
	servers := startStrictRemote(t, 2)
	AdjustEnvironment(&servers.Options.Remote, func(environment *remote.Environment) {
		environment.Sizes.Part, environment.Sizes.CopyPlan = 4096, maxPlanSize
	})
	author := servers.OpenClone(false)
	SaveNewCommit(t, author, "base")
	operator := servers.OpenClone(false)
	backup := servers.BackUp(0)
	PushCommits(t, author, "earlier", 30, 1)
	SaveNewCommit(t, author, "lost")
	PushCommits(t, author, "later", 2*maxPlanSize, 1)
	CorruptValue(t, servers.GlobFiles(1, "packs/*.data"), ReadAllValues(t, author, "main")["lost/0"])
	servers.ReplaceDisk(0, backup)

	for stepCount, hasMore := 0, true; hasMore; stepCount++ {
		if stepCount == maxStepCount {
			t.Fatalf("work remains after %d steps", stepCount)
		}
		session := MustReturn(OpenSession(operator, "origin"))
		hasMore = MustReturn(repair.RunStep(t.Context(), session, nil, time.Nanosecond))
		session.Close()
	}
	ExpectRepair(t, author, bkv.RepairOptions{}, nil)
	servers.ExpectIntact(author)
}
