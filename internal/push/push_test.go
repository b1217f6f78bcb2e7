package push_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/fileserver"
	. "github.com/cuvela/bkv/internal/remotetest"
)

func TestPushesOfEverySizeSurviveFaults(t *testing.T) {
	remote := StartOnHTTP(t, 2)
	remote.SetFaults(fileserver.Faults{AbortRate: 0.1, LostReplyRate: 0.05, StallRate: 0.01, Stall: 300 * time.Millisecond})
	lab := remote.CloneFrom()
	for round := range 40 {
		CommitRandomValues(t, lab, fmt.Sprint("small", round), 3, 2000)
		ExpectPush(t, lab, bkv.PushSaved, nil)
	}
	CommitRandomValues(t, lab, "large", 300, 100_000)
	ExpectPush(t, lab, bkv.PushSaved, nil)
	if result := ExpectPush(t, lab, bkv.PushUpToDate, nil); result.DataBytes != 0 {
		t.Errorf("a push with nothing new sent %d bytes", result.DataBytes)
	}
	remote.ExpectOnEachServer(lab, "main")
}

func TestSuccessivePushesShareOnePackAndLeaveNoLock(t *testing.T) {
	remote := StartOnHTTP(t, 1)
	lab := remote.CloneFrom()
	for round := range 5 {
		CommitRandomValues(t, lab, fmt.Sprint("day", round), 3, 2000)
		ExpectPush(t, lab, bkv.PushSaved, nil)
	}
	if packs, locks := remote.ListFiles(0, "packs"), remote.ListFiles(0, "locks"); len(packs) != 2 || len(locks) != 0 {
		t.Errorf("the server has pack files %v and locks %v, expected 2 and none", packs, locks)
	}
}

func TestRefusedPushIsNotUploadedAgain(t *testing.T) {
	remote := StartOnHTTP(t, 2)
	first := remote.CloneFrom()
	CommitRandomValues(t, first, "base", 1, 10)
	ExpectPush(t, first, bkv.PushSaved, nil)
	second := remote.CloneFrom()
	CommitRandomValues(t, first, "first", 1, 10)
	CommitRandomValues(t, second, "second", 10, 50_000)
	ExpectPush(t, first, bkv.PushSaved, nil)
	ExpectPush(t, second, bkv.PushRefused, bkv.ErrRefused)
	remote.ExpectOnEachServer(first, "main")

	MustReturn(second.Pull(t.Context(), bkv.PullOptions{}))
	if result := ExpectPush(t, second, bkv.PushSaved, nil); result.DataBytes > 50_000 {
		t.Errorf("the push after the merge sent %d bytes", result.DataBytes)
	}
	remote.ExpectOnEachServer(second, "main")
	ExpectPush(t, first, bkv.PushUpToDate, nil)
}
