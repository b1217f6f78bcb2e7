package packstore

import (
	"context"
	"errors"
	"io/fs"
	"path"
	"slices"
	"strings"
	"time"

	"github.com/cuvela/bkv/internal/slice"
	"github.com/cuvela/bkv/internal/sliceutil"
	"github.com/cuvela/bkv/internal/transport"
)

// syncFileName is the empty file of a pack directory whose replace syncs that directory.
const syncFileName = "synced"

const minCheckedCopySize = 16 << 10

// PrepareCopy precedes a WriteCopy of byteCount bytes from first on. A replace sends its data before it learns that the directory is missing.
func (s Store) PrepareCopy(ctx context.Context, first slice.Address, byteCount int64) {
	if directory := path.Dir(s.GetSidePath(first)); byteCount >= minCheckedCopySize {
		if _, err := s.Client.Stat(ctx, directory); errors.Is(err, fs.ErrNotExist) {
			_ = s.Client.Mkdir(ctx, directory) // The replace reports any failure.
		}
	}
}

// WriteCopy durably stores data, which is the consecutive slices at addresses: one as a side file, and several as a range file.
// The name determines the content, so it is safe at any time and for any client. onInterruption is that of reliable.Client.ReplaceWhile.
func (s Store) WriteCopy(ctx context.Context, addresses []slice.Address, data []byte, onInterruption func() error) error {
	if len(addresses) == 1 {
		return s.WriteSideFile(ctx, addresses[0], data)
	}
	file := NewRangeFile(addresses)
	if err := s.replaceFileWhile(ctx, s.GetRangePath(file), data, onInterruption); err != nil {
		return err
	}
	s.appendRangeNames(ctx, file)
	return nil
}

// FindCopies returns the header of each of addresses that WriteCopy has durably stored, and nil for the others. addresses are
// in one pack. It may miss a copy, which then only gets written again.
func (s Store) FindCopies(ctx context.Context, addresses []slice.Address) ([]*slice.Header, error) {
	first := addresses[0]
	replies, err := s.Client.RunBatch(ctx, 0, newOptionalRead(s.GetPackPath(first.Pack, RangesSuffix), 0, maxRangeListSize),
		newOptionalRead(s.GetSidePath(first), 0, 1))
	if err != nil {
		return nil, err
	}
	files := selectRangeFiles(first.Pack, strings.Split(string(replies[0].Data), "\n"))
	// A copy of a run begins with its first slice, so only a run that has begun is worth a request for each side file.
	hasBegun := len(replies[1].Data) > 0
	var candidates []copyLocation
	for index, address := range addresses {
		if found := slices.IndexFunc(files, func(f RangeFile) bool { return f.From <= address.Offset && address.GetEnd() <= f.To }); found >= 0 {
			candidates, hasBegun = append(candidates, copyLocation{index, s.GetRangePath(files[found]), address.Offset - files[found].From}), true
		} else if hasBegun {
			candidates = append(candidates, copyLocation{index, s.GetSidePath(address), 0})
		}
	}
	headers := make([]*slice.Header, len(addresses))
	if len(candidates) == 0 {
		return headers, nil
	}
	// The writer may have died between its rename and the fsync of the directory. The reads follow the fsync, since a power
	// loss before it can have undone the rename.
	if err := s.SyncCopies(ctx, first); err != nil {
		return nil, err
	}
	for len(candidates) > 0 {
		var requests []transport.Request
		for _, c := range candidates {
			address := addresses[c.index]
			requests = append(requests, newOptionalRead(c.path, c.offset, address.GetRecordsOffset()), newOptionalRead(c.path, c.offset+address.Length-1, 1))
		}
		if replies, err = s.Client.RunBatch(ctx, 0, requests...); err != nil {
			return nil, err
		}
		var sideFiles []copyLocation
		for position, c := range candidates {
			if header, err := slice.DecodeHeader(addresses[c.index], replies[2*position].Data); err == nil && len(replies[2*position+1].Data) == 1 {
				headers[c.index] = header
			} else if sidePath := s.GetSidePath(addresses[c.index]); c.path != sidePath { // The range file can have another slice at that offset.
				sideFiles = append(sideFiles, copyLocation{c.index, sidePath, 0})
			}
		}
		candidates = sideFiles
	}
	return headers, nil
}

// copyLocation is the file and the offset that may have the slice at index of the addresses of FindCopies.
type copyLocation struct {
	index  int
	path   string
	offset int64
}

func newOptionalRead(filePath string, offset, length int64) transport.Request {
	return transport.Request{Operation: transport.OperationRead, Path: filePath, Offset: offset, Length: length, IsOptional: true, ZeroesBadSectors: true}
}

// SyncCopies makes the side files and range files of addresses durable.
func (s Store) SyncCopies(ctx context.Context, addresses ...slice.Address) error {
	names := sliceutil.Map(addresses, func(address slice.Address) string { return path.Base(path.Dir(s.GetSidePath(address))) })
	for _, name := range sliceutil.RemoveDuplicates(names) {
		if err := s.SyncDirectory(ctx, name); err != nil {
			return err
		}
	}
	return nil
}

// SyncDirectory makes the entries of the pack directory name durable.
func (s Store) SyncDirectory(ctx context.Context, name string) error {
	return s.Client.Replace(ctx, path.Join(s.Directory, PackDirectory, name, syncFileName), nil)
}

// ListRecentDirectoryNames returns those of the pack directories that have changed at most age before the last such change, latest first.
func (s Store) ListRecentDirectoryNames(ctx context.Context, age time.Duration) (names []string, _ error) {
	entries, err := s.list(ctx, PackDirectory)
	slices.SortStableFunc(entries, func(a, b transport.FileInfo) int { return b.ModTime.Compare(a.ModTime) })
	for _, entry := range entries {
		if entry.IsDir && entries[0].ModTime.Sub(entry.ModTime) <= age {
			names = append(names, entry.Name)
		}
	}
	return names, err
}
