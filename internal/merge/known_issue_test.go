package merge

import (
	"fmt"
	"testing"

	"github.com/cuvela/bkv/internal/knownissue"
)

// Two heads add a key with one value, and a third deletes it after it has merged only the first.
func TestKnownIssueDeletionAfterEqualWritesDependsOnTheMergeOrder(t *testing.T) {
	f := newFixture(t)
	root := f.addCommit(contents{"other": "1"})
	first, second := f.addCommit(contents{"k": "v", "first": "1"}, root), f.addCommit(contents{"k": "v", "second": "1"}, root)
	deleting := f.addCommit(contents{"k": ""}, first)
	direct := f.contents[f.mustMerge(Options{}, deleting, second)]["k"]
	indirect := f.contents[f.mustMerge(Options{}, f.mustMerge(Options{}, first, second), deleting)]["k"]
	var failure error
	if direct != indirect {
		failure = fmt.Errorf("the same commits merge to %q and to %q without a conflict", direct, indirect)
	}
	knownissue.ExpectFailure(t, "N17", "without a conflict", failure)
}
