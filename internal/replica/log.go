package replica

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"io/fs"
	"iter"
	"slices"
	"strings"
	"time"

	"github.com/cuvela/bkv/internal/codec"
	"github.com/cuvela/bkv/internal/commitlog"
	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/transport"
	"github.com/cuvela/bkv/internal/transport/reliable"
)

// This file reads and extends any record: that of a ref, or "state".

// tailReadSize holds three ordinary entries, and listedTailSize the last push with its barrier and its receipt.
const tailReadSize, listedTailSize = 1536, 896

// tail is what a clone remembers of a record.
type tail struct {
	// entry is the last accepted one, and arrivalTime that of its receipt, or 0.
	entry       commitlog.Entry
	arrivalTime int64
	isOwnEntry  bool
	// own is the end of this clone's last acknowledged append. The clone has read the record up to there.
	own commitlog.Position
}

// isDurable reports whether the fsync of an own append has covered the entry.
func (t tail) isDurable() bool { return t.own.Offset > t.entry.Start }

// getReadOffset returns where the next read begins. A provisional entry is read again, since a power loss can replace it.
func (t tail) getReadOffset() int64 {
	if t.isDurable() {
		return t.own.Offset - commitlog.AnchorSize
	}
	return max(0, t.entry.Base.Offset-commitlog.AnchorSize)
}

// logView is a record at one moment.
type logView struct {
	tail
	// extent reaches the end of the record.
	extent   commitlog.Extent
	contents commitlog.Contents
	modTime  time.Time
	isAbsent bool
	// lacksOwn is set if the record has lost the append that was tail.own.
	lacksOwn bool
}

// hasOpenWindow reports whether an entry whose base is v.own could still be accepted.
func (v logView) hasOpenWindow() bool {
	return !v.own.IsZero() && v.extent.GetEnd() < v.own.Offset+commitlog.WindowSize
}

func newLogRead(path string, offset, length int64) transport.Request {
	return transport.Request{Operation: transport.OperationRead, Path: path, Offset: offset, Length: length, IsOptional: true, ZeroesBadSectors: true}
}

func newOptionalStat(path string) transport.Request {
	return transport.Request{Operation: transport.OperationStat, Path: path, IsOptional: true}
}

// RunBatch is reliable.Client.RunBatch for the append-only files. A record or an offers file has no zero byte, so a read
// that returns one is repeated until two replies agree. A corrupt reply would otherwise hide an entry.
func (m *ServerFiles) RunBatch(ctx context.Context, attemptCount int, requests ...transport.Request) ([]transport.Reply, error) {
	replies, err := m.runUnverified(ctx, attemptCount, requests)
	for index, request := range requests[:len(replies)] {
		const maxReadCount = 4
		_, inStore, _ := strings.Cut(request.Path, "/")
		name, _, _ := strings.Cut(inStore, "/")
		isStable := !slices.Contains([]string{StatePath, BranchDirectory, TagDirectory, OfferDirectory}, name)
		for readCount := 1; err == nil && !isStable && readCount < maxReadCount && slices.Contains(replies[index].Data, 0); readCount++ {
			var repeated []transport.Reply
			if repeated, err = m.Client.RunBatch(ctx, 0, request); err == nil {
				isStable, replies[index] = bytes.HasPrefix(repeated[0].Data, replies[index].Data), repeated[0]
			}
		}
	}
	return replies, err
}

var errNoReply = errors.New("an append has had no reply for half of the retry timeout")

// runUnverified bounds the time of each append without a pipeline. Only the growth of the file shows its progress, and other writers
// can cause that for ever.
func (m *ServerFiles) runUnverified(ctx context.Context, attemptCount int, requests []transport.Request) (replies []transport.Reply, _ error) {
	for len(replies) < len(requests) && requests[len(replies)].Operation == transport.OperationAppend && !m.Client.CanPipeline() {
		appendContext, cancel := context.WithTimeoutCause(ctx, m.session.Config.Environment.RetryTimeout/2, errNoReply)
		next, err := m.Client.RunBatch(appendContext, attemptCount, requests[len(replies)])
		if cancel(); err != nil {
			return replies, err
		}
		replies = append(replies, next...)
	}
	next, err := m.Client.RunBatch(ctx, attemptCount, requests[len(replies):]...)
	return append(replies, next...), err
}

// ReadExtent returns up to length bytes of an append-only file. An absent file is empty, and a bad sector reads as zeros.
func (m *ServerFiles) ReadExtent(ctx context.Context, path string, offset, length int64) (commitlog.Extent, error) {
	replies, err := m.RunBatch(ctx, 0, newLogRead(path, offset, length))
	if err != nil {
		return commitlog.Extent{}, err
	}
	return commitlog.Extent{Offset: offset, Data: replies[0].Data, UnreadableEnd: replies[0].UnreadableEnd}, nil
}

// ReadTail returns the last length bytes of an append-only file.
func (m *ServerFiles) ReadTail(ctx context.Context, path string, length int64) (commitlog.Extent, error) {
	info, err := m.Client.Stat(ctx, path)
	if errors.Is(err, fs.ErrNotExist) {
		return commitlog.Extent{}, nil
	} else if err != nil {
		return commitlog.Extent{}, err
	}
	return m.ReadExtent(ctx, path, max(0, info.Size-length), min(info.Size, length))
}

// readToEnd returns a file from offset to its end, which is about size, in one reply.
func (m *ServerFiles) readToEnd(ctx context.Context, path string, offset, size int64) (commitlog.Extent, error) {
	for length := max(size-offset, 0) + tailReadSize; ; length *= 2 {
		if extent, err := m.ReadExtent(ctx, path, offset, length); err != nil || int64(len(extent.Data)) < length {
			return extent, err
		}
	}
}

// IterateLastEntries yields the accepted entries of ref from the end of its record, newest first. It checks and caches nothing, and so
// reads less than ReadRecord and IterateEntries. It yields an error last.
func (m *ServerFiles) IterateLastEntries(ctx context.Context, ref commitlog.RefID) iter.Seq2[Entry, error] {
	return func(yield func(Entry, error) bool) {
		replies, err := m.RunBatch(ctx, 0, newOptionalStat(m.GetRecordPath(ref)))
		if err != nil {
			yield(Entry{}, err)
			return
		}
		end := Entry{Update: commitlog.Update{Name: "end"}, Start: replies[0].Info.Size}
		for entry, err := range m.iterateEntries(ctx, ref, end, 2*typicalPushSize) {
			if (err != nil || entry.Start < end.Start) && !yield(entry, err) {
				return
			}
		}
	}
}

// logRead is the read of a record's tail within a batch.
type logRead struct {
	path  string
	known tail
	// tailOffset probably precedes the last entry, by a listing or a note. It saves a read from the known entry that would end before that.
	tailOffset int64
	// rereadsEntry extends the read back to the base of the known entry, even if that is durable.
	rereadsEntry bool
	// omitsStat is for a read that probably reaches the end of the record, and whose caller needs no file time.
	omitsStat bool
	// appended is an append that precedes the read in the batch, and nonce is its nonce.
	appended []byte
	nonce    codec.ID
	// mustExist is set for the entry of a ref, which is void without the append that has given it a base.
	mustExist bool
}

func (r logRead) listRequests() []transport.Request {
	offset := r.known.getReadOffset()
	if r.known.own.IsZero() && r.appended == nil && r.tailOffset > offset+tailReadSize-listedTailSize {
		offset = r.tailOffset
	}
	end := offset + tailReadSize + int64(len(r.appended))
	if r.rereadsEntry && r.known.isDurable() && r.known.entry.Start > 0 {
		offset = max(0, r.known.entry.Base.Offset-commitlog.AnchorSize)
	}
	if r.omitsStat {
		return []transport.Request{newLogRead(r.path, offset, end-offset)}
	}
	return []transport.Request{newLogRead(r.path, offset, end-offset), newOptionalStat(r.path)}
}

// reachesEnd reports whether r needs no stat to find the end of a record that has size bytes before r.appended. A short read that
// ends with a sector may have met a bad one.
func (r logRead) reachesEnd(size int64) bool {
	return size > 0 && size < r.known.getReadOffset()+tailReadSize && (size+int64(len(r.appended)))%reliable.SectorSize != 0
}

// newAppend returns the request for r.appended. An accepted entry shows that its author has synced the directory.
func (r logRead) newAppend(createsParent bool) transport.Request {
	exists := !r.known.own.IsZero() || r.known.entry.Start > 0
	return transport.Request{
		Operation: transport.OperationAppend, Path: r.path, Data: r.appended, Offset: max(r.known.own.Offset, r.known.entry.End),
		MustExist: r.mustExist, HasDurableEntry: exists, CreatesParent: createsParent && !exists,
	}
}

// finishRead turns the replies to r.listRequests into a view. It reads more only if they do not include the last accepted entry.
func (m *ServerFiles) finishRead(ctx context.Context, r logRead, replies []transport.Reply) (view logView, err error) {
	request := r.listRequests()[0]
	view = logView{tail: r.known, isAbsent: replies[0].IsAbsent}
	view.extent = commitlog.Extent{Offset: request.Offset, Data: replies[0].Data, UnreadableEnd: replies[0].UnreadableEnd}
	isAtEnd, size := int64(len(view.extent.Data)) < request.Length, view.extent.GetEnd()
	if !r.omitsStat {
		size, view.modTime = replies[1].Info.Size, replies[1].Info.ModTime
	} else if !isAtEnd || len(view.extent.Data) == 0 {
		if replies, err = m.RunBatch(ctx, 0, newOptionalStat(r.path)); err != nil {
			return view, err
		}
		size = replies[0].Info.Size
	}
	if own := r.known.own; !own.IsZero() && !view.extent.HasPosition(own) && (own.Offset > request.Offset || len(view.extent.Data) == 0) {
		// Another request tells a lost append from a corrupt reply.
		hasOwn, err := m.hasPosition(ctx, r.path, own)
		if err != nil {
			return view, err
		}
		if view.lacksOwn, isAtEnd = !hasOwn, false; !hasOwn {
			view.tail = tail{}
		}
	}
	for span := int64(tailReadSize + len(r.appended)); ; span *= 4 {
		if isAtEnd {
			view.contents = view.extent.Decode()
			accepted := view.contents.Accepted
			isUnchanged := view.isDurable() && view.extent.HasPosition(view.own) && !view.contents.HasUndecided
			// An undecided entry starts within a window of the extent's start, and so precedes each accepted one.
			if len(accepted) > 0 {
				view.setEntry(accepted[len(accepted)-1])
				break
			} else if isUnchanged {
				view.setEntry(view.entry)
				break
			} else if view.extent.Offset == 0 {
				view.setEntry(commitlog.Entry{})
				break
			}
			size = min(size, view.extent.Offset)
		}
		if view.extent, err = m.readToEnd(ctx, r.path, max(0, size-span), max(size, view.extent.GetEnd())); err != nil {
			return view, err
		}
		isAtEnd = true
	}
	if r.appended != nil {
		if position := view.extent.FindAppend(r.nonce); !position.IsZero() {
			view.own = position
		}
		view.isOwnEntry = view.isOwnEntry || view.entry.Nonce == r.nonce
	}
	return view, nil
}

func (v *logView) setEntry(entry commitlog.Entry) {
	if entry.Nonce != v.entry.Nonce {
		v.arrivalTime, v.isOwnEntry = 0, false
	}
	entry.IsConfirmed = entry.IsConfirmed || v.contents.IsConfirmed[entry.Nonce]
	v.entry, v.arrivalTime = entry, cmp.Or(v.contents.ArrivalTimes[entry.Nonce], v.arrivalTime)
}

// hasAppended reports whether v.own is the append of r.
func (v logView) hasAppended(r logRead) bool { return v.own.Anchor == commitlog.GetAnchor(r.nonce) }

// hasAppendFrom reports whether v has all of appended, and that starts at offset or later.
func (v logView) hasAppendFrom(appended []byte, offset int64) bool {
	index := bytes.Index(v.extent.Data, appended)
	return index >= 0 && v.extent.Offset+int64(index) >= offset
}

// getPadding returns the bytes that must precede the next append, or nil. If the record ends in a bad sector, its author could never read
// the append of r, and so has no base.
func (v logView) getPadding(r logRead) []byte {
	const maxSectorSize = 4096
	if v.hasAppended(r) || !bytes.HasSuffix(v.extent.Data, []byte{0}) {
		return nil
	}
	return bytes.Repeat([]byte{' '}, maxSectorSize)
}

// hasAccepted reports whether the entry that r has appended is accepted.
func (v logView) hasAccepted(r logRead) bool {
	return slices.ContainsFunc(v.contents.Accepted, func(entry commitlog.Entry) bool { return entry.Nonce == r.nonce })
}

func newPositionRead(path string, position commitlog.Position) transport.Request {
	return newLogRead(path, max(0, position.Offset-commitlog.AnchorSize), commitlog.AnchorSize)
}

func (m *ServerFiles) hasPosition(ctx context.Context, path string, position commitlog.Position) (bool, error) {
	replies, err := m.RunBatch(ctx, 0, newPositionRead(path, position))
	if err != nil || position.Anchor.Matches(replies[0].Data) {
		return err == nil, err
	}
	return false, m.CheckDirectory(ctx)
}

// runWriteBatch is reliable.Client.RunBatch for appends to records and feeds. A failed fsync takes the member out of service.
func (m *Member) runWriteBatch(ctx context.Context, attemptCount int, requests ...transport.Request) ([]transport.Reply, error) {
	if err := m.Files.ProbeStorage(ctx); err != nil {
		return nil, err
	}
	replies, err := m.Files.RunBatch(ctx, attemptCount, requests...)
	if errors.Is(err, transport.ErrSyncFailed) {
		err = m.ReportLoss(commitlog.StaleSyncFailure, "%v", err)
	}
	return replies, err
}

// Retry paces the attempts at one write. Its zero value is not valid.
type Retry struct {
	member  *Member
	backoff *reliable.Backoff
	// failureCount counts the attempts without a reply, and raceCount those that another writer has overtaken.
	failureCount, raceCount int
}

// StartRetry returns a Retry whose timeout runs from now.
func (m *Member) StartRetry() *Retry { return &Retry{member: m, backoff: m.Client.StartBackoff()} }

// WaitAfterFailure returns nil once the next attempt is due, unless cause is definite or the retry timeout has passed.
func (r *Retry) WaitAfterFailure(ctx context.Context, cause error) error {
	if errors.Is(cause, failure.ErrCorrupt) {
		return cause
	}
	r.failureCount++
	return r.backoff.Wait(ctx, cause)
}

// WaitAfterRace waits for a random time that doubles with each call, so that one of the racing writers gets through.
func (r *Retry) WaitAfterRace(ctx context.Context) error {
	if r.raceCount++; r.raceCount > maxRaceCount {
		return errContended
	}
	r.backoff = r.member.Client.StartBackoff()
	limit := max(r.member.Client.GetTiming().GetRoundTripTime(), time.Millisecond) << min(r.raceCount, 12)
	return reliable.Sleep(ctx, r.member.Random.DrawDuration(min(limit, maxRaceDelay)))
}

const (
	maxRaceCount = 40
	maxRaceDelay = 4 * time.Second
)

var errContended = failure.Errorf(failure.ErrUnreachable, "other writers have overtaken %d attempts to append to one record", maxRaceCount)
