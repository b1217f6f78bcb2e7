package upgrade

import (
	"bytes"
	"context"
	"encoding/base64"

	"github.com/cuvela/bkv/internal/codec"
	"github.com/cuvela/bkv/internal/replica"
	"github.com/cuvela/bkv/internal/slice"
	"github.com/cuvela/bkv/internal/upgrade/oldformat"
)

// journalPath lists the slices that are durable on every server. Each batch is a line between two line feeds, with the base64 of its
// digest and its slices. Losing a line costs only time and space.
const journalPath = replica.BucketDirectory + "/upgrade-journal"

// converted is a new slice.
type converted struct {
	// source is oldSlice.getID of the original.
	source  codec.ID
	address slice.Address
	// isUpload is set unless the slice is a part. commits then include those of its parts.
	isUpload bool
	commits  []commitInfo
}

type commitInfo struct {
	id         codec.ID
	generation int64
}

func encodeJournalLine(batch []converted) []byte {
	var body []byte
	for _, next := range batch {
		body = codec.AppendBool(slice.AppendAddress(append(body, next.source[:]...), next.address), next.isUpload)
		body = codec.AppendInt(body, len(next.commits))
		for _, commit := range next.commits {
			body = codec.AppendInt(append(body, commit.id[:]...), commit.generation)
		}
	}
	digest := codec.ComputeDigest(body)
	return append(base64.RawStdEncoding.AppendEncode([]byte{'\n'}, append(digest[:], body...)), '\n')
}

// decodeJournalLine returns nil for a torn or corrupt line.
func decodeJournalLine(line []byte) (batch []converted) {
	data, err := base64.RawStdEncoding.AppendDecode(nil, line)
	if err != nil || len(data) < codec.IDSize || codec.ID(data) != codec.ComputeDigest(data[codec.IDSize:]) {
		return nil
	}
	for decoder := codec.NewDecoder(data[codec.IDSize:]); decoder.Len() > 0; {
		next := converted{source: decoder.ReadID(), address: slice.ReadAddress(decoder), isUpload: decoder.ReadBool()}
		for range decoder.ReadCount(codec.IDSize) {
			next.commits = append(next.commits, commitInfo{decoder.ReadID(), decoder.ReadInt()})
		}
		if batch = append(batch, next); decoder.HasFailed() || next.address.IsZero() {
			return nil
		}
	}
	return batch
}

// readJournal calls visit for each slice in the journal of s, in order. A line that was sent twice counts once.
func (s *server) readJournal(ctx context.Context, visit func(converted)) error {
	var pending []byte
	isVisited := map[slice.Address]bool{}
	for offset := int64(0); ; offset += maxChunkSize {
		data, err := s.member.Client.ReadImmutable(ctx, s.member.Files.GetPath(journalPath), offset, maxChunkSize)
		lines := bytes.Split(append(pending, data...), []byte{'\n'})
		for _, line := range lines[:len(lines)-1] {
			if batch := decodeJournalLine(line); len(batch) > 0 && !isVisited[batch[0].address] {
				isVisited[batch[0].address] = true
				for _, next := range batch {
					visit(next)
				}
			}
		}
		if pending = lines[len(lines)-1]; err != nil || len(data) < maxChunkSize {
			return oldformat.IgnoreAbsence(err)
		}
	}
}
