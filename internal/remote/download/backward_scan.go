package download

import (
	"context"
	"errors"
	"iter"
	"slices"

	"github.com/cuvela/bkv/internal/lengthlog"
	"github.com/cuvela/bkv/internal/remote"
)

// ErrScanLimit means that IterateMoves has read maxLength bytes without reaching the next entry.
var ErrScanLimit = errors.New("the entry is too far back in the length record")

// IterateMoves yields the accepted entries that have moved the ref name, newest first, from the one that has set ref. It
// follows Load, and reads about maxLength bytes at most. An error is the last element.
func IterateMoves(
	ctx context.Context, server *remote.Server, name string, ref lengthlog.Ref, maxLength int64,
) iter.Seq2[*lengthlog.Record, error] {
	return func(yield func(*lengthlog.Record, error) bool) {
		records, token := server.GetRecords(), ref.Token
		scan := remote.BackwardScan{ScannedOffset: server.GetBaseOffset(), Window: minBackwardWindow}
		for minOffset := scan.ScannedOffset - maxLength; ; {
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
			if scan.ScannedOffset == 0 {
				return
			}
			err := ErrScanLimit
			if scan.ScannedOffset > minOffset {
				records, err = scan.ReadWindow(ctx, server)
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
	scan := remote.BackwardScan{ScannedOffset: server.GetBaseOffset(), Window: minBackwardWindow}
	for minOffset := max(scan.ScannedOffset-maxLength, 0); err == nil; records, err = scan.ReadWindow(ctx, server) {
		for _, record := range slices.Backward(records) {
			if record.Nonce == token || slices.Contains(receipts, record.Nonce) {
				return record.Nonce != token, nil
			}
		}
		if scan.ScannedOffset <= minOffset {
			break
		}
	}
	return false, err
}
