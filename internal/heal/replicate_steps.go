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

// A push is not saved while a member is stale. So any head that the other member has had under the snapshot of a return to service
// contains the saved moves of its ref. No later step needs to plan a ref again that has got one, however often it moves meanwhile.

// caughtUpRef is an item of the file on a stale member with the refs that the steps have planned.
type caughtUpRef struct {
	Ref commitlog.RefID
	// Key is the getMoveKey of the member's last move once the ref is caught up. Until then Goal is that of catchup.Copier.Goals.
	Key  codec.ID `json:",omitzero"`
	Goal int64    `json:",omitzero"`
}

type caughtUpFile struct {
	SnapshotID codec.ID
	Refs       []caughtUpRef
}

const caughtUpFileName = "caught-up"

func getMoveKey(move commitlog.Move) codec.ID {
	return codec.ComputeDigest(slice.AppendAddress(move.Head[:], move.Slice))
}

// continueCatchUp catches up those of refs that no earlier step has completed on m, which is stale. checkCaughtUp must precede the return.
func (t *task) continueCatchUp(ctx context.Context, m *replica.Member, refs []commitlog.RefID) error {
	c, err := t.getCopier(ctx, m)
	if err != nil {
		return err
	}
	file, err := readDerivedFile[caughtUpFile](ctx, m, caughtUpFileName)
	if err != nil {
		return err
	} else if id := t.session.GetSnapshot().ID; file.SnapshotID != id {
		file = caughtUpFile{SnapshotID: id}
	}
	t.skippedRefs, c.Goals = map[commitlog.RefID]codec.ID{}, map[commitlog.RefID]int64{}
	defer func() { c.Goals = nil }()
	for _, item := range file.Refs {
		if !item.Key.IsZero() {
			t.skippedRefs[item.Ref] = item.Key
		} else if item.Goal > 0 {
			c.Goals[item.Ref] = item.Goal
		}
	}
	store := func(ctx context.Context) {
		var items []caughtUpRef
		for _, ref := range refs {
			item := caughtUpRef{Ref: ref, Key: t.skippedRefs[ref]}
			if move, isCaughtUp := c.CaughtUp[ref]; isCaughtUp {
				item.Key = getMoveKey(move)
			} else if item.Goal = c.Goals[ref]; item.Key.IsZero() && item.Goal == 0 {
				continue
			}
			items = append(items, item)
		}
		if !slices.Equal(items, file.Refs) {
			file.Refs = items
			_ = writeDerivedFile(ctx, m, caughtUpFileName, file) // The next request meets any error again.
		}
	}
	remaining := slices.DeleteFunc(slices.Clone(refs), func(ref commitlog.RefID) bool { return !t.skippedRefs[ref].IsZero() })
	if _, err = t.catchUpAndReport(ctx, m, remaining, store); err == nil {
		store(ctx)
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
	file, err := readDerivedFile[caughtUpFile](ctx, m, caughtUpFileName)
	if file.Refs = slices.DeleteFunc(file.Refs, func(item caughtUpRef) bool { return !changed[item.Ref].IsZero() }); err == nil {
		err = writeDerivedFile(ctx, m, caughtUpFileName, file)
	}
	if err == nil {
		_, err = t.catchUp(ctx, m, sortRefs(changed))
	}
	return err
}
