package faulttest_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/backend"
	"github.com/cuvela/bkv/internal/codec"
	"github.com/cuvela/bkv/internal/commitlog"
	"github.com/cuvela/bkv/internal/leaktest"
	. "github.com/cuvela/bkv/internal/remotetest"
	"github.com/cuvela/bkv/internal/replica"
	"github.com/cuvela/bkv/internal/transport"
)

func TestMain(m *testing.M) { leaktest.RunTests(m) }

// syncFault fails the fsync of one append to a ref's record, to a feed or to the state of the server at root.
type syncFault struct {
	root string
	// remainingCount is the number of appends up to the one that fails. It is negative while the fault is disabled.
	remainingCount atomic.Int64
	// onFailure returns the error that the client receives. path, start and end locate the failed append.
	onFailure  func() error
	path       string
	start, end int64
}

// isSyncedAppend reports whether request is an append with an fsync to a record or a feed. A witness and a confirmation get none.
func isSyncedAppend(request transport.Request) bool {
	parts := strings.Split(request.Path, "/")
	isConfirmation := len(request.Data) > 1 && request.Data[0] == 0xfe && request.Data[1] == 4
	return request.Operation == transport.OperationAppend && len(parts) > 1 && !isConfirmation && !strings.Contains(request.Path, "witness") &&
		slices.Contains([]string{replica.BranchDirectory, replica.TagDirectory, replica.FeedDirectory, replica.StatePath}, parts[1])
}

func (f *syncFault) runRequest(_ context.Context, request transport.Request, send func(transport.Request) error) error {
	if err := send(request); err != nil || !isSyncedAppend(request) || f.remainingCount.Add(-1) != 0 {
		return err
	}
	f.path = filepath.Join(f.root, request.Path)
	f.start = int64(bytes.LastIndex(MustReturn(os.ReadFile(f.path)), request.Data)) // each append has a nonce
	f.end = f.start + int64(len(request.Data))
	return f.onFailure()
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
	fault := &syncFault{root: servers.Roots[lastIndex]}
	faulty := servers.WithRequestHook(lastIndex, fault.runRequest)
	AdjustEnvironment(&faulty.Options.Remote, func(environment *backend.Environment) {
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
						} else if appendNumber == 1 && name != "maintain" {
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

// failedSyncTransport acts as bkv-fileserver does from the failed fsync of an append to a record until its restart.
type failedSyncTransport struct {
	transport.Transport
	isArmed, hasFailed *atomic.Bool
}

func (f failedSyncTransport) Append(ctx context.Context, path string, data []byte) error {
	err := f.Transport.Append(ctx, path, data)
	if IsEntryAppend(path, data) && f.isArmed.Swap(false) {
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

// verifyAfterEviction saves two commits, evicts the bytes of fault, and verifies the remote.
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

func TestFailedSyncOfAnyAppendLosesNothingIfAnotherEntryPrecedesItsRepetition(t *testing.T) {
	t.Parallel()
	separateCopies := func(fault *syncFault) error {
		other := commitlog.EncodeBarrier(codec.ID{1})
		if strings.Contains(fault.path, "/"+replica.FeedDirectory+"/") {
			other = commitlog.Note{Nonce: codec.ID{1}}.Encode()
		}
		file := MustReturn(os.OpenFile(fault.path, os.O_WRONLY|os.O_APPEND, 0)) // EditFile would race with concurrent reads
		MustReturn(file.Write(other))
		MustSucceed(file.Close())
		return io.ErrUnexpectedEOF
	}
	forEachFailureOfAppend(t, separateCopies, func(t *testing.T, servers *Remote, lab *bkv.Repository, fault *syncFault, err error) {
		MustSucceed(err)
		if err := verifyAfterEviction(t, servers, lab, fault); err != nil {
			t.Fatal(err)
		}
	})
}

// failEntry makes the fault hit the next entry of lab, after a barrier if that needs one.
func failEntry(lab *bkv.Repository, servers *Remote, fault *syncFault) {
	var isArmed atomic.Bool
	WrapTransport(&GetOptions(lab).Remote, servers.URLs[len(servers.URLs)-1], RequestHook(
		func(_ context.Context, request transport.Request, send func(transport.Request) error) error {
			if IsEntryAppend(request.Path, request.Data) && !isArmed.Swap(true) {
				fault.remainingCount.Store(1)
			}
			return send(request)
		}).WrapTransport)
}

// pushAcrossRival saves a push of lab whose entry fails its fsync and loses its reply. rival syncs a commit on
// branch before lab repeats that append.
func pushAcrossRival(t *testing.T, servers *Remote, branch string) (lab, rival *bkv.Repository, fault *syncFault) {
	lab, fault = cloneWithSyncFault(t, servers)
	rival = servers.CloneFrom()
	MustSucceed(SwitchTo(t.Context(), rival, branch))
	CommitKey(t, rival, "rival", "value")
	fault.onFailure = func() error {
		MustReturn(rival.Sync(t.Context(), bkv.SyncOptions{}))
		return io.ErrUnexpectedEOF
	}
	failEntry(lab, servers, fault)
	CommitRandomValues(t, lab, "failed", 2, 2000)
	MustReturn(lab.Push(t.Context(), bkv.PushOptions{}))
	return lab, rival, fault
}

func TestPushOfARivalSurvivesAFailedSyncWithALostReply(t *testing.T) {
	for _, branch := range []string{"main", "rival"} {
		t.Run(branch, func(t *testing.T) {
			servers := StartLocal(t, 1)
			lab, rival, fault := pushAcrossRival(t, servers, branch)
			fault.evictPages()
			reader := servers.CloneFrom()
			ExpectValue(t, reader, "origin/"+branch, "rival", "value")
			MustReturn(rival.Fetch(t.Context(), bkv.FetchOptions{}))
			ExpectRepair(t, lab, bkv.RepairOptions{}, nil)
			MustReturn(servers.CloneFrom().VerifyRemote(t.Context(), "", bkv.VerifyRemoteOptions{}))
		})
	}
}

// The entry of a killed writer is readable, and is lost after a rival has saved pushes, on its branch or another one.
func TestFailedSyncOfAKilledWriterBreaksNoLaterPush(t *testing.T) {
	for serverCount := 1; serverCount <= 2; serverCount++ {
		for _, branch := range []string{"main", "rival"} {
			t.Run(fmt.Sprint(serverCount, " servers, ", branch), func(t *testing.T) {
				servers := StartLocal(t, serverCount)
				lab, fault := cloneWithSyncFault(t, servers)
				operator := servers.CloneLazily()
				CommitKey(t, lab, "failed", "value")
				ctx, kill := context.WithCancel(t.Context())
				defer kill()
				fault.onFailure = func() error {
					kill()
					return io.ErrUnexpectedEOF
				}
				failEntry(lab, servers, fault)
				if _, err := lab.Push(ctx, bkv.PushOptions{}); !errors.Is(err, context.Canceled) {
					t.Fatalf("the push returned %v, expected %v", err, context.Canceled)
				}
				rival := servers.CloneFrom()
				MustSucceed(SwitchTo(t.Context(), rival, branch))
				MustSucceed(verifyAfterEviction(t, servers, rival, fault))
				servers.Options.Remote.AllowPartial = false
				servers.ExpectOnEachServer(rival, branch)
				ExpectRepair(t, operator, bkv.RepairOptions{}, nil)
				servers.ExpectOnEachServer(rival, branch)
			})
		}
	}
}
