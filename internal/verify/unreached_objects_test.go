package verify_test

import (
	"errors"
	"testing"

	"github.com/cuvela/bkv"
	. "github.com/cuvela/bkv/internal/remotetest"
)

func TestVerifyReportsACorruptObjectOfARefusedPushUntilARepair(t *testing.T) {
	servers := StartLocal(t, 1)
	other := servers.CloneFrom()
	SaveNewCommit(t, other, "base")
	lab, content := servers.CloneFrom(), GetRevision(20_000, 0)
	SaveNewCommit(t, other, "other")
	CommitKey(t, lab, "table", content)
	ExpectPush(t, lab, bkv.PushRefused, bkv.ErrRefused)
	record := servers.FindCopies(0, content)[0]
	record.EditBytes(func(data []byte) { data[len(data)/2] ^= 1 })

	result, err := other.VerifyRemote(t.Context(), "", bkv.VerifyRemoteOptions{})
	if !errors.Is(err, bkv.ErrCorrupt) || len(result.Problems) != 1 || result.Problems[0].Object != record.Hash {
		t.Fatalf("verify = %v with problems %v, expected one for object %s", err, result.Problems, record.Hash)
	}
	ExpectRepair(t, other, bkv.RepairOptions{}, nil)
	servers.ExpectIntact(other)
	MustReturn(lab.Sync(t.Context(), bkv.SyncOptions{}))
	servers.ExpectIntact(lab)
}
