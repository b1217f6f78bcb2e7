package heal

import (
	"context"
	"errors"
	"maps"
	"slices"

	"github.com/cuvela/bkv/internal/backend"
	"github.com/cuvela/bkv/internal/catchup"
	"github.com/cuvela/bkv/internal/object"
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
		return t.session.RunAll(ctx, func(ctx context.Context, m *replica.Member) error {
			return t.checkCorruptions(ctx, m, rewrites, rewrites)
		})
	})
}

// RewriteCorruptions is a replica.Step that writes again the slices of which this clone has read corrupt bytes on m. A slice without
// an intact copy is no error.
func (h *Healer) RewriteCorruptions(ctx context.Context, m *replica.Member) error {
	err := New(h.session).newTask().checkCorruptions(ctx, m, true, false)
	if errors.Is(err, catchup.ErrSourceFailed) {
		m.GetPeer().SetError(err)
		return nil
	}
	return err
}

// reportCorruptions writes again the slices of which this clone has read corrupt bytes on m, and adds a problem if a move reaches one
// without an intact copy. Every member must be usable.
func (t *task) reportCorruptions(ctx context.Context, m *replica.Member) error {
	lost, err := t.findLostCorruptions(ctx, m, true, true)
	if len(lost) > 0 {
		t.addProblem(m, "", object.Hash{}, "%s has no intact copy; run `bkv repair` without --quick", lost[0])
	}
	return err
}

// checkCorruptions is CheckCorruptions for m. With searches it calls continueReachSearch, which may write to m.
func (t *task) checkCorruptions(ctx context.Context, m *replica.Member, rewrites, searches bool) error {
	_, err := t.findLostCorruptions(ctx, m, rewrites, searches)
	return err
}

// findLostCorruptions is checkCorruptions, and returns the slices that a move is known to reach, and that stay unreadable.
func (t *task) findLostCorruptions(ctx context.Context, m *replica.Member, rewrites, searches bool) (lost []slice.Address, _ error) {
	list := slices.DeleteFunc(replica.ListCorruptions(t.session.Config), func(c replica.Corruption) bool { return c.URL != m.URL })
	if len(list) == 0 {
		return nil, nil
	}
	c, err := t.getCopier(ctx, m)
	unreadable := map[replica.Corruption][]slice.Address{}
	for _, corruption := range list {
		var addresses []slice.Address
		if err == nil {
			addresses, err = t.listCorruptSlices(ctx, corruption)
		}
		if err != nil {
			return nil, err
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
			unreadable[corruption], lost = addresses, append(lost, selectUnreadable(slices.Clone(addresses), headers)...)
		} else if err == nil && !isCorrupt {
			t.session.UpdateCorruptions(nil, []replica.Corruption{corruption})
		}
	}
	if err != nil || len(unreadable) == 0 {
		return nil, err
	}
	// m need not have a slice that none of its moves reaches, as after a restore, a salvage or a partial push to the other server.
	candidates := slices.SortedFunc(slices.Values(slices.Concat(slices.Collect(maps.Values(unreadable))...)), catchup.CompareLocations)
	isReached, err := t.findReached(ctx, m, candidates, !t.isUnbounded())
	if err == nil && isReached == nil && searches {
		isReached, err = t.continueReachSearch(ctx, m, candidates)
	}
	for corruption, addresses := range unreadable {
		if isReached != nil && !slices.ContainsFunc(addresses, func(address slice.Address) bool { return isReached[address] }) {
			t.session.UpdateCorruptions(nil, []replica.Corruption{corruption})
		}
	}
	return slices.DeleteFunc(lost, func(address slice.Address) bool { return !isReached[address] }), err
}

// listCorruptSlices returns the whole addresses that corruption may name.
func (t *task) listCorruptSlices(ctx context.Context, corruption replica.Corruption) ([]slice.Address, error) {
	if corruption.Address.Length == 0 {
		return t.findSlices(ctx, corruption.Address)
	}
	return []slice.Address{corruption.Address}, nil
}

// isUnbounded reports whether t is a repair or a complete step. A task beside a transfer has no duration either.
func (t *task) isUnbounded() bool {
	return t.isChecked != nil || (t.duration == 0 && t.request.Mode == backend.RepairQuick)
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
