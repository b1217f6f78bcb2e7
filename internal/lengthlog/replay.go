package lengthlog

import (
	"bytes"
	"fmt"
	"slices"
	"sort"
)

// Summary is the part of the replayed state that does not depend on refs or packs.
type Summary struct {
	Position Position
	// LastChecksum identifies the last entry, so that its second copy is not applied.
	LastChecksum ID
	// DamageOffset, if not 0, is the end of the first entry of this epoch that cannot be decoded or
	// that contradicts the entries before it.
	DamageOffset int64
	// Mark, if not zero, is the nonce of the latest entry that marked this server as stale.
	Mark ID
	// Quoted and Peer are the latest positions that any author has called durable, on this server
	// and on the other.
	Quoted Position
	Peer   Position
	// PeerStaleEpoch is the latest epoch in which the other server is known to have lost data.
	PeerStaleEpoch int64
}

// maxEpochStep bounds what one entry adds to the epochs in a Summary, so that no entry can exhaust them. It exceeds the
// epoch of any real server, which the first entry on an empty disk must reach.
const maxEpochStep = 1 << 19

// GetEpochLimit returns the highest epoch that the next entry can give this server or the other one.
func (s Summary) GetEpochLimit() int64 {
	return max(s.Position.Epoch, s.Peer.Epoch, s.PeerStaleEpoch) + maxEpochStep
}

// GetFenceNonce returns the nonce of a fence: an entry that starts epoch on a server that has lost nothing.
func GetFenceNonce(epoch int64) ID { return ComputeDigest(fmt.Appendf(nil, "fence %d", epoch)) }

// GetFormat2FenceNonce is GetFenceNonce in format 2. A release that knows only format 1 takes this Mark for the
// stale flag, and so stops an operation that it began before the upgrade.
func GetFormat2FenceNonce(epoch int64) ID {
	return ComputeDigest(fmt.Appendf(nil, "format 2 fence %d", epoch))
}

// IsFenceNonce reports whether nonce is that of a fence that starts epoch, in either format.
func IsFenceNonce(nonce ID, epoch int64) bool {
	return !nonce.IsZero() && (nonce == GetFormat2FenceNonce(epoch) || nonce == GetFenceNonce(epoch))
}

// HasFormat1FenceMark reports whether Mark is that of a fence in format 1, which a later entry should clear.
func (s Summary) HasFormat1FenceMark() bool { return s.Mark == GetFenceNonce(s.Position.Epoch) }

// IsStale reports whether the server has the stale flag, which is any Mark but that of a fence.
func (s Summary) IsStale() bool { return !s.Mark.IsZero() && !IsFenceNonce(s.Mark, s.Position.Epoch) }

// Record is an entry at its offset in the length record.
type Record struct {
	// Entry may be set to nil by a caller that has finished with it.
	*Entry
	// Start and End delimit the first valid copy.
	Start, End int64
	// CopyCount is the number of valid copies that no other entry separates.
	CopyCount int
	// Void is set if the entry has no effect, because it is of another epoch or cannot be decoded.
	Void bool
	// After is the state after the last valid copy.
	After Summary
}

// Replay consumes the record's bytes from the position of Base on. The zero value starts at offset 0.
type Replay struct {
	Base    Summary
	Records []Record
	// length is the number of bytes fed after Base, and pending the unfinished frame at their end.
	length  int64
	pending []byte
}

// GetSummary returns the state after the last record.
func (r *Replay) GetSummary() Summary { return r.GetSummaryAfter(len(r.Records)) }

// GetSummaryAfter returns the state after the first recordCount records.
func (r *Replay) GetSummaryAfter(recordCount int) Summary {
	if recordCount == 0 {
		return r.Base
	}
	return r.Records[recordCount-1].After
}

// GetLength returns the offset of the next byte that Feed expects.
func (r *Replay) GetLength() int64 { return r.Base.Position.Offset + r.length }

// Rewind discards everything after the first recordCount records.
func (r *Replay) Rewind(recordCount int) {
	r.Records, r.pending = r.Records[:recordCount], nil
	r.length = r.GetSummary().Position.Offset - r.Base.Position.Offset
}

// Discard makes the state after the first recordCount records the base. Later entries that quote a
// position before it are no longer checked against it.
func (r *Replay) Discard(recordCount int) {
	length := r.GetLength()
	r.Base, r.Records = r.GetSummaryAfter(recordCount), slices.Delete(r.Records, 0, recordCount)
	r.length = length - r.Base.Position.Offset
}

// Feed consumes the next bytes of the record. Torn frames are skipped.
func (r *Replay) Feed(data []byte) {
	r.length += int64(len(data))
	if len(r.pending) > 0 {
		data = append(r.pending, data...)
	}
	var previous []byte
	scratch := make([]byte, 0, 512)
	for {
		end := bytes.IndexByte(data, frameEnd) + 1
		if end == 0 {
			break
		}
		frame := data[max(bytes.LastIndexByte(data[:end], frameStart), 0):end]
		data = data[end:]
		endOffset := r.GetLength() - int64(len(data))
		if bytes.Equal(frame, previous) {
			r.extendLastRecord(endOffset)
		} else if payload, checksum, valid := decodeFrame(frame, scratch); valid {
			r.addFrame(frame, payload, checksum, endOffset)
			previous = frame
		}
	}
	r.pending = nil
	if start := bytes.LastIndexByte(data, frameStart); start >= 0 && len(data)-start < MaxFrameSize {
		r.pending = bytes.Clone(data[start:])
	}
}

func (r *Replay) extendLastRecord(endOffset int64) {
	if count := len(r.Records); count > 0 {
		r.Records[count-1].After.Position.Offset = endOffset
		r.Records[count-1].CopyCount++
	}
}

// addFrame applies a valid frame. A second copy that another entry separates from the first is
// applied again, which has the effect of one more attempt by its author.
func (r *Replay) addFrame(frame, payload []byte, checksum ID, endOffset int64) {
	record := Record{Start: endOffset - int64(len(frame)), End: endOffset, CopyCount: 1, After: r.GetSummary()}
	summary := &record.After
	if checksum == summary.LastChecksum {
		r.extendLastRecord(endOffset)
		return
	}
	var err error
	if record.Entry, err = decodeEntry(payload); err != nil {
		record.Entry, record.Void = &Entry{}, true
		summary.noteDamage(endOffset)
	} else if record.Kind != KindBarrier {
		r.applyEntry(&record)
	}
	runningHash := ComputeDigest(append(summary.Position.Hash[:], checksum[:]...))
	copy(summary.Position.Hash[:], runningHash[:])
	copy(summary.Position.Anchor[:], frame[len(frame)-AnchorSize:])
	summary.Position.Offset, summary.LastChecksum = endOffset, checksum
	r.Records = append(r.Records, record)
}

func (r *Replay) applyEntry(record *Record) {
	summary := &record.After
	epoch, epochLimit := summary.Position.Epoch, summary.GetEpochLimit()
	switch {
	case record.Kind == KindEpoch && record.Epoch > epoch:
		summary.Position.Epoch, summary.DamageOffset, summary.Quoted = min(record.Epoch, epochLimit), 0, Position{}
		if record.Epoch > 1 {
			summary.Mark = record.Nonce
		}
		return
	case record.Kind == KindEpoch || record.Epoch < epoch:
		record.Void = true
		return
	case record.Epoch > epoch:
		record.Void = true
		summary.noteDamage(record.End)
		return
	}
	if record.Durable.Offset > record.Start || r.CheckPosition(record.Durable) == Mismatched {
		summary.noteDamage(record.End)
	} else {
		summary.Quoted = SelectLater(summary.Quoted, record.Durable)
	}
	peer := record.Peer
	peer.Epoch = min(peer.Epoch, epochLimit)
	summary.Peer = SelectLater(summary.Peer, peer)
	switch record.Kind {
	case KindStale:
		summary.Mark = record.Nonce
	case KindPeerStale:
		summary.PeerStaleEpoch = max(summary.PeerStaleEpoch, min(record.PeerEpoch, epochLimit))
	case KindRestored:
		if summary.Mark == record.Mark {
			summary.Mark = ID{}
		}
	}
}

func (s *Summary) noteDamage(offset int64) {
	if s.DamageOffset == 0 {
		s.DamageOffset = offset
	}
}

// Verdict is the result of CheckPosition.
type Verdict int

// The verdicts on a position.
const (
	// Matched means that the record has the prefix, or that a later epoch has superseded it.
	Matched Verdict = iota
	// Mismatched means that the bytes fed so far do not have the prefix.
	Mismatched
	// BeforeBase means that the position precedes the bytes that were fed.
	BeforeBase
)

// CheckPosition compares a position with the bytes fed so far.
func (r *Replay) CheckPosition(claim Position) Verdict {
	epoch := r.GetSummary().Position.Epoch
	switch {
	case claim.Offset == 0 || claim.Epoch < epoch:
		return Matched
	case claim.Epoch > epoch || claim.Offset > r.GetLength():
		return Mismatched
	case claim.Offset < r.Base.Position.Offset:
		return BeforeBase
	case r.GetSummaryAfter(r.CountRecordsBefore(claim.Offset)).Position.Hash != claim.Hash:
		return Mismatched
	}
	return Matched
}

// CountRecordsBefore returns the number of records whose first valid copy ends at or before offset.
func (r *Replay) CountRecordsBefore(offset int64) int {
	return sort.Search(len(r.Records), func(index int) bool { return r.Records[index].End > offset })
}
