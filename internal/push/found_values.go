package push

import (
	"context"
	"encoding/binary"

	"github.com/cuvela/bkv/internal/fetch"
	"github.com/cuvela/bkv/internal/lengthlog"
	"github.com/cuvela/bkv/internal/loss"
	"github.com/cuvela/bkv/internal/remote/upload"
)

// restoreFoundValues gives the server of readBack the values whose loss has been accepted, and that the clone has. A key that is written again with
// its lost bytes changes no tree, so no upload includes them. It looks again in each epoch, and once the clone has others.
func restoreFoundValues(ctx context.Context, readBack upload.ReadBack) error {
	server, local := readBack.Server, readBack.Local
	if err := server.UpdateLosses(ctx, local.Graph.GetLosses()); err != nil {
		return err
	}
	var stored []byte
	for _, hash := range local.Graph.GetLosses().ListLostObjects() {
		if local.Has(hash) {
			stored = append(stored, hash[:]...)
		}
	}
	digest := lengthlog.ComputeDigest(binary.AppendVarint(stored, server.GetSummary().Position.Epoch))
	if len(stored) == 0 || server.State.FoundValuesDigest == digest {
		return nil
	}
	entries, _, err := server.ReadLosses(ctx, 0) // the clone also has those of other remotes
	if err != nil {
		return err
	}
	losses := loss.NewSet(entries...)
	local.Reader = local.Store // a push downloads no value for this
	found, lacksChunks, err := fetch.ListFoundValues(ctx, local, losses)
	if err == nil {
		err = readBack.RestoreValues(ctx, found, losses)
	}
	if err == nil && !lacksChunks { // the digest does not change when the clone gets those
		server.State.FoundValuesDigest = digest
	}
	return err
}
