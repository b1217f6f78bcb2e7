package sftpfile

import (
	"bytes"
	"context"
	"errors"
	"io"
	"path"
	"slices"

	"github.com/cuvela/bkv/internal/transport"
)

// maxExactReadSize is the length up to which a read is expected to end before the file does, as that of an anchor or a trailer.
const maxExactReadSize = 128

// addReads adds requests, which are reads and stats, to p. With isLast, no write follows in p, so a read may be repeated afterwards.
func (t *Transport) addReads(ctx context.Context, p *pipeline, s *session, requests []transport.Request, isLast bool) {
	files := map[string]*fileReads{}
	for _, next := range requests {
		file := files[next.Path]
		if file == nil {
			file = &fileReads{serverPath: t.getServerPath(next.Path), isRetained: next.Path == p.retainedPath, startIndex: len(p.requests)}
			file.planRequests(slices.DeleteFunc(slices.Clone(requests), func(other transport.Request) bool { return other.Path != next.Path }),
				s.packetDataSize, !isLast || !s.hasPredictableHandles)
			files[next.Path], p.requests = file, append(p.requests, file.requests...)
		}
		p.operations = append(p.operations, pipelinedOperation{file.startIndex, file.startIndex + len(file.requests),
			func(replies []reply) (transport.Reply, error) {
				return next.AllowAbsence(file.decodeReply(ctx, s, next, replies))
			}})
	}
}

// fileReads are the consecutive reads and stats of one file in a pipeline. They share one handle and one stat.
type fileReads struct {
	serverPath string
	// isRetained is set if the reads use the handle of an earlier append. A stat then names the path, which may be another file by now.
	isRetained bool
	// requests begin at startIndex of the pipeline. The other indexes are into requests, and -1 if there is no such request.
	requests                                     batch
	startIndex, openIndex, fstatIndex, statIndex int
	ranges                                       []byteRange
}

// byteRange is a range of a file whose read requests begin at index.
type byteRange struct {
	offset, length int64
	index          int
}

func (r byteRange) contains(read transport.Request) bool {
	return r.offset <= read.Offset && read.Length <= r.length-(read.Offset-r.offset)
}

// planRequests sets f.requests. A read inside the range of an earlier one needs no request. needsSize adds an fstat, for reads that cannot
// be repeated, or whose server may shorten them at any offset.
func (f *fileReads) planRequests(operations []transport.Request, packetSize int, needsSize bool) {
	hasStat, hasRead := false, false
	for _, next := range operations {
		isRead := next.Operation == transport.OperationRead
		hasStat, hasRead, needsSize = hasStat || !isRead, hasRead || isRead, needsSize || isRead && next.Length == 0
	}
	f.openIndex, f.fstatIndex, f.statIndex = -1, -1, -1
	handleSlot := retainedSlot
	if hasRead && !f.isRetained {
		handleSlot, needsSize = 1, needsSize || hasStat
		f.openIndex = f.requests.addOpen(handleSlot, f.serverPath, openRead)
	}
	if hasRead && needsSize {
		f.fstatIndex = f.requests.addRequest(request{packetType: typeFstat, handleSlot: handleSlot})
	}
	for _, next := range operations {
		if next.Operation == transport.OperationRead && !slices.ContainsFunc(f.ranges, func(r byteRange) bool { return r.contains(next) }) {
			f.ranges = append(f.ranges, byteRange{next.Offset, next.Length, len(f.requests)})
			f.requests.addRead(handleSlot, next.Offset, next.Length, packetSize)
		}
	}
	if f.openIndex >= 0 {
		f.statIndex = f.fstatIndex
		f.requests.addClose(handleSlot)
	} else if hasStat {
		f.statIndex = f.requests.addPathRequest(typeStat, f.serverPath)
	}
}

// decodeReply returns the result of next, given the replies to f.requests. It repeats a read whose replies are inconclusive.
func (f *fileReads) decodeReply(ctx context.Context, s *session, next transport.Request, replies []reply) (result transport.Reply, err error) {
	if f.openIndex >= 0 {
		if err := replies[f.openIndex].getError(typeHandle); err != nil {
			return result, err
		}
	}
	if next.Operation == transport.OperationStat {
		result.Info, err = replies[f.statIndex].decodeAttributes()
		result.Info.Name = path.Base(next.Path)
		return result, err
	}
	source := f.ranges[slices.IndexFunc(f.ranges, func(r byteRange) bool { return r.contains(next) })]
	var data []byte
	if f.fstatIndex >= 0 {
		data, _, err = decodeRead(replies[f.fstatIndex], replies[source.index:], source.offset, source.length, s.packetDataSize)
	} else if data, err = decodePieces(replies[source.index:], source.length, s.packetDataSize); !f.isConclusive(source, data, err, replies) {
		result.Data, _, err = s.readRange(ctx, f.serverPath, next.Offset, next.Length)
		return result, err
	} else {
		err = nil
	}
	if result.Data = data; source.offset != next.Offset || source.length != next.Length {
		data = data[min(next.Offset-source.offset, int64(len(data))):]
		result.Data = bytes.Clone(data[:min(next.Length, int64(len(data)))])
	}
	return result, err
}

// isConclusive reports whether data and err, which decodePieces has returned for source, are what the file at f.serverPath has there.
// A read that reaches a bad sector is short, like one that reaches the end of the file, but it ends at the boundary of a sector.
func (f *fileReads) isConclusive(source byteRange, data []byte, err error, replies []reply) bool {
	end, size := source.offset+int64(len(data)), int64(-1)
	if f.statIndex >= 0 {
		info, statErr := replies[f.statIndex].decodeAttributes()
		if size = info.Size; statErr != nil || len(data) > 0 && size < end {
			return false // The path has been deleted, replaced or truncated since the append opened it.
		}
	}
	isAtEnd := end == size || source.length > maxExactReadSize && end%transport.SectorSize != 0
	return errors.Is(err, io.EOF) || err == nil && (int64(len(data)) == source.length || isAtEnd)
}
