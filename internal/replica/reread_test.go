package replica_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cuvela/bkv/internal/backend"
	"github.com/cuvela/bkv/internal/commitlog"
	"github.com/cuvela/bkv/internal/knownissue"
	"github.com/cuvela/bkv/internal/replica"
	"github.com/cuvela/bkv/internal/replica/replicatest"
	"github.com/cuvela/bkv/internal/transport"
	. "github.com/cuvela/bkv/internal/transport/transporttest" //nolint:staticcheck // assertion helpers
)

func TestRollbackRemovesACachedEntryWhoseNoteFollowedTheCursor(t *testing.T) {
	for _, hasCursors := range []bool{false, true} {
		t.Run(map[bool]string{false: "listing", true: "notes"}[hasCursors], func(t *testing.T) {
			runSimulated(t, 1, func(t *testing.T, remote *replicatest.Remote, lab *replicatest.Clone) {
				reader, server, expected := remote.NewClone(), remote.Servers[0], map[string]int{mainName: 1}
				if hasCursors {
					expectHeads(t, reader, "*", expected)
					expected[mainName]++
					MustSucceed(t, push(lab, mainName, 2))
				}
				backup := server.Backup()
				time.Sleep(time.Minute)
				var hasPushed atomic.Bool
				server.SetHook(func(request transport.Request, apply applyFunc) (transport.Reply, error) {
					// The check of a witness reads only an anchor.
					if request.Length > commitlog.AnchorSize && strings.Contains(request.Path, "/heads/") && hasPushed.CompareAndSwap(false, true) {
						server.SetHook(nil)
						MustSucceed(t, push(lab, mainName, 3))
					}
					return apply(request)
				})
				_, _ = read(reader, "*")
				server.RollBack(backup)
				if heads, err := read(reader, "*"); err == nil && heads[0][mainName] != newHead(expected[mainName]) {
					t.Errorf("the heads are %.6v after the rollback, expected %v or the report of a loss", heads, expected)
				}
			})
		})
	}
}

func TestUpdateBetweenTheReadsOfTwoSnapshotsMakesNoMemberStale(t *testing.T) {
	runSimulated(t, 2, func(t *testing.T, remote *replicatest.Remote, lab *replicatest.Clone) {
		var isUpdating atomic.Bool
		remote.Servers[1].SetHook(func(request transport.Request, apply applyFunc) (transport.Reply, error) {
			if strings.HasSuffix(request.Path, "/state") && isUpdating.CompareAndSwap(false, true) {
				time.Sleep(time.Millisecond) // The first server has answered.
				MustSucceed(t, inspect(remote.NewClone(), func(ctx context.Context, s *replica.Session) error {
					return s.FinishRepair(ctx, s.GetSnapshot(), s.Members[1])
				}))
			}
			return apply(request)
		})
		s := lab.Open()
		defer s.Close()
		MustSucceed(t, s.RunOperation(t.Context(), func(ctx context.Context) error {
			err := s.Refresh(ctx, nil)
			if memberErr := s.Members[0].GetError(); memberErr != nil {
				t.Errorf("the intact member has the error %v", memberErr)
			}
			return err
		}))
	})
}

func TestReaderOfOneURLAcceptsAWitnessBehindTornAppendsIfItHasTheMarkedHead(t *testing.T) {
	runSimulated(t, 2, func(t *testing.T, remote *replicatest.Remote, lab *replicatest.Clone) {
		MustSucceed(t, push(lab, mainName, 2))
		witnessSplitReceipt(t, remote)
		expectHeads(t, newPartialClone(remote, 0), mainName, map[string]int{mainName: 2})
	})
}

func TestKnownIssueWitnessOfRelease05BehindTornAppendsLooksLost(t *testing.T) {
	runSimulated(t, 2, func(t *testing.T, remote *replicatest.Remote, lab *replicatest.Clone) {
		MustSucceed(t, inspect(lab, func(ctx context.Context, s *replica.Session) error {
			return s.UpdateSnapshot(ctx, func(next *commitlog.Snapshot) error { next.RequiredFeatures = nil; return nil })
		}))
		MustSucceed(t, push(lab, mainName, 2))
		witnessSplitReceipt(t, remote)
		_, failure := read(newPartialClone(remote, 0), mainName)
		knownissue.ExpectFailure(t, "seed 7000160002232", "has no intact entry", failure)
	})
}

// witnessSplitReceipt makes the last witness name the end of a receipt that torn appends have split, so no frame ties it to the entry.
func witnessSplitReceipt(t *testing.T, remote *replicatest.Remote) {
	server, name := remote.Servers[0], commitlog.GetRefID(mainName).Digest.String()
	var position commitlog.Position
	editFile(t, server.GetPath("heads/"+name[:2]+"/"+name), func(data []byte) []byte {
		data = append(append(data, bytes.Repeat([]byte{'x'}, 3*commitlog.WindowSize)...), bytes.Repeat([]byte{7}, commitlog.AnchorSize)...)
		position.Offset = int64(len(data))
		copy(position.Anchor[:], data[len(data)-commitlog.AnchorSize:])
		return data
	})
	editFile(t, server.GetPath("feeds/witness-0"), func(data []byte) []byte {
		for _, witness := range commitlog.IterateWitnesses(data[len(data)-commitlog.WitnessSize:]) {
			witness.Positions[0] = position
			copy(data[len(data)-commitlog.WitnessSize:], witness.Encode())
		}
		return data
	})
}

// unreadableFiles fails to read the files whose names end with suffix.
type unreadableFiles struct {
	backend.Files
	suffix string
}

func (u unreadableFiles) ReadFile(name string) ([]byte, error) {
	if strings.HasSuffix(name, u.suffix) {
		return nil, syscall.EIO
	}
	return u.Files.ReadFile(name)
}

func TestUnreadableEvidenceOfALossIsAnError(t *testing.T) {
	runSimulated(t, 2, func(t *testing.T, _ *replicatest.Remote, lab *replicatest.Clone) {
		for _, suffix := range []string{"-losses", "-corruption"} {
			config := lab.Config
			config.Files = unreadableFiles{config.Files, suffix}
			_, err := replica.ReadSavedState(t.Context(), config)
			ExpectError(t, err, syscall.EIO)
		}
	})
}

func TestReadOutageThatEndsBeforeTheFlagLeavesTheServerInService(t *testing.T) {
	for _, serverCount := range []int{1, 2} {
		t.Run(fmt.Sprint("servers=", serverCount), func(t *testing.T) {
			runSimulated(t, serverCount, func(t *testing.T, remote *replicatest.Remote, lab *replicatest.Clone) {
				var hasRecovered atomic.Bool
				remote.Servers[0].SetHook(func(request transport.Request, apply applyFunc) (transport.Reply, error) {
					if request.Operation == transport.OperationAppend && strings.HasSuffix(request.Path, "/state") {
						hasRecovered.Store(true) // That is the barrier of the flag.
					} else if request.Operation == transport.OperationRead && !hasRecovered.Load() {
						return transport.Reply{}, errors.Join(transport.ErrUnreadable, syscall.EIO)
					}
					return apply(request)
				})
				lab.Config.Environment.RetryTimeout = 0
				if heads, _ := read(lab, mainName); heads[0] != nil || !hasRecovered.Load() {
					t.Fatalf("the read has returned %.6v, expected it to find a loss and to take a base for the flag", heads)
				}
				expectHeads(t, remote.NewClone(), mainName, map[string]int{mainName: 1})
				expectHeads(t, lab, mainName, map[string]int{mainName: 1})
			})
		})
	}
}

func TestKnownIssueCommandDuringAReadOutageReportsALoss(t *testing.T) {
	runSimulated(t, 1, func(t *testing.T, remote *replicatest.Remote, lab *replicatest.Clone) {
		endTime := time.Now().Add(3 * time.Second)
		remote.Servers[0].SetHook(func(request transport.Request, apply applyFunc) (transport.Reply, error) {
			if request.Operation == transport.OperationRead && time.Now().Before(endTime) {
				return transport.Reply{}, errors.Join(transport.ErrUnreadable, syscall.EIO)
			}
			return apply(request)
		})
		lab.Config.Environment.RetryTimeout = 0
		_, failure := read(lab, mainName)
		knownissue.ExpectFailure(t, "of a read outage", "has lost data", failure)
	})
}
