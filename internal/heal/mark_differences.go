package heal

import (
	"context"
	"slices"

	"github.com/cuvela/bkv/internal/commitlog"
	"github.com/cuvela/bkv/internal/replica"
)

// queueDifferences follows updateRefs, and makes the next step compare those of refs whose heads differ between two members in service.
// No note or mark follows the loss of an unsaved move's copy, and the stored cursors may have passed the note of its original.
func (u *markUpdate) queueDifferences(ctx context.Context, refs []commitlog.RefID) error {
	if len(u.members) < 2 || !u.session.IsEveryServerUsable() {
		return nil
	}
	refs = slices.DeleteFunc(slices.Clone(refs), func(ref commitlog.RefID) bool {
		return u.members[0].GetCachedRecord(ref).GetMove().Head == u.members[1].GetCachedRecord(ref).GetMove().Head
	})
	if len(refs) == 0 {
		return nil
	}
	return u.runOn(ctx, u.members[:1], func(ctx context.Context, m *replica.Member) error {
		stored, err := readDerivedFile[replication](ctx, m, replicationFileName)
		if refs = slices.DeleteFunc(refs, func(ref commitlog.RefID) bool { return slices.Contains(stored.Blocked, ref) }); err != nil || len(refs) == 0 {
			return err
		}
		stored.Blocked = append(stored.Blocked, refs...)
		return writeDerivedFile(ctx, m, replicationFileName, stored)
	})
}
