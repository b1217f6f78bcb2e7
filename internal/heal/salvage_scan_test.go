package heal

import (
	"slices"
	"testing"

	"github.com/cuvela/bkv/internal/backend"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/pack"
	"github.com/cuvela/bkv/internal/slice"
)

func TestScanFindsNoCommitInTheBytesOfADamagedTable(t *testing.T) {
	commit := pack.AppendPlainRecord(nil, object.KindCommit, backend.NewLostHistoryCommit().Encode())
	blob := pack.AppendPlainRecord(nil, object.KindBlob, []byte("value"))
	table := slices.Concat(pack.AppendPlainRecord(nil, object.KindCommit, []byte("the first hash of the table")), commit)
	entries := scanRemains(slice.Address{CommitLength: int64(len(commit))}, slices.Concat(commit, blob, table))
	if len(entries) != 2 || entries[1].Offset != int64(len(commit)) {
		t.Errorf("the scan has found %+v, expected the commit and the blob", entries)
	}
}
