package mirror

import (
	"context"
	"encoding/json"
	"fmt"
	"slices"

	"github.com/cuvela/bkv/internal/lengthlog"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/remote"
)

// A reader needs no write access, so it repairs nothing. It lists the objects that were corrupt on a
// server in a local file, and the clone's next push writes them to that server again.

const (
	// maxCorruptCount bounds the list. Scrubbing finds the other objects.
	maxCorruptCount = 4096
	// maxRewriteSize is the number of bytes of objects that are written at once.
	maxRewriteSize = 8 << 20
)

func getCorruptFileName(url string) string {
	return "corrupt-" + lengthlog.ComputeDigest([]byte(url)).String()
}

// readCorruptObjects returns the list of m. The list is only a hint, so an unreadable one is empty.
func (s *Session) readCorruptObjects(m *member) (hashes []object.Hash) {
	if s.config.Files != nil {
		encoded, _ := s.config.Files.ReadFile(getCorruptFileName(m.URL))
		_ = json.Unmarshal(encoded, &hashes)
	}
	return hashes
}

// writeCorruptObjects replaces the list of m, also in a session that stores nothing else.
func (s *Session) writeCorruptObjects(m *member, hashes []object.Hash) {
	files := s.config.Files
	if readOnly, isReadOnly := files.(ReadOnlyFiles); isReadOnly {
		files = readOnly.Files
	}
	slices.SortFunc(hashes, object.Hash.Compare)
	hashes = slices.Compact(hashes)
	if encoded, err := json.Marshal(hashes[:min(len(hashes), maxCorruptCount)]); err == nil && files != nil {
		_ = files.WriteFile(getCorruptFileName(m.URL), encoded, false) // the clone may be read-only
	}
}

func (s *Session) addCorruptObjects(m *member, hashes []object.Hash) {
	s.writeCorruptObjects(m, append(s.readCorruptObjects(m), hashes...))
}

// rewriteCorruptObjects commits on m the listed objects that the clone has. Clients find them by hash.
func (s *Session) rewriteCorruptObjects(ctx context.Context, m *member) error {
	hashes := s.readCorruptObjects(m)
	for len(hashes) > 0 {
		var records []remote.ObjectRecord
		for byteCount := 0; len(hashes) > 0 && byteCount < maxRewriteSize; hashes = hashes[1:] {
			if record, err := s.local.Store.AppendRecord(nil, hashes[0]); err == nil {
				records = append(records, remote.ObjectRecord{Hash: hashes[0], Record: record})
				byteCount += len(record)
			}
		}
		if len(records) > 0 {
			if err := m.WriteObjects(ctx, records); err != nil {
				return fmt.Errorf("write the objects that were corrupt: %w", err)
			}
		}
		s.writeCorruptObjects(m, hashes)
	}
	return nil
}
