package push_test

import (
	"errors"
	"testing"

	"github.com/cuvela/bkv/internal/knownissue"
	"github.com/cuvela/bkv/internal/transport"
)

// The disk snapshot has the clone's last append, which is the base of its next entry.
func TestKnownIssueServerAcceptsAHeadWhoseSliceARestoreHasRemoved(t *testing.T) {
	runOnServers(t, 1, func(t *testing.T, f *fixture) {
		writer := f.newLab()
		writer.save("first")
		backup, head := f.Servers[0].Backup(), writer.commit("second")
		f.failOnce(0, isEntry, func(request transport.Request, apply applyFunc) (transport.Reply, error) {
			f.Servers[0].RollBack(backup)
			_, _ = apply(request)
			return transport.Reply{}, transport.ErrRejected
		})
		_, _, _ = writer.run(t.Context(), newRequest(head))
		var failure error
		if moves := f.listMoves(0, mainRef); f.readSlice(0, moves[len(moves)-1].Slice) == nil {
			failure = errors.New("the server lacks the slice of its head")
		}
		knownissue.ExpectFailure(t, "N13", "lacks the slice", failure)
	})
}
