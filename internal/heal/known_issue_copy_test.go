package heal_test

import (
	"testing"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/knownissue"
)

func TestKnownIssueRebuildRefusesACopyWhoseRunsHaveAllMetASplit(t *testing.T) {
	runOnRemote(t, 2, func(t *testing.T, f *fixture) {
		h, successor := newSplitHistory(f), f.newDestination(2)
		h.syncWithout(0, 1)
		h.syncWithout(1, 0)
		h.copyWithout(-1)
		options := getJointOptions(h.destination.Remote, successor.Remote)
		_, failure := bkv.CopyRemote(t.Context(), h.destination.URLs, successor.URLs, bkv.CopyOptions{Replace: true}, options)
		knownissue.ExpectFailure(t, "YR3", "add --allow-partial", failure)
		options.AllowPartial = true
		_, err := bkv.CopyRemote(t.Context(), h.destination.URLs, successor.URLs, bkv.CopyOptions{Replace: true}, options)
		expectError(t, "the rebuild with AllowPartial", err, nil)
	})
}
