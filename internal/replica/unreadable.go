package replica

import (
	"context"
	"fmt"

	"github.com/cuvela/bkv/internal/codec"
	"github.com/cuvela/bkv/internal/commitlog"
)

// A bad sector reads as zeros, so it can hide the last accepted entry of a record, and may be readable again later. Nobody takes a head, a
// base or a snapshot from such a record (I1): its member is out of service, until a read succeeds or a return to service has given those bytes up.

// mayHideEntry reports whether unreadable bytes follow the entry of v, which no return to service has given up.
func (v logView) mayHideEntry() bool {
	return v.extent.UnreadableEnd > v.entry.End && v.extent.GetEnd() >= v.entry.End+commitlog.WindowSize && v.contents.ArrivalTimes[v.getWaiverID()] == 0
}

// getWaiverID returns what a receipt names, in place of an entry, to give up the unreadable bytes after the entry of v.
func (v logView) getWaiverID() codec.ID {
	return codec.ComputeDigest(codec.AppendInt(appendID([]byte("unreadable"), v.entry.Nonce), v.extent.UnreadableEnd))
}

// newUnreadableEvidence returns the evidence that a read of the bytes after the entry of view refutes.
func newUnreadableEvidence(path string, view logView) evidence {
	return evidence{Path: path, IsUnreadable: true, From: max(view.entry.End, view.extent.Offset), To: view.extent.UnreadableEnd}
}

// checkReadable reports a loss if the record of ref may hide an entry, unless the snapshot has m out of service already.
func (m *Member) checkReadable(ref commitlog.RefID, view logView) error {
	unlock := m.Files.lock()
	isStale := m.staleness != nil || m.getMembership().StaleReasons != 0
	if unlock(); isStale || !view.mayHideEntry() {
		return nil
	}
	return m.reportEvidence(fmt.Sprintf("%s is unreadable before offset %d", m.describeRef(ref), view.extent.UnreadableEnd),
		newUnreadableEvidence(m.Files.GetRecordPath(ref), view))
}

// waiveUnreadable follows the read of record on a stale member, whose return compares that ref with the other server and the marks. It
// appends a waiver if the record may hide an entry, and returns the record afterwards.
func (m *Member) waiveUnreadable(ctx context.Context, record Record) (_ Record, err error) {
	// A bad sector at the end of the record grows with the first append, which is therefore repeated.
	for retry := m.StartRetry(); err == nil && record.view.mayHideEntry() && m.GetMembership().StaleReasons != 0; {
		waiverID := record.view.getWaiverID()
		record, err = m.appendAnchored(ctx, record.Ref, func(nonce codec.ID) []byte { return commitlog.EncodeReceipt(nonce, waiverID, commitlog.UnknownTime) })
		if err == nil && record.view.mayHideEntry() {
			err = retry.WaitAfterRace(ctx)
		}
	}
	return record, err
}
