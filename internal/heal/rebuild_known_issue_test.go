package heal_test

import (
	"testing"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/knownissue"
	. "github.com/cuvela/bkv/internal/remotetest"
)

// syncAfterRebuild returns the error of the second sync of a lazy lab that has saved values after the last offsite copy, and has run gc with options.
func syncAfterRebuild(t *testing.T, f *fixture, options bkv.GCOptions) error {
	ctx, offsite := t.Context(), f.newDestination(1)
	f.newLab("main").save(1)
	f.copyTo(offsite, bkv.CopyOptions{}, bkv.PushSaved, nil)
	lab := f.CloneLazily()
	for _, key := range []string{"newer", "newest"} {
		CommitKey(t, lab, key, key)
		ExpectPush(t, lab, bkv.PushSaved, nil)
	}
	MustReturn(lab.CollectGarbage(ctx, options))
	for index := range f.Roots {
		f.ReplaceDisk(index, "")
	}
	MustSucceed(bkv.InitRemote(ctx, f.URLs, f.Options.Remote))
	offsite.copyTo(f, bkv.CopyOptions{Replace: true}, bkv.PushSaved, nil)
	CommitKey(t, lab, "unsaved", "1")
	_, _ = lab.Sync(ctx, bkv.SyncOptions{}) // Only a refusal that persists is the bug.
	_, err := lab.Sync(ctx, bkv.SyncOptions{})
	return err
}

func TestKnownIssueLabWithAFreedValueSavesNothingAfterARebuild(t *testing.T) {
	t.Parallel()
	runInBubble(t, 2, func(t *testing.T, f *fixture) { MustSucceed(syncAfterRebuild(t, f, bkv.GCOptions{})) })
	runInBubble(t, 2, func(t *testing.T, f *fixture) {
		knownissue.ExpectFailure(t, "N35", "this lazy clone lacks its objects", syncAfterRebuild(t, f, bkv.GCOptions{MaxSize: 1}))
	})
}
