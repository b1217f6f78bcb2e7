package upgrade_test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/backend/legacy"
	. "github.com/cuvela/bkv/internal/remotetest"
	"github.com/cuvela/bkv/internal/transport"
)

// pushInOldFormat pushes main through the protocol of release 0.4 alone, which cannot switch to format 3.
func pushInOldFormat(ctx context.Context, lab *bkv.Repository) error {
	config := GetBackendConfig(lab, bkv.DefaultRemote)
	config.IsExclusive = true
	session := MustReturn(legacy.Protocol{}.Open(config))
	defer session.Close()
	_, err := session.Push(ctx, newPushRequest(lab, "main"))
	return err
}

// expectSavedPush checks that each server has commit on main if pushErr is nil, and that lab can then save it.
func expectSavedPush(t *testing.T, servers *Remote, lab *bkv.Repository, commit bkv.Hash, pushErr error) {
	t.Helper()
	for index := 0; pushErr == nil && index < len(servers.URLs); index++ {
		servers.ExpectHeads(index, map[string]bkv.Hash{"main": commit})
	}
	MustReturn(lab.Push(t.Context(), bkv.PushOptions{}))
	expectContent(t, servers, lab)
}

func TestUpgradeContinuesAfterAKillAtEachStep(t *testing.T) {
	t.Parallel()
	for _, serverCount := range []int{1, 2} {
		t.Run(fmt.Sprintf("%d servers", serverCount), func(t *testing.T) {
			t.Parallel()
			forEachStep(t, 20*serverCount, func(t *testing.T, step *trigger) {
				servers, lab := startUsedRemote(t, serverCount, serverCount)
				_ = runUpgrade(t, withHook(servers, newKillHook(step)))
				commit := CommitKey(t, lab, "late", "1")
				pushErr := pushInOldFormat(t.Context(), lab)
				if format := MustReturn(os.ReadFile(filepath.Join(servers.Roots[0], "format"))); pushErr != nil && !hasMarkedFormat(servers) {
					t.Errorf("push = %v with the format file %s, expected nil", pushErr, format)
				}
				completeUpgrade(t, servers)
				expectSavedPush(t, servers, lab, commit, pushErr)
				if lines := readReflog(t, servers); len(lines) != 6 {
					t.Errorf("the reflog is %q, expected 6 moves", lines)
				}
			})
		})
	}
}

func hasMarkedFormat(servers *Remote) (isMarked bool) {
	for _, root := range servers.Roots {
		format, _ := os.ReadFile(filepath.Join(root, "format")) // an empty disk has none
		isMarked = isMarked || strings.Contains(string(format), `"bkv_format":3`)
	}
	return isMarked
}

func TestSurvivorContinuesAfterAKillAtEachStep(t *testing.T) {
	t.Parallel()
	for survivor := range 2 {
		t.Run(fmt.Sprint(survivor), func(t *testing.T) {
			t.Parallel()
			forEachStep(t, 40, func(t *testing.T, step *trigger) {
				ctx := t.Context()
				servers, lab := startUsedRemote(t, 2, 2)
				_ = runUpgrade(t, withHook(servers, newKillHook(step)))
				servers.ReplaceDisk(1-survivor, "")
				MustSucceed(openOperator(t, servers).ConvertRemote(ctx, "", servers.URLs[survivor]))
				deleteOldFiles(servers.Roots[survivor])
				CommitKey(t, lab, "late", "1")
				ExpectPush(t, lab, bkv.PushPartial, bkv.ErrPartial)
				ExpectRepair(t, lab, bkv.RepairOptions{Admit: true}, nil)
				expectContent(t, servers, lab)
			})
		})
	}
}

func TestPausedOldPushIsConvertedOrFails(t *testing.T) {
	t.Parallel()
	for _, serverCount := range []int{1, 2} {
		t.Run(fmt.Sprintf("%d servers", serverCount), func(t *testing.T) {
			t.Parallel()
			forEachStep(t, 8*serverCount, func(t *testing.T, step *trigger) {
				servers, lab := startUsedRemote(t, serverCount, 2)
				commit, options := CommitKey(t, lab, "late", "1"), *GetOptions(lab)
				hook := newPauseHook(step, func(request) bool { return true }, func() { MustSucceed(runUpgrade(t, servers)) })
				GetOptions(lab).Remote = withHook(servers, hook).Options.Remote
				pushErr := pushInOldFormat(t.Context(), lab)
				*GetOptions(lab) = options
				completeUpgrade(t, servers)
				expectSavedPush(t, servers, lab, commit, pushErr)
			})
		})
	}
}

// A repair starts epochs, clears stale flags and replaces the format file.
func TestPausedOldRepairDoesNotReturnTheOldFormatToService(t *testing.T) {
	t.Parallel()
	for _, serverCount := range []int{1, 2} {
		t.Run(fmt.Sprintf("%d servers", serverCount), func(t *testing.T) {
			t.Parallel()
			forEachStep(t, 8*serverCount, func(t *testing.T, step *trigger) {
				ctx := t.Context()
				servers, lab := startUsedRemote(t, serverCount, 2)
				flagAsStale(servers, 0)
				hook := newPauseHook(step, func(next request) bool { return next.isWrite() || next.path == "format" }, func() {
					_ = repairInOldFormat(ctx, openOperator(t, servers)) // it may be overtaken by a request in progress
					MustSucceed(runUpgrade(t, servers))
				})
				_ = repairInOldFormat(ctx, openOperator(t, withHook(servers, hook)))
				_ = repairInOldFormat(ctx, openOperator(t, servers))
				commit := CommitKey(t, lab, "late", "1")
				pushErr := pushInOldFormat(ctx, lab)
				completeUpgrade(t, servers)
				expectSavedPush(t, servers, lab, commit, pushErr)
			})
		})
	}
}

func TestPausedUpgradeDoesNotHarmARemoteInUse(t *testing.T) {
	t.Parallel()
	forEachStep(t, 40, func(t *testing.T, step *trigger) {
		servers, lab := startUsedRemote(t, 2, 2)
		_ = runUpgrade(t, withHook(servers, newPauseHook(step, isUpgradeStep, func() {
			if err := runUpgrade(t, servers); err != nil {
				MustSucceed(runUpgrade(t, servers)) // a request in progress can make one run fail
			}
			SaveNewCommit(t, lab, "late/")
		})))
		deleteOldFiles(servers.Roots...)
		MustReturn(lab.Fetch(t.Context(), bkv.FetchOptions{}))
		expectContent(t, servers, lab)
	})
}

func measureDirectory(root string) (size int64) {
	_ = filepath.WalkDir(root, func(_ string, entry os.DirEntry, err error) error { // a concurrent replace removes a temporary file
		if err == nil && !entry.IsDir() {
			if info, err := entry.Info(); err == nil {
				size += info.Size()
			}
		}
		return nil
	})
	return size
}

// smallDisk rejects a write that would make its directory exceed capacity.
type smallDisk struct {
	transport.Transport
	root     string
	capacity *atomic.Int64
}

func (d smallDisk) Append(ctx context.Context, path string, data []byte) error {
	if measureDirectory(d.root)+int64(len(data)) > d.capacity.Load() {
		return transport.ErrNoSpace
	}
	return d.Transport.Append(ctx, path, data)
}

func (d smallDisk) Replace(ctx context.Context, path string, data []byte) error {
	if measureDirectory(d.root)+int64(len(data)) > d.capacity.Load() {
		return transport.ErrNoSpace
	}
	return d.Transport.Replace(ctx, path, data)
}

// reportingDisk is a smallDisk that reports its free space.
type reportingDisk struct{ smallDisk }

func (d reportingDisk) ReadSpace(context.Context) (transport.Space, error) {
	return transport.Space{FreeBytes: d.capacity.Load() - measureDirectory(d.root), TotalBytes: d.capacity.Load()}, nil
}

func TestFullDiskLeavesTheOldFormatWorking(t *testing.T) {
	t.Parallel()
	for _, freeBytes := range []int64{16 << 10, 200 << 10, 400 << 10, 500 << 10} {
		for _, reportsSpace := range []bool{false, true} {
			t.Run(fmt.Sprint(freeBytes, reportsSpace), func(t *testing.T) {
				t.Parallel()
				servers, lab := startUsedRemote(t, 2, 2)
				CommitRandomValues(t, lab, "more/", 100, 3<<10)
				MustReturn(lab.Push(t.Context(), bkv.PushOptions{}))
				disk := smallDisk{root: servers.Roots[1], capacity: &atomic.Int64{}}
				disk.capacity.Store(measureDirectory(disk.root) + freeBytes)
				servers = servers.WithTransport(1, func(server transport.Transport) transport.Transport {
					limited := smallDisk{server, disk.root, disk.capacity}
					if reportsSpace {
						return reportingDisk{limited}
					}
					return limited
				})
				if err := runUpgrade(t, servers); !errors.Is(err, transport.ErrNoSpace) || hasMarkedFormat(servers) {
					t.Fatalf("upgrade = %v, expected ErrNoSpace before the fence", err)
				}
				if packs := servers.GlobFiles(1, "store-*/packs/*/*"); reportsSpace && len(packs) > 0 {
					t.Errorf("the upgrade has written %d files, expected none", len(packs))
				}
				GetOptions(lab).Remote = servers.Options.Remote
				CommitRandomValues(t, lab, "late/", int(min(freeBytes/2, 128<<10)>>12), 2<<10)
				ExpectPush(t, lab, bkv.PushSaved, nil)
				disk.capacity.Store(1 << 30)
				completeUpgrade(t, servers)
				expectContent(t, servers, lab)
			})
		}
	}
}
