package upload_test

import (
	"fmt"
	"testing"

	"github.com/cuvela/bkv"
	. "github.com/cuvela/bkv/internal/remotetest"
)

func TestPushReadsBackTheUnsavedCommitsThatItSharesWithAnotherRef(t *testing.T) {
	for _, pushesTwice := range []bool{false, true} {
		t.Run(fmt.Sprint("two partial pushes ", pushesTwice), func(t *testing.T) {
			ForEachCloneKind(t, func(t *testing.T, isLazy bool) {
				servers, ctx := StartLocal(t, 2), t.Context()
				PushLongHistory(t, servers.CloneFrom())
				lab, content := servers.OpenClone(isLazy), generateValue(1, 50_000)
				servers.Servers[1].IsDown.Store(true)
				shared := CommitKey(t, lab, "gain", content)
				if pushesTwice {
					ExpectPush(t, lab, bkv.PushPartial, bkv.ErrPartial)
				}
				later := PushPartially(t, lab, "later")
				CorruptValue(t, servers.GlobFiles(0, "packs/*.data"), content[1000:1032])
				servers.Servers[1].IsDown.Store(false)
				MustReturn(lab.SwitchToNewBranch(ctx, "side", shared.String()))
				ExpectPush(t, lab, bkv.PushSaved, nil)
				if copyCount := len(servers.FindCopies(0, content)); copyCount != 2 {
					t.Fatalf("the first server has %d copies of the value, expected the corrupt one and a new one", copyCount)
				}
				session := MustReturn(OpenSession(lab, ""))
				defer session.Close()
				for head, isUnsaved := range map[bkv.Hash]bool{shared: false, later: true} {
					ranges := MustReturn(session.Members[0].State.ListUnsavedRangesOf(ctx, session.Local, []bkv.Hash{head}))
					if (len(ranges) > 0) != isUnsaved {
						t.Errorf("the next push of %.12s reads %d ranges back, although its being unsaved is %v", head, len(ranges), isUnsaved)
					}
				}
			})
		})
	}
}
