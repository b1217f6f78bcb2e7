package remote_test

import (
	"path/filepath"
	"testing"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/codec"
	"github.com/cuvela/bkv/internal/lengthlog"
	. "github.com/cuvela/bkv/internal/remotetest"
)

func TestRepairSucceedsAfterAnEntryWithTheHighestEncodableEpoch(t *testing.T) {
	for name, entry := range map[string]lengthlog.Entry{
		"epoch":         {Kind: lengthlog.KindEpoch, Epoch: codec.MaxInt},
		"seal":          {Kind: lengthlog.KindSeal, Epoch: codec.MaxInt},
		"peer flag":     {Kind: lengthlog.KindPeerStale, Epoch: 1, PeerEpoch: codec.MaxInt},
		"peer position": {Kind: lengthlog.KindSeal, Epoch: 1, Peer: lengthlog.Position{Epoch: codec.MaxInt, Offset: 100}},
	} {
		t.Run(name, func(t *testing.T) {
			servers := StartWithSmallPacks(t, 2)
			lab := servers.CloneFrom()
			SaveNewCommit(t, lab, "before")
			entry.Nonce = lengthlog.ID{1}
			EditFile(filepath.Join(servers.Roots[0], "lengths"), func(data []byte) []byte {
				return append(data, MustReturn(entry.Encode())...)
			})
			ExpectRepair(t, lab, bkv.RepairOptions{}, nil)
			SaveNewCommit(t, lab, "after")

			for index := range servers.Roots {
				servers.ReplaceDisk(index, "")
				ExpectRepair(t, lab, bkv.RepairOptions{}, nil)
				servers.ExpectIntact(lab)
			}
		})
	}
}
