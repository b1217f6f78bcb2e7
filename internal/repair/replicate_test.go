package repair_test

import (
	"testing"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/remote"
	. "github.com/cuvela/bkv/internal/remotetest"
)

// The first repair moves the cursor past pushes that it cannot copy, and one plan cannot hold them all.
func TestReplicationRestartsIfManyCommitsBeforeItsCursorAreMissing(t *testing.T) {
	const maxPlanSize = 40
	servers := StartOnHTTP(t, 2)
	AdjustEnvironment(&servers.Options.Remote, func(environment *remote.Environment) {
		environment.Sizes.Part, environment.Sizes.CopyPlan = 4096, maxPlanSize
	})
	author := servers.OpenClone(false)
	SaveNewCommit(t, author, "base")
	operator := servers.OpenClone(false)
	SaveNewCommit(t, author, "lost")
	PushCommits(t, author, "later", 2*maxPlanSize, 1)
	CorruptValue(t, servers.GlobFiles(1, "packs/*.data"), ReadAllValues(t, author, "main")["lost/0"])
	servers.ReplaceDisk(0, "")

	ExpectRepair(t, operator, bkv.RepairOptions{}, bkv.ErrCorrupt)
	ExpectRepair(t, author, bkv.RepairOptions{}, nil)
	servers.ExpectIntact(author)
	servers.ExpectOnEachServer(author, "main")
}
