package reuse_test

import (
	"os"
	"testing"

	"github.com/cuvela/bkv"
	. "github.com/cuvela/bkv/internal/remotetest"
)

// deleteDerivedFiles empties buckets/ on each server, which must not change any result (I7).
func deleteDerivedFiles(t *testing.T, servers *Remote) {
	for serverIndex := range servers.URLs {
		for _, path := range servers.GlobFiles(serverIndex, "buckets/*") {
			if err := os.RemoveAll(path); err != nil {
				t.Fatal(err)
			}
		}
	}
}

func TestPushSendsAValueThatARepairCouldNotRestore(t *testing.T) {
	t.Parallel()
	const size = 20_000
	// Revision 0 is a copy of the lost value, and revision 1 an edit of it.
	for revision, key := range []string{"copy", "table"} {
		t.Run(key, func(t *testing.T) {
			servers := startRemote(t, 2)
			lab, administrator := servers.CloneFrom(), servers.CloneFrom()
			CommitKey(t, lab, "table", GetRevision(size, 0))
			ExpectPush(t, lab, bkv.PushSaved, nil)
			for serverIndex := range servers.URLs {
				servers.FindCopies(serverIndex, GetRevision(size, 0))[0].EditBytes(func(record []byte) { record[size/2] ^= 1 })
			}
			ExpectRepair(t, administrator, bkv.RepairOptions{}, bkv.ErrCorrupt)
			deleteDerivedFiles(t, servers)

			CommitKey(t, lab, key, GetRevision(size, revision))
			ExpectPush(t, lab, bkv.PushSaved, nil)
			ExpectValue(t, servers.CloneLazily(), "main", key, GetRevision(size, revision))

			ExpectRepair(t, lab, bkv.RepairOptions{}, nil)
			CommitKey(t, lab, key, GetRevision(size, 2))
			ExpectPush(t, lab, bkv.PushSaved, nil)
			if servers.FindCopies(0, GetRevision(size, 2))[0].Base.IsZero() {
				t.Error("after the value has been restored, an edit is not sent as a delta")
			}
		})
	}
}
