package objectindex

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"hash/fnv"
	"io/fs"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/cuvela/bkv/internal/bucket"
	"github.com/cuvela/bkv/internal/codec"
	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/pack"
)

// An entry is the first keySize bytes of a hash, a pack ID, a record range, and Location.Slice.
const (
	keySize     = 8
	sliceIDSize = 7
	rangeEnd    = keySize + 8 + pack.RangeSize
	entrySize   = rangeEnd + sliceIDSize

	maxDepth = 24
	// maxEntryCount is far above the size that the merge policy aims for. It bounds memory use.
	maxEntryCount = 1 << 22
)

// entryLayout sorts by the whole entry, which makes the content of a run deterministic.
var entryLayout = bucket.Layout{KeySize: entrySize, BucketSize: 12}

// EntrySource calls visit for each of some entries. It may be called repeatedly, and concurrently.
type EntrySource func(visit func(*Entry)) error

// encodeRegion returns the entries of source that lie in region, in sorted order and without repetitions. They are about expectedCount.
func encodeRegion(source EntrySource, region bucket.Region, expectedCount int) ([]byte, error) {
	encoded := make([]byte, 0, (expectedCount+expectedCount/32)*entrySize)
	var invalid error
	err := source(func(entry *Entry) {
		if prefix := bucket.GetKeyPrefix(entry.Hash[:]); !pack.IsValidRange(entry.Offset, entry.Length) {
			invalid = failure.Errorf(failure.ErrInvalid, "cannot index object %s: offset %d or length %d is out of range", entry.Hash, entry.Offset, entry.Length)
		} else if region.Start <= prefix && prefix <= region.GetLast() {
			encoded = append(append(encoded, entry.Hash[:keySize]...), entry.Pack[:]...)
			encoded = append(pack.AppendRange(encoded, entry.Offset, entry.Length), entry.Slice[:]...)
		}
	})
	if err = cmp.Or(err, invalid); err != nil {
		return nil, err
	}
	return mergeEntries(bucket.Sort(entryLayout, encoded)), nil
}

// mergeEntries returns the union of sorted lists of entries.
func mergeEntries(lists ...[]byte) []byte {
	sources, size := make([]bucket.Source, len(lists)), 0
	for i, list := range lists {
		sources[i], size = bucket.NewSource(list), size+len(list)
	}
	merged := make([]byte, 0, size)
	// Neither the sources nor the visitor can fail.
	_ = bucket.Merge(entryLayout, sources, func(entry []byte) error {
		if !bytes.HasSuffix(merged, entry) {
			merged = append(merged, entry...)
		}
		return nil
	})
	return merged
}

// decodeLocations omits a location that cannot hold a record, so that no caller requests it.
func decodeLocations(entries []byte) (locations []Location) {
	for entry := range slices.Chunk(entries, entrySize) {
		if offset, length := pack.DecodeRange(entry[rangeEnd-pack.RangeSize:]); pack.IsValidRange(offset, length) {
			location := Location{Pack: [8]byte(entry[keySize:]), Offset: offset, Length: length}
			copy(location.Slice[:], entry[rangeEnd:])
			locations = append(locations, location)
		}
	}
	return locations
}

// run describes one file: the entries in region that were committed from fromOffset up to to.
type run struct {
	fromOffset      int64
	to              Cursor
	region          bucket.Region
	entryCount      int
	setDigest       uint64
	duplicateDigest uint64
}

func (r *run) getName() string {
	return fmt.Sprintf("%x-%x-%x-%x-%x-%x-%x-%x-%x", r.fromOffset, r.to.Offset, r.to.Epoch, r.to.Token,
		r.region.Depth, r.getPrefix(), r.entryCount, r.setDigest, r.duplicateDigest)
}

func (r *run) getPrefix() int { return int(r.region.Start >> (64 - r.region.Depth)) }

// parseRunName returns nil unless name is the result of getName for a valid run.
func parseRunName(name string) *run {
	var fields [9]uint64
	parts := strings.SplitN(name, "-", len(fields))
	for i, part := range parts {
		// A malformed field fails the comparison with getName.
		fields[i], _ = strconv.ParseUint(part, 16, 64)
	}
	depth := int(min(fields[4], maxDepth))
	r := &run{
		fromOffset:      int64(fields[0]),
		to:              Cursor{Offset: int64(fields[1]), Epoch: fields[2], Token: fields[3]},
		region:          bucket.Region{Start: fields[5] << (64 - depth), Depth: depth},
		entryCount:      int(min(fields[6], maxEntryCount)),
		setDigest:       fields[7],
		duplicateDigest: fields[8],
	}
	if !isValidInterval(r.fromOffset, r.to.Offset) || r.getName() != name {
		return nil
	}
	return r
}

func isValidInterval(fromOffset, toOffset int64) bool {
	return 0 <= fromOffset && fromOffset < toOffset && toOffset <= codec.MaxInt
}

// getLayout seeds the checksums with the name, so that no other file can pass for this run.
func (r *run) getLayout() bucket.Layout {
	seed := fnv.New32a()
	seed.Write([]byte(r.getName()))
	layout := entryLayout
	layout.PrefixBits, layout.Seed = r.region.Depth, seed.Sum32()
	return layout
}

// ErrNotReproducible means that a fault of this machine, such as a flipped bit, has changed one of two builds of a run.
var ErrNotReproducible = errors.New("two builds of an index run differ")

// ConfirmRuns makes x build each run twice before it stores that, for an index in which no reader can detect a wrong entry. It precedes any
// other use of x.
func (x *Index) ConfirmRuns() { x.confirmsRuns = true }

// writeRun stores the sorted result of readEntries, which must be all entries of the interval that lie in region.
func (x *Index) writeRun(ctx context.Context, fromOffset int64, to Cursor, region bucket.Region, readEntries func() ([]byte, error)) (*run, error) {
	r := &run{fromOffset: fromOffset, to: to, region: region}
	data, err := r.encodeFile(readEntries)
	if err == nil && x.confirmsRuns {
		digest := codec.ComputeDigest(data)
		if data, err = r.encodeFile(readEntries); err == nil && codec.ComputeDigest(data) != digest {
			err = ErrNotReproducible
		}
	}
	if err != nil {
		return nil, err
	}
	return r, x.writeFile(ctx, r.getName(), data)
}

// encodeFile sets the count and the digests of r, and returns its file.
func (r *run) encodeFile(readEntries func() ([]byte, error)) ([]byte, error) {
	entries, err := readEntries()
	if err != nil {
		return nil, err
	} else if r.entryCount = len(entries) / entrySize; r.entryCount > maxEntryCount {
		return nil, failure.Errorf(failure.ErrInvalid, "%d index entries share a %d-bit hash prefix, above the limit of %d",
			r.entryCount, r.region.Depth, maxEntryCount)
	}
	r.setDigest, r.duplicateDigest = entryLayout.ComputeDigests(entries)
	return bucket.Encode(r.getLayout(), entries)
}

func (x *Index) newReader(r *run, requestCost int64) *bucket.RangeReader {
	name := r.getName()
	return bucket.NewRangeReader(r.getLayout(), r.entryCount, func(ctx context.Context, offset, length int64) ([]byte, error) {
		return x.readFile(ctx, name, offset, length)
	}, requestCost)
}

// errUnusableRun means that a run is missing or corrupt, so the view must be refreshed.
var errUnusableRun = errors.New("unusable index run")

// classifyError turns an error from reading r into errUnusableRun if the file is the cause.
func (x *Index) classifyError(r *run, err error) error {
	if errors.Is(err, failure.ErrCorrupt) {
		x.suspects.Store(r.getName(), nil)
	} else if !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return fmt.Errorf("%w %s", errUnusableRun, r.getName())
}

// isIntact reads a whole run and compares it with the encoding of its entries.
func (x *Index) isIntact(ctx context.Context, r *run) (bool, error) {
	layout := r.getLayout()
	runSize := layout.GetRunSize(r.entryCount)
	data, err := x.readFile(ctx, r.getName(), 0, runSize+1)
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	} else if err != nil {
		return false, err
	}
	_, err = bucket.Decode(layout, data)
	return err == nil && int64(len(data)) == runSize, nil
}

// readRegion returns the entries in region, which is inside that of the run of reader.
func readRegion(ctx context.Context, reader *bucket.RangeReader, region bucket.Region) ([]byte, error) {
	var indexes []int
	for index := reader.GetBucketIndex(region.Start); index <= reader.GetBucketIndex(region.GetLast()); index++ {
		indexes = append(indexes, index)
	}
	buckets, err := reader.ReadBuckets(ctx, indexes)
	return reader.SelectRegion(slices.Concat(buckets...), region), err
}

// mapConcurrently calls apply for each of items, at most limit at a time, and stops at the first error.
func mapConcurrently[T, R any](ctx context.Context, limit int, items []T, apply func(context.Context, T) (R, error)) ([]R, error) {
	results := make([]R, len(items))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(limit)
	for i, item := range items {
		group.Go(func() (err error) {
			if err = ctx.Err(); err == nil {
				results[i], err = apply(ctx, item)
			}
			return err
		})
	}
	return results, group.Wait()
}
