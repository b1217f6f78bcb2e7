package upload_test

import (
	"errors"
	"testing"
	"time"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/lengthlog"
	"github.com/cuvela/bkv/internal/push"
	"github.com/cuvela/bkv/internal/remote"
	. "github.com/cuvela/bkv/internal/remotetest"
	"github.com/cuvela/bkv/internal/transport"
)

// A fence hashes nothing. So if a push has failed to set the stale flag, a later epoch does not imply a repair.
func TestFenceDoesNotOverruleALossWithoutAStaleFlag(t *testing.T) {
	servers := StartWithFormat(t, 1, 1).UseSmallPacks()
	operator := servers.CloneFrom()
	lab := interruptAfterRefUpdate(t, servers.WithAppendHook(0, func(_ string, data []byte) error {
		if entries := lengthlog.DecodeEntries(data); len(entries) > 0 && entries[0].Kind == lengthlog.KindStale {
			return transport.ErrNoSpace
		}
		return nil
	}))
	zeroFirstPart(servers)
	expectPushDetectsLoss(t, lab)
	MustSucceed(operator.UpgradeRemote(t.Context(), ""))
	expectPushDetectsLoss(t, lab)
}

// zeroFirstPart overwrites the data of the first committed slice with zeros.
func zeroFirstPart(servers *Remote) {
	part := servers.ListSlices(0)[0]
	servers.EditFiles(0, remote.GetDataPath(part.Pack), func(data []byte) []byte {
		clear(data[part.DataOffset:][:part.DataLength])
		return data
	})
}

// The second upload has the commit of the first, but only by a link to the same part.
func TestUploadThatResumedACorruptPartIsNoCopy(t *testing.T) {
	servers := StartWithSmallPacks(t, 1)
	lab := interruptAfterRefUpdate(t, servers)
	first := MustReturn(lab.Resolve(t.Context(), "main"))
	CommitRandomValues(t, lab, "next", 2, 1000)
	interruptPush(t, servers, lab)
	zeroFirstPart(servers)

	session := MustReturn(OpenSession(lab, "origin"))
	defer session.Close()
	request := push.Request{Heads: []remote.Head{{Name: "heads/main", Commit: first}}}
	if result, err := push.Run(t.Context(), session, request); !errors.Is(err, bkv.ErrCorrupt) {
		t.Errorf("push status = %q with error %v, expected ErrCorrupt", result.Status, err)
	}
}

// Another clone has uploaded the commit of an interrupted push too, with a link to that push's slice for the parent.
func TestUploadThatLinksToALostSliceIsACopyOnlyIfItsParentHasOne(t *testing.T) {
	for name, expectedErr := range map[string]error{"parent in an intact slice": nil, "parent in the lost slice": bkv.ErrCorrupt} {
		t.Run(name, func(t *testing.T) {
			servers := StartWithSmallPacks(t, 1)
			commitTime := time.Now()
			servers.Options.GetTime = func() time.Time { return commitTime } // both clones must make the same commit
			lab := servers.CloneFrom()
			parent := CommitKey(t, lab, "parent", "value")
			if expectedErr == nil {
				ExpectPush(t, lab, bkv.PushSaved, nil)
			}
			head := CommitKey(t, lab, "child", "value")
			interruptPush(t, servers, lab)
			lost := getLastSlice(servers)

			servers.AppendUpdate(0, "heads/side", parent, lost)
			other := servers.OpenClone(false, "side")
			MustSucceed(SwitchTo(t.Context(), other, "side"))
			if copied := CommitKey(t, other, "child", "value"); copied != head {
				t.Fatalf("the other clone has made commit %s, expected %s", copied, head)
			}
			ExpectPush(t, other, bkv.PushSaved, nil)
			replaceByLateAppend(servers, lost)

			if result, err := lab.Push(t.Context(), bkv.PushOptions{}); !errors.Is(err, expectedErr) {
				t.Errorf("push status = %q with error %v, expected %v", result.Status, err, expectedErr)
			}
		})
	}
}
