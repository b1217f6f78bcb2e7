package upgrade

import (
	"context"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/cuvela/bkv/internal/codec"
	"github.com/cuvela/bkv/internal/loss"
	"github.com/cuvela/bkv/internal/slice"
	"github.com/cuvela/bkv/internal/upgrade/oldformat"
)

// getID returns the key of s in the journal.
func (s oldSlice) getID() codec.ID {
	return codec.ComputeDigest(s.Append([]byte{byte(s.server.format.Index)}))
}

// reader reads old slices, and hashes every record.
type reader struct {
	source *upgrade
	// uploads has the last batch of last slices, and partContents that of parts.
	uploads, partContents map[oldSlice]oldformat.Content
	// replacements has what repairs have written in place of corrupt slices. It is read at the first such slice.
	replacements map[oldSlice][]oldSlice
	// omitsLost lets a slice lack the corrupt records that accepted lists. A repair may have restored one elsewhere, so that is the last resort.
	omitsLost bool
	accepted  *loss.Set
}

// maxBatchCount bounds the slices of one read.
const maxBatchCount = 4096

// readAheadOf calls convert for each of items in order. cache then has the content of the item's slice if isPending has selected that.
// The next batch is read meanwhile.
func readAheadOf[T any](
	ctx context.Context, c *converter, items []T, isPending func(T) (oldSlice, bool), cache *map[oldSlice]oldformat.Content, convert func(T) error,
) error {
	var reads errgroup.Group
	ctx, cancel := context.WithCancel(ctx)
	defer func() { cancel(); _ = reads.Wait() }() // an error of convert is the cause
	var current []T
	for len(items)+len(current) > 0 {
		var batch []oldSlice
		var contents map[oldSlice]oldformat.Content
		count := 0
		for size := int64(0); count < len(items) && size < c.batchSize/2 && len(batch) < maxBatchCount; count++ {
			if next, isSelected := isPending(items[count]); isSelected {
				batch, size = append(batch, next), size+next.GetSize()
			}
		}
		if len(batch) > 0 {
			reads.Go(func() (err error) { contents, err = c.readBatch(ctx, batch); return err })
		}
		for _, item := range current {
			if err := convert(item); err != nil {
				return err
			}
		}
		if err := reads.Wait(); err != nil {
			return err
		}
		*cache, current, items = contents, items[:count], items[count:]
	}
	return nil
}

// readBatch returns the content of batch. Records is nil unless all are intact. It is safe for concurrent use.
func (r *reader) readBatch(ctx context.Context, batch []oldSlice) (map[oldSlice]oldformat.Content, error) {
	var mutex sync.Mutex
	contents := map[oldSlice]oldformat.Content{}
	err := r.source.runOnServers(ctx, func(s *server, ctx context.Context) error {
		selected := selectSlices(batch, s)
		read, err := s.old.ReadSlices(ctx, selected, true)
		mutex.Lock()
		defer mutex.Unlock()
		for index, next := range read {
			if r.omitsLost {
				next.Records = slices.DeleteFunc(next.Records, func(record slice.Record) bool { return record.Data == nil && r.accepted.IsLost(record.Hash) })
			}
			if slices.ContainsFunc(next.Records, func(record slice.Record) bool { return record.Data == nil }) {
				next.Records = nil
			}
			contents[oldSlice{selected[index], s}] = next
		}
		return err
	})
	return contents, err
}

// selectSlices returns the distinct ones of batch that are on s.
func selectSlices(batch []oldSlice, s *server) (selected []oldformat.Slice) {
	isSelected := map[oldSlice]bool{}
	for _, next := range batch {
		if next.server == s && !isSelected[next] {
			isSelected[next], selected = true, append(selected, next.Slice)
		}
	}
	return selected
}

// readHeader reads no records, which would otherwise stay in memory while a long chain of dependencies is converted.
func (r *reader) readHeader(ctx context.Context, source oldSlice) (*oldformat.Header, error) {
	if header := r.uploads[source].Header; header != nil {
		return header, nil
	}
	contents, err := source.server.old.ReadSlices(ctx, []oldformat.Slice{source.Slice}, false)
	if err != nil {
		return nil, source.server.wrapError(err)
	} else if contents[0].Header == nil {
		return nil, newCorruption(source, "its header is corrupt")
	}
	return contents[0].Header, nil
}

// takeRecords returns the records of source, or of a replacement that has them all.
func (r *reader) takeRecords(ctx context.Context, source oldSlice) ([]slice.Record, error) {
	for _, cache := range []map[oldSlice]oldformat.Content{r.uploads, r.partContents} {
		if records := cache[source].Records; records != nil {
			delete(cache, source)
			return records, nil
		}
	}
	for candidates := []oldSlice{source}; len(candidates) > 0; candidates = candidates[1:] {
		contents, err := r.readBatch(ctx, candidates[:1])
		if records := contents[candidates[0]].Records; err != nil || records != nil {
			return records, err
		}
		if err := r.readReplacements(ctx); err != nil {
			return nil, err
		}
		candidates = append(candidates, r.replacements[candidates[0]]...)
	}
	return nil, newCorruption(source, "a record or its table is corrupt")
}

func (r *reader) readReplacements(ctx context.Context) error {
	if r.replacements != nil {
		return nil
	}
	r.replacements = map[oldSlice][]oldSlice{}
	for _, s := range r.source.servers {
		err := s.visitTables(ctx, s.history.repairSlices, func(next oldSlice, content oldformat.Content) {
			// After an accepted loss, release 0.2 wrote replacements with fewer objects.
			if header := content.Header; header != nil && header.Original.TableLength == next.TableLength {
				original := oldSlice{header.Original, s}
				r.replacements[original] = append(r.replacements[original], next)
			}
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// visitTables calls visit with the header and the hashes of each of selected that is on s.
func (s *server) visitTables(ctx context.Context, selected []oldSlice, visit func(oldSlice, oldformat.Content)) error {
	for chunk := range slices.Chunk(selected, maxBatchCount) {
		batch := selectSlices(chunk, s)
		contents, err := s.old.ReadSlices(ctx, batch, false)
		if err != nil {
			return s.wrapError(err)
		}
		for index, content := range contents {
			visit(oldSlice{batch[index], s}, content)
		}
	}
	return nil
}
