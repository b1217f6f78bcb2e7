package packstore

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"path"
	"slices"
	"time"

	"github.com/cuvela/bkv/internal/codec"
	"github.com/cuvela/bkv/internal/slice"
	"github.com/cuvela/bkv/internal/transport"
	"github.com/cuvela/bkv/internal/transport/remotepath"
)

// maxIndexSize bounds the bytes that are read of a pack's index file.
const maxIndexSize = 64 << 20

// Range is the bytes of a pack from offset From to offset To.
type Range struct{ From, To int64 }

// File is a data file, side file or range file, with the bytes of its pack that its size covers.
type File struct {
	Path string
	Range
	// digest is that of a range file. isJoined is set if the range is that of all fragments of one slice, of which Path is the first.
	digest   codec.ID
	isJoined bool
}

// IsData reports whether f is a data file.
func (f File) IsData() bool { return path.Ext(f.Path) == DataSuffix }

// Pack is what a listing shows of one pack.
type Pack struct {
	Files []File
	// Paths are those of all its files, and ByteCount is their total size. ModTime is the latest of Files, on the server's clock.
	Paths     []string
	ByteCount int64
	ModTime   time.Time
	// FirstModTime is the earliest of all its files.
	FirstModTime time.Time
	DataSize     int64
	DataModTime  time.Time
	IsSealed     bool
}

// Overlaps reports whether a file of p covers any byte of the slice at address.
func (p Pack) Overlaps(address slice.Address) bool {
	return slices.ContainsFunc(p.Files, func(file File) bool { return file.From < address.GetEnd() && address.Offset < file.To })
}

// EndsWithCopyAt reports whether p has no byte from offset on, and a side file or range file ends there.
func (p Pack) EndsWithCopyAt(offset int64) bool {
	return slices.ContainsFunc(p.Files, func(file File) bool { return !file.IsData() && file.To == offset }) &&
		!slices.ContainsFunc(p.Files, func(file File) bool { return file.To > offset })
}

// Directory is the listing of one pack directory.
type Directory map[codec.ID]Pack

// ListDirectoryNames returns the names of the pack directories that exist, in order.
func (s Store) ListDirectoryNames(ctx context.Context) (names []string, _ error) {
	entries, err := s.list(ctx, PackDirectory)
	for _, entry := range entries {
		if entry.IsDir && len(entry.Name) == 3 {
			names = append(names, entry.Name)
		}
	}
	slices.Sort(names)
	return names, err
}

// ListLocks returns the packs that are open.
func (s Store) ListLocks(ctx context.Context) (packIDs []codec.ID, _ error) {
	entries, err := s.list(ctx, LockDirectory)
	for _, entry := range entries {
		if packID, isValid := codec.ParseID(entry.Name); isValid {
			packIDs = append(packIDs, packID)
		}
	}
	return packIDs, err
}

// list returns the entries of a directory in the store directory, in order. An absent one is empty.
func (s Store) list(ctx context.Context, name string) ([]transport.FileInfo, error) {
	entries, err := s.Client.List(ctx, path.Join(s.Directory, name))
	if errors.Is(err, fs.ErrNotExist) {
		_, err = s.Client.Stat(ctx, s.Directory)
	}
	slices.SortFunc(entries, func(a, b transport.FileInfo) int { return cmp.Compare(a.Name, b.Name) })
	return entries, err
}

// ListDirectory returns the packs of the pack directory name.
func (s Store) ListDirectory(ctx context.Context, name string) (Directory, error) {
	entries, err := s.list(ctx, path.Join(PackDirectory, name))
	directory := Directory{}
	for _, entry := range entries {
		packID, isValid := codec.ParseID(entry.Name[:min(len(entry.Name), 2*codec.IDSize)])
		if !isValid || entry.IsDir || GetDirectoryName(packID) != name {
			continue
		}
		p, suffix := directory[packID], entry.Name[2*codec.IDSize:]
		file, side := File{Path: s.GetPackPath(packID, suffix)}, slice.Address{Pack: packID}
		var digest []byte
		_, _ = fmt.Sscanf(suffix, ".%x-%8x", &side.Offset, &digest) // A malformed name fails the comparison.
		copy(side.Digest[:], digest)
		if rangeFile, isRange := ParseRangeFile(entry.Name); isRange {
			file.Range, file.digest = Range{rangeFile.From, min(rangeFile.To, rangeFile.From+entry.Size)}, rangeFile.Digest
		} else if s.GetSidePath(side) == file.Path {
			file.Range = Range{side.Offset, side.Offset + entry.Size}
		} else if suffix == DataSuffix {
			file.Range, p.DataSize, p.DataModTime = Range{0, entry.Size}, entry.Size, entry.ModTime
		}
		if file.From < file.To {
			p.Files = append(p.Files, file)
			if entry.ModTime.After(p.ModTime) {
				p.ModTime = entry.ModTime
			}
		}
		if len(p.Paths) == 0 || entry.ModTime.Before(p.FirstModTime) {
			p.FirstModTime = entry.ModTime
		}
		p.Paths, p.ByteCount, p.IsSealed = append(p.Paths, file.Path), p.ByteCount+entry.Size, p.IsSealed || suffix == SealSuffix
		directory[packID] = p
	}
	return directory, err
}

// RemoveTemporaryFiles deletes what interrupted replaces have left in a directory of the store before a time on the server's clock.
// A replace whose file disappears only fails.
func (s Store) RemoveTemporaryFiles(ctx context.Context, name string, before time.Time) error {
	entries, err := s.list(remotepath.WithTemporaryFiles(ctx), name)
	for _, entry := range entries {
		if err == nil && remotepath.IsTemporary(entry.Name) && entry.ModTime.Before(before) {
			err = s.Client.Delete(ctx, path.Join(s.Directory, name, entry.Name))
		}
	}
	return err
}

// ListIDs returns the packs of d in order.
func (d Directory) ListIDs() []codec.ID {
	return slices.SortedFunc(maps.Keys(d), func(a, b codec.ID) int { return bytes.Compare(a[:], b[:]) })
}

// ComputeDigest returns the bucket digest of d: that of the ranges that its packs cover, in whichever files.
func (d Directory) ComputeDigest() codec.ID {
	var buffer []byte
	for _, packID := range d.ListIDs() {
		for _, covered := range d[packID].ListRangesBeyond(Pack{}) {
			buffer = codec.AppendInt(codec.AppendInt(append(buffer, packID[:]...), covered.From), covered.To)
		}
	}
	return codec.ComputeDigest(buffer)
}

// ListRangesBeyond returns, in order, the maximal ranges that a file of p covers, and no file of other.
func (p Pack) ListRangesBeyond(other Pack) (ranges []Range) {
	var bounds []int64
	for _, file := range slices.Concat(p.Files, other.Files) {
		bounds = append(bounds, file.From, file.To)
	}
	slices.Sort(bounds)
	bounds = slices.Compact(bounds)
	for index, offset := range bounds {
		covers := func(file File) bool { return file.From <= offset && offset < file.To }
		if !slices.ContainsFunc(p.Files, covers) || slices.ContainsFunc(other.Files, covers) {
			continue
		} else if last := len(ranges) - 1; last >= 0 && ranges[last].To == offset {
			ranges[last].To = bounds[index+1]
		} else {
			ranges = append(ranges, Range{offset, bounds[index+1]})
		}
	}
	return ranges
}

// ExcludeDisplaced returns p, the listing of packID, with a data file that covers only its leading whole slices. An append to a file
// that damage has shortened lands at the offsets of the lost slices.
func (s Store) ExcludeDisplaced(ctx context.Context, packID codec.ID, p Pack) (Pack, error) {
	index := slices.IndexFunc(p.Files, File.IsData)
	if index < 0 {
		return p, nil
	} else if isWhole, err := s.endsWithSlice(ctx, packID, p.DataSize); isWhole || (err != nil && !errors.Is(err, fs.ErrNotExist)) {
		return p, err
	}
	whole, _, _, err := s.followMarkers(ctx, packID, p.Files[index], p.Files[index].Range)
	p.Files = slices.Clone(p.Files)
	if p.Files[index].To = 0; len(whole) > 0 {
		p.Files[index].To = whole[len(whole)-1].Offset // The displaced bytes may have completed the last one.
	}
	if errors.Is(err, fs.ErrNotExist) { // `remote gc` has removed the file since its listing.
		return p, nil
	}
	return p, err
}

// ListSlices returns the whole slices of p, the listing of packID, that overlap selected. It verifies only their markers.
func (s Store) ListSlices(ctx context.Context, packID codec.ID, p Pack, selected Range) (addresses []slice.Address, _ error) {
	for _, file := range p.joinFragments() {
		overlap := Range{max(file.From, selected.From), min(file.To, selected.To)}
		if overlap.From >= overlap.To {
			continue
		}
		if file.isJoined {
			overlap = Range{file.From, file.From + 1}
		}
		whole, end, isTorn, err := s.followMarkers(ctx, packID, file, overlap)
		if isInside := len(whole) == 0 && (!isTorn || file.To-end < slice.MarkerSize); err == nil && isInside && overlap.From > file.From {
			whole, end, isTorn, err = s.followMarkers(ctx, packID, file, Range{file.From, overlap.To})
		}
		if err == nil && !isTorn && end < overlap.To { // A corrupt marker hides the slices behind it.
			var index []byte
			index, err = s.ReadIndex(ctx, packID)
			for start := range index {
				if address, isValid := decodeIndexMarker(index[start:], packID); isValid && address.Offset >= end && address.GetEnd() <= file.To {
					whole = append(whole, address)
				}
			}
		}
		if errors.Is(err, fs.ErrNotExist) {
			continue // `remote gc` or a power loss has removed the file since the listing
		} else if err != nil {
			return nil, err
		}
		for _, address := range whole {
			if address.Offset < overlap.To && address.GetEnd() > overlap.From && !slices.Contains(addresses, address) {
				addresses = append(addresses, address)
			}
		}
	}
	return addresses, nil
}

// joinFragments returns the files of p, with one in place of the range files that each hold a part of the same slice.
func (p Pack) joinFragments() (files []File) {
	for _, file := range slices.SortedFunc(slices.Values(p.Files), func(a, b File) int { return cmp.Compare(a.From, b.From) }) {
		index := slices.IndexFunc(files, func(first File) bool {
			return !file.digest.IsZero() && first.digest == file.digest && file.From <= first.To
		})
		if index < 0 {
			files = append(files, file)
		} else {
			files[index].To, files[index].isJoined = max(files[index].To, file.To), true
		}
	}
	return files
}

func decodeIndexMarker(data []byte, packID codec.ID) (slice.Address, bool) {
	if len(data) < slice.MarkerSize || !bytes.HasPrefix(data[4:], packID[:]) {
		return slice.Address{}, false
	}
	return slice.DecodeMarker(data)
}

// ReadIndex returns the index file of a pack, which is empty if it is absent.
func (s Store) ReadIndex(ctx context.Context, packID codec.ID) ([]byte, error) {
	replies, err := s.Client.RunBatch(ctx, 0, newOptionalRead(s.GetPackPath(packID, IndexSuffix), 0, maxIndexSize))
	if err != nil {
		return nil, err
	}
	return replies[0].Data, nil
}
