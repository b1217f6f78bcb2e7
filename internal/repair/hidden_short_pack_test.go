package repair_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/remote"
	. "github.com/cuvela/bkv/internal/remotetest"
	"github.com/cuvela/bkv/internal/transport"
)

// killingTransport, once isArmed is set, applies one append to a data file. That and every later append to a data
// file or the length record fail.
type killingTransport struct {
	transport.Transport
	isArmed, isKilled *atomic.Bool
}

var errKilled = fmt.Errorf("the client has been killed: %w: %w", transport.ErrRejected, fs.ErrPermission)

func (k killingTransport) Append(ctx context.Context, path string, data []byte) error {
	if !k.isArmed.Load() {
		return k.Transport.Append(ctx, path, data)
	}
	if strings.HasSuffix(path, ".data") && !k.isKilled.Swap(true) {
		return errors.Join(k.Transport.Append(ctx, path, data), errKilled)
	}
	if path == "lengths" || strings.HasSuffix(path, ".data") {
		return errKilled
	}
	return k.Transport.Append(ctx, path, data)
}

func TestAppendOfAKilledPushDoesNotHideAShortPack(t *testing.T) {
	servers := startStrictRemote(t, 1)
	var isArmed, isKilled atomic.Bool
	lab := servers.WithTransport(0, func(server transport.Transport) transport.Transport {
		return killingTransport{server, &isArmed, &isKilled}
	}).CloneFrom()
	SaveNewCommit(t, lab, "first")
	backup := servers.BackUp(0)
	SaveNewCommit(t, lab, "second")
	operator := servers.CloneFrom()
	servers.RestoreFiles(0, backup, "packs/*.data")
	shortState := servers.BackUp(0)
	if health := servers.GetHealth(0); health != bkv.ServerLost {
		t.Fatalf("the health is %s before the append, expected %s", health, bkv.ServerLost)
	}
	servers.ReplaceDisk(0, shortState) // without the stale flag
	CommitRandomValues(t, lab, "killed", 4, 2000)
	isArmed.Store(true)
	if _, err := lab.Push(t.Context(), bkv.PushOptions{}); err == nil || !isKilled.Load() {
		t.Fatalf("Push = %v, expected it to be killed after its append", err)
	}

	if health := servers.GetHealth(0); health != bkv.ServerLost {
		t.Errorf("the health is %s, although a saved push is unreadable", health)
	}
	ExpectRepair(t, operator, bkv.RepairOptions{}, nil)
	servers.ExpectIntact(operator)
}

// forEachUnfinishedPack calls check for each file of a pack on the first server of a pair, after an uncommitted append. With
// isShort, that has followed the loss of the file's last bytes. Neither a ref nor an entry after the checkpoint names the pack.
func forEachUnfinishedPack(t *testing.T, check func(t *testing.T, servers *Remote, operator *bkv.Repository, isShort bool)) {
	for _, extension := range []string{"data", "index"} {
		for _, lostLength := range []int{0, 1, 100} {
			t.Run(fmt.Sprintf("%s lacks %d bytes", extension, lostLength), func(t *testing.T) {
				servers := startStrictRemote(t, 2)
				SaveNewCommit(t, servers.CloneFrom(), "first")
				path := servers.GlobFiles(0, "packs/*."+extension)[0]
				operator := servers.CloneFrom()
				SaveNewCommit(t, operator, "second")
				MustReturn(operator.PerformMaintenance(t.Context(), bkv.MaintenanceOptions{}))
				EditFile(path, func(data []byte) []byte {
					return append(data[:len(data)-lostLength], bytes.Repeat([]byte{^data[len(data)-1]}, 1000)...)
				})
				check(t, servers, operator, lostLength > 0)
			})
		}
	}
}

func TestQuickVerifyFindsAShortPackBehindUncommittedBytes(t *testing.T) {
	forEachUnfinishedPack(t, func(t *testing.T, _ *Remote, operator *bkv.Repository, isShort bool) {
		var expectedErr error
		if isShort {
			expectedErr = bkv.ErrCorrupt
		}
		if _, err := operator.VerifyRemote(t.Context(), "", bkv.VerifyRemoteOptions{Quick: true}); !errors.Is(err, expectedErr) {
			t.Errorf("VerifyRemote = %v, expected %v", err, expectedErr)
		}
	})
}

func TestRollbackKeepsTheUncommittedBytesBehindAShortPack(t *testing.T) {
	forEachUnfinishedPack(t, func(t *testing.T, servers *Remote, operator *bkv.Repository, isShort bool) {
		servers.Servers[0].ClockOffset.Store(int64(24 * time.Hour))
		CommitKey(t, operator, "third", "value")
		ExpectPush(t, operator, bkv.PushSaved, nil)
		servers.Servers[0].ClockOffset.Store(0)
		if health := servers.GetHealth(0); (health == bkv.ServerLost) != isShort {
			t.Errorf("the health is %s after the rollback, with isShort = %t", health, isShort)
		}
		// Bit rot gives the same bytes, so the server stays in service.
		SaveNewCommit(t, operator, "fourth")
		MustReturn(servers.CloneLazily().PerformMaintenance(t.Context(), bkv.MaintenanceOptions{}))
		if health := servers.GetHealth(0); health != bkv.ServerHealthy {
			t.Errorf("the health is %s after maintenance, expected %s", health, bkv.ServerHealthy)
		}
		servers.ExpectIntact(operator)
	})
}

func TestPushLeavesAPackWhoseLastEntryIsFarBackToALaterCheck(t *testing.T) {
	servers := startStrictRemote(t, 1)
	var isArmed, isKilled atomic.Bool
	lab := servers.WithTransport(0, func(server transport.Transport) transport.Transport {
		return killingTransport{server, &isArmed, &isKilled}
	}).CloneFrom()
	SaveNewCommit(t, lab, "first")
	path := servers.GlobFiles(0, "packs/*.data")[0]
	servers.AppendEmptyEntries(0, 60_000)
	var readCount atomic.Int64
	other := servers.WithRequestErrors(0, func(request transport.Request) error {
		if request.Path == remote.LengthsPath && request.Operation == transport.OperationRead && request.Offset < 9<<20 && isKilled.Load() {
			readCount.Add(1)
		}
		return nil
	}).CloneFrom()
	MustReturn(other.PerformMaintenance(t.Context(), bkv.MaintenanceOptions{}))
	SaveNewCommit(t, other, "second")
	MustSucceed(SwitchTo(t.Context(), lab, "killed"))
	CommitRandomValues(t, lab, "killed", 4, 2000)
	committedSize := MustReturn(os.Stat(path)).Size()
	isArmed.Store(true)
	if _, err := lab.Push(t.Context(), bkv.PushOptions{}); err == nil || MustReturn(os.Stat(path)).Size() == committedSize {
		t.Fatalf("Push = %v, expected it to be killed after its append to %s", err, path)
	}

	servers.Servers[0].ClockOffset.Store(int64(24 * time.Hour))
	SaveNewCommit(t, other, "third")
	if locks := servers.GlobFiles(0, "locks/*"); readCount.Load() > 0 || len(locks) > 0 {
		t.Errorf("the push has read old entries %d times, and has left the locks %v", readCount.Load(), locks)
	}
	EditFile(path, func(data []byte) []byte { data[committedSize-1] ^= 1; return data })
	if health := servers.GetHealth(0); health != bkv.ServerLost {
		t.Errorf("the health is %s, expected %s", health, bkv.ServerLost)
	}
}

func TestQuickRepairRestoresAShortPackBehindUncommittedBytes(t *testing.T) {
	forEachUnfinishedPack(t, func(t *testing.T, servers *Remote, operator *bkv.Repository, isShort bool) {
		result := ExpectRepair(t, servers.CloneLazily(), bkv.RepairOptions{Quick: true}, nil)
		if checkedBytes := result.Servers[0].CheckedBytes; (checkedBytes > 0) != isShort {
			t.Errorf("the repair has hashed %d bytes, with isShort = %t", checkedBytes, isShort)
		}
		servers.ExpectIntact(operator)
	})
}
