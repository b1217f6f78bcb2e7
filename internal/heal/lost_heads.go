package heal

import (
	"context"
	"slices"

	"github.com/cuvela/bkv/internal/backend"
	"github.com/cuvela/bkv/internal/codec"
	"github.com/cuvela/bkv/internal/replica"
)

// lostHeads is the file on a stale member with the heads that may have been saved, and that no repair has restored yet. It lets
// every clone keep the member out of service for a head that only one clone knows. A new epoch ends it.
type lostHeads struct {
	Epoch codec.ID
	Heads []backend.Head
}

// lostHeadsFileName is outside the derived files, since nothing can rebuild it. Release 0.5 reads and writes only the copy among them.
const lostHeadsFileName, lostHeadsCopyName = "../lost-heads", "lost-heads"

// readLostHeads returns the heads of both files.
func readLostHeads(ctx context.Context, m *replica.Member) (heads []backend.Head, _ error) {
	if !isStale(m) {
		return nil, nil
	}
	for _, name := range []string{lostHeadsFileName, lostHeadsCopyName} {
		if file, err := readDerivedFile[lostHeads](ctx, m, name); err != nil {
			return nil, err
		} else if file.Epoch == m.GetMembership().Epoch {
			heads = append(heads, file.Heads...)
		}
	}
	return slices.Compact(slices.SortedFunc(slices.Values(heads), backend.Head.Compare)), nil
}

// writeLostHeads does nothing unless m is stale. On a full disk it uses the reserve, or else fails.
func writeLostHeads(ctx context.Context, m *replica.Member, heads []backend.Head) error {
	if !isStale(m) {
		return nil
	}
	file, write := lostHeads{m.GetMembership().Epoch, heads}, writeCheckedFile
	if len(heads) == 0 { // An older list has only heads that are no longer lost.
		write = writeDerivedFile
	}
	return m.Files.UseReserve(ctx, func() error {
		if err := write(ctx, m, lostHeadsFileName, file); err != nil {
			return err
		}
		return write(ctx, m, lostHeadsCopyName, file)
	})
}
