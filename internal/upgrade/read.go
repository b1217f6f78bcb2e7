package upgrade

import (
	"context"
	"errors"
	"sync"

	"github.com/cuvela/bkv/internal/backend"
	"github.com/cuvela/bkv/internal/codec"
	"github.com/cuvela/bkv/internal/lengthlog"
	"github.com/cuvela/bkv/internal/loss"
	"github.com/cuvela/bkv/internal/pack"
	"github.com/cuvela/bkv/internal/remote"
	"github.com/cuvela/bkv/internal/remote/download"
	"github.com/cuvela/bkv/internal/slice"
)

// getID returns the key of s in the journal.
func (s oldSlice) getID() codec.ID {
	return codec.ComputeDigest(s.Append([]byte{byte(s.server.format.Index)}))
}

// content is what has been read of a slice. A field is nil if the slice has no intact copy of it.
type content struct {
	header  *remote.Header
	records []slice.Record
}

// reader reads old slices, and hashes every record.
type reader struct {
	source *upgrade
	// uploads has the last batch of last slices, and partContents that of parts.
	uploads, partContents map[oldSlice]content
	// replacements has what repairs have written in place of corrupt slices. It is read at the first such slice.
	replacements map[oldSlice][]oldSlice
	// omitsLost lets a slice lack the corrupt records that accepted lists. A repair may have restored one elsewhere, so that is the last resort.
	omitsLost bool
	accepted  *loss.Set
}

// readAhead replaces the content of cache with that of batch.
func (r *reader) readAhead(ctx context.Context, batch []oldSlice, cache *map[oldSlice]content) error {
	var mutex sync.Mutex
	contents := map[oldSlice]content{}
	*cache = nil
	err := r.source.runOnServers(ctx, func(s *server, ctx context.Context) error {
		selected := selectSlices(batch, s)
		headers, err := s.old.ReadHeaders(ctx, selected)
		if err = ignoreFormatError(err); err != nil {
			return err
		}
		mutex.Lock()
		for index, header := range headers {
			contents[oldSlice{selected[index], s}] = content{header: header}
		}
		mutex.Unlock()
		return ignoreFormatError(download.CheckSlices(ctx, s.old, selected, func(index int, checked *download.CheckedSlice) error {
			if !checked.IsListed {
				return nil
			}
			records := make([]slice.Record, 0, len(checked.Records))
			for _, next := range checked.Records {
				if next.Record != nil {
					records = append(records, slice.Record{Hash: next.Hash, Kind: pack.GetRecordKind(next.Record), Base: pack.GetDeltaBase(next.Record), Data: next.Record})
				} else if !r.omitsLost || !r.accepted.IsLost(next.Hash) {
					return nil
				}
			}
			mutex.Lock()
			defer mutex.Unlock()
			contents[oldSlice{selected[index], s}] = content{headers[index], records}
			return nil
		}))
	})
	*cache = contents
	return err
}

// selectSlices returns the distinct ones of batch that are on s.
func selectSlices(batch []oldSlice, s *server) (selected []lengthlog.Slice) {
	isSelected := map[oldSlice]bool{}
	for _, next := range batch {
		if next.server == s && !isSelected[next] {
			isSelected[next], selected = true, append(selected, next.Slice)
		}
	}
	return selected
}

// ignoreFormatError follows a read of slices. That reads the format file once a slice has failed its check, and ends if the
// upgrade has replaced the file. The slice then counts as corrupt.
func ignoreFormatError(err error) error {
	if _, isOther := errors.AsType[*backend.FormatError](err); isOther {
		return nil
	}
	return err
}

// readHeader reads no records, which would otherwise stay in memory while a long chain of dependencies is converted.
func (r *reader) readHeader(ctx context.Context, source oldSlice) (*remote.Header, error) {
	if header := r.uploads[source].header; header != nil {
		return header, nil
	}
	headers, err := source.server.old.ReadHeaders(ctx, []lengthlog.Slice{source.Slice})
	if err = ignoreFormatError(err); err == nil && headers[0] == nil {
		return nil, newCorruption(source, "its header is corrupt")
	}
	return headers[0], source.server.wrapError(err)
}

// takeRecords returns the records of source, or of a replacement that has them all.
func (r *reader) takeRecords(ctx context.Context, source oldSlice) ([]slice.Record, error) {
	for _, cache := range []map[oldSlice]content{r.uploads, r.partContents} {
		if records := cache[source].records; records != nil {
			delete(cache, source)
			return records, nil
		}
	}
	for candidates := []oldSlice{source}; len(candidates) > 0; candidates = candidates[1:] {
		var contents map[oldSlice]content
		err := r.readAhead(ctx, candidates[:1], &contents)
		if records := contents[candidates[0]].records; err != nil || records != nil {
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
		selected := selectSlices(s.history.repairSlices, s)
		headers, err := s.old.ReadHeaders(ctx, selected)
		if err = ignoreFormatError(err); err != nil {
			return s.wrapError(err)
		}
		for index, header := range headers {
			if header != nil && header.IsReplacement() && remote.IsWholeReplacement(selected[index], header.Skips[0].Slice) {
				original := oldSlice{header.Skips[0].Slice, s}
				r.replacements[original] = append(r.replacements[original], oldSlice{selected[index], s})
			}
		}
	}
	return nil
}
