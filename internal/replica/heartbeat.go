package replica

import (
	"context"
	"errors"
	"io/fs"
	"path"

	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/transport"
)

const (
	// heartbeatDirectory has a file for each watched branch, under the digest of its name. A heartbeat's time is that of the file.
	heartbeatDirectory = BucketDirectory + "/heartbeats"
	maxHeartbeatSize   = 16 << 10
)

// ListHeartbeats returns the files of the watchers' heartbeats.
func (m *ServerFiles) ListHeartbeats(ctx context.Context) ([]transport.FileInfo, error) {
	files, err := m.Client.List(ctx, m.GetPath(heartbeatDirectory))
	return files, failure.Ignore(err, fs.ErrNotExist)
}

// ReadHeartbeat returns the content of the heartbeat in the file name.
func (m *ServerFiles) ReadHeartbeat(ctx context.Context, name string) ([]byte, error) {
	return m.Client.ReadReplaceable(ctx, m.GetPath(path.Join(heartbeatDirectory, name)), 0, maxHeartbeatSize)
}

// WriteHeartbeat replaces the heartbeat in the file name, and creates its directory if necessary.
func (m *ServerFiles) WriteHeartbeat(ctx context.Context, name string, data []byte) error {
	filePath := m.GetPath(path.Join(heartbeatDirectory, name))
	if err := m.Client.Replace(ctx, filePath, data); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	for _, directory := range []string{BucketDirectory, heartbeatDirectory} {
		if err := failure.Ignore(m.Client.Mkdir(ctx, m.GetPath(directory)), fs.ErrExist); err != nil {
			return err
		}
	}
	return m.Client.Replace(ctx, filePath, data)
}
