package remote

import (
	"context"
	"slices"

	"github.com/cuvela/bkv/internal/loss"
	"github.com/cuvela/bkv/internal/transport/reliable"
)

const (
	// LossListPath is the file of the accepted losses. It is only appended to, and is not derived data.
	LossListPath = string(AcceptedLossMarker) + "/list"
	// maxLossListSize bounds the bytes that are read from that file.
	maxLossListSize = 256 << 20
	// lossBatchCount is the number of entries in one append.
	lossBatchCount = 128
)

// ReadLosses returns the entries of LossListPath and its size. It returns no entries if that is knownSize. It is safe for
// concurrent use.
func (s *Server) ReadLosses(ctx context.Context, knownSize int64) (entries []loss.Entry, size int64, err error) {
	info, err := s.Client.Stat(ctx, LossListPath)
	if err != nil || info.Size == knownSize {
		return nil, info.Size, IgnoreAbsence(err)
	}
	data, err := s.Client.ReadImmutable(ctx, LossListPath, 0, min(info.Size, maxLossListSize))
	return loss.DecodeEntries(data), int64(len(data)), IgnoreAbsence(err)
}

// UpdateLosses adds the entries of LossListPath to losses, once in each epoch. An accepted loss ends with a new epoch.
func (s *Server) UpdateLosses(ctx context.Context, losses *loss.Set) error {
	epoch := s.GetSummary().Position.Epoch
	if epoch <= 1 || s.State.LossListEpoch == epoch {
		return nil
	}
	entries, _, err := s.ReadLosses(ctx, 0)
	if err == nil {
		err = losses.Add(entries...)
	}
	if err == nil {
		s.State.LossListEpoch = epoch
	}
	return err
}

// AppendLosses adds entries to LossListPath. AcceptedLossMarker must exist. A repeated or torn append is harmless.
func (s *Server) AppendLosses(ctx context.Context, entries []loss.Entry) error {
	for batch := range slices.Chunk(entries, lossBatchCount) {
		_, err := reliable.Run(ctx, s.Client, reliable.Request{IsWrite: true}, func(ctx context.Context) (struct{}, error) {
			return struct{}{}, s.Client.Append(ctx, LossListPath, loss.EncodeEntries(batch))
		})
		if err != nil {
			return err
		}
	}
	return nil
}
