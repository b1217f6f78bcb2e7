package recorder

import (
	"context"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/cuvela/bkv/internal/bench"
	"github.com/cuvela/bkv/internal/history"
)

// flipBits flips a bit in one file of each kind under root, the directory of a stopped server, and
// returns their paths. The format file is seldom among them, as its damage takes the server out of service.
func (c *client) flipBits(root string) (flipped []string, err error) {
	kinds := []string{".data", ".index", "buckets/", "heads/", "feeds/", "state"}
	if c.random.IntN(5) == 0 {
		kinds = append(kinds, "format")
	}
	for _, kind := range kinds {
		var paths []string
		err := fs.WalkDir(os.DirFS(root), ".", func(path string, entry fs.DirEntry, err error) error {
			if err == nil && !entry.IsDir() && (strings.HasPrefix(storePattern.ReplaceAllString(path, ""), kind) || strings.HasSuffix(path, kind)) {
				paths = append(paths, path)
			}
			return err
		})
		if err == nil && len(paths) > 0 {
			path := paths[c.random.IntN(len(paths))]
			flipped, err = append(flipped, path), c.flipBit(filepath.Join(root, path))
		}
		if err != nil {
			return nil, err
		}
	}
	return flipped, nil
}

func (c *client) flipBit(path string) error {
	content, err := os.ReadFile(path)
	if err != nil || len(content) == 0 {
		return err
	}
	content[c.random.IntN(len(content))] ^= 1 << c.random.IntN(8)
	return os.WriteFile(path, content, 0o666)
}

// repairFromClones runs "bkv repair" in one client's repository after the other, beside that client's
// own commands, until it succeeds. Only its author may have an object that was never saved.
func (c *client) repairFromClones(ctx context.Context) error {
	// A repair can convert its clone, which an earlier release then refuses.
	clients := slices.DeleteFunc(slices.Clone(c.recorder.clients), func(other *client) bool { return other.BKVPath != c.recorder.environment.BKVPath })
	index := c.random.IntN(len(clients))
	return bench.WaitUntil(ctx, setupTimeout, func() error {
		index++
		operation := &history.Operation{Kind: history.KindRepair, Servers: c.recorder.allServers}
		defer c.recorder.writer.Write(operation)
		return c.execute(operation, clients[index%len(clients)].newAdministrationCommand(ctx, "repair", "origin")).Err()
	})
}
