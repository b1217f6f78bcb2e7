package remote

import (
	"bytes"
	"context"
	"errors"

	"github.com/cuvela/bkv/internal/transport"
)

// ReserveSize is room for a few thousand seals.
const ReserveSize = 256 << 10

func (s *Server) writeReserve(ctx context.Context) error {
	// Random bytes, because a compressing file system would not reserve room for a repeated one.
	var reserve bytes.Buffer
	for reserve.Len() < s.environment.Sizes.Reserve {
		id := s.GenerateID()
		reserve.Write(id[:])
	}
	isExtended, err := s.Client.ReplaceOrExtend(ctx, ReservePath, reserve.Bytes())
	if isExtended && errors.Is(err, transport.ErrNoSpace) {
		return errors.Join(err, s.Client.Delete(ctx, ReservePath)) // it has taken the last free bytes
	}
	return err
}

// RestoreReserve writes the reserve file if a full disk has used it up, or if its writer was interrupted.
func (s *Server) RestoreReserve(ctx context.Context) error {
	if info, err := s.Client.Stat(ctx, ReservePath); IgnoreAbsence(err) != nil || info.Size >= int64(s.environment.Sizes.Reserve) {
		return err
	}
	return s.writeReserve(ctx)
}

// useReserve runs write, and again after deleting the reserve file if the disk is full.
func (s *Server) useReserve(ctx context.Context, write func() error) error {
	if err := write(); !errors.Is(err, transport.ErrNoSpace) {
		return err
	}
	s.RecordFullDisk()
	if err := s.Client.Delete(ctx, ReservePath); err != nil {
		return err
	}
	return write()
}

// ForceBarrier is AppendBarrier, and deletes the reserve file if the disk is full.
func (s *Server) ForceBarrier(ctx context.Context) error {
	return s.useReserve(ctx, func() error { return s.AppendBarrier(ctx) })
}

// ForceProbe is ProbeStorage, and deletes the reserve file if the disk is full.
func (s *Server) ForceProbe(ctx context.Context) error {
	return s.useReserve(ctx, func() error { return s.runProbe(ctx) })
}

// RecordFullDisk lets the session's rollbacks truncate although the other server is unavailable.
func (s *Server) RecordFullDisk() { s.isDiskFull.Store(true) }
