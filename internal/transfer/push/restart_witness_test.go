package push_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/commitlog"
	"github.com/cuvela/bkv/internal/knownissue"
	"github.com/cuvela/bkv/internal/transport"
)

func TestKnownIssueRestartedPushOmitsTheWitnessOfAServerThatRefusesWrites(t *testing.T) {
	for refusingIndex := range 2 {
		t.Run(fmt.Sprint(refusingIndex), func(t *testing.T) {
			runOnServers(t, 2, func(t *testing.T, f *fixture) {
				writer, other, restored := f.newLab(), f.newLab(), f.Servers[1-refusingIndex]
				writer.save("first")
				f.updateSnapshot(func(*commitlog.Snapshot) {}) // outdates the snapshot of writer
				backup := restored.Backup()
				other.expectPush(bkv.PushSaved, rename(other.commit("lost"), "heads/other"))
				restored.RollBack(backup)
				f.Servers[refusingIndex].SetHook(func(request transport.Request, apply applyFunc) (transport.Reply, error) {
					if request.Operation.IsWrite() {
						return transport.Reply{}, transport.ErrRejected
					}
					return apply(request)
				})
				_, _, err := writer.run(t.Context(), newRequest(writer.commit("second")))
				var failure error
				if err == nil || errors.Is(err, bkv.ErrPartial) || !strings.Contains(err.Error(), "lost data") {
					failure = fmt.Errorf("the push has returned %w (partial: %t), expected the loss of the restored server", err, errors.Is(err, bkv.ErrPartial))
				}
				knownissue.ExpectFailure(t, "RW7", "partial: true", failure)
			})
		})
	}
}
