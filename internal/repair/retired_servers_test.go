package repair_test

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/knownissue"
	. "github.com/cuvela/bkv/internal/remotetest"
)

// Without buckets/, maintenance has the same evidence as that of release 0.3, which never reads the admission.
func TestKnownIssueRetiredServerReturnsWithoutTheAdmission(t *testing.T) {
	servers := StartWithSmallPacks(t, 2)
	ctx, lab := t.Context(), servers.CloneFrom()
	SaveNewCommit(t, lab, "first")
	missed := servers.CloneFrom()
	MustSucceed(lab.SetRemoteURLs(ctx, bkv.DefaultRemote, servers.URLs[0], filepath.Join(t.TempDir(), "replacement")))
	ExpectRepair(t, lab, bkv.RepairOptions{Quick: true}, nil)
	MustSucceed(os.RemoveAll(filepath.Join(servers.Roots[0], "buckets")))

	_, _ = missed.PerformMaintenance(ctx, bkv.MaintenanceOptions{}) // It may report the retired server.
	CommitRandomValues(t, missed, "second", 1, 10)
	_, err := missed.Push(ctx, bkv.PushOptions{})
	if err == nil {
		err = errors.New("the push is saved on the retired server")
	} else if errors.Is(err, bkv.ErrPartial) {
		err = nil
	}
	knownissue.ExpectFailure(t, "TS5", "saved on the retired server", err)
}
