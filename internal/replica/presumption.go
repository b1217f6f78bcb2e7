package replica

import (
	"context"
	"slices"

	"github.com/cuvela/bkv/internal/codec"
	"github.com/cuvela/bkv/internal/commitlog"
)

// An entry needs a base, and then a read of the record and of "state". The batch of the clone's latest entry has done all that, and the
// protocol allows for any pause before the next entry. So a push on that base needs no read before its entry: the window rule voids it
// after any other entry or fence, and its own batch reads both files. It only compares their sizes, which keeps it from sending an entry
// that is void, or that a new snapshot forbids. No result rests on those sizes.

// StateEnd is the size of "state" when the entry with Nonce was its last one. It can be stored as JSON.
type StateEnd struct {
	Nonce codec.ID
	Size  int64
}

// ListStateEnds returns what the session has last seen of each member, in commit order.
func (s *Session) ListStateEnds() (ends [2]StateEnd) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, m := range s.Members {
		if index := s.snapshot.FindMember(m.directory); index >= 0 {
			ends[index] = m.stateEnd
		}
	}
	return ends
}

// PresumeUnchanged precedes the Refresh of an attempt that will probably append an entry for ref. ends is an earlier result of ListStateEnds.
// If the clone's latest entry on each member is the base for that, Refresh and TakeBase compare sizes instead of reading.
// CheckPresumptions must precede any result of the attempt.
func (s *Session) PresumeUnchanged(ref commitlog.RefID, ends [2]StateEnd) {
	if !s.IsEveryServerUsable() {
		return
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if slices.ContainsFunc(s.Members, func(m *Member) bool {
		index, cached := s.snapshot.FindMember(m.directory), m.records[ref]
		return index < 0 || m.snapshot.ID != s.snapshot.ID || m.state.entry.Nonce != ends[index].Nonce ||
			m.latest.ref != ref || m.latest.Position != cached.own || !cached.isDurable() || cached.isShared
	}) {
		return
	}
	for _, m := range s.Members {
		m.presumption = &ends[s.snapshot.FindMember(m.directory)]
	}
}

// CheckPresumptions reads the snapshot of each member whose "state" the attempt has only compared by size. Its error is that of RunOn.
// It sends no request to a member that has had an entry.
func (s *Session) CheckPresumptions(ctx context.Context) error {
	presumed := slices.DeleteFunc(s.ListReachable(), func(m *Member) bool { return m.getPresumption() == nil })
	if len(presumed) == 0 {
		return nil
	}
	return s.RunOn(ctx, presumed, func(ctx context.Context, m *Member) error { return m.CheckSnapshot(ctx) })
}

func (m *Member) getPresumption() *StateEnd {
	defer m.Files.lock()()
	return m.presumption
}

// refreshSnapshot is readSnapshot, unless "state" has the presumed size.
func (m *Member) refreshSnapshot(ctx context.Context) error {
	presumed := m.getPresumption()
	if presumed == nil {
		return m.readSnapshot(ctx)
	}
	replies, err := m.Files.RunBatch(ctx, 0, newOptionalStat(m.Files.GetPath(StatePath)))
	if err != nil {
		return err
	} else if replies[0].Info.Size != presumed.Size {
		return m.readSnapshot(ctx)
	}
	defer m.Files.lock()()
	if m.presumption != nil {
		m.isRefreshed, m.stateEnd, m.stateModTime = true, *presumed, replies[0].Info.ModTime
	}
	return nil
}

// presumeBase is the first step of TakeBase under a presumption. The result has a Base if the size of the record leaves the window of
// the clone's latest entry open. Otherwise needsRead says that the record is too short, and not that it needs a barrier.
func (m *Member) presumeBase(ctx context.Context, ref commitlog.RefID, read logRead) (_ Record, needsRead bool, _ error) {
	base := read.known.own
	if !m.isLatestPosition(ref, base) {
		return Record{}, false, nil // No read of "state" is known to have followed it.
	}
	replies, err := m.Files.RunBatch(ctx, 0, newOptionalStat(read.path))
	if err != nil {
		return Record{}, false, err
	} else if size := replies[0].Info.Size; size < base.Offset || size >= base.Offset+commitlog.WindowSize {
		return Record{}, size < base.Offset, nil
	}
	record, err := newRecord(ref, logView{tail: read.known, extent: commitlog.Extent{Offset: replies[0].Info.Size}, modTime: replies[0].Info.ModTime})
	record.Base = base
	return record, false, err
}
