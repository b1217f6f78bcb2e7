package replica

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"slices"
	"strings"

	"github.com/cuvela/bkv/internal/commitlog"
	"github.com/cuvela/bkv/internal/failure"
)

// A server's clock and one that agrees with it refute a third, unless other labs have that clock too: the server's may be the wrong one.

const (
	// clockWitnessCount saved pushes are searched for the newest clockSampleCount labs, of which minSupporterCount confirm a clock.
	clockWitnessCount, clockSampleCount, minSupporterCount = 32, 4, 2
	// maxClockEntryCount bounds that search, which also meets the entries of killed and partial pushes.
	maxClockEntryCount = 2 * clockWitnessCount
	// Two leads are equal if they differ by at most the first, divided by leadToleranceDivisor.
	leadToleranceDivisor = 10
)

// confirmsLead reports whether move shows that its author's clock had lead seconds over the server's, whose time is now.
func confirmsLead(move commitlog.Move, lead, now int64) bool {
	moveLead := move.ClockLead
	if moveLead <= MaxClockSkew && lead > 0 {
		return move.EarliestTime > now+MaxClockSkew // The server's clock has been set back since, or the previous move has refuted it.
	} else if moveLead <= MaxClockSkew && move.LatestTime != 0 {
		moveLead += move.EarliestTime - move.LatestTime
	}
	return max(moveLead-lead, lead-moveLead) <= max(lead, -lead)/leadToleranceDivisor
}

// mayShareClock reports whether two moves have one host in their authors, or one pack, which only one clone writes.
func mayShareClock(a, b commitlog.Move) bool {
	getHost := func(author string) string { return author[strings.LastIndexByte(author, '@')+1:] }
	return getHost(a.Author) == getHost(b.Author) || a.Slice.Pack == b.Slice.Pack
}

// isLeadConfirmed reports whether the newest pushes of other labs than that of disputed had lead seconds over the server's clock.
func (m *Member) isLeadConfirmed(ctx context.Context, disputed commitlog.Move, lead int64) (bool, error) {
	extent, err := m.Files.ReadTail(ctx, m.Files.GetWitnessPath(), clockWitnessCount*m.Files.GetWitnessStride())
	if err != nil {
		return false, err
	}
	var refs []commitlog.RefID
	oldestEnds := map[commitlog.RefID]int64{}
	for _, witness := range commitlog.IterateWitnesses(extent.Data) {
		refs = append(slices.DeleteFunc(refs, func(ref commitlog.RefID) bool { return ref == witness.Ref }), witness.Ref)
		oldestEnds[witness.Ref] = cmp.Or(oldestEnds[witness.Ref], witness.Positions[max(m.GetIndex(), 0)].Offset)
	}
	labs := []commitlog.Move{disputed}
	var entryCount, supporterCount, opponentCount int
	for _, ref := range slices.Backward(refs) {
		for entry, err := range m.Files.IterateLastEntries(ctx, ref) {
			if errors.Is(err, failure.ErrCorrupt) || errors.Is(err, fs.ErrNotExist) {
				break // The check of that record reports its damage.
			} else if err != nil {
				return false, err
			}
			move := entry.GetMove()
			if move.Kind == commitlog.MovePush && !slices.ContainsFunc(labs, func(lab commitlog.Move) bool { return mayShareClock(lab, move) }) {
				labs = append(labs, move)
				if confirmsLead(move, lead, m.session.EstimateTime()) {
					supporterCount++
				} else {
					opponentCount++
				}
			}
			if entryCount++; supporterCount == minSupporterCount || opponentCount > clockSampleCount-minSupporterCount || entryCount == maxClockEntryCount {
				return supporterCount == minSupporterCount, nil
			} else if entry.Start < oldestEnds[ref] {
				break
			}
		}
	}
	return false, nil
}
