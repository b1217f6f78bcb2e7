package upload_test

import (
	"errors"
	"testing"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/push"
	"github.com/cuvela/bkv/internal/remote"
	. "github.com/cuvela/bkv/internal/remotetest"
)

// A sample can differ although every object is intact. That is no loss, unless the commits of the upload are unknown, as in
// the state of an earlier release. A repair then writes no copy, and the clone must not take the server out of service again.
func TestReadableObjectsOrARepairOverruleTheSamplesOfAnInterruptedPush(t *testing.T) {
	t.Run("current state", func(t *testing.T) { pushWithWrongSample(t, true) })
	t.Run("state of an earlier release", func(t *testing.T) { pushWithWrongSample(t, false) })
}

func pushWithWrongSample(t *testing.T, hasBases bool) {
	servers := StartWithSmallPacks(t, 1)
	lab := interruptAfterRefUpdate(t, servers)
	session := MustReturn(OpenSession(lab, "origin"))
	stored := session.Members[0].State.UnsavedUploads[0].Slices
	stored[len(stored)-1].DataEnd[0] ^= 1
	defer session.Close()

	request := push.Request{Heads: []remote.Head{{Name: "heads/main", Commit: MustReturn(lab.Resolve(t.Context(), "main"))}}}
	if hasBases {
		if _, err := push.Run(t.Context(), session, request); err != nil {
			t.Errorf("push = %v, expected no error", err)
		}
		servers.ExpectIntact(lab)
		return
	}
	session.Members[0].State.UnsavedUploads[0].Bases = nil
	if _, err := push.Run(t.Context(), session, request); !errors.Is(err, bkv.ErrCorrupt) {
		t.Fatalf("push before the repair = %v, expected ErrCorrupt", err)
	}
	ExpectRepair(t, lab, bkv.RepairOptions{}, nil)
	if _, err := push.Run(t.Context(), session, request); err != nil {
		t.Errorf("push after the repair = %v, expected no error", err)
	}
}
