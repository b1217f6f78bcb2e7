package heal_test

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/backend"
	"github.com/cuvela/bkv/internal/knownissue"
	. "github.com/cuvela/bkv/internal/remotetest"
	"github.com/cuvela/bkv/internal/replica"
	"github.com/cuvela/bkv/internal/transport"
	"github.com/cuvela/bkv/internal/transport/reliable"
)

// copyServer copies the server at index to a new URL, under the same name of its store directory, and returns the pair with that copy.
func (f *fixture) copyServer(index int) (urls []string) {
	spare := f.newDestination(1)
	f.Options.Remote = getJointOptions(f.Remote, spare.Remote)
	spare.ReplaceDisk(0, f.BackUp(index))
	urls = slices.Clone(f.URLs)
	urls[index] = spare.URLs[0]
	return urls
}

// newOperatorAt returns a new repository whose remote has urls.
func (f *fixture) newOperatorAt(urls ...string) *bkv.Repository {
	operator := newOperator(f.Remote)
	MustSucceed(operator.SetRemoteURLs(f.T.Context(), bkv.DefaultRemote, urls...))
	return operator
}

func TestAdmissionOfAnUnrenamedCopyTakesItsOriginalOutOfService(t *testing.T) {
	for caseIndex := range 4 {
		index, isCopyOutdated := caseIndex%2, caseIndex >= 2
		t.Run(fmt.Sprint("server ", index, ", outdated copy ", isCopyOutdated), func(t *testing.T) {
			runOnRemote(t, 2, func(t *testing.T, f *fixture) {
				main := f.newLab("main")
				main.save(1)
				urls := f.copyServer(index)
				if isCopyOutdated {
					main.save(1)
				}
				operator := f.newOperatorAt(urls...)
				f.admit(operator, nil)
				originalHeads := f.ReadHeads(index)
				for range 2 {
					main.commit(1, 10)
					ExpectPush(t, main.Repository, bkv.PushPartial, bkv.ErrPartial)
					// None of these may return the original to service.
					_ = RunMaintenanceStep(t.Context(), main.Repository)
					_, _ = main.Repair(t.Context(), bkv.RepairOptions{})
					_, _ = main.ConfigureRemote(t.Context(), bkv.DefaultRemote, "max-push-size", "50G")
				}
				if heads := f.ReadHeads(index); !maps.Equal(heads, originalHeads) {
					t.Errorf("the original has the heads %v, expected %v", heads, originalHeads)
				}
				MustReturn(operator.Repair(t.Context(), bkv.RepairOptions{}))

				f.admit(main.Repository, nil) // This undoes the replacement.
				main.save(1)
				f.expectHealed()
				_, err := operator.Repair(t.Context(), bkv.RepairOptions{})
				expectError(t, "the repair with the superseded copy", err, bkv.ErrPartial)
			})
		})
	}
}

func TestAdmittedUnrenamedCopiesPassNoPushToARealServer(t *testing.T) {
	runOnRemote(t, 2, func(t *testing.T, f *fixture) {
		main, spare := f.newLab("main"), f.newDestination(2)
		main.save(1)
		f.Options.Remote = getJointOptions(f.Remote, spare.Remote)
		for index := range spare.Servers {
			spare.ReplaceDisk(index, f.BackUp(index))
		}
		spare.admit(newOperator(spare.Remote), nil)
		spare.newLab("test").save(1)
		_, err := f.newOperatorAt(f.URLs[0], spare.URLs[1]).Repair(t.Context(), bkv.RepairOptions{})
		if expectError(t, "the repair of the combination", err, bkv.ErrPartial); len(f.ReadHeads(0)) > 1 {
			t.Error("the real server has the branch of the spare")
		}
		main.save(1)
		f.verify(false, nil)
	})
}

func TestRepeatedAdmissionLeavesALaterRollbackToHealing(t *testing.T) {
	for index := range 2 {
		t.Run(fmt.Sprint(index), func(t *testing.T) {
			runOnRemote(t, 2, func(t *testing.T, f *fixture) {
				main := f.newLab("main")
				main.save(1)
				f.ReplaceDisk(1, "")
				f.admit(newOperator(f.Remote), nil)
				backup := f.BackUp(index)
				f.admit(f.newOperatorAt(f.URLs[1], f.URLs[0]), nil)
				main.save(1)
				f.ReplaceDisk(index, backup)
				f.repair(bkv.RepairOptions{}, nil)
				f.expectHealed()
			})
		})
	}
}

func TestRollbackAcrossAnAdmissionIsHealedAtTheURLsOfThatAdmission(t *testing.T) {
	for index := range 2 {
		t.Run(fmt.Sprint(index), func(t *testing.T) {
			runOnRemote(t, 2, func(t *testing.T, f *fixture) {
				main := f.newLab("main")
				main.save(1)
				backup := f.BackUp(index)
				f.admit(newOperator(f.Remote), nil)
				main.save(1)
				f.ReplaceDisk(index, backup)
				f.runSteps()
				main.save(1)
				f.expectHealed()
			})
		})
	}
}

func TestAdmissionOfCurrentMembersCanBeRepeatedAfterAKill(t *testing.T) {
	for caseIndex := range 4 {
		index, appendLimit := caseIndex%2, int64(caseIndex/2)
		t.Run(fmt.Sprint("server ", index, " after ", appendLimit, " appends"), func(t *testing.T) {
			runOnRemote(t, 2, func(t *testing.T, f *fixture) {
				main := f.newLab("main")
				main.save(1)
				ctx, kill := context.WithCancel(t.Context())
				defer kill()
				var appendCount atomic.Int64
				killed := f.WithRequestHook(index, func(_ context.Context, request transport.Request, send func(transport.Request) error) error {
					if request.Operation == transport.OperationAppend && strings.HasSuffix(request.Path, replica.StatePath) && appendCount.Add(1) > appendLimit {
						kill()
						return transport.ErrNoConnection
					}
					return send(request)
				})
				_, err := newOperator(killed).Repair(ctx, bkv.RepairOptions{Admit: true})
				expectError(t, "the killed admission", err, context.Canceled)
				main.commit(1, 10)
				if _, err := main.Push(t.Context(), bkv.PushOptions{}); err != nil && !errors.Is(err, bkv.ErrPartial) {
					t.Fatal(err)
				}
				f.admit(newOperator(f.Remote), nil)
				main.save(1)
				f.expectHealed()
			})
		})
	}
}

// Nobody has admitted the copy, so its files and replies are those of the original under a second URL.
func TestKnownIssueOriginalOfAnUnrenamedCopyStillSavesPushes(t *testing.T) {
	runOnRemote(t, 2, func(t *testing.T, f *fixture) {
		main := f.newLab("main")
		main.save(1)
		_, _ = f.newOperatorAt(f.copyServer(1)...).Repair(t.Context(), bkv.RepairOptions{})
		main.commit(1, 10)
		var failure error
		if _, err := main.Push(t.Context(), bkv.PushOptions{}); err == nil {
			failure = errors.New("the push is saved without the copy")
		}
		knownissue.ExpectFailure(t, "N24", "without the copy", failure)
	})
}

func TestAdmissionProbesAMemberThatHasKeptItsName(t *testing.T) {
	for serverCount := 1; serverCount <= 2; serverCount++ {
		t.Run(fmt.Sprint(serverCount), func(t *testing.T) {
			runOnRemote(t, serverCount, func(t *testing.T, f *fixture) {
				var probeErr error
				AdjustEnvironment(&f.Options.Remote, func(environment *backend.Environment) {
					environment.GetProbe = func(string) backend.Probe {
						return func(context.Context, *reliable.Client, string) error { return probeErr }
					}
				})
				main := f.newLab("main")
				main.save(1)
				f.admit(main.Repository, nil)
				probeErr = transport.NewUnsafeStorageError("an append has overwritten the file")
				if _, err := main.Repair(t.Context(), bkv.RepairOptions{Admit: true}); err == nil || !strings.Contains(err.Error(), "would lose data") {
					t.Errorf("the admission returned %v, expected the failure of the probe", err)
				}
			})
		})
	}
}
