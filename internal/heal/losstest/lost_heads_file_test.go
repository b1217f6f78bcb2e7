package losstest

import (
	"context"
	"fmt"
	"os"
	"path"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cuvela/bkv"
	. "github.com/cuvela/bkv/internal/remotetest"
	"github.com/cuvela/bkv/internal/transport"
)

// expectLostHeadIsRequired checks that operator, which has never seen the lost head of author, cannot return the servers to service.
func expectLostHeadIsRequired(t *testing.T, servers *Remote, operator, author *bkv.Repository) {
	t.Helper()
	_, _ = operator.PerformMaintenance(t.Context(), bkv.MaintenanceOptions{})
	expectRepair(t, operator, bkv.RepairOptions{}, bkv.ErrCorrupt)
	expectRepair(t, author, bkv.RepairOptions{}, nil)
	servers.ExpectIntact(author)
}

// Release 0.5 writes only the file under buckets/.
func TestLostHeadOutlivesTheDeletionOfEitherFile(t *testing.T) {
	for _, name := range []string{"buckets", "lost-heads"} {
		t.Run(name, func(t *testing.T) {
			servers := startRemote(t, 2)
			author := servers.CloneFrom()
			SaveNewCommit(t, author, "first")
			operator := servers.CloneLazily()
			_, _ = loseHeadOfLazyClone(servers, author).PerformMaintenance(t.Context(), bkv.MaintenanceOptions{}) // It stores that head.
			for index := range servers.Roots {
				MustSucceed(os.RemoveAll(getStorePath(servers, index, name)))
			}
			expectLostHeadIsRequired(t, servers, operator, author)
		})
	}
}

func TestLostHeadIsStoredOnAFullDisk(t *testing.T) {
	servers := startRemote(t, 2)
	author := servers.CloneFrom()
	SaveNewCommit(t, author, "first")
	operator, hooked := servers.CloneLazily(), servers
	for index := range servers.Roots {
		hooked = hooked.WithRequestHook(index, func(_ context.Context, request transport.Request, send func(transport.Request) error) error {
			if _, err := os.Stat(getStorePath(servers, index, "reserve")); err == nil && IsWrite(request) && path.Base(request.Path) == "lost-heads" {
				return transport.ErrNoSpace
			}
			return send(request)
		})
	}
	_, _ = loseHeadOfLazyClone(hooked, author).PerformMaintenance(t.Context(), bkv.MaintenanceOptions{})
	expectLostHeadIsRequired(t, servers, operator, author)
}

func TestLostHeadOutlivesTheAdmissionOfRenamedDirectories(t *testing.T) {
	servers := startRemote(t, 2)
	author := servers.CloneFrom()
	SaveNewCommit(t, author, "first")
	operator := servers.CloneLazily()
	_, _ = loseHeadOfLazyClone(servers, author).PerformMaintenance(t.Context(), bkv.MaintenanceOptions{}) // It stores that head.
	for index, root := range servers.Roots {
		MustSucceed(os.Rename(getStorePath(servers, index, ""), filepath.Join(root, fmt.Sprint("store-moved", index))))
	}
	expectRepair(t, operator, bkv.RepairOptions{Admit: true}, bkv.ErrCorrupt)
	expectLostHeadIsRequired(t, servers, operator, author)
}

func TestLostHeadOutlivesTheWriteOfAConcurrentRepair(t *testing.T) {
	servers := startRemote(t, 2)
	authors := []*bkv.Repository{servers.CloneFrom(), nil}
	SaveNewCommit(t, authors[0], "first")
	authors[1] = servers.CloneFrom()
	MustSucceed(SwitchTo(t.Context(), authors[1], "other"))
	SaveNewCommit(t, authors[1], "other")
	var isArmed atomic.Bool
	var labs [2]*bkv.Repository
	operator, hooked := servers.CloneLazily(), servers
	var once sync.Once
	for index := range servers.Roots {
		hooked = hooked.WithRequestHook(index, func(_ context.Context, request transport.Request, send func(transport.Request) error) error {
			if isArmed.Load() && IsWrite(request) && path.Base(request.Path) == "lost-heads" {
				once.Do(func() { _, _ = labs[1].Repair(t.Context(), bkv.RepairOptions{}) })
			}
			return send(request)
		})
	}
	restoreBackups := servers.TakeBackups()
	labs[0], labs[1] = hooked.CloneLazily(), servers.CloneLazily()
	for index, branch := range []string{"main", "other"} {
		CommitRandomValues(t, authors[index], "lost", 1, 300_000)
		ExpectPush(t, authors[index], bkv.PushSaved, nil)
		MustReturn(labs[index].Fetch(t.Context(), bkv.FetchOptions{Branches: []string{branch}}))
	}
	servers.AnnouncesReplacements = false
	restoreBackups()
	_, _ = labs[0].Fetch(t.Context(), bkv.FetchOptions{}) // It flags both servers.
	isArmed.Store(true)
	expectRepair(t, labs[0], bkv.RepairOptions{}, bkv.ErrCorrupt)
	expectRepair(t, authors[0], bkv.RepairOptions{}, bkv.ErrCorrupt)
	expectRepair(t, authors[1], bkv.RepairOptions{}, nil)
	expectRepair(t, operator, bkv.RepairOptions{}, nil)
}

func TestLostHeadOutlivesAnAdmissionWithReversedURLs(t *testing.T) {
	servers := startRemote(t, 2)
	author := servers.CloneFrom()
	SaveNewCommit(t, author, "first")
	servers.ReplaceDisk(1, "") // The epoch counts of the members then differ.
	expectRepair(t, author, bkv.RepairOptions{Admit: true}, nil)
	_, _ = loseHeadOfLazyClone(servers, author).PerformMaintenance(t.Context(), bkv.MaintenanceOptions{}) // It stores that head.
	for index, root := range servers.Roots {
		MustSucceed(os.Rename(getStorePath(servers, index, ""), filepath.Join(root, fmt.Sprint("store-moved", index))))
	}
	operator := createEmptyClone(servers)
	MustSucceed(operator.SetRemoteURLs(t.Context(), bkv.DefaultRemote, servers.URLs[1], servers.URLs[0]))
	expectRepair(t, operator, bkv.RepairOptions{Admit: true}, bkv.ErrCorrupt)
	expectLostHeadIsRequired(t, servers, operator, author)
}

func TestLostHeadOutlivesTheLossOfEverySnapshot(t *testing.T) {
	servers := startRemote(t, 2)
	author := servers.CloneFrom()
	SaveNewCommit(t, author, "first")
	_, _ = loseHeadOfLazyClone(servers, author).PerformMaintenance(t.Context(), bkv.MaintenanceOptions{}) // It stores that head.
	for index := range servers.Roots {
		MustSucceed(os.Remove(getStorePath(servers, index, "state")))
	}
	operator := createEmptyClone(servers)
	expectRepair(t, operator, bkv.RepairOptions{Admit: true}, bkv.ErrCorrupt)
	expectLostHeadIsRequired(t, servers, operator, author)
}
