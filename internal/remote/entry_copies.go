package remote

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/cuvela/bkv/internal/lengthlog"
	"github.com/cuvela/bkv/internal/transport"
	"github.com/cuvela/bkv/internal/transport/reliable"
)

// The lost reply to an append may have reported a failed fsync, so its bytes may turn into zeros at any time. If replay
// applies them apart from their repetition, every later position depends on them. Their writer then stores an entry copy
// in another file, and a read of the length record replaces such zeros by that copy.

const (
	// entryCopyRange is the length of the range of the length record whose copies share a file.
	entryCopyRange = 16 << 20
	// maxEntryCopyLength keeps the encoding of a copy within one write of an SFTP server.
	maxEntryCopyLength   = 16 << 10
	maxEntryCopyFileSize = 64 << 20
)

// entryCopy is a range of the length record between the durable positions Start and Durable. It is valid only for a record
// with the anchor of Durable, since a restored record reuses offsets.
type entryCopy struct {
	Offset         int64
	Data           []byte
	Start, Durable lengthlog.Position
}

func getEntryCopyPath(offset int64) string {
	return fmt.Sprintf("%s/lengths-copies-%d", PacksDirectory, offset/entryCopyRange)
}

// encode returns a line with a digest and JSON. The leading newline ends a torn line.
func (c entryCopy) encode() ([]byte, error) {
	body, err := json.Marshal(c)
	return fmt.Appendf(nil, "\n%s %s\n", lengthlog.ComputeDigest(body), body), err
}

// readEntryCopies returns the intact copies in the file for offset.
func (s *Server) readEntryCopies(ctx context.Context, offset int64) (copies []entryCopy, _ error) {
	data, _, err := s.Client.ReadUntilBadSector(ctx, getEntryCopyPath(offset), 0, maxEntryCopyFileSize)
	for line := range bytes.SplitSeq(data, []byte("\n")) {
		var decoded entryCopy
		digest, body, _ := bytes.Cut(line, []byte(" "))
		if string(digest) == lengthlog.ComputeDigest(body).String() && json.Unmarshal(body, &decoded) == nil &&
			decoded.Start.Offset >= 0 && decoded.Offset >= decoded.Start.Offset &&
			decoded.Durable.Offset-lengthlog.AnchorSize >= decoded.Offset && decoded.Durable.Offset > 0 {
			copies = append(copies, decoded)
		}
	}
	return copies, IgnoreAbsence(err)
}

// restoreZeroedEntries overwrites the zeros in data, the bytes of the length record at offset, with their entry copies.
// It is safe for concurrent use.
func (s *Server) restoreZeroedEntries(ctx context.Context, data []byte, offset int64) error {
	first, last := offset+int64(bytes.IndexByte(data, 0)), offset+int64(bytes.LastIndexByte(data, 0))
	for fileOffset := first - first%entryCopyRange; fileOffset <= last; fileOffset += entryCopyRange {
		copies, err := s.readEntryCopies(ctx, fileOffset)
		if err != nil {
			return err
		}
		for _, stored := range copies {
			start, end := max(stored.Offset, first), min(stored.Offset+int64(len(stored.Data)), last+1)
			if start >= end || bytes.IndexByte(data[start-offset:end-offset], 0) < 0 {
				continue
			}
			anchor, err := s.Client.Read(ctx, LengthsPath, stored.Durable.Offset-lengthlog.AnchorSize, lengthlog.AnchorSize)
			if err != nil {
				return err
			}
			if !stored.Durable.MatchesAnchor(anchor) {
				continue
			}
			if isUsed, err := s.checkEntryCopies(ctx, stored.Start); !isUsed {
				return err
			}
			copy(data[start-offset:end-offset], stored.Data[start-stored.Offset:])
		}
	}
	return nil
}

// getCopyScanRequest returns the first request of copySeparatedEntries.
func (a *recordAppend) getCopyScanRequest() transport.Request {
	return transport.NewReadRequest(LengthsPath, max(a.start.Offset-lengthlog.AnchorSize, 0), ReadWindow)
}

// copySeparatedEntries follows the acknowledgement of the barrier behind a repetition. It stores a copy of each repeated
// entry that replay applies more than once. pipelined may hold the reply to getCopyScanRequest.
func (a *recordAppend) copySeparatedEntries(ctx context.Context, barrier lengthlog.ID, pipelined []transport.Reply) error {
	var repeated []lengthlog.Record
	var durable lengthlog.Position
	recordCounts := map[lengthlog.ID]int{}
	err := a.server.ScanRecords(ctx, a.start, -1, func(record *lengthlog.Record) error {
		if record.Nonce == barrier {
			durable = record.After.Position
			return ErrEndOfRange
		}
		if slices.Contains(a.repeatedNonces, record.Nonce) {
			repeated = append(repeated, *record)
			recordCounts[record.Nonce]++
		}
		return nil
	}, pipelined...)
	if errors.Is(err, ErrAnchorMismatch) {
		return nil // the server has lost data, which the next read of the view reports
	} else if err != nil || durable.Offset == 0 {
		return err
	}
	var copies []entryCopy
	for _, record := range repeated {
		if recordCounts[record.Nonce] == 1 {
			continue
		}
		encoded, err := record.Encode()
		if err != nil {
			return err
		}
		// Replay needs the first frame, and the anchor of a position needs the last.
		frame := encoded[:len(encoded)/2]
		copies = appendEntryCopies(copies, entryCopy{record.Start, frame, a.start, durable})
		copies = appendEntryCopies(copies, entryCopy{record.After.Position.Offset - int64(len(frame)), frame, a.start, durable})
	}
	return ForEach(ctx, copies, a.server.storeEntryCopy)
}

// appendEntryCopies splits whole at maxEntryCopyLength and at the multiples of entryCopyRange, and appends it to copies.
func appendEntryCopies(copies []entryCopy, whole entryCopy) []entryCopy {
	for len(whole.Data) > 0 {
		length := min(int64(len(whole.Data)), maxEntryCopyLength, entryCopyRange-whole.Offset%entryCopyRange)
		copies = append(copies, entryCopy{whole.Offset, whole.Data[:length], whole.Start, whole.Durable})
		whole.Offset, whole.Data = whole.Offset+length, whole.Data[length:]
	}
	return copies
}

// storeEntryCopy appends stored to its file until that is acknowledged.
func (s *Server) storeEntryCopy(ctx context.Context, stored entryCopy) error {
	line, err := stored.encode()
	if err != nil {
		return err
	}
	_, err = reliable.Run(ctx, s.Client, reliable.Request{IsWrite: true}, func(ctx context.Context) (struct{}, error) {
		return struct{}{}, s.Client.Append(ctx, getEntryCopyPath(stored.Offset), line)
	})
	return err
}

// checkEntryCopies reports whether the session uses entry copies. An earlier release ignores them, and may have healed the
// record without them. So they are ignored if the entries after start agree better with the zeros.
func (s *Server) checkEntryCopies(ctx context.Context, start lengthlog.Position) (bool, error) {
	if isUsed := s.usesEntryCopies.Load(); isUsed != nil {
		return *isUsed, nil
	}
	withCopies, err := s.findContradiction(ctx, start, true)
	withZeros := withCopies
	if err == nil && withCopies != math.MaxInt64 {
		withZeros, err = s.findContradiction(ctx, start, false)
	}
	if err != nil {
		return false, err
	}
	s.usesEntryCopies.CompareAndSwap(nil, new(withCopies >= withZeros))
	return *s.usesEntryCopies.Load(), nil
}

// findContradiction replays the record after start, and returns Summary.DamageOffset, or math.MaxInt64 instead of 0.
func (s *Server) findContradiction(ctx context.Context, start lengthlog.Position, usesEntryCopies bool) (offset int64, _ error) {
	session := s.ForkSession(&ServerState{})
	session.usesEntryCopies.Store(&usesEntryCopies)
	err := session.ScanRecords(ctx, start, -1, func(record *lengthlog.Record) error {
		offset = record.After.DamageOffset
		return nil
	})
	if errors.Is(err, ErrAnchorMismatch) {
		err = nil // the bytes before start are corrupt, which does not concern the copies
	}
	return cmp.Or(offset, math.MaxInt64), err
}
