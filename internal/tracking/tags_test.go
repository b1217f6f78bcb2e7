package tracking_test

import (
	"fmt"
	"testing"

	"github.com/cuvela/bkv"
	. "github.com/cuvela/bkv/internal/remotetest"
)

func expectTagAfterFetch(t *testing.T, repository *bkv.Repository, expected bkv.Hash) {
	t.Helper()
	MustReturn(repository.Fetch(t.Context(), bkv.FetchOptions{}))
	if actual, err := repository.Resolve(t.Context(), "v1"); actual != expected {
		t.Errorf("tag v1 = %s (%v), expected %s", actual, err, expected)
	}
}

func TestFetchedTagIsProvisionalUntilItIsSeenOnBothServers(t *testing.T) {
	for _, isLazy := range []bool{false, true} {
		t.Run(fmt.Sprint("lazy ", isLazy), func(t *testing.T) {
			pair := StartLocal(t, 2)
			unsavedAuthor, savedAuthor := pair.OpenClone(false), pair.OpenClone(false)
			pair.Servers[1].IsDown.Store(true)
			unsaved := PushTag(t, unsavedAuthor, "unsaved", bkv.ErrPartial)
			pair.Servers[1].IsDown.Store(false)
			reader, earlyReader := pair.OpenClone(isLazy), pair.OpenClone(isLazy)
			expectTagAfterFetch(t, reader, unsaved)

			pair.ReplaceDisk(0, "")
			MustReturn(savedAuthor.Repair(t.Context(), bkv.RepairOptions{}))
			if isLazy {
				expectTagAfterFetch(t, earlyReader, bkv.Hash{})
			} else {
				expectTagAfterFetch(t, earlyReader, unsaved)
			}
			saved := PushTag(t, savedAuthor, "saved", nil)
			expectTagAfterFetch(t, reader, saved)
			expectTagAfterFetch(t, earlyReader, saved)
			expectTagAfterFetch(t, unsavedAuthor, unsaved)
			if source := string(MustReturn(GetStore(reader).GetMetadata("provisional/tags/v1"))); source != "" {
				t.Errorf("the saved tag is still provisional on remote %q", source)
			}
		})
	}
}
