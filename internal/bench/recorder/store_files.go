package recorder

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"

	"github.com/cuvela/bkv/internal/slice"
	"github.com/cuvela/bkv/internal/transport"
)

// announcedRestore is the Diagnostics of a restore whose store directory has a new name.
const announcedRestore = "announced"

// storePattern matches the store directory at the start of a path.
var storePattern = regexp.MustCompile(`^store-[^/]*/?`)

// renameStore gives the store directory in backup a new name, as an operator must after a restore.
func (c *client) renameStore(backup string) error {
	stores, err := filepath.Glob(filepath.Join(backup, "store-*"))
	if err != nil || len(stores) != 1 {
		return fmt.Errorf("the backup has the store directories %q, expected one", stores)
	}
	return os.Rename(stores[0], filepath.Join(backup, "store-"+c.recorder.generateName()))
}

// findTornPack returns an error if a pack with a lock ends in an incomplete slice. A pack whose owner may append again keeps its lock.
func findTornPack(ctx context.Context, connection transport.Transport) error {
	entries, err := connection.List(ctx, ".")
	for _, store := range entries {
		if !storePattern.MatchString(store.Name) {
			continue
		}
		locks, err := connection.List(ctx, store.Name+"/locks")
		if err != nil {
			return err
		}
		for _, lock := range locks {
			data, err := connection.Read(ctx, fmt.Sprintf("%s/packs/%.3s/%[2]s.data", store.Name, lock.Name), 0, slice.MaxOffset+slice.MaxLength)
			if err != nil && !errors.Is(err, fs.ErrNotExist) {
				return err
			}
			if rest := visitSlices(data, func(slice.Address, []byte) {}); len(rest) > 0 {
				return fmt.Errorf("pack %s has a lock, and %d bytes of an incomplete slice", lock.Name, len(rest))
			}
		}
	}
	return err
}

// visitSlices calls visit for each slice of a data file, up to a corrupt marker. It returns the bytes of an incomplete last slice.
func visitSlices(data []byte, visit func(slice.Address, []byte)) (rest []byte) {
	for len(data) >= slice.MarkerSize {
		address, isValid := slice.DecodeMarker(data)
		if !isValid {
			return nil
		} else if address.Length > int64(len(data)) {
			break
		}
		visit(address, data[:address.Length])
		data = data[address.Length:]
	}
	return data
}

// countDeltasAndPaths returns the numbers of deltas and of reuse paths in the intact slices of the server at root.
func countDeltasAndPaths(root string) (deltaCount, pathCount int) {
	paths, _ := filepath.Glob(filepath.Join(root, "store-*", "packs", "*", "*"))
	for _, path := range paths {
		data, _ := os.ReadFile(path)
		visitSlices(data, func(address slice.Address, data []byte) {
			header, entries, _, err := slice.Decode(address, data)
			if err != nil {
				return
			}
			pathCount += len(header.ReusePaths)
			for _, entry := range entries {
				if !entry.Base.IsZero() {
					deltaCount++
				}
			}
		})
	}
	return deltaCount, pathCount
}
