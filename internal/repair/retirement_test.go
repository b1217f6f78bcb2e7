package repair_test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/remote"
	. "github.com/cuvela/bkv/internal/remotetest"
	"github.com/cuvela/bkv/internal/transport"
)

func TestMaintenanceWithATestCopyDoesNotRetireTheRealServer(t *testing.T) {
	servers := StartWithSmallPacks(t, 2)
	lab, tester := servers.CloneFrom(), servers.CloneFrom()
	SaveNewCommit(t, lab, "first")
	testCopy := servers.BackUp(0)
	MustSucceed(tester.SetRemoteURLs(t.Context(), bkv.DefaultRemote, testCopy, t.TempDir()))
	ExpectRepair(t, tester, bkv.RepairOptions{}, nil)
	MustSucceed(tester.SetRemoteURLs(t.Context(), bkv.DefaultRemote, testCopy, servers.URLs[1]))
	_, _ = tester.PerformMaintenance(t.Context(), bkv.MaintenanceOptions{}) // it takes the real server for a retired one

	MustReturn(lab.PerformMaintenance(t.Context(), bkv.MaintenanceOptions{}))
	SaveNewCommit(t, lab, "second")
}

func TestRepairOfTheOriginalServerSupersedesAnInterruptedAdmission(t *testing.T) {
	servers := StartWithSmallPacks(t, 2)
	lab, operator, replacement := servers.CloneFrom(), servers.CloneFrom(), t.TempDir()
	SaveNewCommit(t, lab, "first")
	WrapTransport(&GetOptions(operator).Remote, replacement, func(server transport.Transport) transport.Transport {
		return fullDiskTransport{server}
	})
	MustSucceed(operator.SetRemoteURLs(t.Context(), bkv.DefaultRemote, servers.URLs[0], replacement))
	if _, err := operator.Repair(t.Context(), bkv.RepairOptions{Start: true}); !errors.Is(err, transport.ErrNoSpace) {
		t.Fatalf("repair = %v, expected ErrNoSpace", err)
	}
	if markers := servers.GlobFiles(0, "packs/epochs/*"); len(markers) != 1 {
		t.Fatalf("the first server has the markers %v, expected one admission", markers)
	}

	ExpectRepair(t, lab, bkv.RepairOptions{Admit: true}, nil)
	SaveNewCommit(t, lab, "second")
	SaveNewCommit(t, servers.CloneFrom(), "third")
}

func TestInterruptedAdmissionOfAnEmptyDiskDoesNotRetireTheOtherServer(t *testing.T) {
	servers := StartWithSmallPacks(t, 2)
	lab := servers.CloneFrom()
	SaveNewCommit(t, lab, "first")
	servers.ReplaceDisk(1, "")
	// A repair was killed after its first write. A new clone cannot know the index of that disk.
	MustSucceed(os.MkdirAll(filepath.Join(servers.Roots[1], "packs", "epochs", "1-2-58f07fab596afee6-9851c446a03cf231"), 0o755))
	servers.Options.Remote.AllowPartial = true
	ExpectRepair(t, servers.CloneLazily(), bkv.RepairOptions{Start: true}, nil)
	if health := servers.GetHealth(0); health != bkv.ServerHealthy {
		t.Errorf("the health of the intact server is %s, expected %s", health, bkv.ServerHealthy)
	}
}

// fullDiskTransport rejects the appends to the length record.
type fullDiskTransport struct{ transport.Transport }

func (f fullDiskTransport) Append(ctx context.Context, path string, data []byte) error {
	if path == remote.LengthsPath {
		return transport.ErrNoSpace
	}
	return f.Transport.Append(ctx, path, data)
}

// startPairWithALoss returns two clones of a pair whose second server has lost its length record, and a backup of that server.
func startPairWithALoss(t *testing.T) (servers *Remote, operator, missed *bkv.Repository, backup string) {
	servers = StartWithSmallPacks(t, 2)
	operator, missed, backup = servers.CloneFrom(), servers.CloneFrom(), servers.BackUp(1)
	SaveNewCommit(t, missed, "first")
	MustReturn(operator.Sync(t.Context(), bkv.SyncOptions{}))
	servers.EditFiles(1, remote.LengthsPath, func([]byte) []byte { return nil })
	return servers, operator, missed, backup
}

func TestLateAdmissionDoesNotReturnTheReplacedServer(t *testing.T) {
	for _, test := range []struct {
		// isCommand selects repair for the late admission. Each of attemptCount attempts chooses a higher epoch.
		isCommand    bool
		attemptCount int
		// isHealedCopy selects a replacement that maintenance has admitted before the repair.
		isHealedCopy bool
	}{{false, 1, false}, {false, 3, false}, {true, 1, false}, {true, 3, false}, {false, 3, true}} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			servers, operator, missed, replacement := startPairWithALoss(t)
			var markerPath atomic.Pointer[string]
			ctx, options := t.Context(), &GetOptions(missed).Remote
			original := *options
			setPathHook(missed, servers.URLs[0], "packs/epochs/1-", func(path string) error {
				markerPath.Store(&path)
				return transport.ErrRejected
			})
			for range test.attemptCount {
				var err error
				if test.isCommand {
					_, err = missed.Repair(ctx, bkv.RepairOptions{})
				} else {
					err = RunMaintenanceStep(ctx, missed)
				}
				if markerPath.Load() == nil {
					t.Fatalf("the step = %v, expected it to begin an admission", err)
				}
			}
			*options = original

			if !test.isHealedCopy {
				replacement = t.TempDir()
			}
			MustSucceed(operator.SetRemoteURLs(ctx, bkv.DefaultRemote, servers.URLs[0], replacement))
			if test.isHealedCopy {
				MustSucceed(RunMaintenanceStep(ctx, operator))
			}
			ExpectRepair(t, operator, bkv.RepairOptions{}, nil)
			MustSucceed(os.Mkdir(filepath.Join(servers.Roots[0], *markerPath.Load()), 0o755))
			expectRetired(t, missed, operator)
		})
	}
}

// pathHookTransport calls hook before each Mkdir and Read of a path with prefix. An error of hook fails the request.
type pathHookTransport struct {
	transport.Transport
	prefix string
	hook   func(path string) error
}

func setPathHook(clone *bkv.Repository, url, prefix string, hook func(path string) error) {
	WrapTransport(&GetOptions(clone).Remote, url, func(server transport.Transport) transport.Transport {
		return pathHookTransport{server, prefix, hook}
	})
}

func (p pathHookTransport) runHook(path string) error {
	if !strings.HasPrefix(path, p.prefix) {
		return nil
	}
	return p.hook(path)
}

func (p pathHookTransport) Mkdir(ctx context.Context, path string) error {
	if err := p.runHook(path); err != nil {
		return err
	}
	return p.Transport.Mkdir(ctx, path)
}

func (p pathHookTransport) Read(ctx context.Context, path string, offset, length int64) ([]byte, error) {
	if err := p.runHook(path); err != nil {
		return nil, err
	}
	return p.Transport.Read(ctx, path, offset, length)
}

func TestMaintenanceThatPausesBeforeItsAdmissionLeavesTheReplacedServerRetired(t *testing.T) {
	servers, operator, missed, _ := startPairWithALoss(t)
	MustSucceed(operator.SetRemoteURLs(t.Context(), bkv.DefaultRemote, servers.URLs[0], t.TempDir()))
	replaceServer := sync.OnceValue(func() error {
		_, err := operator.Repair(t.Context(), bkv.RepairOptions{})
		return err
	})
	setPathHook(missed, servers.URLs[1], "buckets/cursors/lost-epoch", func(string) error { return replaceServer() })
	_ = RunMaintenanceStep(t.Context(), missed) // It may report the retired server.
	expectRetired(t, missed, operator)
}

func TestMaintenanceDoesNotHealTheOtherServerFromARetiredOne(t *testing.T) {
	servers := StartWithSmallPacks(t, 2)
	lab := servers.CloneFrom()
	missed, _ := replaceSecondServer(servers, lab)
	SaveNewCommit(t, lab, "second")
	servers.EditFiles(0, remote.LengthsPath, func([]byte) []byte { return nil })
	_ = RunMaintenanceStep(t.Context(), missed) // It may report the retired server.
	if _, summary := servers.ReplayRecord(0); summary.Position.Epoch > 0 && !summary.IsStale() {
		t.Fatal("the first server is in service without the push that was saved after the replacement")
	}
	MustSucceed(RunMaintenanceStep(t.Context(), lab))
	expectRetired(t, missed, lab)
}

func TestReplacedServerCanReplaceTheOtherOne(t *testing.T) {
	servers := StartWithSmallPacks(t, 2)
	lab := servers.CloneFrom()
	missed, replacement := replaceSecondServer(servers, lab)
	SaveNewCommit(t, lab, "second")
	servers.ReplaceDisk(1, "")
	MustSucceed(lab.SetRemoteURLs(t.Context(), bkv.DefaultRemote, servers.URLs[1], replacement))
	ExpectRepair(t, lab, bkv.RepairOptions{Quick: true}, nil)
	SaveNewCommit(t, lab, "third")

	MustSucceed(missed.SetRemoteURLs(t.Context(), bkv.DefaultRemote, replacement))
	if _, err := missed.Fetch(t.Context(), bkv.FetchOptions{}); err != nil && !errors.Is(err, bkv.ErrPartial) {
		t.Fatal(err)
	}
	MustSucceed(missed.SetRemoteURLs(t.Context(), bkv.DefaultRemote, servers.URLs[1], replacement))
	MustReturn(missed.Sync(t.Context(), bkv.SyncOptions{}))
}

func TestLabSyncsAfterTheRestoreOfABackupWithTheMarkersOfLaterEpochs(t *testing.T) {
	for serverCount := 1; serverCount <= 2; serverCount++ {
		t.Run(fmt.Sprint(serverCount, " servers"), func(t *testing.T) {
			servers := StartWithSmallPacks(t, serverCount)
			lab := servers.CloneFrom()
			SaveNewCommit(t, lab, "first")
			restoreBackups := servers.TakeBackups()
			ExpectRepair(t, servers.CloneLazily(), bkv.RepairOptions{}, nil)
			SaveNewCommit(t, lab, "second")
			var markers []string
			for index := range serverCount {
				markers = append(markers, servers.GlobFiles(index, "packs/epochs/*")...)
			}
			restoreBackups()
			for _, path := range markers {
				MustSucceed(os.MkdirAll(path, 0o755))
			}
			ExpectRepair(t, servers.CloneLazily(), bkv.RepairOptions{}, nil)
			MustReturn(lab.Sync(t.Context(), bkv.SyncOptions{}))
			servers.ExpectIntact(lab)
		})
	}
}

func TestRepairOfABackupThatLacksNothingRetiresTheOriginal(t *testing.T) {
	for _, wasAdmitted := range []bool{false, true} {
		t.Run(fmt.Sprint("admitted before ", wasAdmitted), func(t *testing.T) {
			servers := StartWithSmallPacks(t, 2)
			lab := servers.CloneFrom()
			if wasAdmitted {
				servers.ReplaceDisk(1, "")
				ExpectRepair(t, lab, bkv.RepairOptions{}, nil)
			}
			SaveNewCommit(t, lab, "first")
			missed, backup := servers.CloneFrom(), servers.BackUp(1)
			MustSucceed(os.Mkdir(filepath.Join(backup, "packs", "restored"), 0o755))
			MustSucceed(lab.SetRemoteURLs(t.Context(), bkv.DefaultRemote, servers.URLs[0], backup))
			ExpectRepair(t, lab, bkv.RepairOptions{}, nil)
			expectRetired(t, missed, lab)
		})
	}
}

func TestMaintenanceWritesNothingIntoAnotherRemoteWithoutFormat(t *testing.T) {
	servers, other := StartWithSmallPacks(t, 2), StartOnHTTP(t, 1)
	lab := servers.CloneFrom()
	SaveNewCommit(t, lab, "first")
	servers.ReplaceDisk(1, "")
	ExpectRepair(t, lab, bkv.RepairOptions{}, nil)
	MustSucceed(os.Remove(filepath.Join(other.Roots[0], remote.FormatPath)))
	listPaths := func() string {
		return fmt.Sprint(other.GlobFiles(0, "*"), other.GlobFiles(0, "*/*"), other.GlobFiles(0, "*/*/*"))
	}
	expected := listPaths()
	MustSucceed(lab.SetRemoteURLs(t.Context(), bkv.DefaultRemote, servers.URLs[0], other.URLs[0]))

	if _, err := lab.PerformMaintenance(t.Context(), bkv.MaintenanceOptions{}); err == nil || listPaths() != expected {
		t.Errorf("maintenance = %v with the paths %s, expected a failure with %s", err, listPaths(), expected)
	}
}
