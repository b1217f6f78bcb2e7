package fetch_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/cuvela/bkv/internal/backend"
	"github.com/cuvela/bkv/internal/knownissue"
)

func TestKnownIssueOldRecoveredBranchKeepsANewerOneInTheListing(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 1)
	mergeRecoveredBranch := func(prefix string) string {
		head := f.commit(newValues(prefix, 1, 100), f.pushValues(mainName, 1, 100))
		name := backend.GetRecoveredName(backend.Head{Name: mainName, Commit: head})
		f.push(name, head)
		f.pushValues(mainName, 1, 100, head)
		f.pushValues(mainName, 1, 100)
		return name
	}
	mergeRecoveredBranch("old")
	for range 3000 { // Their history exceeds the limit of a listing.
		f.pushValues(mainName, 1, 10)
	}
	name := mergeRecoveredBranch("new")
	f.pushValues(mainName, 1, 100)
	isListed := func(patterns ...string) bool {
		return slices.ContainsFunc(f.newClone(true).listRefs(patterns...), func(ref backend.Ref) bool { return ref.Name == name })
	}
	if isListed(mainName, name[:len(name)-1]+"*") {
		t.Fatalf("%s is listed even by a pattern that omits the old branch", name)
	}
	var failure error
	if isListed("*") {
		failure = fmt.Errorf("%s is listed although it is merged", name)
	}
	knownissue.ExpectFailure(t, "of a listing", "is listed although it is merged", failure)
}
