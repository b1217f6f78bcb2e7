package heal

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"math"
	"slices"

	"github.com/cuvela/bkv/internal/commitlog"
	"github.com/cuvela/bkv/internal/replica"
)

const (
	// witnessBatchSize is the bytes of the witness file whose positions are checked together. It also bounds one read of a record.
	witnessBatchSize = 1 << 20
	// maxStepWitnessSize is the end of the witness file that a bounded step checks.
	maxStepWitnessSize = 64 << 10
)

// positionHandler has the signature of Member.CheckPosition.
type positionHandler = func(context.Context, commitlog.RefID, commitlog.Position) error

// checkEveryWitness calls onMissing for each position that m lacks of the witnesses in the last maxSize bytes of its own file, also if a
// later one of the same ref follows. The reflog needs such an entry, and its author would take m out of service after a repair.
func checkEveryWitness(ctx context.Context, m *replica.Member, maxSize int64, onMissing positionHandler) error {
	info, err := m.Client.Stat(ctx, m.Files.GetWitnessPath())
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	// The batches overlap, since a torn append shifts the later witnesses.
	for offset := max(0, info.Size-maxSize); err == nil && offset < info.Size; offset += witnessBatchSize {
		extent, readErr := m.Files.ReadExtent(ctx, m.Files.GetWitnessPath(), offset, witnessBatchSize+commitlog.WitnessSize)
		if readErr != nil {
			return readErr
		}
		positions, index, epoch := map[commitlog.RefID][]commitlog.Position{}, m.GetIndex(), m.GetMembership().Epoch
		for _, witness := range commitlog.IterateWitnesses(extent.Data) {
			if witness.Epochs[index] == epoch {
				positions[witness.Ref] = append(positions[witness.Ref], witness.Positions[index])
			}
		}
		err = replica.RunParallel(ctx, sortRefs(positions), func(ctx context.Context, ref commitlog.RefID) error {
			return checkPositions(ctx, m, ref, positions[ref], onMissing)
		})
	}
	return err
}

// checkPositions is checkEveryWitness for the positions of one ref, with one read for those that are close together.
func checkPositions(ctx context.Context, m *replica.Member, ref commitlog.RefID, positions []commitlog.Position, onMissing positionHandler) (err error) {
	slices.SortFunc(positions, func(a, b commitlog.Position) int { return cmp.Compare(a.Offset, b.Offset) })
	var record commitlog.Extent
	for _, position := range positions {
		if start := max(0, position.Offset-commitlog.AnchorSize); err == nil && position.Offset > record.GetEnd() {
			record, err = m.Files.ReadExtent(ctx, m.Files.GetRecordPath(ref), start, min(positions[len(positions)-1].Offset-start, witnessBatchSize))
		}
		if err == nil && !record.HasPosition(position) {
			err = onMissing(ctx, ref, position)
		}
	}
	return err
}

// scrubEarlierEntries follows checkWitnesses. A later push has the commits of a lost entry, and a gap file gets its moves. So m stays in
// service, and new epochs end the report of the loss.
func (t *task) scrubEarlierEntries(ctx context.Context, m *replica.Member) error {
	maxSize := int64(math.MaxInt64)
	if t.duration > 0 {
		maxSize = maxStepWitnessSize
	}
	return checkEveryWitness(ctx, m, maxSize, func(context.Context, commitlog.RefID, commitlog.Position) error {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		t.healer.needsNewEpochs = true
		return nil
	})
}
