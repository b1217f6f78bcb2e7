package remote

import (
	"context"
	"errors"
	"slices"

	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/lengthlog"
	"github.com/cuvela/bkv/internal/transport"
)

// StartConfirmation makes the entries behind refs durable, so that no rollback can remove their
// objects (I4). A lazy clone needs that, as it reads those objects later. The requests run beside the
// caller's, and wait returns failure.ErrCorrupt if a power loss has removed an entry first. A client
// without write access does without the confirmation.
func (s *Server) StartConfirmation(ctx context.Context, refs []lengthlog.Ref) (wait func() error) {
	quoted := s.GetSummary().Quoted
	refs = slices.DeleteFunc(slices.Clone(refs), func(ref lengthlog.Ref) bool { return s.IsDurable(ref) || ref.End <= quoted.Offset })
	if len(refs) == 0 {
		return func() error { return nil }
	}
	result, probe := make(chan error, 1), s.getProbe()
	go func() { result <- s.confirmEntries(ctx, probe, refs) }()
	return func() error { return <-result }
}

func (s *Server) confirmEntries(ctx context.Context, probe Probe, refs []lengthlog.Ref) (err error) {
	if probe != nil {
		err = probe(ctx, s.Client.GetUnderlying())
	}
	if err == nil {
		err = s.useReserve(ctx, func() error {
			_, err := s.appendAttempts(ctx, lengthlog.Entry{Kind: lengthlog.KindBarrier})
			return err
		})
	}
	if errors.Is(err, transport.ErrRejected) || errors.Is(err, failure.ErrInvalid) {
		return nil
	} else if err != nil {
		return err
	}
	frames := make([]fileRange, len(refs))
	for index, ref := range refs {
		frames[index] = fileRange{path: lengthsPath, offset: ref.Start, length: ref.End - ref.Start, index: index}
	}
	return s.readRanges(ctx, frames, maxBucketGap, func(frame fileRange, data []byte) (err error) {
		token := refs[frame.index].Token
		if !lengthlog.HasNonce(data, token) { // only the reply may be damaged
			data, err = s.readLengths(ctx, frame.offset, frame.length)
		}
		if err == nil && !lengthlog.HasNonce(data, token) {
			return failure.Errorf(failure.ErrCorrupt, "the entry at offset %d of %q has vanished", frame.offset, lengthsPath)
		}
		return err
	})
}
