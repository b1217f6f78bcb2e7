package replica

import (
	"context"
	"maps"
	"math"

	"github.com/cuvela/bkv/internal/commitlog"
	"github.com/cuvela/bkv/internal/pipeline"
	"github.com/cuvela/bkv/internal/transport"
)

// RecordListing has the size and the modification time of each record of one server.
type RecordListing map[commitlog.RefID]transport.FileInfo

// ListAllRecords is ListRecords for the branches and the tags.
func ListAllRecords(ctx context.Context, m *Member) (RecordListing, error) {
	listing := RecordListing{}
	for _, isTag := range []bool{false, true} {
		listed, err := m.Files.ListRecords(ctx, isTag)
		if err != nil {
			return nil, err
		}
		maps.Copy(listing, listed)
	}
	return listing, nil
}

// readListedTail returns the replies to read.listRequests. listed, unless it is zero, replaces the stat if the record still ends there.
func (m *ServerFiles) readListedTail(ctx context.Context, read logRead, listed transport.FileInfo) ([]transport.Reply, error) {
	requests := read.listRequests()
	if listed.Size == 0 || listed.Size <= requests[0].Offset || listed.Size >= requests[0].Offset+requests[0].Length {
		return m.RunBatch(ctx, 0, requests...)
	}
	replies, err := m.RunBatch(ctx, 0, requests[0])
	if err != nil {
		return nil, err
	} else if requests[0].Offset+int64(len(replies[0].Data)) == listed.Size {
		return append(replies, transport.Reply{Info: listed}), nil
	}
	statReplies, err := m.RunBatch(ctx, 0, requests[1])
	return append(replies, statReplies...), err
}

// HasReadPosition reports whether the read of r has included position.
func (r Record) HasReadPosition(position commitlog.Position) bool {
	return r.view.extent.HasPosition(position)
}

// RunShortRequests is RunParallel for items that each send a few short requests to m, and hold no large buffer.
func RunShortRequests[T any](ctx context.Context, m *Member, items []T, run func(context.Context, T) error) error {
	return runLimited(ctx, min(m.Files.getReadLimit(), pipeline.SelectBufferSize(math.MaxInt, 2*MaxParallelCount)), items, run)
}
