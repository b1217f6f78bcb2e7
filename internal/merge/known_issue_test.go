package merge

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/cuvela/bkv/internal/knownissue"
	"github.com/cuvela/bkv/internal/object"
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

// Each commit only appends or merges, and two merges put the record "a4" in different positions. One branch then deletes it.
func TestKnownIssueDeletionOfARecordThatAMergeHasReorderedConflicts(t *testing.T) {
	f := newFixture(t)
	root := f.addCommit(contents{RulesKey: logRules, "n.log": "start\n"})
	appendRecord := func(parent object.Hash, record string) object.Hash {
		return f.addCommit(contents{"n.log": f.contents[parent]["n.log"] + record}, parent)
	}
	first, second, third := appendRecord(appendRecord(root, "e1\n"), "b3\n"), appendRecord(root, "a2\n"), appendRecord(root, "a4\n")
	ours, theirs := f.mustMerge(Options{}, first, third), f.mustMerge(Options{}, third, f.mustMerge(Options{}, first, second))
	deleting := f.addCommit(contents{"n.log": strings.Replace(f.contents[ours]["n.log"], "a4\n", "", 1)}, ours)
	result, failure := f.runMerge(Options{}, deleting, theirs)
	if f.check(failure); result.Status == StatusConflict {
		failure = errors.New(result.Conflicts[0].Reason)
	}
	knownissue.ExpectFailure(t, "ME8", "the other moved it", failure)
}
