package packstore

import (
	"bytes"
	"context"
	"errors"
	"io/fs"

	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/slice"
)

// ErrAbsent means that no file of the server has the requested range of a slice. It matches failure.ErrCorrupt.
var ErrAbsent = failure.Errorf(failure.ErrCorrupt, "the slice is missing")

// maxReadCount bounds the reads of one file whose replies differ and fail their check.
const maxReadCount = 3

// ReadRange returns length bytes from offset within the slice at address, from the first of its files for which verify
// returns nil. If there is none, the error is that of verify, or ErrAbsent. verify may be called concurrently. Only the pack,
// the offset and 4 bytes of the digest of address are needed.
func (s Store) ReadRange(ctx context.Context, address slice.Address, offset, length int64, verify func(data []byte) error) ([]byte, error) {
	data, err := s.readVerified(ctx, s.GetPackPath(address.Pack, DataSuffix), address.Offset+offset, length, verify)
	if !errors.Is(err, failure.ErrCorrupt) {
		return data, err
	}
	// Few slices are in another file, so those two share a second round trip.
	var copyData []byte
	copyResult := make(chan error, 1)
	go func() {
		var err error
		copyData, err = s.readVerified(ctx, s.GetPackPath(address.Pack, CopySuffix), address.Offset+offset, length, verify)
		copyResult <- err
	}()
	sideData, sideErr := s.readVerified(ctx, s.GetSidePath(address), offset, length, verify)
	copyErr := <-copyResult
	switch {
	case sideErr == nil:
		return sideData, nil
	case copyErr == nil:
		return copyData, nil
	}
	for _, other := range []error{copyErr, sideErr} {
		if !errors.Is(other, failure.ErrCorrupt) {
			return nil, other // That file may be intact.
		} else if errors.Is(err, ErrAbsent) {
			err = other
		}
	}
	return nil, failure.Errorf(err, "%s: %v", address, err)
}

// readVerified repeats a read that fails its check until two replies are equal, as the fault may be one of the link or of memory.
func (s Store) readVerified(ctx context.Context, filePath string, offset, length int64, verify func([]byte) error) ([]byte, error) {
	var previous []byte
	for readCount := 1; ; readCount++ {
		data, err := s.Client.ReadImmutable(ctx, filePath, offset, length)
		if errors.Is(err, fs.ErrNotExist) || (err == nil && int64(len(data)) < length) {
			return nil, ErrAbsent
		} else if err != nil {
			return nil, err
		}
		if err = verify(data); err == nil {
			return data, nil
		} else if readCount == maxReadCount || bytes.Equal(data, previous) {
			return nil, failure.Errorf(failure.ErrCorrupt, "%w", err)
		}
		previous = data
	}
}

// ReadHeader returns the verified header of the slice at address.
func (s Store) ReadHeader(ctx context.Context, address slice.Address) (*slice.Header, error) {
	data, err := s.ReadRange(ctx, address, 0, address.GetRecordsOffset(), func(data []byte) error {
		_, err := slice.DecodeHeader(address, data)
		return err
	})
	if err != nil {
		return nil, err
	}
	return slice.DecodeHeader(address, data)
}
