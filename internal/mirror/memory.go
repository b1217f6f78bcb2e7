package mirror

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"slices"

	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/lengthlog"
	"github.com/cuvela/bkv/internal/remote"
)

// Files stores each server's remote.Memory. A missing file is fs.ErrNotExist, and a damaged one
// failure.ErrCorrupt.
type Files interface {
	ReadFile(name string) ([]byte, error)
	WriteFile(name string, data []byte, isDurable bool) error
}

// ReadOnlyFiles discards writes, for a session that runs beside another on the same Files.
type ReadOnlyFiles struct{ Files }

// WriteFile implements Files.
func (ReadOnlyFiles) WriteFile(string, []byte, bool) error { return nil }

// getMemoryFileName returns the name of the file for one URL of the named remote. A copy of a server
// differs from a restored server only by its URL, so evidence never passes from one URL to another.
func getMemoryFileName(name, url string) string {
	return fmt.Sprintf("server-%s-%s", lengthlog.ComputeDigest([]byte(name)), lengthlog.ComputeDigest([]byte(url)))
}

// getIndexedFileName returns the name under which the first release stored the Memory of the URL at index.
func getIndexedFileName(name string, index int) string {
	return fmt.Sprintf("server-%s-%d", lengthlog.ComputeDigest([]byte(name)), index)
}

// readMemory returns the Memory in the first of fileNames that exists, with its encoding. It is empty if
// there is no such file, or if that is damaged.
func readMemory(files Files, fileNames ...string) (*remote.Memory, []byte, error) {
	if files == nil || len(fileNames) == 0 {
		return &remote.Memory{}, nil, nil
	}
	encoded, err := files.ReadFile(fileNames[0])
	if errors.Is(err, fs.ErrNotExist) {
		return readMemory(files, fileNames[1:]...)
	}
	if err != nil && !errors.Is(err, failure.ErrCorrupt) {
		return nil, nil, err
	}
	memory := &remote.Memory{}
	if err != nil || json.Unmarshal(encoded, memory) != nil {
		return &remote.Memory{}, nil, nil
	}
	// A ref without an epoch is the suggestion of an earlier push, and was never seen at this URL.
	maps.DeleteFunc(memory.Refs, func(_ string, known remote.KnownRef) bool { return known.Epoch == 0 })
	return memory, encoded, nil
}

func writeMemoryDurably(files Files, fileName string, memory *remote.Memory) error {
	encoded, err := json.Marshal(memory)
	if err != nil {
		return err
	}
	return files.WriteFile(fileName, encoded, true)
}

func (s *Session) saveMemory(m *member) error { return s.writeMemory(m, m.Memory) }

func (s *Session) writeMemory(m *member, memory *remote.Memory) error {
	if s.config.Files == nil {
		return nil
	}
	encoded, err := json.Marshal(memory)
	if err != nil || bytes.Equal(encoded, m.savedMemory) {
		return err
	}
	if err := s.config.Files.WriteFile(m.fileName, encoded, false); err != nil {
		return fmt.Errorf("store the state of %s: %w", m.URL, err)
	}
	m.savedMemory = encoded
	return nil
}

// saveMemories ends an operation. Its result stands even if they cannot be stored.
func (s *Session) saveMemories() {
	for _, m := range s.members {
		if err := errors.Join(s.saveMemory(m), s.saveLossFlag(m)); err != nil {
			m.Warnf("%v", err)
		}
	}
}

// ReadMemories returns what is stored about each of urls, the servers of the named remote.
func ReadMemories(files Files, name string, urls []string) (memories []*remote.Memory, err error) {
	for index, url := range urls {
		memory, _, err := readMemory(files, getMemoryFileName(name, url), getIndexedFileName(name, index))
		if err != nil {
			return nil, err
		}
		memories = append(memories, memory)
	}
	return memories, nil
}

// ChangeURLs prepares the files of the named remote for a change of its URLs from previous to next, and
// returns the Memory of each of next. Either list is empty for a remote that is added or removed. A URL
// keeps its Memory, also for a later return to it. The files stay valid for previous, in case of a crash.
func ChangeURLs(files Files, name string, previous, next []string) (memories []*remote.Memory, err error) {
	previousMemories, err := ReadMemories(files, name, previous)
	if err != nil {
		return nil, err
	}
	var replaced []*remote.Memory
	for index, url := range previous {
		memory := previousMemories[index]
		if memory.Format.Count == 1 && len(next) == 2 {
			return nil, newSingleServerError(url)
		}
		if err := moveMemory(files, memory, getIndexedFileName(name, index), getMemoryFileName(name, url)); err != nil {
			return nil, err
		}
		if !slices.Contains(next, url) {
			replaced = append(replaced, memory)
		}
	}
	for _, url := range next {
		memory, _, err := readMemory(files, getMemoryFileName(name, url))
		if err != nil {
			return nil, err
		}
		if slices.Contains(previous, url) {
			memories = append(memories, memory)
			continue
		}
		assumed := &remote.Memory{}
		if len(replaced) > 0 {
			assumed, replaced = replaced[0].CopyForOtherURL(), replaced[1:]
		}
		isUnused := memory.Format.IsZero() && assumed.Format.IsZero()
		if !isUnused && !isOfSameRepository(memory, previousMemories) {
			memory = assumed
			if err := writeMemoryDurably(files, getMemoryFileName(name, url), memory); err != nil {
				return nil, err
			}
		}
		memories = append(memories, memory)
	}
	return memories, nil
}

// moveMemory stores memory in the file destination, and then empties the file source.
func moveMemory(files Files, memory *remote.Memory, source, destination string) error {
	if err := writeMemoryDurably(files, destination, memory); err != nil {
		return err
	}
	return writeMemoryDurably(files, source, &remote.Memory{})
}

// isOfSameRepository reports whether the URL of memory was seen to hold the repository of one of others.
func isOfSameRepository(memory *remote.Memory, others []*remote.Memory) bool {
	if memory.Format.IsZero() || memory.IsFormatAssumed {
		return false
	}
	return slices.ContainsFunc(others, func(other *remote.Memory) bool {
		return other.Format.Repository == memory.Format.Repository
	})
}
