package packstore

import (
	"context"
	"errors"
	"io/fs"
	"slices"
	"time"

	"github.com/cuvela/bkv/internal/slice"
)

// ListRecentAppends returns the last slice of each data file in the pack directory name that has changed since a time on the server's
// clock. It omits a file that ends in a torn slice, or whose end another file covers too.
func (s Store) ListRecentAppends(ctx context.Context, name string, since time.Time) (addresses []slice.Address, _ error) {
	directory, err := s.ListDirectory(ctx, name)
	if err != nil {
		return nil, err
	}
	for _, packID := range directory.ListIDs() {
		p := directory[packID]
		if p.DataSize == 0 || p.DataModTime.Before(since) || slices.ContainsFunc(p.Files, func(file File) bool { return !file.IsData() && file.To == p.DataSize }) {
			continue
		}
		address, err := s.readLastAddress(ctx, packID, p.DataSize)
		if err != nil && !errors.Is(err, fs.ErrNotExist) { // `remote gc` or a power loss can remove a listed file.
			return nil, err
		} else if !address.IsZero() {
			addresses = append(addresses, address)
		}
	}
	return addresses, nil
}
