package bkv

import (
	"testing"
)

func TestLazyMergeDownloadsOnTheConnectionsOfItsTransfer(t *testing.T) {
	for name, run := range map[string]func(*Repository) MergeResult{
		"pull": func(r *Repository) MergeResult { return mustReturn(r.Pull(t.Context(), PullOptions{})).MergeResult },
		"sync": func(r *Repository) MergeResult { return mustReturn(r.Sync(t.Context(), SyncOptions{})).Merge },
	} {
		t.Run(name, func(t *testing.T) {
			remote := startMeteredRemote(t)
			writer := remote.clone(t, false)
			pushCommits(t, writer, "base", 1, 100)
			lazy := remote.clone(t, true)
			commitKey(t, lazy, "local", "1")
			pushCommits(t, writer, "remote", 2, 100)

			before := lazy.objects.GetCounters()
			if status := run(lazy).Status; status != MergeMerged {
				t.Fatalf("status = %q, expected %q", status, MergeMerged)
			}
			if added := lazy.objects.GetCounters().Subtract(before); added.RequestCount > 0 {
				t.Errorf("another session sent %d requests, expected 0", added.RequestCount)
			}
		})
	}
}
