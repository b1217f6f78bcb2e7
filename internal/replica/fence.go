package replica

import (
	"context"
	"errors"
	"maps"
	"slices"

	"github.com/cuvela/bkv/internal/commitlog"
	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/transport"
)

// A healer's move that drops a commit and the return to service of that member exclude each other, by the window rule (I9b).
// The move takes its base, and then fences "state" on every member. The return takes its bases in "state", and then fences every
// record of the returning member. Whichever fence is later voids the other's entry, unless that entry has already landed.
// Only the first entry of the new snapshot needs that order: from then on every healer finds it, so any client may copy it.

// FenceState voids every snapshot in transit to m. It returns ErrChanged if m has a new snapshot.
func (m *Member) FenceState(ctx context.Context) error {
	for retry := m.StartRetry(); ; {
		read := m.newStateRead()
		read.nonce = m.Random.GenerateID()
		read.appended = commitlog.EncodeFence(read.nonce)
		view, err := m.appendToState(ctx, retry, read)
		switch {
		case err != nil:
			err = retry.WaitAfterFailure(ctx, err)
		case m.hasNewSnapshot() || view.lacksOwn:
			return ErrChanged
		case view.hasAppended(read):
			return nil
		default:
			err = retry.WaitAfterRace(ctx)
		}
		if err != nil {
			return err
		}
	}
}

// IsFenced reports whether r was read with a fence at its end, so that its entry is durable and no entry in transit can follow it.
func (r Record) IsFenced() bool { return r.view.extent.EndsWithFenceReceipt() }

// Fence voids every entry for ref that is in transit, and syncs the last one that has landed. It appends nothing to a record that
// IsFenced, since every reader of a quiet ref reads all that follows its last entry.
func (m *Member) Fence(ctx context.Context, ref commitlog.RefID) error {
	record, err := m.ReadRecord(ctx, ref)
	if err == nil {
		record, err = m.waiveUnreadable(ctx, record)
	}
	if err != nil || record.IsFenced() {
		return err
	}
	if record, err = m.appendAnchored(ctx, ref, commitlog.EncodeClosingFence); err != nil {
		return err
	}
	fence := record.view.own
	if record.view.extent.GetEnd() != fence.Offset+commitlog.WindowSize {
		return nil // Another append has followed.
	}
	receipt := transport.Request{
		Operation: transport.OperationAppend, Path: m.Files.GetRecordPath(ref), Data: commitlog.EncodeFenceReceipt(fence.Anchor),
		Offset: record.view.extent.GetEnd(), MustExist: true, HasDurableEntry: true,
	}
	if _, err = m.runWriteBatch(ctx, 0, receipt); !errors.Is(err, failure.ErrServerLost) { // that is a failed fsync of this append
		return context.Cause(ctx) // Without the receipt, the next fence is only appended again.
	}
	return err
}

// FenceRecords is Fence for each of refs. It uses the reserve of a full disk.
func (m *Member) FenceRecords(ctx context.Context, refs []commitlog.RefID) error {
	return runLimited(ctx, m.Files.getReadLimit(), refs, func(ctx context.Context, ref commitlog.RefID) error {
		return m.Files.UseReserve(ctx, func() error { return m.Fence(ctx, ref) })
	})
}

// FenceAllRecords voids every entry that is in transit to m, and syncs every entry that has landed.
func FenceAllRecords(ctx context.Context, m *Member) error {
	listing, err := ListAllRecords(ctx, m)
	if err != nil {
		return err
	}
	return m.FenceRecords(ctx, slices.SortedFunc(maps.Keys(listing), commitlog.RefID.Compare))
}

// listReturning returns the members that are stale in the current snapshot, and in service in next.
func (s *Session) listReturning(next commitlog.Snapshot) []*Member {
	current := s.GetSnapshot()
	return slices.DeleteFunc(slices.Clone(s.Members), func(m *Member) bool {
		from, to := current.FindMember(m.Files.GetDirectory()), next.FindMember(m.Files.GetDirectory())
		return min(from, to) < 0 || current.Members[from].StaleReasons == 0 || next.Members[to].StaleReasons != 0
	})
}

// fenceReturning fences every record of members. A failure is stored in its member.
func (s *Session) fenceReturning(ctx context.Context, members []*Member) error {
	if len(members) == 0 {
		return nil
	}
	TracePhase(s, "fence records")
	err := s.RunOn(ctx, members, FenceAllRecords)
	if ctx.Err() != nil || errors.Is(err, ErrChanged) {
		return err
	} else if index := slices.IndexFunc(members, (*Member).HasFailed); index >= 0 {
		return members[index].GetError()
	}
	return nil
}
