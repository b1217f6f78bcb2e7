package reflog

import (
	"context"
	"slices"

	"github.com/cuvela/bkv/internal/codec"
	"github.com/cuvela/bkv/internal/commitlog"
	"github.com/cuvela/bkv/internal/replica"
)

// A lost push descends from each head that both servers had before the loss. The first server's entry precedes the second's, and
// cannot show that. A witness does. Its absence only makes an earlier head the bound.

// maxWitnessReadCount is the number of pushes that are read from the end of a witness file.
const maxWitnessReadCount = 1 << 19

// entryEnd identifies an entry on one member.
type entryEnd struct {
	ref    commitlog.RefID
	epoch  codec.ID
	offset int64
}

// markWitnessed sets isWitnessed in servers, whose moves are newest first.
func (r Reader) markWitnessed(ctx context.Context, servers map[*replica.Member]refMoves) error {
	members := r.session.GetSnapshot().Members
	return r.session.RunAll(ctx, func(ctx context.Context, m *replica.Member) error {
		extent, err := m.Files.ReadTail(ctx, m.Files.GetWitnessPath(), maxWitnessReadCount*m.Files.GetWitnessStride())
		if err != nil {
			return err
		}
		isWitnessed := map[entryEnd]bool{}
		for _, witness := range commitlog.IterateWitnesses(extent.Data) {
			for index, member := range members {
				if witness.Epochs[index] != member.Epoch { // the witness precedes that member's return to service
					isWitnessed[entryEnd{witness.Ref, witness.Epochs[m.GetIndex()], witness.Positions[m.GetIndex()].Offset}] = true
				}
			}
		}
		for _, moves := range servers[m] {
			hasLater := false
			for _, next := range moves {
				hasLater = hasLater || slices.ContainsFunc(next.entryEnds, func(end entryEnd) bool { return isWitnessed[end] })
				next.isWitnessed = hasLater
			}
		}
		return nil
	})
}
