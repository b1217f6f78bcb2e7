package recovery_test

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/backend"
	. "github.com/cuvela/bkv/internal/remotetest"
	"github.com/cuvela/bkv/internal/replica"
	"github.com/cuvela/bkv/internal/replica/replicatest"
	"github.com/cuvela/bkv/internal/transport"
)

// limitedDisk is the disk of a server, with a capacity in bytes.
type limitedDisk struct {
	root     string
	mutex    sync.Mutex
	capacity int64
	// stolenBytes of the capacity go to other writers at each truncate, and stealsDeleted gives them all that a deleted reserve frees.
	stolenBytes   int64
	stealsDeleted bool
}

func (d *limitedDisk) countUsedBytes() (byteCount int64) {
	MustSucceed(filepath.WalkDir(d.root, func(_ string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			byteCount += MustReturn(entry.Info()).Size()
		}
		return err
	}))
	return byteCount
}

// fillDisk returns a machine for which the server at index has no free byte.
func fillDisk(servers *Remote, index int) (*Remote, *limitedDisk) {
	d := &limitedDisk{root: servers.Roots[index]}
	d.capacity = d.countUsedBytes()
	return servers.WithRequestHook(index, func(_ context.Context, request transport.Request, send func(transport.Request) error) error {
		d.mutex.Lock()
		defer d.mutex.Unlock()
		if len(request.Data) > 0 && d.countUsedBytes()+int64(len(request.Data)) > d.capacity {
			return transport.ErrNoSpace
		}
		err := send(request)
		if name := filepath.Base(request.Path); name == replica.CollectionReservePath && request.Operation == replicatest.OperationTruncate {
			d.capacity -= d.stolenBytes
		} else if name == replica.ReservePath && len(request.Data) == 0 && IsWrite(request) && d.stealsDeleted {
			d.capacity = min(d.capacity, d.countUsedBytes())
		}
		return err
	}), d
}

// abandonUpload leaves an upload of byteCount bytes that no move names.
func abandonUpload(t *testing.T, servers *Remote, byteCount int) {
	for index := range servers.URLs {
		servers = servers.WithAppendHook(index, func(path string, data []byte) error {
			if IsEntryAppend(path, data) {
				return errKilled
			}
			return nil
		})
	}
	author := servers.CloneFrom()
	CommitRandomValues(t, author, "abandoned", 1, byteCount)
	ExpectPush(t, author, bkv.PushUnknown, errKilled)
}

func TestCollectionFreesAFullDiskAfterOtherWritesHaveTakenTheReserve(t *testing.T) {
	const tagCount = 30
	for _, garbageBytes := range []int{1 << 20, 100} {
		t.Run(fmt.Sprint(garbageBytes, " bytes of garbage"), func(t *testing.T) {
			servers := startRemote(t, 1)
			lab := servers.CloneFrom()
			SaveNewCommit(t, lab, "first")
			for index := range tagCount {
				MustReturn(lab.CreateTag(t.Context(), fmt.Sprint("v", index), "HEAD"))
			}
			MustReturn(lab.Push(t.Context(), bkv.PushOptions{Tags: true}))
			AdjustEnvironment(&servers.Options.Remote, func(environment *backend.Environment) { environment.Sizes.Reserve = 0 })
			MustReturn(servers.CloneFrom().PerformMaintenance(t.Context(), bkv.MaintenanceOptions{}))
			abandonUpload(t, servers, garbageBytes)
			full, disk := fillDisk(servers, 0)
			disk.stealsDeleted, disk.stolenBytes = true, 12<<10
			freedBytes, err := createEmptyClone(full).CollectRemoteGarbage(t.Context(), bkv.RemoteGCOptions{})
			if garbageBytes > 100 {
				if err != nil || freedBytes < int64(garbageBytes) {
					t.Errorf("remote gc has freed %d bytes with error %v, expected at least %d", freedBytes, err, garbageBytes)
				}
			} else if info := MustReturn(os.Stat(servers.GlobFiles(0, "store-*/"+replica.CollectionReservePath)[0])); !errors.Is(err, bkv.ErrNoSpace) || info.Size() != 256<<10 {
				t.Errorf("remote gc has returned %v and left %d reserved bytes, expected ErrNoSpace and the whole reserve", err, info.Size())
			}
		})
	}
}

func TestMaintenanceCollectsAfterItsCatchUpHasMetAFullDisk(t *testing.T) {
	servers := startRemote(t, 2)
	servers.Options.Remote.LockTimeout = time.Minute
	SaveNewCommit(t, servers.CloneFrom(), "first")
	abandonUpload(t, servers, 2<<20)
	for _, path := range servers.GlobFiles(1, "packs/*") {
		MustSucceed(os.Chtimes(path, time.Time{}, time.Now().Add(-time.Hour)))
	}
	full, _ := fillDisk(servers, 1)
	lab := full.CloneFrom()
	head := CommitRandomValues(t, lab, "partial", 1, 600<<10)
	ExpectPush(t, lab, bkv.PushPartial, bkv.ErrPartial)
	if _, err := lab.PerformMaintenance(t.Context(), bkv.MaintenanceOptions{}); err != nil || servers.ReadHeads(1)["heads/main"] != head {
		t.Errorf("maintenance has returned %v, and the second server has %v; expected head %s", err, servers.ReadHeads(1), head)
	}
}

func TestFullServerThatHasMissedASnapshotServesReads(t *testing.T) {
	for _, hasReserve := range []bool{false, true} {
		t.Run(fmt.Sprint("hasReserve=", hasReserve), func(t *testing.T) {
			servers := startRemote(t, 2)
			SaveNewCommit(t, servers.CloneFrom(), "first")
			unreachable := servers.WithAppendHook(1, func(string, []byte) error { return errKilled })
			_, _ = unreachable.CloneFrom().ConfigureRemote(t.Context(), "", "min-free-space", "1%") // only the first server gets it
			if !hasReserve {
				MustSucceed(os.Remove(servers.GlobFiles(1, "store-*/reserve")[0]))
			}
			full, _ := fillDisk(servers, 1)
			if _, err := createEmptyClone(full).Fetch(t.Context(), bkv.FetchOptions{}); err != nil || hasReserve != (len(servers.GlobFiles(1, "store-*/reserve")) > 0) {
				t.Errorf("the fetch has returned %v, and the reserves are %q; expected no error and no change", err, servers.GlobFiles(1, "store-*/reserve"))
			}
		})
	}
}

// The disk of one server is full from each write of the command in turn.
func TestFullDiskIsTheErrorOfEveryCommandThatItStops(t *testing.T) {
	commands := map[string]func(ctx context.Context, lab *bkv.Repository) error{
		"repair --admit": func(ctx context.Context, lab *bkv.Repository) error {
			_, err := lab.Repair(ctx, bkv.RepairOptions{Admit: true})
			return err
		},
		"maintain": func(ctx context.Context, lab *bkv.Repository) error {
			_, err := lab.PerformMaintenance(ctx, bkv.MaintenanceOptions{})
			return err
		},
		"push of a tag": func(ctx context.Context, lab *bkv.Repository) error {
			MustReturn(lab.CreateTag(ctx, "v1", "HEAD"))
			_, err := lab.Push(ctx, bkv.PushOptions{Branches: []string{"v1"}})
			return err
		},
	}
	for name, run := range commands {
		for fullIndex := range 2 {
			t.Run(fmt.Sprint(name, " with server ", fullIndex, " full"), func(t *testing.T) {
				t.Parallel()
				for permittedCount, hasFailed := int64(0), true; hasFailed; permittedCount += 1 + permittedCount/16 {
					servers := NewLocal(t, 2)
					servers.Options.Remote.LockTimeout = time.Nanosecond
					var isLimited atomic.Bool
					var writeCount atomic.Int64
					lab := servers.WithRequestHook(fullIndex, func(_ context.Context, request transport.Request, send func(transport.Request) error) error {
						if isLimited.Load() && len(request.Data) > 0 && writeCount.Add(1) > permittedCount {
							return transport.ErrNoSpace
						}
						return send(request)
					}).CloneFrom()
					if SaveNewCommit(t, lab, "first"); name != "push of a tag" {
						servers.ReplaceDisk(1, "")
					}
					if name == "maintain" {
						MustReturn(lab.Repair(t.Context(), bkv.RepairOptions{Admit: true, Start: true}))
					}
					isLimited.Store(true)
					err := run(t.Context(), lab)
					isExpected := errors.Is(err, bkv.ErrNoSpace) && !errors.Is(err, bkv.ErrCorrupt) && !errors.Is(err, bkv.ErrUnreachable) ||
						name == "push of a tag" && errors.Is(err, bkv.ErrPartial)
					if hasFailed = writeCount.Load() > permittedCount; err != nil && !isExpected {
						t.Errorf("after %d writes the command has returned %v, expected nil or ErrNoSpace", permittedCount, err)
					}
				}
			})
		}
	}
}

func TestCollectionFreesEveryCopyOfAPackWhoseOldestCopyIsOldEnough(t *testing.T) {
	servers := startRemote(t, 2)
	abandonUpload(t, servers, 100_000)
	operator, options := createEmptyClone(servers), bkv.RemoteGCOptions{OlderThan: time.Hour}
	if freedBytes := MustReturn(operator.CollectRemoteGarbage(t.Context(), options)); freedBytes > 0 {
		t.Fatalf("remote gc has freed %d bytes of a recent upload", freedBytes)
	}
	for _, path := range servers.GlobFiles(0, "packs/*") {
		MustSucceed(os.Chtimes(path, time.Time{}, time.Now().Add(-2*time.Hour)))
	}
	MustReturn(operator.CollectRemoteGarbage(t.Context(), options))
	if remaining := slices.Concat(servers.GlobFiles(0, "packs/*.data"), servers.GlobFiles(1, "packs/*.data")); len(remaining) > 0 {
		t.Errorf("remote gc has left %q", remaining)
	}
}
