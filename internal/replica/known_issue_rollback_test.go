package replica_test

import (
	"fmt"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cuvela/bkv/internal/commitlog"
	"github.com/cuvela/bkv/internal/knownissue"
	"github.com/cuvela/bkv/internal/replica/replicatest"
	"github.com/cuvela/bkv/internal/transport"
	. "github.com/cuvela/bkv/internal/transport/transporttest" //nolint:staticcheck // assertion helpers
)

// The first push, the backup, the listing and the second push are within one second.
func TestKnownIssueRollbackToTheSecondOfAListingLeavesACachedEntry(t *testing.T) {
	runSimulated(t, 1, func(t *testing.T, remote *replicatest.Remote, lab *replicatest.Clone) {
		reader, server := remote.NewClone(), remote.Servers[0]
		backup := server.Backup()
		var hasPushed atomic.Bool
		server.SetHook(func(request transport.Request, apply applyFunc) (transport.Reply, error) {
			if request.Length > commitlog.AnchorSize && strings.Contains(request.Path, "/heads/") && hasPushed.CompareAndSwap(false, true) {
				server.SetHook(nil)
				MustSucceed(t, push(lab, mainName, 2))
			}
			return apply(request)
		})
		expectHeads(t, reader, "*", map[string]int{mainName: 2})
		server.RollBack(backup)
		var failure error
		if heads, err := read(reader, "*"); err == nil && heads[0][mainName] == newHead(2) {
			failure = fmt.Errorf("the read has returned the removed head %.6v", heads)
		}
		knownissue.ExpectFailure(t, "seed 8000052000174", "the removed head", failure)
	})
}
