package remote

import (
	"context"

	"github.com/cuvela/bkv/internal/lengthlog"
)

// BackwardScan reads a length record from an offset towards its start.
type BackwardScan struct {
	// The entries from ScannedOffset on have been read, and Window is the length of the next read.
	ScannedOffset, Window int64
}

// ReadWindow returns, oldest first, the entries that precede ScannedOffset by up to Window bytes.
func (b *BackwardScan) ReadWindow(ctx context.Context, server *Server) ([]lengthlog.Record, error) {
	offset := max(b.ScannedOffset-b.Window, 0)
	data, err := server.ReadLengths(ctx, offset, b.ScannedOffset-offset)
	if err != nil {
		return nil, err
	}
	// This replay lacks the state at offset, so it decodes the entries but cannot tell which were accepted.
	replay := lengthlog.Replay{Base: lengthlog.Summary{Position: lengthlog.Position{Offset: offset}}}
	replay.Feed(data)
	const maxWindow = 2 * lengthlog.MaxFrameSize
	if offset > 0 && len(replay.Records) > 0 {
		b.ScannedOffset = replay.Records[0].Start // the window may begin inside a frame
	} else if offset == 0 || b.Window == maxWindow {
		b.ScannedOffset = offset
	}
	b.Window = min(2*b.Window, maxWindow)
	return replay.Records, nil
}
