package replica

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/cuvela/bkv/internal/backend"
	"github.com/cuvela/bkv/internal/commitlog"
	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/sliceutil"
	"github.com/cuvela/bkv/internal/transport"
)

// An accepted entry is provisional until an fsync is known to have covered it (I4). It may be fetched, but nobody frees data, or reports
// health or corruption, because of it.

// ErrProvisional means that an entry is not known to be durable, and that this client cannot write to its record.
var ErrProvisional = failure.Errorf(failure.ErrUnreachable, "a power loss of the server can still remove an entry")

// IsDurable reports whether an fsync is known to have covered the entry of record on m, which is in service. It is true without an
// entry. peerRecord is that of the same ref on the other server, or zero.
func (m *Member) IsDurable(record, peerRecord Record) bool {
	// A return to service has synced the entries of earlier epochs, and an upgrade its own.
	if record.IsSynced() || record.IsConfirmed || record.ArrivalTime != 0 || record.Epoch != m.GetMembership().Epoch {
		return true
	}
	// The other server's entry says nothing about a copy of itself. The second server gets a tag only once that is durable on the first.
	isShownByPeer := peerRecord.IsOnPeer || peerRecord.IsConfirmed || record.Ref.IsTag && m.GetIndex() == 0
	return isShownByPeer && !record.IsOnPeer && peerRecord.GetMove().Head == record.GetMove().Head
}

// SyncEntries makes the selected entries of refs durable on each usable member, and sends no request for one that IsDurable accepts. It
// returns ErrChanged if one has vanished. Without write access to a recent one it returns ErrProvisional, and the member stays usable.
func (s *Session) SyncEntries(ctx context.Context, refs Refs, isSelected func(*Member, Record) bool) error {
	provisionalErrs := make([]error, len(s.Members))
	err := s.RunAll(ctx, func(ctx context.Context, m *Member) error {
		var records []Record
		for _, name := range slices.Sorted(maps.Keys(refs[m])) {
			if record := refs[m][name]; isSelected(m, record) && !m.IsDurable(record, refs[m.GetPeer()][name]) {
				records = append(records, record)
			}
		}
		if len(records) == 0 {
			return nil
		}
		err := m.Files.ProbeStorage(ctx)
		if err == nil {
			err = RunParallel(ctx, records, m.syncEntry)
		}
		if !errors.Is(err, transport.ErrRejected) && !errors.Is(err, transport.ErrNoSpace) && !errors.Is(err, failure.ErrInvalid) {
			return err
		}
		if index := slices.IndexFunc(records, func(record Record) bool { return !m.isWrittenBack(record) }); index >= 0 {
			provisionalErrs[slices.Index(s.Members, m)] = failure.Errorf(ErrProvisional,
				"%s: %q is not known to be durable, so a power loss of the server can still remove it", m.URL, records[index].Name)
		}
		return nil
	})
	return cmp.Or(err, cmp.Or(provisionalErrs...))
}

// headSyncTimeout bounds the delay of a read by SyncNewHeads on a hung disk.
const headSyncTimeout = 2 * time.Second

// SyncNewHeads follows CheckHeads, and tries to make each head of refs durable that is new to the clone, recent, and provisional on every
// usable member. `remote gc` could otherwise delete the upload of a head whose values a lazy clone lacks. It skips exemptHeads. A read needs
// no write access, so its only errors are ErrChanged and the cause of ctx.
func (s *Session) SyncNewHeads(ctx context.Context, refs Refs, exemptHeads ...object.Hash) error {
	syncContext, cancel := context.WithTimeout(ctx, headSyncTimeout)
	defer cancel()
	for _, m := range s.ListUsable() {
		isProvisional := func(record Record) bool {
			return m.MayVanish(record, refs[m.GetPeer()][record.Name])
		}
		names := slices.DeleteFunc(Refs{m: refs[m]}.ListNames(), func(name string) bool {
			move := refs[m][name].GetMove()
			return move.Slice == m.GetSeenMove(name).Slice || slices.Contains(exemptHeads, move.Head) || !isProvisional(refs[m][name])
		})
		err := RunParallel(syncContext, names, func(ctx context.Context, name string) error {
			// A running push has usually ended by now, and barriers use up the windows of a busy branch.
			read := refs[m][name]
			if current, err := m.ReadRecord(ctx, read.Ref); err != nil || current.Start > read.Start || current.Start == read.Start && !isProvisional(current) {
				return err
			} else if err := m.Files.ProbeStorage(ctx); err != nil {
				return err
			}
			return m.syncEntry(ctx, read)
		})
		if errors.Is(err, ErrChanged) {
			return err
		} else if err != nil && len(s.GetSnapshot().Members) == 1 && s.Config.Files != nil { // On a pair, such a head is on one server only.
			s.storeProvisionalHeads(sliceutil.Map(names, func(name string) backend.Head { return backend.Head{Name: name, Commit: refs[m][name].GetMove().Head} }))
		}
	}
	return context.Cause(ctx)
}

// MayVanish reports whether the entry of record is recent, provisional and no copy. peerRecord is that of IsDurable.
func (m *Member) MayVanish(record, peerRecord Record) bool {
	return !record.IsOnPeer && !m.IsDurable(record, peerRecord) && !m.isWrittenBack(record)
}

// storeProvisionalHeads durably adds heads to the result of listProvisionalHeads.
func (s *Session) storeProvisionalHeads(heads []backend.Head) {
	encoded, _ := json.Marshal(append(s.listProvisionalHeads(), heads...)) // no field can fail
	if err := s.Config.Files.WriteFile(getFileName(s.Config, provisionalSuffix), encoded, true); err != nil {
		s.Config.Environment.OnWarning(fmt.Sprintf("cannot store which fetched heads are not durable: %v", err))
	}
}

// listProvisionalHeads returns the heads that SyncNewHeads has failed to sync on a single server, unless a later read shows another head
// or a durable entry. It is safe for concurrent use.
func (s *Session) listProvisionalHeads() []backend.Head {
	if len(s.GetSnapshot().Members) != 1 {
		return nil
	}
	heads, _ := readJSONFile[[]backend.Head](s.Config, provisionalSuffix) // Without the file, a clone relies on those heads as on any other.
	return slices.DeleteFunc(heads, func(head backend.Head) bool {
		record := s.Members[0].GetCachedRecord(commitlog.GetRefID(head.Name))
		return record.GetMove().Head != head.Commit || !s.Members[0].MayVanish(record, Record{})
	})
}

// isWrittenBack reports whether the file of record has been unchanged for WritebackDelay.
func (m *Member) isWrittenBack(record Record) bool {
	return !record.ModTime.IsZero() && m.session.now().Sub(record.ModTime) > WritebackDelay
}

// syncEntry appends a barrier behind the entry of read.
func (m *Member) syncEntry(ctx context.Context, read Record) error {
	record, err := m.TakeBase(ctx, read.Ref, false)
	if err != nil {
		return err
	} else if record.view.entry.Nonce == read.view.entry.Nonce {
		if m.session.Config.IsExclusive || m.IsDurable(Record{Ref: record.Ref, Entry: record.Entry}, Record{}) {
			return nil
		}
		// This session stores no position, so without a receipt each later command would append another barrier.
		return m.appendCheckedReceipt(ctx, record, commitlog.UnknownTime)
	}
	// The base of a later entry has synced it, unless a power loss has removed it before.
	move, err := m.FindMove(ctx, read.Ref, read.GetMove().Sequence)
	if err == nil && move.Head != read.GetMove().Head {
		return ErrChanged
	}
	return err
}

// appendCheckedReceipt appends a receipt for another client's entry. Readers take it to show that the slices were present after that entry.
func (m *Member) appendCheckedReceipt(ctx context.Context, record Record, unixTime int64) (err error) {
	if !m.isChecked(record) {
		err = m.checkUpload(ctx, record.GetMove().Slice)
	}
	if err == nil {
		_, err = m.appendReceipt(ctx, record, unixTime)
	}
	return err
}

// ExplainCorruption returns err, unless that reports corrupt or missing bytes, and m shows a collection that began during the attempt. It
// then returns ErrChanged: an entry that the attempt has read may have been provisional, and every deletion follows a new collection count.
func (m *Member) ExplainCorruption(ctx context.Context, err error) error {
	isCorruption := errors.Is(err, failure.ErrCorrupt) && !errors.Is(err, failure.ErrServerLost) && !errors.Is(err, errOtherRemote)
	if !isCorruption || m.GetError() != nil || m.GetIndex() < 0 || m.readSnapshot(ctx) != nil {
		return err
	}
	defer m.Files.lock()()
	if m.snapshot.CollectionCount > m.session.snapshot.CollectionCount {
		return ErrChanged
	}
	return err
}
