package replica_test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/cuvela/bkv/internal/backend"
	"github.com/cuvela/bkv/internal/commitlog"
	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/replica"
	"github.com/cuvela/bkv/internal/replica/replicatest"
	"github.com/cuvela/bkv/internal/transport"
	. "github.com/cuvela/bkv/internal/transport/transporttest" //nolint:staticcheck // assertion helpers
)

func admit(clone *replicatest.Clone, isExplicit bool) error {
	return inspect(clone, func(ctx context.Context, s *replica.Session) error {
		_, err := s.Admit(ctx, isExplicit)
		return err
	})
}

// repair returns the servers at indexes to service, and copies only the head of main. during, if not nil, runs after that copy.
func repair(clone *replicatest.Clone, during func(), indexes ...int) error {
	return inspect(clone, func(ctx context.Context, s *replica.Session) error {
		var targets []*replica.Member
		for _, index := range indexes {
			targets = append(targets, s.Members[index])
		}
		begun, err := s.BeginRepair(ctx, commitlog.StaleLoss, targets...)
		if err != nil {
			return err
		}
		for _, target := range targets {
			if target.GetPeer() == nil {
				continue
			}
			source, err := target.GetPeer().ReadRecord(ctx, commitlog.GetRefID(mainName))
			if err == nil {
				_, _, err = target.MoveRef(ctx, replica.Record{Ref: source.Ref}, func(base replica.Record) (*commitlog.Update, error) {
					if base.GetMove().Sequence >= source.GetMove().Sequence {
						return nil, nil
					}
					return &source.Update, nil
				})
			}
			if err != nil {
				return err
			}
		}
		if during != nil {
			during()
		}
		return s.FinishRepair(ctx, begun, targets...)
	})
}

func TestReplacedServerServesOnlyAfterAdmissionAndRepair(t *testing.T) {
	t.Parallel()
	for _, isEmpty := range []bool{false, true} {
		for index := range 2 {
			remote := replicatest.New(t, 2)
			lab, operator := remote.NewClone(), remote.NewClone()
			MustSucceed(t, push(lab, mainName, 1))
			backup, expected := remote.Servers[index].Backup(), replica.ErrUnadmitted
			MustSucceed(t, push(lab, mainName, 2))
			if remote.Servers[index].Restore(backup); isEmpty {
				remote.Servers[index].Wipe()
				expected = replica.ErrEmpty
			}
			ExpectError(t, push(lab, mainName, 3), failure.ErrPartial, "--admit")
			expectMemberError(t, operator, index, expected)
			ExpectError(t, repair(operator, nil, index), expected)
			MustSucceed(t, admit(operator, false))
			ExpectError(t, push(lab, mainName, 4), failure.ErrPartial, "has been admitted")
			MustSucceed(t, repair(operator, nil, index))
			expectHeads(t, lab, "*", map[string]int{mainName: 4})
			MustSucceed(t, push(lab, mainName, 5))
			expectHeads(t, remote.NewClone(), "*", map[string]int{mainName: 5})
		}
	}
}

func setSetting(clone *replicatest.Clone, value string) error {
	return inspect(clone, func(ctx context.Context, s *replica.Session) error {
		return s.UpdateSnapshot(ctx, func(next *commitlog.Snapshot) error {
			next.Settings["name"] = value
			return nil
		})
	})
}

func readSnapshot(t *testing.T, clone *replicatest.Clone) (snapshot commitlog.Snapshot) {
	MustSucceed(t, inspect(clone, func(_ context.Context, s *replica.Session) error {
		snapshot = s.GetSnapshot()
		return nil
	}))
	return snapshot
}

func TestMemberWithSnapshotFromBeforeItsRepairIsStale(t *testing.T) {
	runSimulated(t, 2, func(t *testing.T, remote *replicatest.Remote, lab *replicatest.Clone) {
		backup := remote.Servers[1].Backup()
		MustSucceed(t, repair(remote.NewClone(), nil, 1))
		MustSucceed(t, push(lab, mainName, 2))
		remote.Servers[1].RollBack(backup)
		// Neither a read nor a setting may overwrite the evidence.
		MustSucceed(t, setSetting(remote.NewClone(), "1"))
		for _, clone := range []*replicatest.Clone{remote.NewClone(), lab, remote.NewClone()} {
			expectMemberError(t, clone, 1, failure.ErrServerLost)
		}
		remote.Servers[0].IsDown.Store(true)
		_, err := read(lab, mainName)
		ExpectError(t, err, failure.ErrServerLost)
		remote.Servers[0].IsDown.Store(false)
		MustSucceed(t, repair(remote.NewClone(), nil, 1))
		expectHeads(t, lab, "*", map[string]int{mainName: 2})
	})
}

func TestInterruptedUpdateIsCompletedByAnyClient(t *testing.T) {
	runSimulated(t, 2, func(t *testing.T, remote *replicatest.Remote, lab *replicatest.Clone) {
		remote.Servers[1].IsDown.Store(true)
		MustSucceed(t, setSetting(remote.NewClone(), "1"))
		remote.Servers[1].IsDown.Store(false)
		rejectWrites(remote.Servers[1], "")
		expectHeads(t, remote.NewClone(), "*", map[string]int{mainName: 1})
		remote.Servers[1].SetHook(nil)
		MustSucceed(t, push(lab, mainName, 2))
		if snapshot := readSnapshot(t, newPartialClone(remote, 1)); snapshot.Settings["name"] != "1" {
			t.Errorf("the second server has %+v", snapshot)
		}
	})
}

func TestTiedSnapshotsKeepEveryReason(t *testing.T) {
	runSimulated(t, 2, func(t *testing.T, remote *replicatest.Remote, lab *replicatest.Clone) {
		MustSucceed(t, setSetting(newPartialClone(remote, 0), "first"))
		MustSucceed(t, setSetting(newPartialClone(remote, 1), "second"))
		MustSucceed(t, push(lab, mainName, 2))
		first, second := readSnapshot(t, newPartialClone(remote, 0)), readSnapshot(t, newPartialClone(remote, 1))
		if first.ID != second.ID || first.Version != 3 {
			t.Fatalf("the servers have %+v and %+v", first, second)
		}
		for index := range 2 {
			MustSucceed(t, inspect(newPartialClone(remote, index), func(ctx context.Context, s *replica.Session) error {
				return s.UpdateSnapshot(ctx, func(next *commitlog.Snapshot) error {
					next.Members[1-index].StaleReasons = commitlog.StaleLoss
					return nil
				})
			}))
		}
		ExpectError(t, push(lab, mainName, 3), failure.ErrServerLost)
		MustSucceed(t, repair(remote.NewClone(), nil, 0, 1))
		MustSucceed(t, push(lab, mainName, 3))
	})
}

func TestRetiredServerNeverServes(t *testing.T) {
	runSimulated(t, 2, func(t *testing.T, remote *replicatest.Remote, lab *replicatest.Clone) {
		// The old disk has a higher version than the admission, which a rollback of the survivor has lowered.
		backup := remote.Servers[0].Backup()
		for range 3 {
			MustSucceed(t, setSetting(lab, "1"))
		}
		remote.Servers[0].RollBack(backup)
		operator := remote.NewClone()
		operator.Config.URLs[1] = remote.AddServer().Root
		MustSucceed(t, admit(operator, false))
		MustSucceed(t, repair(operator, nil, 1))
		MustSucceed(t, push(operator, mainName, 2))
		old := remote.NewClone()
		old.Config.URLs = lab.Config.URLs
		ExpectError(t, push(old, mainName, 3), failure.ErrPartial, "replaced")
		ExpectError(t, repair(old, nil, 1), replica.ErrRetired)
		ExpectError(t, admit(old, false), replica.ErrRetired)
		MustSucceed(t, push(operator, mainName, 4))
	})
}

func TestRestoredSnapshotRetiresNobody(t *testing.T) {
	runSimulated(t, 2, func(t *testing.T, remote *replicatest.Remote, lab *replicatest.Clone) {
		// A rehearsal admits a spare in place of the first server, and is then undone.
		before := remote.Servers[1].Backup()
		rehearsal := remote.NewClone()
		rehearsal.Config.URLs[0] = remote.AddServer().Root
		MustSucceed(t, admit(rehearsal, false))
		remote.Servers[1].RollBack(before)
		remote.Servers[1].Restore(remote.Servers[2].Backup())
		ExpectError(t, push(lab, mainName, 2), failure.ErrPartial, "--admit")
		MustSucceed(t, admit(lab, false))
		if snapshot := readSnapshot(t, lab); snapshot.Generation != 3 {
			t.Errorf("the admission has generation %d, which is not after that of the restored file", snapshot.Generation)
		}
		MustSucceed(t, repair(lab, nil, 1))
		expectHeads(t, lab, "*", map[string]int{mainName: 2})
	})
}

func TestCopyOfTheOtherServerIsNoMember(t *testing.T) {
	runSimulated(t, 2, func(t *testing.T, remote *replicatest.Remote, lab *replicatest.Clone) {
		remote.Servers[1].RollBack(remote.Servers[0].Backup())
		for range 2 {
			ExpectError(t, push(lab, mainName, 2), failure.ErrPartial, "rename")
			ExpectError(t, push(remote.NewClone(), mainName, 2), failure.ErrInvalid)
			ExpectError(t, admit(lab, false), replica.ErrRetired)
		}
		remote.Servers[1].Restore(remote.Servers[0].Backup())
		MustSucceed(t, admit(lab, false))
		MustSucceed(t, repair(lab, nil, 1))
		MustSucceed(t, push(lab, mainName, 3))
	})
}

func TestServersThatHaveChangedTheirURLsKeepServing(t *testing.T) {
	runSimulated(t, 2, func(t *testing.T, remote *replicatest.Remote, lab *replicatest.Clone) {
		first, second := remote.Servers[0].Backup(), remote.Servers[1].Backup()
		remote.Servers[0].RollBack(second)
		remote.Servers[1].RollBack(first)
		MustSucceed(t, push(lab, mainName, 2))
		expectHeads(t, remote.NewClone(), "*", map[string]int{mainName: 2})
	})
}

func TestAdmissionRefusesAStaleSurvivor(t *testing.T) {
	runSimulated(t, 2, func(t *testing.T, remote *replicatest.Remote, lab *replicatest.Clone) {
		backup := remote.Servers[0].Backup()
		MustSucceed(t, push(lab, mainName, 2))
		remote.Servers[0].RollBack(backup)
		expectMemberError(t, lab, 0, failure.ErrServerLost)
		remote.Servers[1].Wipe()
		operator := remote.NewClone()
		ExpectError(t, admit(operator, false), failure.ErrServerLost, "only copy")
		MustSucceed(t, admit(operator, true))
		MustSucceed(t, repair(operator, nil, 0, 1))
		expectHeads(t, lab, "*", map[string]int{mainName: 1})
	})
}

func TestRemoteWhoseServersAreAllRestoredIsAdmitted(t *testing.T) {
	for serverCount := 1; serverCount <= 2; serverCount++ {
		t.Run(fmt.Sprint(serverCount), func(t *testing.T) {
			runSimulated(t, serverCount, func(t *testing.T, remote *replicatest.Remote, lab *replicatest.Clone) {
				for _, server := range remote.Servers {
					server.Restore(server.Backup())
				}
				operator := remote.NewClone()
				ExpectError(t, push(lab, mainName, 2), failure.ErrServerLost, "--admit")
				ExpectError(t, push(operator, mainName, 2), failure.ErrServerLost, "--admit")
				MustSucceed(t, admit(operator, false))
				ExpectError(t, push(lab, mainName, 2), failure.ErrServerLost, "admitted")
				MustSucceed(t, repair(operator, nil, []int{0, 1}[:serverCount]...))
				MustSucceed(t, push(lab, mainName, 2))
			})
		})
	}
}

func TestRollbackDuringARepairVoidsIt(t *testing.T) {
	for _, isAfterCheck := range []bool{false, true} {
		t.Run(fmt.Sprint(isAfterCheck), func(t *testing.T) {
			runSimulated(t, 2, func(t *testing.T, remote *replicatest.Remote, lab *replicatest.Clone) {
				target := remote.Servers[1]
				target.IsDown.Store(true)
				ExpectError(t, push(lab, mainName, 2), failure.ErrPartial)
				target.IsDown.Store(false)
				// The disk snapshot has the repair's flag, and lacks its copy.
				var backup string
				interceptOnce(target, transport.OperationAppend, "heads/", func(request transport.Request, apply applyFunc) (transport.Reply, error) {
					backup = target.Backup()
					return apply(request)
				})
				attemptCount := 0
				err := repair(remote.NewClone(), func() {
					if attemptCount++; attemptCount == 1 && !isAfterCheck {
						target.RollBack(backup)
					} else if attemptCount == 1 {
						target.SetHook(func(request transport.Request, apply applyFunc) (transport.Reply, error) {
							if len(request.Data) > commitlog.WindowSize {
								target.SetHook(nil)
								target.RollBack(backup)
							}
							return apply(request)
						})
					}
				}, 1)
				if MustSucceed(t, err); attemptCount < 2 {
					t.Error("the repair has not noticed the rollback")
				}
				expectHeads(t, lab, "*", map[string]int{mainName: 2})
			})
		})
	}
}

func TestSnapshotThatChangesDuringAPushRestartsIt(t *testing.T) {
	runSimulated(t, 2, func(t *testing.T, remote *replicatest.Remote, lab *replicatest.Clone) {
		interceptOnce(remote.Servers[1], transport.OperationAppend, "heads/", func(request transport.Request, apply applyFunc) (transport.Reply, error) {
			MustSucceed(t, inspect(remote.NewClone(), func(ctx context.Context, s *replica.Session) error {
				_, err := s.BeginRepair(ctx, commitlog.StaleLoss, s.Members[1])
				return err
			}))
			return apply(request)
		})
		ExpectError(t, push(lab, mainName, 2), failure.ErrPartial, "repair")
	})
}

func TestUnknownFeatureAndOtherRemotesAreRejected(t *testing.T) {
	runSimulated(t, 2, func(t *testing.T, remote *replicatest.Remote, lab *replicatest.Clone) {
		other := replicatest.New(t, 2)
		remote.AddServer().RollBack(other.Servers[1].Backup())
		mixed := remote.NewClone()
		mixed.Config.URLs = []string{remote.URLs[0], remote.URLs[2]}
		ExpectError(t, push(mixed, mainName, 2), failure.ErrInvalid, "one pair")
		mixed.Config.URLs = remote.URLs[:2]
		MustSucceed(t, push(mixed, mainName, 2))

		remote.Servers[2].Wipe()
		_, err := read(newPartialClone(remote, 2), "*")
		ExpectError(t, err, failure.ErrInvalid, "holds no remote")
		MustSucceed(t, os.WriteFile(filepath.Join(remote.URLs[2], "format"), []byte(`{"bkv_format":2}`), 0o666))
		if _, err = read(newPartialClone(remote, 2), "*"); !errors.As(err, new(*backend.FormatError)) {
			t.Errorf("a remote of format 2 gives %v", err)
		}
		_ = inspect(lab, func(ctx context.Context, s *replica.Session) error {
			return s.UpdateSnapshot(ctx, func(next *commitlog.Snapshot) error {
				next.RequiredFeatures = []string{"future"}
				return nil
			})
		})
		remote.Servers[1].IsDown.Store(true)
		ExpectError(t, push(mixed, mainName, 3), transport.ErrRejected, "upgrade bkv")
	})
}

func TestFullDiskStillTakesASnapshot(t *testing.T) {
	runSimulated(t, 1, func(t *testing.T, remote *replicatest.Remote, lab *replicatest.Clone) {
		server := remote.Servers[0]
		server.SetHook(func(request transport.Request, apply applyFunc) (transport.Reply, error) {
			if _, err := os.Stat(server.GetPath(replica.ReservePath)); err == nil && request.Operation == transport.OperationAppend {
				return transport.Reply{}, transport.ErrNoSpace
			}
			return apply(request)
		})
		ExpectError(t, push(lab, mainName, 2), transport.ErrNoSpace)
		MustSucceed(t, setSetting(lab, "1"))
	})
}

func TestCloneFollowsServersThatWereAdmittedFromOlderBackups(t *testing.T) {
	runSimulated(t, 2, func(t *testing.T, remote *replicatest.Remote, lab *replicatest.Clone) {
		backups := []string{remote.Servers[0].Backup(), remote.Servers[1].Backup()}
		for index, server := range remote.Servers {
			server.Wipe()
			MustSucceed(t, errors.Join(admit(lab, false), repair(lab, nil, index)))
		}
		for index, server := range remote.Servers {
			server.Restore(backups[index])
		}
		operator := remote.NewClone()
		MustSucceed(t, errors.Join(admit(operator, false), repair(operator, nil, 0, 1), push(lab, mainName, 2)))
	})
}

func TestAdmissionThatTheSurvivorHasNotAcknowledgedStopsThere(t *testing.T) {
	runSimulated(t, 2, func(t *testing.T, remote *replicatest.Remote, lab *replicatest.Clone) {
		remote.Servers[1].Wipe()
		remote.Servers[0].SetHook(func(request transport.Request, apply applyFunc) (transport.Reply, error) {
			if len(request.Data) > commitlog.WindowSize {
				return transport.Reply{}, transport.ErrRejected
			}
			return apply(request)
		})
		ExpectError(t, admit(remote.NewClone(), false), transport.ErrRejected)
		remote.Servers[0].SetHook(nil)
		ExpectError(t, push(lab, mainName, 2), failure.ErrPartial, "--admit")
	})
}
