package upload

import (
	"context"

	"github.com/cuvela/bkv/internal/remote"
	"github.com/cuvela/bkv/internal/remote/download"
)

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
