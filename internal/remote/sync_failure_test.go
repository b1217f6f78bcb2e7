package remote_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/lengthlog"
	"github.com/cuvela/bkv/internal/remote"
	. "github.com/cuvela/bkv/internal/remotetest"
	"github.com/cuvela/bkv/internal/transport"
)

// syncFault fails the fsync of one append to the length record at path.
type syncFault struct {
	path string
	// remainingCount is the number of appends up to the one that fails. It is negative while the fault is disabled.
	remainingCount atomic.Int64
	// onFailure returns the error that the client receives.
	onFailure  func() error
	start, end int64
	// appendMutex keeps a concurrent append from changing the size of the file before end is read.
	appendMutex sync.Mutex
}

type syncFaultTransport struct {
	transport.Transport
	fault *syncFault
}

func (s syncFaultTransport) Append(ctx context.Context, path string, data []byte) error {
	s.fault.appendMutex.Lock()
	defer s.fault.appendMutex.Unlock()
	err := s.Transport.Append(ctx, path, data)
	if err != nil || path != remote.LengthsPath || s.fault.remainingCount.Add(-1) != 0 {
		return err
	}
	s.fault.end = MustReturn(os.Stat(s.fault.path)).Size()
	s.fault.start = s.fault.end - int64(len(data))
	return s.fault.onFailure()
}

// evictPages replaces the bytes of the failed append by zeros, as they are on the disk.
func (f *syncFault) evictPages() {
	EditFile(f.path, func(data []byte) []byte {
		clear(data[f.start:f.end])
		return data
	})
}

// cloneWithSyncFault returns a clone with one saved commit, and a disabled fault of its serial connection to the last server.
func cloneWithSyncFault(t *testing.T, servers *Remote) (*bkv.Repository, *syncFault) {
	lastIndex := len(servers.Roots) - 1
	fault := &syncFault{path: filepath.Join(servers.Roots[lastIndex], remote.LengthsPath)}
	faulty := servers.WithTransport(lastIndex, func(server transport.Transport) transport.Transport {
		return syncFaultTransport{server, fault}
	})
	AdjustEnvironment(&faulty.Options.Remote, func(environment *remote.Environment) {
		environment.IsSerial = func(string) bool { return true }
	})
	lab := faulty.CloneFrom()
	SaveNewCommit(t, lab, "first")
	return lab, fault
}

var appendingCommands = map[string]func(*testing.T, *bkv.Repository) error{
	"push": func(t *testing.T, lab *bkv.Repository) error {
		CommitKey(t, lab, "key", "value")
		_, err := lab.Push(t.Context(), bkv.PushOptions{})
		return err
	},
	"maintain": func(t *testing.T, lab *bkv.Repository) error {
		_, err := lab.PerformMaintenance(t.Context(), bkv.MaintenanceOptions{})
		return err
	},
	"repair": func(t *testing.T, lab *bkv.Repository) error {
		_, err := lab.Repair(t.Context(), bkv.RepairOptions{})
		return err
	},
}

// forEachFailedAppend calls check after each command, for each of its appends to the last server failing with appendErr.
func forEachFailedAppend(
	t *testing.T, appendErr error, check func(t *testing.T, servers *Remote, lab *bkv.Repository, fault *syncFault, commandErr error),
) {
	forEachFailureOfAppend(t, func(*syncFault) error { return appendErr }, check)
}

// forEachFailureOfAppend is forEachFailedAppend with the error that onFailure returns.
func forEachFailureOfAppend(
	t *testing.T, onFailure func(*syncFault) error,
	check func(t *testing.T, servers *Remote, lab *bkv.Repository, fault *syncFault, commandErr error),
) {
	for name, runCommand := range appendingCommands {
		for serverCount := 1; serverCount <= 2; serverCount++ {
			for appendNumber, hasFailed := int64(1), true; hasFailed; appendNumber++ {
				hasFailed = false
				t.Run(fmt.Sprintf("%s/%d servers/append %d", name, serverCount, appendNumber), func(t *testing.T) {
					synctest.Test(t, func(t *testing.T) {
						servers := NewLocal(t, serverCount)
						servers.Options.Remote.AllowPartial = false
						lab, fault := cloneWithSyncFault(t, servers)
						fault.onFailure = func() error { return onFailure(fault) }
						fault.remainingCount.Store(appendNumber)
						err := runCommand(t, lab)
						if hasFailed = fault.remainingCount.Swap(-1) <= 0; hasFailed {
							check(t, servers, lab, fault, err)
						} else if appendNumber == 1 && serverCount == 2 {
							t.Error("the command appends nothing")
						}
					})
				})
			}
		}
	}
}

func TestOnlyRepairReturnsAServerToServiceAfterAFailedSync(t *testing.T) {
	t.Parallel()
	forEachFailedAppend(t, transport.ErrSyncFailed, func(t *testing.T, servers *Remote, lab *bkv.Repository, fault *syncFault, _ error) {
		lastIndex := len(servers.Roots) - 1
		for stepCount := range 3 {
			if health := servers.GetHealth(lastIndex); health != bkv.ServerLost {
				t.Fatalf("the server is %s after %d maintenance steps, expected %s", health, stepCount, bkv.ServerLost)
			}
			if _, err := lab.PerformMaintenance(t.Context(), bkv.MaintenanceOptions{}); !errors.Is(err, bkv.ErrCorrupt) {
				t.Errorf("maintenance returned %v, expected %v", err, bkv.ErrCorrupt)
			}
		}
		fault.evictPages()
		ExpectRepair(t, lab, bkv.RepairOptions{}, nil)
		SaveNewCommit(t, lab, "last")
		servers.ExpectIntact(lab)
	})
}

func TestSyncFailureMarkerAloneTakesAServerOutOfService(t *testing.T) {
	servers := StartLocal(t, 2)
	lab := servers.CloneFrom()
	SaveNewCommit(t, lab, "first")
	MustSucceed(os.WriteFile(filepath.Join(servers.Roots[1], string(remote.SyncFailureMarker)), nil, 0o644))
	CommitKey(t, lab, "key", "value")
	ExpectPush(t, lab, bkv.PushPartial, bkv.ErrPartial)
	if _, err := lab.PerformMaintenance(t.Context(), bkv.MaintenanceOptions{}); !errors.Is(err, remote.ErrSyncFailureRecorded) {
		t.Errorf("maintenance returned %v, expected %v", err, remote.ErrSyncFailureRecorded)
	}
	if health := servers.GetHealth(1); health != bkv.ServerLost {
		t.Errorf("the server is %s, expected %s", health, bkv.ServerLost)
	}
}

// failedSyncTransport acts as bkv-fileserver does from the failed fsync of an append to the length record until its restart.
type failedSyncTransport struct {
	transport.Transport
	isArmed, hasFailed *atomic.Bool
}

func (f failedSyncTransport) Append(ctx context.Context, path string, data []byte) error {
	err := f.Transport.Append(ctx, path, data)
	if path == remote.LengthsPath && f.isArmed.Swap(false) {
		f.hasFailed.Store(true)
	}
	if f.hasFailed.Load() {
		return transport.ErrSyncFailed
	}
	return err
}

func (f failedSyncTransport) Mkdir(ctx context.Context, path string) error {
	if f.hasFailed.Load() {
		return transport.ErrSyncFailed
	}
	return f.Transport.Mkdir(ctx, path)
}

func TestFailedSyncOutlastsARestartOfTheFileServer(t *testing.T) {
	servers := StartLocal(t, 2)
	var isArmed, hasFailed atomic.Bool
	lab := servers.WithTransport(1, func(server transport.Transport) transport.Transport {
		return failedSyncTransport{server, &isArmed, &hasFailed}
	}).CloneFrom()
	SaveNewCommit(t, lab, "first")
	CommitKey(t, lab, "key", "value")
	isArmed.Store(true)
	ExpectPush(t, lab, bkv.PushPartial, bkv.ErrPartial)
	hasFailed.Store(false)
	_, _ = lab.PerformMaintenance(t.Context(), bkv.MaintenanceOptions{})
	ExpectPush(t, lab, bkv.PushPartial, bkv.ErrPartial)
}

// verifyAfterEviction saves two commits, evicts the bytes of fault, and replays the whole record of the last server.
func verifyAfterEviction(t *testing.T, servers *Remote, lab *bkv.Repository, fault *syncFault) error {
	SaveNewCommit(t, lab, "later")
	SaveNewCommit(t, lab, "last")
	fault.evictPages()
	_, err := lab.VerifyRemote(t.Context(), "", bkv.VerifyRemoteOptions{})
	return err
}

func TestFailedSyncWithALostReplyLosesNothing(t *testing.T) {
	t.Parallel()
	forEachFailedAppend(t, io.ErrUnexpectedEOF, func(t *testing.T, servers *Remote, lab *bkv.Repository, fault *syncFault, err error) {
		MustSucceed(err)
		if err := verifyAfterEviction(t, servers, lab, fault); err != nil {
			t.Fatal(err)
		}
		servers.ExpectIntact(lab)
	})
}

func TestFailedSyncWithALostReplyBeforeAnotherEntry(t *testing.T) {
	servers := StartLocal(t, 1)
	lab, fault := cloneWithSyncFault(t, servers)
	fault.onFailure = func() error {
		barrier := lengthlog.Entry{Kind: lengthlog.KindBarrier, Nonce: lengthlog.ID{1}}
		EditFile(fault.path, func(data []byte) []byte { return append(data, MustReturn(barrier.Encode())...) })
		return io.ErrUnexpectedEOF
	}
	fault.remainingCount.Store(1)
	SaveNewCommit(t, lab, "failed")
	if err := verifyAfterEviction(t, servers, lab, fault); err != nil {
		t.Fatal(err)
	}
}
