package download

import (
	"slices"
	"testing"

	"github.com/cuvela/bkv/internal/lengthlog"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/remote"
)

func TestSliceDoesNotHoldTheCommitsThatItLinksTo(t *testing.T) {
	ancestor, linked, head := object.Hash{1}, object.Hash{2}, object.Hash{3}
	info := &SliceInfo{
		Header: &remote.Header{Dependencies: []remote.Link{remote.NewLink(lengthlog.Slice{}, linked)}},
		commits: []sliceCommit{
			{hash: ancestor, isInPart: true},
			{hash: linked, parents: []object.Hash{ancestor}, isInPart: true},
			{hash: head, parents: []object.Hash{linked}},
		},
	}
	info.removeLinkedCommits()
	if held := info.ListHeldCommits(nil); !slices.Equal(held, []object.Hash{head}) || info.Contains(remote.GetCommitID(ancestor)) {
		t.Errorf("the slice holds %v of %d commits, expected only %s", held, len(info.commits), head)
	}
}
