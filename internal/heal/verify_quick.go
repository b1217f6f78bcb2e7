package heal

import (
	"cmp"
	"context"
	"slices"

	"github.com/cuvela/bkv/internal/backend"
	"github.com/cuvela/bkv/internal/catchup"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/replica"
	"github.com/cuvela/bkv/internal/slice"
	"github.com/cuvela/bkv/internal/transfer/download"
)

// compareQuickly counts the objects in the slices that only one server has. It lists every pack directory, and reads no record of a slice.
func (t *task) compareQuickly(ctx context.Context) (*backend.Comparison, error) {
	usable := t.session.ListUsable()
	if len(usable) < 2 {
		return nil, t.runOn(ctx, usable, t.checkLastSlices)
	}
	var counts [2]int64
	err := t.runOn(ctx, usable, func(ctx context.Context, m *replica.Member) error {
		missing, err := t.listMissingSlices(ctx, m)
		if err != nil || len(missing) == 0 {
			return err
		}
		reader := download.NewReader(t.session, m.GetPeer())
		tables, err := reader.ReadHeaders(ctx, missing)
		if err = cmp.Or(err, reader.ReadEntries(ctx, tables)); err != nil {
			return catchup.WrapSourceError(err)
		}
		for _, table := range tables {
			counts[m.GetPeer().GetIndex()] += int64(len(table.Entries))
		}
		return nil
	})
	return &backend.Comparison{First: usable[0].URL, Second: usable[1].URL, OnlyFirstCount: counts[0], OnlySecondCount: counts[1]}, err
}

// listMissingSlices returns the slices that only the other member has, and adds a problem for each that a move on m reaches.
func (t *task) listMissingSlices(ctx context.Context, m *replica.Member) (missing []slice.Address, _ error) {
	names, err := m.GetPeer().Files.GetPacks().ListDirectoryNames(ctx)
	if err != nil {
		return nil, catchup.WrapSourceError(err)
	}
	var candidates []slice.Address
	for batch := range slices.Chunk(names, 8*t.getDirectoryBatchSize()) {
		result, err := t.compareDirectories(ctx, m, batch, nil)
		if candidates = append(candidates, result.missing...); err != nil {
			return nil, err
		}
	}
	if len(candidates) == 0 {
		return nil, nil
	}
	isReached, err := t.findReached(ctx, m, candidates, false)
	if err != nil {
		return nil, err
	}
	// A slice precedes its entry (I5), so only a read that follows the moves shows a loss.
	headers, err := catchup.FindWholeSlices(ctx, t.session, m, candidates, func(slice.Address) bool { return true })
	for index, address := range candidates {
		if err == nil && headers[index] == nil {
			if missing = append(missing, address); isReached[address] {
				t.addProblem(m, getDataPath(m, address), object.Hash{}, "%s is missing; run `bkv repair --quick`", address)
			}
		}
	}
	return missing, err
}
