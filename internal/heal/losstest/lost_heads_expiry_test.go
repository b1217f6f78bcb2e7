package losstest

import (
	"context"
	"os"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cuvela/bkv"
	. "github.com/cuvela/bkv/internal/remotetest"
	"github.com/cuvela/bkv/internal/transport"
)

// scrubCursorHookTransport calls hook before each write of the scrub cursor.
type scrubCursorHookTransport struct {
	transport.Transport
	hook func()
}

func (s scrubCursorHookTransport) Replace(ctx context.Context, path string, data []byte) error {
	if strings.HasSuffix(path, "buckets/scrub") {
		s.hook()
	}
	return s.Transport.Replace(ctx, path, data)
}

// loseHeadOfLazyClone restores both servers to before a push, and returns a lazy clone that has seen only its head.
func loseHeadOfLazyClone(servers *Remote, author *bkv.Repository) *bkv.Repository {
	t, restoreBackups := servers.T, servers.TakeBackups()
	CommitRandomValues(t, author, "second", 1, 300_000)
	ExpectPush(t, author, bkv.PushSaved, nil)
	lab := servers.CloneLazily()
	servers.AnnouncesReplacements = false
	restoreBackups()
	_, _ = lab.Fetch(t.Context(), bkv.FetchOptions{}) // It flags both servers.
	return lab
}

func TestRepairRequiresALostHeadThatIsStoredWhileItRuns(t *testing.T) {
	servers := startRemote(t, 2)
	author := servers.CloneFrom()
	SaveNewCommit(t, author, "first")
	var lab *bkv.Repository
	var isArmed atomic.Bool
	wrap := func(server transport.Transport) transport.Transport {
		return scrubCursorHookTransport{server, func() {
			if isArmed.Swap(false) {
				_, _ = lab.PerformMaintenance(t.Context(), bkv.MaintenanceOptions{}) // It stores the head whose objects it lacks.
			}
		}}
	}
	operator := servers.WithTransport(0, wrap).WithTransport(1, wrap).CloneLazily()
	lab = loseHeadOfLazyClone(servers, author)
	isArmed.Store(true)
	expectRepair(t, operator, bkv.RepairOptions{}, bkv.ErrCorrupt)
	expectRepair(t, author, bkv.RepairOptions{}, nil)
	servers.ExpectIntact(author)
}

func TestLostHeadsThatArriveAfterTheReturnToServiceDoNotBlockHealing(t *testing.T) {
	servers := startRemote(t, 2)
	author := servers.CloneFrom()
	SaveNewCommit(t, author, "first")
	operator := servers.CloneLazily()
	_, _ = loseHeadOfLazyClone(servers, author).PerformMaintenance(t.Context(), bkv.MaintenanceOptions{}) // It stores that head.
	delayed := map[string][]byte{}
	for _, name := range []string{"lost-heads", "buckets/lost-heads"} {
		path := getStorePath(servers, 1, name)
		delayed[path] = MustReturn(os.ReadFile(path))
		for index := range servers.Roots {
			MustSucceed(os.Remove(getStorePath(servers, index, name)))
		}
	}
	expectRepair(t, operator, bkv.RepairOptions{}, nil)
	for path, data := range delayed {
		MustSucceed(os.WriteFile(path, data, 0o644))
	}

	servers.HalveDataFiles(1)
	MustReturn(operator.PerformMaintenance(t.Context(), bkv.MaintenanceOptions{}))
	SaveNewCommit(t, operator, "third")
}
