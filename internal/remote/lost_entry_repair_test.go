package remote_test

import (
	"context"
	"fmt"
	"io"
	"testing"

	"github.com/cuvela/bkv"
	. "github.com/cuvela/bkv/internal/remotetest"
)

// After KB14, the servers' own files restore every saved push, also one that builds on the lost entry.
func TestRepairWithoutObjectsRestoresThePushesBehindAFailedSync(t *testing.T) {
	for serverCount := 1; serverCount <= 2; serverCount++ {
		for _, branch := range []string{"main", "rival"} {
			t.Run(fmt.Sprint(serverCount, " servers, ", branch), func(t *testing.T) {
				servers := StartLocal(t, serverCount)
				lab, fault := cloneWithSyncFault(t, servers)
				operator := servers.CloneLazily()
				CommitKey(t, lab, "failed", "value")
				ctx, kill := context.WithCancel(t.Context())
				fault.onFailure = func() error {
					kill()
					return io.ErrUnexpectedEOF
				}
				fault.remainingCount.Store(1)
				_, _ = lab.Push(ctx, bkv.PushOptions{}) // it is killed
				rival := servers.CloneFrom()
				MustSucceed(SwitchTo(t.Context(), rival, branch))
				if err := verifyAfterEviction(t, servers, rival, fault); err == nil {
					t.Fatal("verify has succeeded, expected it to report the lost entry")
				}
				ExpectRepair(t, operator, bkv.RepairOptions{}, nil)
				servers.Options.Remote.AllowPartial = false
				servers.ExpectOnEachServer(rival, branch)
			})
		}
	}
}
