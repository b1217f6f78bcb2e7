package upgrade

import (
	"context"
	"slices"

	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/slice"
	"github.com/cuvela/bkv/internal/upgrade/oldformat"
	"github.com/cuvela/bkv/internal/upgrade/spill"
)

// convertRestored follows convertHistories. It copies the accepted losses that a clone has supplied again, since only the old index
// may lead to those. They become parts of each server's last move, so that healing and `remote gc` keep them.
func (c *converter) convertRestored(ctx context.Context) error {
	var header slice.Header
	isCopied := map[object.Hash]bool{}
	for _, s := range c.servers {
		holders, err := c.findRestored(ctx, s)
		if err != nil {
			return s.wrapError(err)
		}
		for _, source := range holders {
			records, err := c.takeRecords(ctx, source)
			if err != nil && !isCorruption(err) {
				return err
			}
			records = slices.DeleteFunc(records, func(record slice.Record) bool {
				isNeeded := c.accepted.IsLost(record.Hash) && !isCopied[record.Hash] && record.Kind != object.KindCommit && record.Base.IsZero()
				isCopied[record.Hash] = isCopied[record.Hash] || isNeeded
				return !isNeeded
			})
			if len(records) == 0 {
				continue
			} else if err := c.addSlice(ctx, slice.Header{}, records, converted{}); err != nil {
				return err
			}
			header.Links = append(header.Links, slice.Link{Address: c.getLastAddress()})
		}
	}
	for _, s := range c.servers {
		if len(header.Links) == 0 || len(s.history.moves) == 0 {
			continue
		}
		id := slice.Abbreviate(s.history.moves[len(s.history.moves)-1].Head)
		head := slice.Link{Address: c.commits.Get(id).link.Address, Commit: id}
		if err := c.addSlice(ctx, slice.Header{Links: slices.Concat(header.Links, []slice.Link{head})}, nil, converted{}); err != nil {
			return err
		}
		c.commits.Set(id, commitLocation{spill.New(c.arena, "", slice.Link{Address: c.getLastAddress()}), c.commits.Get(id).generation})
	}
	return c.flushAll(ctx)
}

// findRestored returns the slices on s that were committed after a repair, and whose tables list an accepted loss.
func (c *converter) findRestored(ctx context.Context, s *server) (holders []oldSlice, err error) {
	err = s.visitTables(ctx, s.history.laterSlices, func(next oldSlice, content oldformat.Content) {
		if slices.ContainsFunc(content.Records, func(record slice.Record) bool { return c.accepted.IsLost(record.Hash) }) {
			holders = append(holders, next)
		}
	})
	return holders, err
}
