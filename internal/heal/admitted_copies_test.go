package heal_test

import (
	"errors"
	"testing"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/knownissue"
)

// An admission finds no new directory on the copies, and so does not separate them from their originals.
func TestKnownIssueAdmittedUnrenamedCopiesPassTheirPushesToARealServer(t *testing.T) {
	runOnRemote(t, 2, func(t *testing.T, f *fixture) {
		main, spare := f.newLab("main"), f.newDestination(2)
		main.save(1)
		f.Options.Remote = getJointOptions(f.Remote, spare.Remote)
		for index := range spare.Servers {
			spare.ReplaceDisk(index, f.BackUp(index))
		}
		spare.admit(newOperator(spare.Remote), nil)
		spare.newLab("test").save(1)
		_, _ = f.newOperatorAt(f.URLs[0], spare.URLs[1]).Repair(t.Context(), bkv.RepairOptions{}) // A refusal would be correct.
		var failure error
		if len(f.ReadHeads(0)) > 1 {
			failure = errors.New("the real server has the branch of the spare")
		}
		knownissue.ExpectFailure(t, "N25", "the branch of the spare", failure)
	})
}
