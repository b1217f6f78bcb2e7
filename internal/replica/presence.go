package replica

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/cuvela/bkv/internal/commitlog"
	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/packstore"
	"github.com/cuvela/bkv/internal/slice"
	"github.com/cuvela/bkv/internal/sliceutil"
)

// A restore in place can remove a slice while its entry is in transit, and an append cannot depend on another file. So the author checks
// the slices after its entry. Until the record shows that this check has passed, each reader repeats it.

const (
	// AbsentPath is that of the list of what has no copy left, in the store directory.
	AbsentPath    = "absent"
	maxAbsentSize = 256 << 20
)

// ReadAbsentLines returns the lines of the file at AbsentPath, some of them twice.
func (m *ServerFiles) ReadAbsentLines(ctx context.Context) ([]byte, error) {
	first, err := m.ReadExtent(ctx, m.GetPath(AbsentPath), 0, maxAbsentSize)
	// A zero is in a torn append, or only in the reply.
	if err != nil || !slices.Contains(first.Data, 0) {
		return first.Data, err
	}
	second, err := m.ReadExtent(ctx, m.GetPath(AbsentPath), 0, maxAbsentSize)
	return slices.Concat(second.Data, []byte("\n"), first.Data), err
}

// isListedAsAbsent reports whether a repair has replaced the slice at address, or accepted its loss.
func (m *ServerFiles) isListedAsAbsent(ctx context.Context, address slice.Address) (bool, error) {
	lines, err := m.ReadAbsentLines(ctx)
	return bytes.Contains(lines, fmt.Appendf(nil, " %x", slice.EncodeMarker(address))), err
}

// CheckSlices reports a loss unless m has the trailer of each of addresses, which its accepted moves reach.
func (m *Member) CheckSlices(ctx context.Context, addresses []slice.Address) error {
	return RunParallel(ctx, addresses, func(ctx context.Context, address slice.Address) error {
		if found, err := m.Files.GetPacks().HasTrailer(ctx, address); found || err != nil {
			return err
		}
		// `remote gc` may have deleted an upload that no move reaches.
		if err := m.CheckSnapshot(ctx); err != nil {
			return err
		}
		if isListed, err := m.Files.isListedAsAbsent(ctx, address); isListed || err != nil {
			return err
		}
		return m.ReportLostSlices([]slice.Address{address}, "%s is missing or incomplete in %s, and has no other file", address,
			m.Files.GetPacks().GetPackPath(address.Pack, packstore.DataSuffix))
	})
}

// isChecked reports whether the slices of the last move of record were present after its entry. A return to service has checked an entry of
// an earlier epoch. The receipt of a push follows the check, except on a single server.
func (m *Member) isChecked(record Record) bool {
	return record.IsConfirmed || record.Epoch != m.GetMembership().Epoch ||
		record.ArrivalTime != 0 && record.GetMove().Kind == commitlog.MovePush && len(m.session.GetSnapshot().Members) == 2
}

// checkUpload is CheckSlices for the slice at address, its parts, and the slices that those link to.
func (m *Member) checkUpload(ctx context.Context, address slice.Address) error {
	if address.IsZero() {
		return nil
	}
	var mutex sync.Mutex
	reached := []slice.Address{address}
	for level := []slice.Address{address}; len(level) > 0; {
		var parts []slice.Address
		if err := RunParallel(ctx, level, func(ctx context.Context, address slice.Address) error {
			header, err := m.Files.GetPacks().ReadHeader(ctx, address)
			if errors.Is(err, failure.ErrCorrupt) {
				return nil // The trailer tells a loss from bit rot.
			} else if err != nil {
				return err
			}
			mutex.Lock()
			defer mutex.Unlock()
			for _, link := range slices.DeleteFunc(header.Links, slice.Link.IsFallback) {
				if reached = append(reached, link.Address); link.IsPart() {
					parts = append(parts, link.Address)
				}
			}
			return nil
		}); err != nil {
			return err
		}
		level = sliceutil.RemoveDuplicates(parts)
	}
	return m.CheckSlices(ctx, sliceutil.RemoveDuplicates(reached))
}

// CheckHeads is CheckLosses for an operation that shows the heads of refs. It also checks the slices of each head that is new to the clone,
// unless it is one of exemptHeads, or a usable member shows that they have been checked.
func (s *Session) CheckHeads(ctx context.Context, refs Refs, exemptHeads ...object.Hash) error {
	if err := s.CheckLosses(ctx); err != nil {
		return err
	}
	usable := s.ListUsable()
	return s.RunOn(ctx, usable, func(ctx context.Context, m *Member) error {
		unchecked := slices.DeleteFunc(Refs{m: refs[m]}.ListNames(), func(name string) bool {
			move := refs[m][name].GetMove()
			isExempt := move.Slice.IsZero() || move.Slice == m.GetSeenMove(name).Slice || slices.Contains(exemptHeads, move.Head)
			return isExempt || slices.ContainsFunc(usable, func(other *Member) bool {
				return refs[other][name].GetMove().Slice == move.Slice && other.isChecked(refs[other][name])
			})
		})
		// Every entry of refs precedes these checks, so one serves all refs that name its slice.
		var isClaimed sync.Map
		return RunParallel(ctx, unchecked, func(ctx context.Context, name string) error {
			// A running push has usually ended by now, and a merge of offers can have hundreds of links.
			record := refs[m][name]
			if current, err := m.ReadRecord(ctx, record.Ref); err != nil || current.Start >= record.Start && m.isChecked(current) {
				return err
			} else if _, isRepeat := isClaimed.LoadOrStore(record.GetMove().Slice, true); isRepeat {
				return nil
			}
			return m.checkUpload(ctx, record.GetMove().Slice)
		})
	})
}
