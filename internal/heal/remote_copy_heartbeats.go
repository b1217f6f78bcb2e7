package heal

import (
	"context"
	"io/fs"
	"slices"

	"github.com/cuvela/bkv/internal/codec"
	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/replica"
	"github.com/cuvela/bkv/internal/transport"
)

// copyHeartbeats gives m the heartbeats of the source that it lacks. Monitoring then reports a lab that never reaches the successor.
func (c *remoteCopy) copyHeartbeats(ctx context.Context, m *replica.Member) error {
	source := c.source.GetPrimary()
	files, err := source.Files.ListHeartbeats(ctx)
	if err != nil || len(files) == 0 {
		return c.reader.storeFailure(err)
	}
	present, err := m.Files.ListHeartbeats(ctx)
	if err != nil {
		return err
	}
	isPresent := map[string]bool{}
	for _, file := range present {
		isPresent[file.Name] = true
	}
	files = slices.DeleteFunc(files, func(file transport.FileInfo) bool {
		_, isDigest := codec.ParseID(file.Name)
		return !isDigest || isPresent[file.Name]
	})
	return replica.RunParallel(ctx, files, func(ctx context.Context, file transport.FileInfo) error {
		data, err := source.Files.ReadHeartbeat(ctx, file.Name)
		if err != nil {
			return c.reader.storeFailure(failure.Ignore(err, fs.ErrNotExist))
		}
		return failure.Ignore(m.Files.WriteHeartbeat(ctx, file.Name, data), transport.ErrNoSpace)
	})
}
