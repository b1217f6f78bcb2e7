package download

import (
	"context"
	"errors"
	"iter"
	"slices"

	"github.com/cuvela/bkv/internal/lengthlog"
	"github.com/cuvela/bkv/internal/remote"
)

// backwardScan reads a length record from an offset towards its start.
type backwardScan struct {
	// The entries from scannedOffset on have been read, and window is the length of the next read.
	scannedOffset, window int64
}

// readWindow returns, oldest first, the entries that precede scannedOffset by up to window bytes.
func (b *backwardScan) readWindow(ctx context.Context, server *remote.Server) ([]lengthlog.Record, error) {
	offset := max(b.scannedOffset-b.window, 0)
	data, err := server.ReadLengths(ctx, offset, b.scannedOffset-offset)
	if err != nil {
		return nil, err
	}
	// This replay lacks the state at offset, so it decodes the entries but cannot tell which were accepted.
	replay := lengthlog.Replay{Base: lengthlog.Summary{Position: lengthlog.Position{Offset: offset}}}
	replay.Feed(data)
	const maxWindow = 2 * lengthlog.MaxFrameSize
	if offset > 0 && len(replay.Records) > 0 {
		b.scannedOffset = replay.Records[0].Start // the window may begin inside a frame
	} else if offset == 0 || b.window == maxWindow {
		b.scannedOffset = offset
	}
	b.window = min(2*b.window, maxWindow)
	return replay.Records, nil
}

// ErrScanLimit means that IterateMoves has read maxLength bytes without reaching the next entry.
var ErrScanLimit = errors.New("the entry is too far back in the length record")

// IterateMoves yields the accepted entries that have moved the ref name, newest first, from the one that has set ref. It
// follows Load, and reads about maxLength bytes at most. An error is the last element.
func IterateMoves(
	ctx context.Context, server *remote.Server, name string, ref lengthlog.Ref, maxLength int64,
) iter.Seq2[*lengthlog.Record, error] {
	return func(yield func(*lengthlog.Record, error) bool) {
		records, token := server.GetRecords(), ref.Token
		scan := backwardScan{server.GetBaseOffset(), minBackwardWindow}
		for minOffset := scan.scannedOffset - maxLength; ; {
			for index := range slices.Backward(records) {
				record := &records[index]
				position := slices.IndexFunc(record.Updates, func(update lengthlog.Update) bool { return update.Name == name })
				if record.Nonce != token || position < 0 {
					continue
				}
				if token = record.Updates[position].Expected; !yield(record, nil) || token.IsZero() {
					return
				}
			}
			if scan.scannedOffset == 0 {
				return
			}
			err := ErrScanLimit
			if scan.scannedOffset > minOffset {
				records, err = scan.readWindow(ctx, server)
			}
			if err != nil {
				yield(nil, err)
				return
			}
		}
	}
}

// HasSavedReceipt reports whether a receipt says that every server has saved the entry with the nonce token. It follows Load,
// and reads about maxLength bytes at most.
func HasSavedReceipt(ctx context.Context, server *remote.Server, token lengthlog.ID, maxLength int64) (_ bool, err error) {
	records, receipts := server.GetRecords(), remote.ListReceiptNonces(token, remote.ReceiptSaved)
	scan := backwardScan{server.GetBaseOffset(), minBackwardWindow}
	for minOffset := max(scan.scannedOffset-maxLength, 0); err == nil; records, err = scan.readWindow(ctx, server) {
		for _, record := range slices.Backward(records) {
			if record.Nonce == token || slices.Contains(receipts, record.Nonce) {
				return record.Nonce != token, nil
			}
		}
		if scan.scannedOffset <= minOffset {
			break
		}
	}
	return false, err
}
