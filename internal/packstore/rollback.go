package packstore

import (
	"context"
	"errors"
	"fmt"
	"io/fs"

	"github.com/cuvela/bkv/internal/codec"
	"github.com/cuvela/bkv/internal/slice"
	"github.com/cuvela/bkv/internal/transport"
)

// Seal durably marks a pack, so that no append which is completed later counts.
func (s Store) Seal(ctx context.Context, packID codec.ID) error {
	return s.replaceFile(ctx, s.GetPackPath(packID, SealSuffix), nil)
}

// Unlock marks a pack as closed.
func (s Store) Unlock(ctx context.Context, packID codec.ID) error {
	return s.Client.Delete(ctx, s.GetLockPath(packID))
}

// RollBack seals a pack, truncates an incomplete last slice, and deletes the lock. It never removes a slice that was
// whole at the seal, so it is safe at any time and for any client, however late its truncate arrives.
// start is known to be the end of a whole slice, or 0.
func (s Store) RollBack(ctx context.Context, packID codec.ID, start int64) (removedBytes int64, err error) {
	if err := s.Seal(ctx, packID); err != nil {
		return 0, fmt.Errorf("seal pack %s: %w", packID, err)
	}
	dataPath := s.GetPackPath(packID, DataSuffix)
	// A restore in place can remove the seal, so that a read sees an append which counts. So each read is followed by statSeal.
	statSeal := transport.Request{Operation: transport.OperationStat, Path: s.GetPackPath(packID, SealSuffix), IsOptional: true}
	// The slice at start is usually the incomplete one, so its marker saves a round trip.
	replies, err := s.Client.RunBatch(ctx, 0, transport.Request{Operation: transport.OperationStat, Path: dataPath, IsOptional: true},
		transport.Request{Operation: transport.OperationRead, Path: dataPath, Offset: start, Length: slice.MarkerSize, IsOptional: true, ZeroesBadSectors: true}, statSeal)
	if err != nil {
		return 0, err
	}
	info, length := replies[0].Info, start
	if first, isValid := slice.DecodeMarker(replies[1].Data); !isValid || first.Pack != packID || first.Offset != start || first.GetEnd() <= info.Size {
		if length, err = s.findRollbackLength(ctx, packID, start, info.Size); err == nil && length < info.Size {
			replies, err = s.Client.RunBatch(ctx, 0, statSeal)
		}
	}
	if err == nil && length < info.Size && len(replies) > 1 && !s.Client.CanPipeline() { // Only a pipeline sends the two stats in order.
		replies, err = s.Client.RunBatch(ctx, 0, statSeal)
	}
	if err == nil && length < info.Size {
		if replies[len(replies)-1].IsAbsent {
			return 0, nil
		}
		err = s.Client.Truncate(ctx, dataPath, length)
	}
	if err != nil {
		return 0, fmt.Errorf("roll back pack %s: %w", packID, err)
	}
	return info.Size - length, s.Unlock(ctx, packID)
}

// findRollbackLength follows the markers of a data file with size bytes from start. It returns the rollback copy of an incomplete
// slice, and otherwise size: a mismatch may be bit rot in front of saved slices.
func (s Store) findRollbackLength(ctx context.Context, packID codec.ID, start, size int64) (int64, error) {
	_, end, isTorn, err := s.followMarkers(ctx, packID, File{Path: s.GetPackPath(packID, DataSuffix), Range: Range{0, size}}, Range{start, size})
	if isTorn {
		return end, err
	}
	return size, err
}

// FindTornSlice returns the offset to which RollBack would now truncate a data file of size bytes, which is size if it would not.
// It takes two round trips for a file that ends with a whole slice.
func (s Store) FindTornSlice(ctx context.Context, packID codec.ID, size int64) (int64, error) {
	offset := size
	isWhole, err := s.endsWithSlice(ctx, packID, size)
	if err == nil && !isWhole {
		offset, err = s.findRollbackLength(ctx, packID, 0, size)
	}
	if errors.Is(err, fs.ErrNotExist) {
		return size, nil // a power loss, a restore or `remote gc` has removed the file since its size was read
	}
	return offset, err
}

// endsWithSlice reports whether a data file of size bytes ends with a whole slice that is at its address.
func (s Store) endsWithSlice(ctx context.Context, packID codec.ID, size int64) (bool, error) {
	address, err := s.readLastAddress(ctx, packID, size)
	return !address.IsZero(), err
}

// readLastAddress returns the address of that slice, or zero.
func (s Store) readLastAddress(ctx context.Context, packID codec.ID, size int64) (none slice.Address, _ error) {
	dataPath := s.GetPackPath(packID, DataSuffix)
	trailer, err := s.Client.ReadImmutable(ctx, dataPath, max(0, size-slice.TrailerSize), slice.TrailerSize)
	if err != nil || len(trailer) < slice.TrailerSize || slice.GetTrailerLength(trailer) > size {
		return none, err
	}
	marker, err := s.Client.ReadImmutable(ctx, dataPath, size-slice.GetTrailerLength(trailer), slice.MarkerSize)
	if address, isValid := slice.DecodeMarker(marker); isValid && address.Pack == packID && address.GetEnd() == size {
		return address, err
	}
	return none, err
}

// followMarkers returns the whole slices of file that start in selected, which begins with one, and the offset that follows them.
// If that is inside selected, isTorn tells an incomplete slice there from a mismatch.
func (s Store) followMarkers(ctx context.Context, packID codec.ID, file File, selected Range) (whole []slice.Address, end int64, isTorn bool, err error) {
	// One read covers the markers of many small slices. In a long range the reads grow, since each takes a round trip.
	const minReadSize, maxReadSize = 256 << 10, 1 << 20
	var data []byte
	end, rereadOffset := selected.From, int64(-1)
	for readSize := int64(slice.MarkerSize); end < selected.To; {
		if file.To-end < slice.MarkerSize {
			return whole, end, true, nil
		}
		if len(data) < slice.MarkerSize {
			if data, err = s.Client.ReadImmutable(ctx, file.Path, end-file.From, min(readSize, selected.To-end+slice.MarkerSize)); err != nil {
				return nil, 0, false, err
			}
		}
		address, isValid := slice.DecodeMarker(data)
		if !isValid && rereadOffset != end { // Another request tells a corrupt marker from a corrupt reply.
			data, readSize, rereadOffset = nil, slice.MarkerSize, end
			continue
		} else if !isValid || address.Pack != packID || address.Offset != end {
			break
		} else if address.GetEnd() > file.To {
			return whole, end, true, nil
		}
		whole, end, data = append(whole, address), address.GetEnd(), data[min(address.Length, int64(len(data))):]
		if readSize = min(max(end-selected.From, minReadSize), maxReadSize); address.Length > minReadSize/4 {
			readSize = slice.MarkerSize
		}
	}
	return whole, end, false, nil
}
