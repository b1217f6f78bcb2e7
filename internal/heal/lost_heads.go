package heal

import (
	"bytes"
	"cmp"
	"context"
	"io/fs"
	"slices"

	"github.com/cuvela/bkv/internal/backend"
	"github.com/cuvela/bkv/internal/catchup"
	"github.com/cuvela/bkv/internal/codec"
	"github.com/cuvela/bkv/internal/commitlog"
	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/replica"
	"github.com/cuvela/bkv/internal/transport"
)

// A stale member lists the heads that may have been saved, and that no repair has restored yet. That lets every clone keep it out of
// service for a head that only one clone knows.

// lostHeadsFileName is that of the log of lostHeadsChange in the store directory, and of lostHeads among the derived files.
const lostHeadsFileName = "lost-heads"

// lostHeadsChange is a line of the log. Repairs only append, so one cannot drop what another has listed.
type lostHeadsChange struct {
	// EpochCount is that of the member. A return to service changes it, and the admission of one member does not.
	EpochCount   int64
	Added, Ended []backend.Head
}

// lostHeads is the copy of the list, which is all that release 0.5 reads and writes.
type lostHeads struct {
	Epoch codec.ID
	Heads []backend.Head
}

// readLostHeads returns the heads of both files.
func readLostHeads(ctx context.Context, m *replica.Member) ([]backend.Head, error) {
	if !isStale(m) {
		return nil, nil
	}
	heads, err := readLostHeadsLog(ctx, m)
	if err != nil {
		return nil, err
	}
	file, err := readDerivedFile[lostHeads](ctx, m, lostHeadsFileName)
	if file.Epoch == m.GetMembership().Epoch {
		heads = append(heads, file.Heads...)
	}
	return slices.Compact(slices.SortedFunc(slices.Values(heads), backend.Head.Compare)), err
}

func readLostHeadsLog(ctx context.Context, m *replica.Member) (heads []backend.Head, _ error) {
	extent, err := m.Files.ReadExtent(ctx, m.Files.GetPath(lostHeadsFileName), 0, maxDerivedFileSize)
	// An admission of every member assigns the counts in the order of its URLs, or resets them if no snapshot is left.
	hasKeptCount := m.GetMembership().StaleReasons&cmp.Or(m.GetPeer(), m).GetMembership().StaleReasons&commitlog.StaleAdmission == 0
	for line := range bytes.SplitSeq(extent.Data, []byte("\n")) {
		change := decodeChecked[lostHeadsChange](line)
		if heads = subtractHeads(heads, change.Ended); !hasKeptCount || change.EpochCount == m.GetMembership().EpochCount {
			heads = append(heads, change.Added...)
		}
	}
	return heads, failure.Ignore(err, fs.ErrNotExist)
}

// subtractHeads returns those of heads that are not in others.
func subtractHeads(heads, others []backend.Head) []backend.Head {
	isOther := map[backend.Head]bool{}
	for _, head := range others {
		isOther[head] = true
	}
	return slices.DeleteFunc(slices.Clone(heads), func(head backend.Head) bool { return isOther[head] })
}

// writeLostHeads lists heads, and ends the others of examined. It does nothing unless m is stale. On a full disk it uses the reserve, or
// else fails.
func writeLostHeads(ctx context.Context, m *replica.Member, heads, examined []backend.Head) error {
	if !isStale(m) {
		return nil
	}
	logged, err := readLostHeadsLog(ctx, m)
	if err != nil {
		return err
	}
	kept := subtractHeads(logged, subtractHeads(examined, heads))
	change := lostHeadsChange{m.GetMembership().EpochCount, subtractHeads(heads, logged), subtractHeads(logged, kept)}
	file := lostHeads{m.GetMembership().Epoch, slices.Concat(kept, change.Added)}
	err = m.Files.UseReserve(ctx, func() error {
		if len(change.Added)+len(change.Ended) > 0 {
			line, _ := encodeChecked(change) // no field can fail
			if err := catchup.AppendLines(ctx, m, lostHeadsFileName, slices.Concat([]byte("\n"), line, []byte("\n"))); err != nil {
				return err
			}
		}
		return writeCheckedFile(ctx, m, lostHeadsFileName, file)
	})
	if len(file.Heads) == 0 { // An older list has only heads that are no longer lost.
		return failure.Ignore(failure.Ignore(err, transport.ErrNoSpace), errTooLarge)
	}
	return err
}
