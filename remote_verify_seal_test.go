package bkv

import (
	"path/filepath"
	"testing"

	"github.com/cuvela/bkv/internal/lengthlog"
)

func TestVerifyAcceptsASealWhoseFirstCopyIsCorrupt(t *testing.T) {
	servers := startRepairRemote(t, 1)
	lab, path := servers.pushHistory("lab"), filepath.Join(servers.roots[0], "lengths")
	seal := lengthlog.Entry{Kind: lengthlog.KindSeal, Nonce: lengthlog.ID{1}, Epoch: 1, Packs: []lengthlog.ID{{2}}}
	var sealOffset int
	editFile(path, func(data []byte) []byte {
		sealOffset = len(data)
		return append(data, mustReturn(seal.Encode())...)
	})
	mustReturn(lab.Maintain(t.Context(), ""))
	editFile(path, func(data []byte) []byte {
		data[sealOffset+2] ^= 4
		return data
	})
	servers.expectIntact(lab)
}
