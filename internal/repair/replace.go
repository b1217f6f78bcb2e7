package repair

import (
	"context"
	"slices"

	"github.com/cuvela/bkv/internal/lengthlog"
	"github.com/cuvela/bkv/internal/remote"
	"github.com/cuvela/bkv/internal/remote/download"
	"github.com/cuvela/bkv/internal/remote/upload"
)

// replaceSlices gives each of corrupt, whose headers are intact, a replacement and its pointer. It records
// the slices that get none as unreadable. That includes those beyond the end of a short file: there may
// be very many, and whole slices of the other server are quicker to copy than single objects.
func (s *step) replaceSlices(ctx context.Context, r *replica, corrupt []lengthlog.Slice) error {
	replacements, err := r.findReplacements(ctx, corrupt)
	if err != nil {
		return err
	}
	pending := slices.DeleteFunc(slices.Clone(corrupt), func(slice lengthlog.Slice) bool {
		_, isReplaced := replacements[slice]
		return isReplaced
	})
	for len(pending) > 0 {
		count := 0
		for byteCount := int64(0); count < min(len(pending), maxBatchCount) && byteCount < s.budget.maxBatchSize; count++ {
			byteCount += pending[count].GetSize()
		}
		if err := s.writeReplacements(ctx, r, pending[:count], replacements); err != nil {
			return err
		}
		pending = pending[count:]
	}
	for _, original := range corrupt {
		replacement, isReplaced := replacements[original]
		r.isReadable[original] = isReplaced
		if !isReplaced {
			continue
		}
		if err := download.WritePointer(ctx, r.server, original, replacement); err != nil {
			return err
		}
	}
	return nil
}

// writeReplacements commits a replacement for each of originals whose objects are all available, and
// adds it to replacements.
func (s *step) writeReplacements(ctx context.Context, r *replica, originals []lengthlog.Slice,
	replacements map[lengthlog.Slice]lengthlog.Slice,
) error {
	contents := make([][]download.ObjectRecord, len(originals))
	err := download.CheckSlices(ctx, r.server, originals, func(index int, checked *download.CheckedSlice) (err error) {
		if !checked.IsShort {
			contents[index], err = s.completeRecords(ctx, r, checked)
		}
		if len(contents[index]) < len(checked.Records) {
			contents[index] = nil // a replacement stands for every object of its original
		}
		return err
	})
	if err != nil {
		return err
	}
	var copies []upload.SliceCopy
	var replaced []lengthlog.Slice
	for index, original := range originals {
		if contents[index] != nil {
			getHeader := func([]lengthlog.Slice) *remote.Header { return remote.NewReplacementHeader(original) }
			copies = append(copies, upload.SliceCopy{Records: contents[index], GetHeader: getHeader})
			replaced = append(replaced, original)
		}
	}
	if len(copies) == 0 {
		return nil
	}
	written, err := upload.WriteCopies(ctx, r.server, copies)
	if err != nil {
		return err
	}
	for index, original := range replaced {
		replacements[original] = written[index]
	}
	r.report.ReplacedCount += len(copies)
	return r.finishWrite(ctx)
}
