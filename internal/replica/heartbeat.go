package replica

import (
	"context"
	"encoding/json"
	"errors"
	"io/fs"
	"path"
	"time"

	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/transport"
)

const (
	// heartbeatDirectory has a file for each watched branch, under the digest of its name. A heartbeat's time is that of the file,
	// unless it is a copy.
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

// copiedTimeField has the file time of the original in the copy of a heartbeat.
const copiedTimeField = "copied_time"

// GetHeartbeatTime returns the time of the heartbeat data, whose file has modTime.
func GetHeartbeatTime(data []byte, modTime time.Time) time.Time {
	var fields map[string]json.RawMessage
	var copiedTime time.Time
	if json.Unmarshal(data, &fields) != nil || json.Unmarshal(fields[copiedTimeField], &copiedTime) != nil || copiedTime.IsZero() || copiedTime.After(modTime) {
		return modTime
	}
	return copiedTime
}

// AddHeartbeatTime returns the content for a copy of the heartbeat data, whose file has modTime. It leaves malformed data unchanged.
func AddHeartbeatTime(data []byte, modTime time.Time) []byte {
	var fields map[string]json.RawMessage
	encodedTime, err := json.Marshal(GetHeartbeatTime(data, modTime))
	if err != nil || json.Unmarshal(data, &fields) != nil || fields == nil {
		return data
	}
	fields[copiedTimeField] = encodedTime
	encoded, _ := json.Marshal(fields) // each value is valid JSON
	return encoded
}
