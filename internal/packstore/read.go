package packstore

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"io/fs"
	"path"
	"slices"
	"strings"
	"sync"

	"github.com/cuvela/bkv/internal/codec"
	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/slice"
	"github.com/cuvela/bkv/internal/sliceutil"
	"github.com/cuvela/bkv/internal/transport"
)

// ErrAbsent means that no file of the server has the requested range of a slice. It matches failure.ErrCorrupt.
var ErrAbsent = failure.Errorf(failure.ErrCorrupt, "the slice is missing")

const (
	// maxReadCount bounds the reads of one file whose replies differ and fail their check.
	maxReadCount = 3
	// maxRangeListSize bounds the bytes that are read of a pack's list of range files.
	maxRangeListSize = 1 << 20
)

// ReadOptions tune Store.ReadRangeWithOptions.
type ReadOptions struct {
	// Cache, if not nil, saves two round trips for each later read of a pack that is in range files.
	Cache *RangeCache
	// SkipsListing omits the listing of the pack's directory, for a caller that first tries the other server. ErrAbsent is then
	// not certain.
	SkipsListing bool
	// OnRead, if not nil, gets the path of each file before its bytes are verified.
	OnRead func(filePath string)
}

// RangeCache holds the names of the range files that reads have found on one server. Its zero value is ready for concurrent use.
type RangeCache struct{ filesByPack sync.Map }

// ReadRange returns length bytes from offset within the slice at address, from the first of its files for which verify
// returns nil. If there is none, the error is that of verify, or ErrAbsent. Only the pack, the offset and 4 bytes of the
// digest of address are needed. The range may continue into the following slices, if one file has them all.
func (s Store) ReadRange(ctx context.Context, address slice.Address, offset, length int64, verify func(data []byte) error) ([]byte, error) {
	return s.ReadRangeWithOptions(ctx, address, offset, length, ReadOptions{}, verify)
}

// HasTrailer reports whether a file has the trailer of the slice at address at its offset.
func (s Store) HasTrailer(ctx context.Context, address slice.Address) (bool, error) {
	_, err := s.ReadRange(ctx, address, address.Length-slice.TrailerSize, slice.TrailerSize, func(data []byte) error {
		if !slice.MatchesTrailer(address, data) {
			return ErrAbsent
		}
		return nil
	})
	if errors.Is(err, ErrAbsent) {
		return false, nil
	}
	return err == nil, err
}

// ReadRangeWithOptions is ReadRange with options.
func (s Store) ReadRangeWithOptions(
	ctx context.Context, address slice.Address, offset, length int64, options ReadOptions, verify func(data []byte) error,
) ([]byte, error) {
	options.Cache = cmp.Or(options.Cache, s.Ranges, &RangeCache{})
	read := rangeRead{Store: s, start: address.Offset + offset, length: length, verify: verify, onRead: options.OnRead, err: ErrAbsent}
	cached, _ := options.Cache.filesByPack.Load(address.Pack)
	files, _ := cached.([]RangeFile)
	if read.tryRangeFiles(ctx, files) || read.tryFile(ctx, s.GetPackPath(address.Pack, DataSuffix), 0) {
		return read.data, read.err
	}
	// Few slices are in another file, so the side file and the list share a second round trip.
	var list []byte
	var listing sync.WaitGroup
	listing.Go(func() { // Without the list, the directory is listed.
		list, _ = s.Client.ReadReplaceable(ctx, s.GetPackPath(address.Pack, RangesSuffix), 0, maxRangeListSize)
	})
	isDone := read.tryFile(ctx, s.GetSidePath(address), address.Offset)
	listing.Wait()
	tryNames := func(names []string) bool {
		if files = selectRangeFiles(address.Pack, names); len(files) > 0 {
			options.Cache.filesByPack.Store(address.Pack, files)
		}
		return read.tryRangeFiles(ctx, files)
	}
	if isDone = isDone || tryNames(strings.Split(string(list), "\n")); !isDone && !options.SkipsListing {
		entries, err := s.Client.List(ctx, path.Dir(s.GetPackPath(address.Pack, "")))
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		}
		isDone = tryNames(sliceutil.Map(entries, func(entry transport.FileInfo) string { return entry.Name }))
	}
	if isDone {
		return read.data, read.err
	}
	return nil, failure.Errorf(read.err, "%s: %v", address, read.err)
}

func selectRangeFiles(packID codec.ID, names []string) (files []RangeFile) {
	for _, name := range slices.Sorted(slices.Values(names)) {
		if file, isValid := ParseRangeFile(name); isValid && file.Pack == packID {
			files = append(files, file)
		}
	}
	return slices.Compact(files)
}

// rangeRead is the search for an intact copy of length bytes at offset start of a pack.
type rangeRead struct {
	Store
	start, length int64
	verify        func([]byte) error
	onRead        func(filePath string)
	triedFiles    []RangeFile
	data          []byte
	err           error
}

func (r *rangeRead) tryRangeFiles(ctx context.Context, files []RangeFile) (isDone bool) {
	return slices.ContainsFunc(files, func(file RangeFile) bool {
		if file.From > r.start || file.To < r.start+r.length || slices.Contains(r.triedFiles, file) {
			return false
		}
		r.triedFiles = append(r.triedFiles, file)
		return r.tryFile(ctx, r.GetRangePath(file), file.From)
	}) || r.tryFragments(ctx, files)
}

// tryFile reads a file that starts at offset fileStart of the pack. It reports whether that has succeeded, or the request has failed.
func (r *rangeRead) tryFile(ctx context.Context, filePath string, fileStart int64) (isDone bool) {
	if r.onRead != nil {
		r.onRead(filePath)
	}
	return r.tryRead(func() ([]byte, error) { return r.Client.ReadImmutable(ctx, filePath, r.start-fileStart, r.length) })
}

// tryRead repeats a read that fails its check until two replies are equal, as the fault may be one of the link or of memory.
func (r *rangeRead) tryRead(read func() ([]byte, error)) (isDone bool) {
	var previous []byte
	for readCount := 1; ; readCount++ {
		data, err := read()
		if errors.Is(err, fs.ErrNotExist) || (err == nil && int64(len(data)) < r.length) {
			return false
		} else if err != nil {
			r.err = err
			return true
		}
		if err = r.verify(data); err == nil {
			r.data, r.err = data, nil
			return true
		} else if readCount == maxReadCount || bytes.Equal(data, previous) {
			r.err = failure.Errorf(failure.ErrCorrupt, "%w", err)
			return false
		}
		previous = data
	}
}

// ReadHeader returns the verified header of the slice at address.
func (s Store) ReadHeader(ctx context.Context, address slice.Address) (header *slice.Header, err error) {
	_, err = s.ReadRange(ctx, address, 0, address.GetRecordsOffset(), func(data []byte) (err error) {
		header, err = slice.DecodeHeader(address, data)
		return err
	})
	if err != nil {
		return nil, err
	}
	return header, nil
}
