package push

import (
	"context"
	"errors"
	"slices"

	"github.com/cuvela/bkv/internal/fetch"
	"github.com/cuvela/bkv/internal/mirror"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/remote"
	"github.com/cuvela/bkv/internal/remote/upload"
)

// rewriteBatchSize is the number of objects that fit in a fetch.Overlay, with the bases of their deltas.
const rewriteBatchSize = 96

// maxRewriteAttemptCount bounds the attempts of writeAcrossFences.
const maxRewriteAttemptCount = 3

// rewriteCorruptObjects commits on m the listed objects that the clone or the other server has. Clients find them by hash.
// An object stays listed if a read or the write fails, unless no copy of it exists.
func (p *pairPush) rewriteCorruptObjects(ctx context.Context, m *mirror.Member) error {
	var kept []object.Hash
	for hashes := p.ReadCorruptObjects(m); len(hashes) > 0; {
		batch := hashes[:min(len(hashes), rewriteBatchSize)]
		hashes = hashes[len(batch):]
		overlay := fetch.NewOverlay(p.Local.Store)
		var downloadErr error
		if len(p.ListUsable()) == len(p.Members) { // the download would wait for a server that is down
			downloadErr = fetch.NewQuietDownloader(p.Session, overlay).Prefetch(ctx, batch)
		}
		if err := m.UpdateLosses(ctx, p.Local.Graph.GetLosses()); err != nil {
			return err
		}
		batch = slices.DeleteFunc(batch, func(hash object.Hash) bool { return p.mayHideLosses(ctx, overlay, hash) })
		unsent, err := writeAcrossFences(ctx, m.Server, overlay, batch)
		if err != nil {
			return err
		}
		kept = append(kept, slices.DeleteFunc(unsent, func(hash object.Hash) bool {
			found, err := overlay.Has(hash)
			return !found && err == nil && remote.IsUnavailable(downloadErr)
		})...)
		p.WriteCorruptObjects(m, slices.Concat(kept, hashes))
	}
	return nil
}

// mayHideLosses reports whether the loss of hash has been accepted, and it is no blob. Written alone, it could lead to lost
// objects that no list names.
func (p *pairPush) mayHideLosses(ctx context.Context, reader object.Reader, hash object.Hash) bool {
	if !p.Local.Graph.GetLosses().IsLost(hash) {
		return false
	}
	kind, _, err := reader.Read(ctx, hash)
	return err != nil || kind != object.KindBlob
}

// writeAcrossFences is upload.WriteLocalObjects, repeated after a fence, which a scrub appends if it finds the same corruption.
// The error stays if the server is stale or has accepted a loss, because a repair may then have moved the pushed refs back.
func writeAcrossFences(ctx context.Context, server *remote.Server, local remote.Store, hashes []object.Hash) ([]object.Hash, error) {
	for attemptCount := 1; ; attemptCount++ {
		unsent, err := upload.WriteLocalObjects(ctx, server, local, hashes)
		if !errors.Is(err, remote.ErrPackSealed) || attemptCount == maxRewriteAttemptCount || server.IsStale() {
			return unsent, err
		}
		if hasAcceptedLoss, markerErr := server.HasLossMarker(ctx, remote.AcceptedLossMarker); hasAcceptedLoss || markerErr != nil {
			return unsent, err
		}
	}
}
