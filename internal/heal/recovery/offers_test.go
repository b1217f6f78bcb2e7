package recovery_test

import (
	"errors"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/cuvela/bkv"
	. "github.com/cuvela/bkv/internal/remotetest"
)

// A rollback in place removes one part of an upload after its offer, and no saved push.
func TestSyncIsNotSavedWithoutAPartOfItsOffer(t *testing.T) {
	servers := startWithSmallPacks(t, 2)
	winner := servers.CloneFrom()
	SaveNewCommit(t, winner, "base")
	var race, rollback sync.Once
	var earlier []string
	lab := servers.WithAppendHook(0, func(path string, data []byte) error {
		if IsEntryAppend(path, data) {
			race.Do(func() { SaveNewCommit(t, winner, "rival") })
		} else if strings.Contains(path, "/offers/") {
			rollback.Do(func() {
				parts := slices.DeleteFunc(servers.GlobFiles(0, "packs/*.data"), func(path string) bool {
					return slices.Contains(earlier, path) || sumFileSizes([]string{path}) < 10_000
				})
				MustSucceed(os.Remove(parts[0]))
			})
		}
		return nil
	}).CloneFrom()
	SaveNewCommit(t, winner, "second")
	earlier = servers.GlobFiles(0, "packs/*.data")
	CommitRandomValues(t, lab, "large", 40, 2000)
	_, err := lab.Sync(t.Context(), bkv.SyncOptions{})
	rollback.Do(func() { t.Fatal("the sync has sent no offer") })
	if errors.Is(err, bkv.ErrPartial) {
		servers.RunMaintenanceStep()
	} else if err != nil {
		t.Fatal(err)
	}
	servers.ExpectOnEachServer(servers.CloneFrom(), "main")
}
