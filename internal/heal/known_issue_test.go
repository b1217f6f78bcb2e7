package heal_test

import (
	"fmt"
	"os"
	"sync/atomic"
	"testing"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/knownissue"
	. "github.com/cuvela/bkv/internal/remotetest"
)

func TestKnownIssueVerifyKeepsATemporaryStoreForEachServer(t *testing.T) {
	servers, temporaryDirectory := NewLocal(t, 2), t.TempDir()
	SaveNewCommit(t, servers.CloneFrom(), "first")
	for _, name := range []string{"TMPDIR", "TMP"} { // Windows uses TMP.
		t.Setenv(name, temporaryDirectory)
	}
	var hasTwoStores atomic.Bool
	countStores := func(string) error {
		hasTwoStores.CompareAndSwap(false, len(MustReturn(os.ReadDir(temporaryDirectory))) > 1)
		return nil
	}
	options := servers.WithReadHook(0, countStores).WithReadHook(1, countStores).Options.Remote
	MustReturn(bkv.VerifyRemote(t.Context(), servers.URLs, bkv.VerifyRemoteOptions{}, options))
	var failure error
	if hasTwoStores.Load() {
		failure = fmt.Errorf("%s has had two stores of the same tree nodes at once", temporaryDirectory)
	}
	knownissue.ExpectFailure(t, "SL5", "two stores", failure)
}
