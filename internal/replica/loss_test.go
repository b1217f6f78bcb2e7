package replica_test

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/cuvela/bkv/internal/commitlog"
	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/replica"
	"github.com/cuvela/bkv/internal/replica/replicatest"
	"github.com/cuvela/bkv/internal/transport"
	. "github.com/cuvela/bkv/internal/transport/transporttest" //nolint:staticcheck // assertion helpers
)

const otherName = "heads/other"

func TestEveryClientNoticesARollback(t *testing.T) {
	for index := range 2 {
		for name, notice := range map[string]func(*testing.T, *replicatest.Clone, int){
			"push": func(t *testing.T, clone *replicatest.Clone, _ int) {
				ExpectError(t, push(clone, "heads/third", 1), failure.ErrPartial, "lost data")
			},
			"read": func(t *testing.T, clone *replicatest.Clone, index int) {
				expectMemberError(t, clone, index, failure.ErrServerLost)
			},
		} {
			t.Run(fmt.Sprint(name, index), func(t *testing.T) {
				runSimulated(t, 2, func(t *testing.T, remote *replicatest.Remote, lab *replicatest.Clone) {
					backup := remote.Servers[index].Backup()
					MustSucceed(t, push(remote.NewClone(), otherName, 1))
					// Partial pushes during the outage bury no evidence, and neither does a torn witness.
					remote.Servers[index].IsDown.Store(true)
					for number := range 5 {
						ExpectError(t, push(remote.NewClone(), "heads/partial", number), failure.ErrPartial)
					}
					editFile(t, remote.Servers[1-index].GetPath("feeds/witness-0"), func(data []byte) []byte { return append(data, make([]byte, 300)...) })
					remote.Servers[index].RollBack(backup)
					remote.Servers[index].IsDown.Store(false)
					notice(t, lab, index)
					_, err := read(newPartialClone(remote, index), mainName)
					ExpectError(t, err, failure.ErrServerLost)
					MustSucceed(t, repair(remote.NewClone(), nil, index))
					// The old witnesses and positions raise no alarm in the new epoch.
					expectHeads(t, lab, mainName, map[string]int{mainName: 1})
				})
			})
		}
	}
}

func TestRollbackJustBeforeAnEntryIsNoticed(t *testing.T) {
	for index := range 2 {
		t.Run(fmt.Sprint(index), func(t *testing.T) {
			runSimulated(t, 2, func(t *testing.T, remote *replicatest.Remote, lab *replicatest.Clone) {
				server := remote.Servers[index]
				backup := server.Backup()
				MustSucceed(t, push(remote.NewClone(), otherName, 1))
				interceptOnce(server, transport.OperationAppend, "heads/", func(request transport.Request, apply applyFunc) (transport.Reply, error) {
					synctest.Wait() // the first check of the witness has passed
					server.RollBack(backup)
					return apply(request)
				})
				ExpectError(t, push(lab, mainName, 2), failure.ErrPartial, "lost data")
			})
		})
	}
}

func TestAuthorNoticesARollbackOfEveryServer(t *testing.T) {
	for serverCount := 1; serverCount <= 2; serverCount++ {
		t.Run(fmt.Sprint(serverCount), func(t *testing.T) {
			runSimulated(t, serverCount, func(t *testing.T, remote *replicatest.Remote, lab *replicatest.Clone) {
				var backups []string
				for _, server := range remote.Servers {
					backups = append(backups, server.Backup())
				}
				MustSucceed(t, push(lab, otherName, 1))
				for index, server := range remote.Servers {
					server.RollBack(backups[index])
				}
				for _, clone := range []*replicatest.Clone{lab, remote.NewClone()} {
					_, err := read(clone, mainName)
					ExpectError(t, err, failure.ErrServerLost)
				}
			})
		})
	}
}

func TestRollbackToAnEarlierEpochIsNoticed(t *testing.T) {
	runSimulated(t, 1, func(t *testing.T, remote *replicatest.Remote, lab *replicatest.Clone) {
		backup := remote.Servers[0].Backup()
		MustSucceed(t, repair(remote.NewClone(), nil, 0))
		MustSucceed(t, push(lab, mainName, 2))
		remote.Servers[0].RollBack(backup)
		ExpectError(t, push(lab, otherName, 1), failure.ErrServerLost)
	})
}

func TestReaderWithoutWriteAccessKeepsItsFinding(t *testing.T) {
	runSimulated(t, 2, func(t *testing.T, remote *replicatest.Remote, lab *replicatest.Clone) {
		backup := remote.Servers[1].Backup()
		MustSucceed(t, push(lab, mainName, 2))
		remote.Servers[1].RollBack(backup)
		reader := remote.NewClone()
		reader.Config.IsExclusive = false
		for _, server := range remote.Servers {
			rejectWrites(server, "")
		}
		expectMemberError(t, reader, 1, failure.ErrServerLost)
		MustSucceed(t, os.Remove(remote.Servers[0].GetPath("feeds/witness-0")))
		expectMemberError(t, reader, 1, failure.ErrServerLost)
		expectLostServers(t, reader, remote.URLs[1:])
		for _, server := range remote.Servers {
			server.SetHook(nil)
		}
		MustSucceed(t, repair(remote.NewClone(), nil, 1))
		expectHeads(t, reader, "*", map[string]int{mainName: 2})
		expectLostServers(t, reader, nil)
	})
}

func expectLostServers(t *testing.T, clone *replicatest.Clone, expected []string) {
	t.Helper()
	if saved, err := replica.ReadSavedState(t.Context(), clone.Config); err != nil || !slices.Equal(saved.LostServers, expected) {
		t.Errorf("the lost servers are %q, with error %v; expected %q", saved.LostServers, err, expected)
	}
}

func TestPausedFinderDoesNotFlagARepairedServer(t *testing.T) {
	runSimulated(t, 2, func(t *testing.T, remote *replicatest.Remote, lab *replicatest.Clone) {
		backup := remote.Servers[1].Backup()
		MustSucceed(t, push(lab, mainName, 2))
		remote.Servers[1].RollBack(backup)
		interceptOnce(remote.Servers[0], transport.OperationAppend, "state", func(request transport.Request, apply applyFunc) (transport.Reply, error) {
			MustSucceed(t, repair(remote.NewClone(), nil, 1))
			return apply(request)
		})
		expectMemberError(t, lab, 1, failure.ErrServerLost)
		MustSucceed(t, push(remote.NewClone(), mainName, 3))
		MustSucceed(t, push(lab, mainName, 4))
	})
}

func TestOutageAndPowerLossRaiseNoAlarm(t *testing.T) {
	runSimulated(t, 2, func(t *testing.T, remote *replicatest.Remote, lab *replicatest.Clone) {
		// The second server has an entry that its writer has not synced, and that a reader sees.
		server, reader := remote.Servers[1], remote.NewClone()
		cutRecord, cutFeed := keepFile(t, getRecordPath(server, mainName)), keepFile(t, getFeedPath(server, mainName))
		interceptOnce(server, transport.OperationAppend, "feeds/", func(request transport.Request, apply applyFunc) (transport.Reply, error) {
			_, _ = apply(request)
			return transport.Reply{}, transport.ErrRejected
		})
		ExpectError(t, push(remote.NewClone(), mainName, 2), failure.ErrPartial)
		expectHeads(t, reader, "*", map[string]int{mainName: 2})
		cutRecord()
		cutFeed()
		if heads, err := read(reader, "*"); err != nil || heads[0][mainName] != newHead(2) || heads[1][mainName] != newHead(1) {
			t.Fatalf("the heads are %.6v, with error %v", heads, err)
		}
		MustSucceed(t, push(lab, mainName, 3))
	})
}

func TestCorruptReplyIsNoLoss(t *testing.T) {
	runSimulated(t, 1, func(t *testing.T, remote *replicatest.Remote, lab *replicatest.Clone) {
		for number := 2; number < 6; number++ {
			interceptOnce(remote.Servers[0], transport.OperationRead, "heads/", func(request transport.Request, apply applyFunc) (transport.Reply, error) {
				reply, err := apply(request)
				clear(reply.Data)
				return reply, err
			})
			MustSucceed(t, push(lab, mainName, number))
		}
	})
}

func TestOneReplyWithZerosHidesNoEntryAndNoSnapshot(t *testing.T) {
	runSimulated(t, 2, func(t *testing.T, remote *replicatest.Remote, lab *replicatest.Clone) {
		MustSucceed(t, errors.Join(repair(lab, nil, 0), push(lab, mainName, 2)))
		for _, part := range []string{"heads/", "state"} {
			interceptOnce(remote.Servers[0], transport.OperationRead, part, func(request transport.Request, apply applyFunc) (transport.Reply, error) {
				reply, err := apply(request)
				clear(reply.Data[len(reply.Data)/3:])
				return reply, err
			})
			expectHeads(t, remote.NewClone(), "*", map[string]int{mainName: 2})
		}
	})
}

func TestEntryWithoutItsBaseShowsALoss(t *testing.T) {
	runSimulated(t, 1, func(t *testing.T, remote *replicatest.Remote, lab *replicatest.Clone) {
		server := remote.Servers[0]
		backup := server.Backup()
		MustSucceed(t, push(lab, mainName, 2))
		// The writer is killed, and its entry lands after the rollback.
		server.SetHook(func(request transport.Request, apply applyFunc) (transport.Reply, error) {
			if request.Operation == transport.OperationAppend {
				server.RollBack(backup)
				_, _ = apply(request)
				return transport.Reply{}, transport.ErrRejected
			}
			return apply(request)
		})
		ExpectError(t, push(lab, mainName, 3), transport.ErrRejected)
		server.SetHook(nil)
		expectMemberError(t, remote.NewClone(), 0, failure.ErrServerLost)
	})
}

func TestSingleServerNoticesThatItsLastEntryIsUnreadable(t *testing.T) {
	runSimulated(t, 1, func(t *testing.T, remote *replicatest.Remote, lab *replicatest.Clone) {
		path := getRecordPath(remote.Servers[0], mainName)
		// A torn entry, whose writer has left no note, is no loss.
		editFile(t, path, func(data []byte) []byte { return append(data, bytes.Repeat([]byte{7}, 300)...) })
		expectHeads(t, remote.NewClone(), mainName, map[string]int{mainName: 1})
		info, err := os.Stat(path)
		MustSucceed(t, err)
		MustSucceed(t, errors.Join(push(lab, mainName, 2), push(lab, otherName, 1)))
		editFile(t, path, func(data []byte) []byte {
			clear(data[info.Size():])
			return data
		})
		expectMemberError(t, remote.NewClone(), 0, failure.ErrServerLost)
	})
}

func TestFailedFsyncTakesTheServerOutOfService(t *testing.T) {
	runSimulated(t, 2, func(t *testing.T, remote *replicatest.Remote, lab *replicatest.Clone) {
		remote.Servers[0].SetHook(func(request transport.Request, apply applyFunc) (transport.Reply, error) {
			reply, err := apply(request)
			if request.Operation.IsWrite() {
				err = transport.ErrSyncFailed
			}
			return reply, err
		})
		ExpectError(t, push(lab, mainName, 2), failure.ErrPartial, "remount")
		remote.Servers[0].SetHook(nil)
		expectMemberError(t, remote.NewClone(), 0, failure.ErrServerLost, "fsync")
		if reasons := readSnapshot(t, lab).Members[0].StaleReasons; reasons != commitlog.StaleSyncFailure {
			t.Errorf("the reasons are %d", reasons)
		}
		MustSucceed(t, repair(remote.NewClone(), nil, 0))
		MustSucceed(t, push(lab, mainName, 3))
	})
}

func TestBadSectorIsALossAndNoTimeout(t *testing.T) {
	runSimulated(t, 2, func(t *testing.T, remote *replicatest.Remote, lab *replicatest.Clone) {
		MustSucceed(t, errors.Join(push(lab, mainName, 2), push(lab, mainName, 3)))
		remote.Servers[0].SetHook(func(request transport.Request, apply applyFunc) (transport.Reply, error) {
			if request.Operation == transport.OperationRead && request.Offset < 512 && strings.Contains(request.Path, "heads/") {
				return transport.Reply{}, errors.Join(transport.ErrUnreadable, io.ErrUnexpectedEOF)
			}
			return apply(request)
		})
		clone := remote.NewClone()
		clone.Config.Environment.RetryTimeout = 0
		expectMemberError(t, clone, 0, failure.ErrServerLost)
		MustSucceed(t, repair(clone, nil, 0))
		expectHeads(t, clone, mainName, map[string]int{mainName: 3})
	})
}

func TestReaderNoticesTheLossOfAConfirmedEntryOnTheOnlyServerThatAnswers(t *testing.T) {
	runSimulated(t, 2, func(t *testing.T, remote *replicatest.Remote, lab *replicatest.Clone) {
		backup, reader := remote.Servers[0].Backup(), remote.NewClone()
		MustSucceed(t, push(lab, mainName, 2))
		expectHeads(t, reader, mainName, map[string]int{mainName: 2})
		remote.Servers[0].RollBack(backup)
		remote.Servers[1].IsDown.Store(true)
		expectMemberError(t, reader, 0, failure.ErrServerLost)
	})
}

func TestEntryWhoseDirectoryHasVanishedShowsALoss(t *testing.T) {
	runSimulated(t, 2, func(t *testing.T, remote *replicatest.Remote, lab *replicatest.Clone) {
		interceptOnce(remote.Servers[0], transport.OperationAppend, "heads/", func(request transport.Request, apply applyFunc) (transport.Reply, error) {
			MustSucceed(t, os.RemoveAll(filepath.Dir(getRecordPath(remote.Servers[0], mainName))))
			return apply(request)
		})
		ExpectError(t, push(lab, mainName, 2), failure.ErrPartial, "lost data")
	})
}
