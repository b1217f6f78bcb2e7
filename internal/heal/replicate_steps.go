package heal

import (
	"context"
	"maps"
	"slices"

	"github.com/cuvela/bkv/internal/codec"
	"github.com/cuvela/bkv/internal/commitlog"
	"github.com/cuvela/bkv/internal/replica"
	"github.com/cuvela/bkv/internal/slice"
)

// A push is not saved while a member is stale. So a ref that has been caught up once under the snapshot of a return to service has all
// of its saved moves, and no later step needs to plan it again, however often it moves on the other member.

// caughtUpRefs is the file on a stale member with those refs.
type caughtUpRefs struct {
	SnapshotID codec.ID
	Refs       []commitlog.RefID
	// MoveKeys has the getMoveKey of each ref's last move on the member.
	MoveKeys []codec.ID
}

const caughtUpFileName = "caught-up"

func getMoveKey(move commitlog.Move) codec.ID {
	return codec.ComputeDigest(slice.AppendAddress(move.Head[:], move.Slice))
}

func (t *task) readCaughtUp(ctx context.Context, m *replica.Member) (map[commitlog.RefID]codec.ID, error) {
	file, err := readDerivedFile[caughtUpRefs](ctx, m, caughtUpFileName)
	keys := map[commitlog.RefID]codec.ID{}
	if file.SnapshotID == t.session.GetSnapshot().ID && len(file.Refs) == len(file.MoveKeys) {
		for index, ref := range file.Refs {
			keys[ref] = file.MoveKeys[index]
		}
	}
	return keys, err
}

func (t *task) writeCaughtUp(ctx context.Context, m *replica.Member, keys map[commitlog.RefID]codec.ID) error {
	file := caughtUpRefs{SnapshotID: t.session.GetSnapshot().ID, Refs: sortRefs(keys)}
	for _, ref := range file.Refs {
		file.MoveKeys = append(file.MoveKeys, keys[ref])
	}
	return writeDerivedFile(ctx, m, caughtUpFileName, file)
}

// continueCatchUp catches up those of refs that no earlier step has completed on m, which is stale. checkCaughtUp must precede the return.
func (t *task) continueCatchUp(ctx context.Context, m *replica.Member, refs []commitlog.RefID) (err error) {
	if t.skippedRefs, err = t.readCaughtUp(ctx, m); err != nil {
		return err
	}
	keys := maps.Clone(t.skippedRefs)
	store := func(ctx context.Context, caughtUp map[commitlog.RefID]commitlog.Move) {
		storedCount := len(keys)
		for ref, move := range caughtUp {
			keys[ref] = getMoveKey(move)
		}
		if len(keys) > storedCount {
			_ = t.writeCaughtUp(ctx, m, keys) // The next request meets any error again.
		}
	}
	if _, err = t.catchUpAndReport(ctx, m, slices.DeleteFunc(refs, func(ref commitlog.RefID) bool { return !keys[ref].IsZero() }), store); err == nil {
		store(ctx, t.healer.copiers[m].CaughtUp)
	}
	return err
}

// checkCaughtUp reads the records of the refs that continueCatchUp has skipped, and catches up each that has another last move than it
// had then: m may have lost more since, and the file is only a hint (I7).
func (t *task) checkCaughtUp(ctx context.Context, m *replica.Member) error {
	records, err := readRecords(ctx, m, sortRefs(t.skippedRefs))
	if err != nil {
		return err
	}
	changed := maps.Clone(t.skippedRefs)
	maps.DeleteFunc(changed, func(_ commitlog.RefID, key codec.ID) bool { return key == getMoveKey(commitlog.Move{}) })
	for _, record := range records {
		if changed[record.Ref] = t.skippedRefs[record.Ref]; changed[record.Ref] == getMoveKey(record.GetMove()) {
			delete(changed, record.Ref)
		}
	}
	if len(changed) == 0 {
		return nil
	}
	keys, err := t.readCaughtUp(ctx, m)
	maps.DeleteFunc(keys, func(ref commitlog.RefID, _ codec.ID) bool { return !changed[ref].IsZero() })
	if err == nil {
		err = t.writeCaughtUp(ctx, m, keys)
	}
	if err == nil {
		_, err = t.catchUp(ctx, m, sortRefs(changed))
	}
	return err
}
