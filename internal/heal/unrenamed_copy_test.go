package heal_test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/backend"
	"github.com/cuvela/bkv/internal/knownissue"
	. "github.com/cuvela/bkv/internal/remotetest"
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

// After the rollback, the labs see the same files as with the original of an unrenamed copy that has been admitted.
func TestRollbackAcrossAnAdmissionAtAnotherURLIsHealed(t *testing.T) {
	runOnRemote(t, 2, func(t *testing.T, f *fixture) {
		main := f.newLab("main")
		main.save(1)
		backup, alias := f.BackUp(1), f.newDestination(1)
		f.Options.Remote = getJointOptions(f.Remote, alias.Remote)
		MustSucceed(errors.Join(os.RemoveAll(alias.Roots[0]), os.Symlink(f.Roots[1], alias.Roots[0])))
		f.admit(f.newOperatorAt(f.URLs[0], alias.URLs[0]), nil)
		main.save(1)
		f.ReplaceDisk(1, backup)
		f.runSteps()
		main.save(1)
		f.expectHealed()
	})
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

// The copy has kept the name of its store directory, against the manual, and the admitting clone has never had the original's URL.
func TestKnownIssueOriginalOfAnUnrenamedCopyStillSavesPushes(t *testing.T) {
	runOnRemote(t, 2, func(t *testing.T, f *fixture) {
		main := f.newLab("main")
		main.save(1)
		f.admit(f.newOperatorAt(f.copyServer(1)...), nil)
		main.commit(1, 10)
		var failure error
		if _, err := main.Push(t.Context(), bkv.PushOptions{}); err == nil {
			failure = errors.New("the push is saved without the admitted server")
		}
		knownissue.ExpectFailure(t, "N24", "without the admitted server", failure)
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
