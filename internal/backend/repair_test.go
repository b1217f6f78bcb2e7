package backend_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/backend"
	. "github.com/cuvela/bkv/internal/remotetest"
	"github.com/cuvela/bkv/internal/upgrade"
)

func (f *fixture) repair(operator *client, request backend.RepairRequest, expectedErr error) backend.RepairResult {
	f.T.Helper()
	request.Admits = AnnounceReplacements(operator.Repository, "")
	session := operator.openSession(false)
	result, err := session.Repair(f.T.Context(), request)
	expectError(f.T, "Repair", err, expectedErr)
	MustSucceed(operator.openSession(true).AdoptRepair(f.T.Context()))
	return result
}

func (f *fixture) runStep(c *client, kind backend.StepKind) {
	f.T.Helper()
	step := backend.Step{Kind: kind, LeaseContext: f.T.Context(), ListTracked: func() ([]backend.Head, error) { return nil, nil }}
	if kind != backend.StepComplete {
		step.Duration = time.Minute
	}
	for hasMore := true; hasMore; {
		var err error
		hasMore, err = c.openSession(false).RunStep(f.T.Context(), step)
		expectError(f.T, "RunStep", err, nil)
	}
}

func (f *fixture) verify(request backend.VerifyRequest, expectedErr error) backend.VerifyResult {
	f.T.Helper()
	result, err := f.newClient().openSession(false).Verify(f.T.Context(), request)
	expectError(f.T, fmt.Sprintf("Verify with problems %v", result.Problems), err, expectedErr)
	return result
}

func TestEachKindOfStepCopiesWhatAServerHasMissed(t *testing.T) {
	forEachServerCount(t, onPair, func(t *testing.T, f *fixture) {
		lab := f.newClient()
		lab.saveCommit("base")
		for index, kind := range []backend.StepKind{backend.StepBounded, backend.StepHealing, backend.StepComplete} {
			f.pushWithout(index%2, lab, lab.commit(fmt.Sprint("partial", index)))
			f.runStep(f.newLazyClient(), kind)
			f.expectHealth(backend.Healthy, backend.Healthy)
			f.ExpectOnEachServer(lab.Repository, "main")
		}
	})
}

func TestSyncThatFindsALagRequestsAStep(t *testing.T) {
	forEachServerCount(t, onPair, func(t *testing.T, f *fixture) {
		lab := f.newClient()
		lab.saveCommit("base")
		f.pushWithout(1, lab, lab.commit("partial"))
		for _, isSync := range []bool{false, true} {
			session := f.newClient().openSession(true)
			if isSync {
				session.BeginSync(mainRef, nil).Close()
			}
			MustReturn(session.Fetch(t.Context(), allRefs, nil))
			expectEqual(t, "IsDue", session.FinishTransfer(t.Context()).IsDue, isSync)
		}
	})
}

func TestStatusDescribesEachServer(t *testing.T) {
	forEachServerCount(t, onPair, func(t *testing.T, f *fixture) {
		f.newClient().saveCommit("first")
		for index, status := range f.expectHealth(backend.Healthy, backend.Healthy) {
			if status.URL != f.URLs[index] || status.Format != bkv.LatestFormat || status.RefCount != 1 || status.CommittedBytes < 2*UnsavedValueSize {
				t.Errorf("the status of server %d is %+v, expected one ref and its values", index, status)
			}
		}
		f.Servers[0].IsDown.Store(true)
		f.expectHealth(backend.Unreachable, backend.Healthy)
		f.verify(backend.VerifyRequest{}, bkv.ErrPartial)
	})
}

func TestVerifyFindsBitRotAndRepairRemovesIt(t *testing.T) {
	forEachServerCount(t, onPair, func(t *testing.T, f *fixture) {
		lab := f.newClient()
		lab.saveCommit("first")
		lab.saveCommit("second")
		expectEqual(t, "CommitCount", f.verify(backend.VerifyRequest{}, nil).CommitCount, 4)
		f.verify(backend.VerifyRequest{IsQuick: true}, nil)

		f.corruptValue(1, lab.getValue("first/1"))
		result, err := lab.openSession(false).Verify(t.Context(), backend.VerifyRequest{})
		if !errors.Is(err, bkv.ErrCorrupt) || len(result.Problems) == 0 || result.Problems[0].URL != f.URLs[1] {
			t.Fatalf("Verify = %v, %v; expected a problem of %s", result.Problems, err, f.URLs[1])
		}
		expectEqual(t, "ReplacedCount", f.repair(f.newClient(), backend.RepairRequest{}, nil).Servers[1].ReplacedCount, 1)
		f.verify(backend.VerifyRequest{}, nil)
		f.ExpectOnEachServer(lab.Repository, "main")
	})
}

func TestServerWithAnOldOrEmptyDiskIsUnusableUntilItIsRepaired(t *testing.T) {
	for name, isEmpty := range map[string]bool{"old": false, "empty": true} {
		t.Run(name, func(t *testing.T) {
			forEachServerCount(t, onPair, func(t *testing.T, f *fixture) {
				lab := f.newClient()
				lab.saveCommit("first")
				for index := range f.Servers {
					backup := ""
					if !isEmpty {
						backup = f.BackUp(index)
					}
					lab.saveCommit(fmt.Sprint("lost", index))
					f.ReplaceDisk(index, backup)
					lab.expectPush(backend.Partial, bkv.ErrPartial, lab.commit(fmt.Sprint("partial", index)))
					saved := MustReturn(upgrade.ReadSavedState(t.Context(), lab.config))
					if !slices.Equal(saved.LostServers, f.URLs[index:index+1]) {
						t.Errorf("LostServers is %q, expected only %s", saved.LostServers, f.URLs[index])
					}
					health := []backend.Health{backend.Healthy, backend.Healthy}
					health[index] = backend.Lost
					f.expectHealth(health...)

					expectEqual(t, "IsInService", f.repair(f.newClient(), backend.RepairRequest{}, nil).Servers[index].IsInService, true)
					lab.saveCommit(fmt.Sprint("later", index))
					f.verify(backend.VerifyRequest{}, nil)
					f.ExpectOnEachServer(lab.Repository, "main")
				}
			})
		})
	}
}

func TestRepairRestoresEmptyServersFromAClone(t *testing.T) {
	forEachServerCount(t, onOneOrTwo, func(t *testing.T, f *fixture) {
		lab := f.newClient()
		head := lab.saveCommit("first")
		for index := range f.Servers {
			expectEqual(t, "IsEmpty", lab.openSession(false).IsEmpty(t.Context()), false)
			f.ReplaceDisk(index, "")
		}
		expectEqual(t, "IsEmpty", lab.openSession(false).IsEmpty(t.Context()), true)
		f.repair(lab, backend.RepairRequest{Tracked: []backend.Head{head}}, nil)
		f.expectRefs(toRef(head))
		f.verify(backend.VerifyRequest{ExpectedHeads: []backend.Head{head}}, nil)
	})
}
