package sftpfile

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"io"
	"math"
	"path"
	"slices"

	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/transport"
	"github.com/cuvela/bkv/internal/transport/remotepath"
)

const (
	// A read of at most maxBlindReadSize is requested whole. A longer one usually means "to the end
	// of the file", so it starts with initialReadSize and learns the size.
	maxBlindReadSize = 32 << 20
	initialReadSize  = 1 << 20
	maxReadSize      = 1 << 30

	// A listing sends this many READDIR requests, each good for 100 entries on OpenSSH, and starts
	// again with readdirGrowth times as many if they were not enough.
	initialReaddirCount = 16
	readdirGrowth       = 16
	maxReaddirCount     = 1 << 16
	// pipelinedReaddirCount applies in a pipeline, whose caller lists a larger directory separately.
	pipelinedReaddirCount = 3
)

var errNotRegularFile = errors.New("not a regular file")

// Stat implements transport.Transport.
func (t *Transport) Stat(ctx context.Context, name string) (info transport.FileInfo, err error) {
	err = t.runOperation(ctx, "stat", name, func(s *session) error {
		var requests batch
		requests.addPathRequest(typeStat, t.getServerPath(name))
		replies, err := s.runBatch(ctx, requests)
		if err == nil {
			info, err = replies[0].decodeAttributes()
		}
		return err
	})
	info.Name = path.Base(name)
	return info, err
}

// List implements transport.Transport.
func (t *Transport) List(ctx context.Context, name string) (entries []transport.FileInfo, err error) {
	err = t.runOperation(ctx, "list", name, func(s *session) error {
		for readdirCount := initialReaddirCount; readdirCount <= maxReaddirCount; readdirCount *= readdirGrowth {
			var isComplete bool
			if entries, isComplete, err = s.listDirectory(ctx, t.getServerPath(name), readdirCount); err != nil {
				return err
			} else if isComplete {
				return t.checkListing(entries)
			}
		}
		return failure.Errorf(transport.ErrRejected, "the directory needs more than %d READDIR requests", maxReaddirCount)
	})
	if err != nil {
		return nil, err
	} else if remotepath.ShowsTemporaryFiles(ctx) {
		return slices.DeleteFunc(entries, isDotEntry), nil
	}
	return omitTemporaryFiles(entries), nil
}

func isDotEntry(entry transport.FileInfo) bool { return entry.Name == "." || entry.Name == ".." }

// checkListing fails for a listing without any entry, if the server's other listings have "." and "..". OpenSSH answers a failed
// readdir with the end of the directory.
func (t *Transport) checkListing(entries []transport.FileInfo) error {
	if slices.ContainsFunc(entries, isDotEntry) {
		t.listsDotEntries.Store(true)
	} else if len(entries) == 0 && t.listsDotEntries.Load() {
		return failure.Errorf(transport.ErrUnreadable, "the listing lacks the entry \".\", so the directory is unreadable")
	}
	return nil
}

func omitTemporaryFiles(entries []transport.FileInfo) []transport.FileInfo {
	return slices.DeleteFunc(entries, func(entry transport.FileInfo) bool { return remotepath.IsTemporary(entry.Name) || isDotEntry(entry) })
}

// listDirectory includes temporary files, "." and "..".
func (s *session) listDirectory(ctx context.Context, serverPath string, readdirCount int) (entries []transport.FileInfo, isComplete bool, err error) {
	var requests batch
	requests.addListing(serverPath, readdirCount)
	replies, err := s.runBatch(ctx, requests)
	if err != nil {
		return nil, false, err
	}
	return decodeListing(replies)
}

func (b *batch) addListing(serverPath string, readdirCount int) {
	b.addOpendir(serverPath)
	for range readdirCount {
		b.addRequest(request{packetType: typeReaddir, handleSlot: 1})
	}
	b.addClose(1)
}

// decodeListing decodes the replies to addListing.
func decodeListing(replies []reply) (entries []transport.FileInfo, isComplete bool, err error) {
	if err := replies[0].getError(typeHandle); err != nil {
		return nil, false, err
	}
	for _, r := range replies[1 : len(replies)-1] {
		names, err := r.decodeNames()
		if errors.Is(err, io.EOF) {
			return entries, true, nil
		} else if err != nil {
			return nil, false, err
		}
		entries = append(entries, names...)
	}
	return entries, false, nil
}

// Read implements transport.Transport. The result always comes from one open of the file, so it
// never mixes the contents from before and after a replace.
func (t *Transport) Read(ctx context.Context, name string, offset, length int64) (data []byte, err error) {
	if err := remotepath.ValidateRange(offset, length); err != nil {
		return nil, err
	}
	length = min(length, math.MaxInt64-offset)
	err = t.runOperation(ctx, "read", name, func(s *session) error {
		requestedSize := length
		if length > maxBlindReadSize {
			requestedSize = initialReadSize
		}
		for {
			var fileSize int64
			data, fileSize, err = s.readRange(ctx, t.getServerPath(name), offset, requestedSize)
			availableSize := min(length, fileSize-offset)
			if err != nil || int64(len(data)) < requestedSize || requestedSize >= availableSize {
				return err
			}
			if availableSize > maxReadSize {
				return failure.Errorf(transport.ErrRejected, "the range has %d bytes; the limit of one read is %d", availableSize, maxReadSize)
			}
			// The margin covers a file that is growing.
			requestedSize = min(length, availableSize+availableSize/8)
		}
	})
	return data, err
}

func (s *session) readRange(ctx context.Context, serverPath string, offset, length int64) (data []byte, fileSize int64, err error) {
	var requests batch
	requests.addOpen(1, serverPath, openRead)
	requests.addRequest(request{packetType: typeFstat, handleSlot: 1})
	requests.addRead(1, offset, length, s.packetDataSize)
	requests.addClose(1)
	replies, batchErr := s.runBatch(ctx, requests)
	if len(replies) < 2 {
		return nil, 0, batchErr
	}
	if err = replies[0].getError(typeHandle); err == nil {
		data, fileSize, err = decodeRead(replies[1], replies[2:], offset, length, s.packetDataSize)
	}
	return data, fileSize, cmp.Or(batchErr, err)
}

func (b *batch) addRead(handleSlot int, offset, length int64, packetSize int) {
	for position := int64(0); position < length; position += int64(packetSize) {
		pieceSize := int(min(int64(packetSize), length-position))
		b.addRequest(request{packetType: typeRead, handleSlot: handleSlot, fields: encodeRange(offset+position, pieceSize)})
	}
}

// decodeRead decodes the reply to an fstat, and those to the addRead that follows it, or a prefix of them.
func decodeRead(attributes reply, replies []reply, offset, length int64, packetSize int) (data []byte, fileSize int64, err error) {
	info, err := attributes.decodeAttributes()
	if err != nil {
		return nil, 0, err
	}
	if info.IsDir {
		return nil, 0, failure.Errorf(transport.ErrRejected, "%w", errNotRegularFile)
	}
	if offset >= info.Size {
		return nil, info.Size, nil
	}
	switch data, err = decodePieces(replies, length, packetSize); {
	case errors.Is(err, errGenericFailure):
		err = failure.Errorf(transport.ErrUnreadable, "%w", err)
	case err != nil && !errors.Is(err, io.EOF):
	case int64(len(data)) < min(length, info.Size-offset): // A short piece is the end of the file only if the size agrees.
		err = failure.Errorf(transport.ErrUnreadable, "short read: the file has a bad sector, or was truncated")
	default:
		err = nil
	}
	return data, info.Size, err
}

// decodePieces joins the data of the replies to addRead, up to the first piece that is short or has an error, such as io.EOF.
func decodePieces(replies []reply, length int64, packetSize int) (_ []byte, err error) {
	var pieces [][]byte
	for index := 0; index < len(replies) && length > 0; index++ {
		var piece []byte
		expectedSize := min(int64(packetSize), length)
		if piece, err = replies[index].decodeString(typeData); int64(len(piece)) > expectedSize {
			piece, err = nil, errMalformedPacket
		}
		if pieces, length = append(pieces, piece), length-expectedSize; int64(len(piece)) < expectedSize {
			break
		}
	}
	return bytes.Join(pieces, nil), err
}
