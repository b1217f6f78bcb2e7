package upload

import (
	"context"
	"fmt"

	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/pack"
	"github.com/cuvela/bkv/internal/remote"
	"github.com/cuvela/bkv/internal/remote/download"
)

// maxWriteSize is the number of bytes of objects that WriteLocalObjects writes at once.
const maxWriteSize = 8 << 20

// WriteLocalObjects calls WriteObjects for the standalone records of hashes. It returns the hashes that it has not
// committed, which without an error are those that local cannot read.
func WriteLocalObjects(
	ctx context.Context, server *remote.Server, local remote.Store, hashes []object.Hash,
) (unsent []object.Hash, err error) {
	for len(hashes) > 0 {
		var records []download.ObjectRecord
		var unreadable []object.Hash
		count := 0
		for byteCount := 0; count < len(hashes) && byteCount < maxWriteSize; count++ {
			record, err := local.AppendRecord(nil, hashes[count])
			if err != nil {
				unreadable = append(unreadable, hashes[count])
				continue
			}
			records = append(records, download.ObjectRecord{Hash: hashes[count], Record: record})
			byteCount += pack.GetMaxPlainSize(record)
		}
		if len(records) > 0 {
			if err := WriteObjects(ctx, server, records); err != nil {
				return append(unsent, hashes...), fmt.Errorf("write the objects that were corrupt: %w", err)
			}
		}
		unsent, hashes = append(unsent, unreadable...), hashes[count:]
	}
	return unsent, nil
}

// WriteObjects commits records as a slice without links, in which readers find them by hash. No ref moves.
//
// It writes a new pack, which it does not add to ServerState. The packs in ServerState would need a claim (see
// claimPacks).
func WriteObjects(ctx context.Context, server *remote.Server, records []download.ObjectRecord) error {
	state := server.State
	epoch, packs, parts := state.PackEpoch, state.Packs, state.Parts
	defer func() { state.PackEpoch, state.Packs, state.Parts = epoch, packs, parts }()
	state.Packs, state.Parts = nil, nil
	_, err := WriteCopies(ctx, server, []SliceCopy{{Records: records}})
	return err
}
