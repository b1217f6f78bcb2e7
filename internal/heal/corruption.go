package heal

import (
	"context"
	"errors"
	"slices"
	"sync"

	"github.com/cuvela/bkv/internal/catchup"
	"github.com/cuvela/bkv/internal/packstore"
	"github.com/cuvela/bkv/internal/replica"
	"github.com/cuvela/bkv/internal/slice"
)

// CheckCorruptions follows an operation. It hashes the slices of which this clone has read corrupt bytes, and forgets those that are
// intact again. With rewrites it first writes the others again. Without such slices it sends no request.
func (h *Healer) CheckCorruptions(ctx context.Context, rewrites bool) {
	if h.session.UpdateCorruptions(nil, nil); len(replica.ListCorruptions(h.session.Config)) == 0 || len(h.session.ListUsable()) == 0 {
		return
	}
	// A failure leaves the list as it is, and must not change the result of the operation.
	fork := New(h.session.Fork())
	t := fork.newTask()
	_ = t.session.ContinueOperation(ctx, func(ctx context.Context) error {
		return t.session.RunAll(ctx, func(ctx context.Context, m *replica.Member) error { return t.checkCorruptions(ctx, m, rewrites) })
	})
}

// RewriteCorruptions is a replica.Step that writes again the slices of which this clone has read corrupt bytes on m. A slice without
// an intact copy is no error.
func (h *Healer) RewriteCorruptions(ctx context.Context, m *replica.Member) error {
	err := New(h.session).newTask().checkCorruptions(ctx, m, true)
	if errors.Is(err, catchup.ErrSourceFailed) {
		m.GetPeer().SetError(err)
		return nil
	}
	return err
}

func (t *task) checkCorruptions(ctx context.Context, m *replica.Member, rewrites bool) error {
	list := slices.DeleteFunc(replica.ListCorruptions(t.session.Config), func(c replica.Corruption) bool { return c.URL != m.URL })
	if len(list) == 0 {
		return nil
	}
	c, err := t.getCopier(ctx, m)
	getReached := sync.OnceValues(func() (*marks, error) { return t.markReached(ctx, m, true) })
	for _, corruption := range list {
		addresses := []slice.Address{corruption.Address}
		if err == nil && corruption.Address.Length == 0 {
			addresses, err = t.findSlices(ctx, corruption.Address)
		}
		if err != nil {
			return err
		}
		addresses = slices.DeleteFunc(addresses, c.Absent.HasSlice)
		var headers []*slice.Header
		if headers, err = t.hashSlices(ctx, m, addresses, nil); err == nil && rewrites {
			err = t.rewriteSlices(ctx, m, c, addresses, headers)
		}
		isCorrupt := slices.Contains(headers, nil)
		if err == nil && isCorrupt && !rewrites {
			headers, err = newHeaderVisitor(t.session, m)(ctx, addresses)
		}
		if err == nil && slices.Contains(headers, nil) {
			// m need not have a slice that none of its moves reaches, as after a restore, a salvage or a partial push to the other server.
			reached, walkErr := getReached()
			err, isCorrupt = walkErr, reached == nil || slices.ContainsFunc(addresses, func(address slice.Address) bool { return reached.isQueued[getKey(address)] })
		}
		if err == nil && !isCorrupt {
			t.session.UpdateCorruptions(nil, []replica.Corruption{corruption})
		}
	}
	return err
}

// findSlices returns the whole addresses of the slices at the pack and offset of partial, from the files of any member.
func (t *task) findSlices(ctx context.Context, partial slice.Address) (addresses []slice.Address, _ error) {
	for _, m := range t.listMembers() {
		directory, err := m.Files.GetPacks().ListDirectory(ctx, packstore.GetDirectoryName(partial.Pack))
		if err != nil {
			return nil, err
		}
		found, err := m.Files.GetPacks().ListSlices(ctx, partial.Pack, directory[partial.Pack], packstore.Range{From: partial.Offset, To: partial.Offset + 1})
		if err != nil {
			return nil, err
		}
		addresses = append(addresses, found...)
	}
	slices.SortFunc(addresses, catchup.CompareLocations)
	return slices.Compact(addresses), nil
}
