package mirror

import (
	"encoding/json"
	"slices"

	"github.com/cuvela/bkv/internal/lengthlog"
	"github.com/cuvela/bkv/internal/object"
)

// A reader needs no write access, so it repairs nothing. It lists the objects that were corrupt on a
// server in a local file, and the clone's next push writes them to that server again.

// maxCorruptCount bounds the list. Scrubbing finds the other objects.
const maxCorruptCount = 4096

func getCorruptFileName(url string) string {
	return "corrupt-" + lengthlog.ComputeDigest([]byte(url)).String()
}

// ReadCorruptObjects returns the list of m. The list is only a hint, so an unreadable one is empty.
func (s *Session) ReadCorruptObjects(m *Member) (hashes []object.Hash) {
	if s.config.Files != nil {
		encoded, _ := s.config.Files.ReadFile(getCorruptFileName(m.URL))
		_ = json.Unmarshal(encoded, &hashes)
	}
	return hashes
}

// WriteCorruptObjects replaces the list of m, also in a session that stores nothing else.
func (s *Session) WriteCorruptObjects(m *Member, hashes []object.Hash) {
	files := s.getWritableFiles()
	slices.SortFunc(hashes, object.Hash.Compare)
	hashes = slices.Compact(hashes)
	if encoded, err := json.Marshal(hashes[:min(len(hashes), maxCorruptCount)]); err == nil && files != nil {
		_ = files.WriteFile(getCorruptFileName(m.URL), encoded, false) // the clone may be read-only
	}
}

// AddCorruptObjects adds hashes to the list of m, and to its Findings.
func (s *Session) AddCorruptObjects(m *Member, hashes []object.Hash) {
	s.addFindings(m, hashes, false)
	s.WriteCorruptObjects(m, append(s.ReadCorruptObjects(m), hashes...))
}
