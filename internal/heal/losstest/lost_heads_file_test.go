package losstest

import (
	"context"
	"os"
	"path"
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
