package repair_test

import (
	"slices"
	"strings"
	"testing"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/remote"
	. "github.com/cuvela/bkv/internal/remotetest"
)

// Only the merge and the header of its slice lead to the upload of the refused push.
func TestAcceptedLossKeepsTheIntactParentOfAMergeThatIsLostWithItsHeader(t *testing.T) {
	ctx, servers := t.Context(), StartOnHTTP(t, 1)
	writer := servers.CloneFrom()
	pushVersions(t, writer, "first")
	lab := servers.CloneFrom()
	pushVersions(t, lab, "second")
	MustReturn(writer.Pull(ctx, bkv.PullOptions{}))
	previous := pushVersions(t, writer, "third")["third"]
	parent := CommitKey(t, lab, "note", "text")
	ExpectPush(t, lab, bkv.PushRefused, bkv.ErrRefused)
	MustReturn(lab.Pull(ctx, bkv.PullOptions{}))
	ExpectPush(t, lab, bkv.PushSaved, nil)
	tables, _ := servers.ReplayRecord(0)
	merge := tables.Refs["heads/main"]
	corruptObject(servers, merge.Head, 0)
	servers.EditFiles(0, remote.GetIndexPath(merge.Slice.Pack), func(data []byte) []byte {
		clear(data[merge.Slice.IndexOffset:merge.Slice.GetTableOffset()])
		return data
	})

	acceptLoss(servers)
	ExpectRevision(t, servers.CloneLazily(), "main", previous)
	if heads := listRecoveredHeads(servers); !slices.Equal(heads, []bkv.Hash{parent}) {
		t.Errorf("the recovered branches have the heads %v, expected %s", heads, parent)
	}
}

func TestReflogListsEachMoveOnceAfterAnAcceptedLoss(t *testing.T) {
	for _, name := range []string{"both servers are corrupt", "one is empty"} {
		t.Run(name, func(t *testing.T) {
			servers := StartWithSmallPacks(t, 2)
			commits := pushVersions(t, servers.CloneFrom(), "intact", "lost")
			corruptVersion(servers, "lost", 0, 1)
			if name == "one is empty" {
				servers.ReplaceDisk(1, "")
			}
			acceptLoss(servers)

			entries := MustReturn(servers.CloneLazily().ReadReflog(t.Context(), "", "main"))
			expected := []bkv.Hash{commits["intact"], commits["lost"], commits["intact"]}
			hasCommit := func(entry bkv.ReflogEntry, commit bkv.Hash) bool { return entry.Commit == commit }
			if !slices.EqualFunc(entries, expected, hasCommit) || !strings.Contains(entries[0].Author, "--accept-loss") {
				t.Errorf("reflog = %+v, expected the accepted loss after two pushes", entries)
			}
		})
	}
}
