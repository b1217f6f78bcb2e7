package sftpfile

import (
	"context"
	"errors"
	"io"
	"path"
	"slices"

	"github.com/cuvela/bkv/internal/transport"
)

// maxExactReadSize is the length up to which a read is expected to end before the file does, as that of an anchor or a trailer.
const maxExactReadSize = 128

// addReads adds requests, which are reads and stats, to p. Those of one file share an open and an fstat.
//
// Only the file's size tells its end from a bad sector, so a read that may be short needs the fstat. With isLast, no write follows
// in p. An exact read then omits the fstat, and is repeated with one if it is short.
func (t *Transport) addReads(ctx context.Context, p *pipeline, s *session, requests []transport.Request, isLast bool) {
	operations := make([]pipelinedOperation, len(requests))
	for firstIndex, first := range requests {
		if operations[firstIndex].decodeReplies != nil {
			continue
		}
		var indexes []int
		hasRead, hasStat := false, !isLast
		for index, next := range requests {
			if next.Path == first.Path {
				indexes, hasRead = append(indexes, index), hasRead || next.Operation == transport.OperationRead
				hasStat = hasStat || next.Operation == transport.OperationStat || next.Length == 0 || next.Length > maxExactReadSize
			}
		}
		var own batch
		serverPath := t.getServerPath(first.Path)
		if !hasRead {
			own.addPathRequest(typeStat, serverPath)
		} else if own.addOpen(1, serverPath, openRead); hasStat {
			own.addRequest(request{packetType: typeFstat, handleSlot: 1})
		}
		statIndex := len(own) - 1
		for _, index := range indexes {
			next, readIndex := requests[index], len(own)
			if next.Operation == transport.OperationRead {
				own.addRead(next.Offset, next.Length, s.packetDataSize)
			}
			operations[index].decodeReplies = func(replies []reply) (result transport.Reply, err error) {
				if hasRead {
					err = replies[0].getError(typeHandle)
				}
				switch {
				case err != nil:
				case next.Operation == transport.OperationStat:
					result.Info, err = replies[statIndex].decodeAttributes()
					result.Info.Name = path.Base(next.Path)
				case hasStat:
					result.Data, _, err = decodeRead(slices.Concat(replies[:2], replies[readIndex:]), next.Offset, next.Length, s.packetDataSize)
				default:
					if result.Data, err = replies[readIndex].decodeString(typeData); errors.Is(err, io.EOF) {
						err = nil
					} else if int64(len(result.Data)) != next.Length {
						result.Data, _, err = s.readRange(ctx, serverPath, next.Offset, next.Length)
					}
				}
				return next.AllowAbsence(result, err)
			}
		}
		if hasRead {
			own.addClose(1)
		}
		for _, index := range indexes {
			operations[index].startIndex, operations[index].endIndex = len(p.requests), len(p.requests)+len(own)
		}
		p.requests = append(p.requests, own...)
	}
	p.operations = append(p.operations, operations...)
}
