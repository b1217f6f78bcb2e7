package upload_test

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/lengthlog"
	"github.com/cuvela/bkv/internal/remote"
	. "github.com/cuvela/bkv/internal/remotetest"
	"github.com/cuvela/bkv/internal/transport"
)

// Each attempt moves 12 MB at most, which is half of what one server must return.
func TestPushEndsAlthoughEveryAttemptIsShorterThanItsReadBack(t *testing.T) {
	content := generateValue(1, 24_000_000)
	for _, isAppend := range []bool{false, true} {
		t.Run(fmt.Sprint("append=", isAppend), func(t *testing.T) {
			RunOnLinks(t, func(t *testing.T, r *Remote) {
				newLink := func() *Link { return &Link{BytesPerSecond: 2_000_000, RoundTripTime: 40 * time.Millisecond} }
				lab := r.CloneThrough(newLink(), newLink())
				CommitKey(t, lab, "log", content)
				if isAppend {
					ExpectPush(t, lab, bkv.PushSaved, nil)
					CommitKey(t, lab, "log", content+"line")
				}
				var err error
				for attemptCount := 0; attemptCount == 0 || (err != nil && attemptCount < 12); attemptCount++ {
					ctx, cancel := context.WithTimeout(t.Context(), 6*time.Second)
					_, err = lab.Push(ctx, bkv.PushOptions{})
					cancel()
				}
				if err != nil {
					t.Fatalf("push = %v after 12 attempts", err)
				}
				session := MustReturn(OpenSession(lab, "origin"))
				defer session.Close()
				if progress := session.Members[0].State.ReadProgress; len(progress) > 0 {
					t.Errorf("ReadProgress = %v after a saved push, expected none", progress)
				}
				r.ExpectSaved(lab)
			})
		})
	}
}

func TestPushRewritesTheCorruptBaseThatItHasRead(t *testing.T) {
	if GetDefaultFormat() == 1 {
		t.Skip("format 1 has no deltas")
	}
	servers := StartLocal(t, 2)
	lab, content := servers.CloneFrom(), generateValue(1, 20_000)
	first := CommitKey(t, lab, "table", content)
	ExpectPush(t, lab, bkv.PushSaved, nil)
	SaveNewCommit(t, lab, "later")
	corruptOnEachServer(t, servers, content)
	CommitKey(t, lab, "table", content+"row")
	ExpectPush(t, lab, bkv.PushSaved, nil)
	ExpectValue(t, servers.CloneFrom(), first.String(), "table", content)
}

func TestPushIsNotSavedUntilItHasRewrittenTheCorruptionThatItsCloneHasSeen(t *testing.T) {
	servers := StartLocal(t, 2)
	author, content := servers.CloneFrom(), generateValue(1, 20_000)
	CommitKey(t, author, "table", content)
	ExpectPush(t, author, bkv.PushSaved, nil)
	SaveNewCommit(t, author, "later")
	var rejectsRewrite atomic.Bool
	lab := servers.WithAppendHook(0, func(_ string, data []byte) error {
		if rejectsRewrite.Load() && strings.Contains(string(data), content) {
			return transport.ErrRejected
		}
		return nil
	}).CloneLazily()
	CorruptValue(t, servers.GlobFiles(0, "packs/*.data"), content[1000:1032])
	if _, err := lab.VerifyRemote(t.Context(), "", bkv.VerifyRemoteOptions{}); !errors.Is(err, bkv.ErrCorrupt) {
		t.Fatalf("verify = %v, expected ErrCorrupt", err)
	}

	CommitKey(t, lab, "unrelated", "1")
	rejectsRewrite.Store(true)
	ExpectPush(t, lab, bkv.PushPartial, bkv.ErrPartial)
	rejectsRewrite.Store(false)
	MustReturn(lab.Sync(t.Context(), bkv.SyncOptions{}))
	if count := len(servers.FindCopies(0, content)); count != 2 {
		t.Errorf("the first server has %d copies of the value, expected the corrupt and a new one", count)
	}
}

// removeUnsavedCommits gives the stored states of lab the content that release 0.3 would have written.
func removeUnsavedCommits(lab *bkv.Repository, urls []string) {
	for _, url := range urls {
		name := fmt.Sprintf("server-%s-%s", lengthlog.ComputeDigest([]byte("origin")), lengthlog.ComputeDigest([]byte(url)))
		var state remote.ServerState
		MustSucceed(json.Unmarshal(MustReturn(GetStore(lab).ReadFile(name)), &state))
		state.UnsavedCommits, state.HasUnsavedCommitList = nil, false
		for index := range state.UnsavedUploads {
			state.UnsavedUploads[index].Bases = nil
		}
		MustSucceed(GetStore(lab).WriteFile(name, MustReturn(json.Marshal(state)), false))
	}
}
