package heal

import (
	"context"

	"github.com/cuvela/bkv/internal/backend"
	"github.com/cuvela/bkv/internal/catchup"
	"github.com/cuvela/bkv/internal/commitlog"
	"github.com/cuvela/bkv/internal/replica"
)

// A remote that has lost a tag on every server can save that name again at another commit, while its copy has the first one. No merge
// ends that. So the copy takes the new value, and keeps its own under recovered/.

// settleDivergedTag handles a tag that has another value on m than in record, which is that of the source of copier.
func (c *remoteCopy) settleDivergedTag(ctx context.Context, m *replica.Member, record replica.Record, copier *catchup.Copier) error {
	move, ownMove := record.GetMove(), m.GetCachedRecord(record.Ref).GetMove()
	// Only a push to the destination confirms an entry, and a member that was healed since has lost that confirmation.
	mayBeLost := c.source.GetSnapshot().HasUnhealedLoss()
	for _, member := range c.session.ListUsable() {
		stored, err := member.ReadRecord(ctx, record.Ref)
		if err != nil {
			return err
		}
		mayBeLost = mayBeLost && !stored.IsConfirmed
	}
	if c.isDestinationInUse() || !mayBeLost || !c.source.IsEveryServerUsable() || !c.session.IsEveryServerUsable() {
		c.refuse(record.Ref)
		return nil
	}
	if err := c.keepRecovered(ctx, copier, record.Name, ownMove); err != nil {
		return err
	}
	m.Files.Warnf("%s moves to the source's %.12s, and a recovered/ branch keeps %.12s", record.Name, move.Head, ownMove.Head)
	c.movedTags, move.IsMirrored = append(c.movedTags, backend.Head{Name: record.Name, Commit: ownMove.Head}), false
	return copier.SetHead(ctx, record.Name, ownMove.Head, record.Ref, move)
}

// copyMovedTags repeats the moves of c.movedTags on the second server, to which copier copies from first. A catch-up would let the
// second server's value win, as it does after an interruption here.
func (c *remoteCopy) copyMovedTags(ctx context.Context, first *replica.Member, copier *catchup.Copier) error {
	for _, earlier := range c.movedTags {
		ref, recovered := commitlog.GetRefID(earlier.Name), commitlog.GetRefID(backend.GetRecoveredName(earlier))
		if err := copier.CatchUp(ctx, []commitlog.RefID{recovered}); err != nil {
			return err
		} else if err := copier.SetHead(ctx, earlier.Name, earlier.Commit, ref, first.GetCachedRecord(ref).GetMove()); err != nil {
			return err
		}
	}
	return nil
}
