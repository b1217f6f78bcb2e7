package replica_test

import (
	"fmt"
	"reflect"
	"testing"
	"time"

	"github.com/cuvela/bkv/internal/backend"
	"github.com/cuvela/bkv/internal/codec"
	"github.com/cuvela/bkv/internal/commitlog"
	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/replica"
	"github.com/cuvela/bkv/internal/replica/replicatest"
	. "github.com/cuvela/bkv/internal/transport/transporttest" //nolint:staticcheck // assertion helpers
)

var stateFileName = fmt.Sprint("replica-", codec.ComputeDigest([]byte("origin")))

func TestStateIsReadOfflineAndSurvivesATornFile(t *testing.T) {
	runSimulated(t, 2, func(t *testing.T, remote *replicatest.Remote, lab *replicatest.Clone) {
		s, savedAt := lab.Open(), time.UnixMicro(5)
		s.Members[1].SetSeenMove("tags/v1", commitlog.Move{Kind: commitlog.MovePush, Head: newHead(1)})
		s.State.SavedHeads[mainName], s.State.CommonHeads[mainName], s.State.SavedAt = newHead(1), newHead(2), savedAt
		s.State.SentCommits, s.State.DeferredAncestors[newHead(2)] = []object.Hash{newHead(3)}, newHead(1)
		MustSucceed(t, s.SaveState(false))
		MustSucceed(t, lab.Store.WriteFile(stateFileName, []byte("torn"), false))
		seen, err := replica.ReadSeenState(lab.Config)
		expectedSeen := backend.SeenState{Servers: []map[string]object.Hash{{}, {"tags/v1": newHead(1)}}, ServerCount: 2, SentCommits: s.State.SentCommits}
		if err != nil || !reflect.DeepEqual(seen, expectedSeen) {
			t.Errorf("the seen state is %+v, with error %v", seen, err)
		}
		saved, err := replica.ReadSavedState(t.Context(), lab.Config)
		if err != nil || !reflect.DeepEqual(saved, backend.SavedState{
			Heads: map[string]object.Hash{"main": newHead(1)}, SeenHeads: []object.Hash{newHead(2)}, DeferredAncestors: s.State.DeferredAncestors, SavedAt: savedAt,
		}) {
			t.Errorf("the saved state is %+v, with error %v", saved, err)
		}
		_, err = replica.ChangeURLs(t.Context(), lab.Config, nil)
		if seen, readErr := replica.ReadSeenState(lab.Config); err != nil || readErr != nil || seen.ServerCount != 0 || len(seen.SentCommits) > 0 {
			t.Errorf("a removed remote keeps its state; the error is %v", err)
		}
	})
}

// The new URL may hold a copy for a test, or the old one may have. A loss there would take the real server out of service.
func TestWhatOneURLHasAcknowledgedIsNoLossAtAnother(t *testing.T) {
	runSimulated(t, 1, func(t *testing.T, remote *replicatest.Remote, lab *replicatest.Clone) {
		remote.AddServer().RollBack(remote.Servers[0].Backup())
		MustSucceed(t, push(lab, mainName, 2))
		change, err := replica.ChangeURLs(t.Context(), lab.Config, remote.URLs[1:])
		if err != nil || len(change.Next.Servers[0]) > 0 || change.Next.ServerCount != 1 {
			t.Errorf("the next state is %+v, with error %v; expected one server without heads", change.Next, err)
		}
		lab.Config.URLs = remote.URLs[1:]
		backup := remote.Servers[1].Backup()
		MustSucceed(t, push(lab, otherName, 1))
		remote.Servers[1].RollBack(backup)
		ExpectError(t, push(lab, otherName, 2), failure.ErrServerLost)
	})
}

func FuzzStateFile(f *testing.F) {
	remote := replicatest.New(f, 2)
	clone := remote.NewClone()
	MustSucceed(f, push(clone, mainName, 1))
	_, err := read(clone, "*")
	MustSucceed(f, err)
	seed, err := clone.Store.ReadFile(stateFileName)
	MustSucceed(f, err)
	f.Add(seed)
	f.Fuzz(func(t *testing.T, data []byte) {
		MustSucceed(t, clone.Store.WriteFile(stateFileName, data, false))
		_, err := replica.ReadSavedState(t.Context(), clone.Config)
		MustSucceed(t, err)
	})
}
