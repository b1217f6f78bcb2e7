package mirror

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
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

// getMemoryFileName returns the name of the file for the URL at index of the named remote.
func getMemoryFileName(name string, index int) string {
	return fmt.Sprintf("server-%s-%d", lengthlog.ComputeDigest([]byte(name)), index)
}

// readMemory returns a stored Memory with its encoding. It is empty if the file is missing or damaged.
func readMemory(files Files, fileName string) (*remote.Memory, []byte, error) {
	if files == nil {
		return &remote.Memory{}, nil, nil
	}
	encoded, err := files.ReadFile(fileName)
	if err != nil && !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, failure.ErrCorrupt) {
		return nil, nil, err
	}
	memory := &remote.Memory{}
	if err != nil || json.Unmarshal(encoded, memory) != nil {
		return &remote.Memory{}, nil, nil
	}
	return memory, encoded, nil
}

func (s *Session) saveMemory(m *member) error {
	if s.config.Files == nil {
		return nil
	}
	encoded, err := json.Marshal(m.Memory)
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
		if err := s.saveMemory(m); err != nil {
			m.Warnf("%v", err)
		}
	}
}

// ReadMemories returns what is stored about each of the serverCount servers of the named remote.
func ReadMemories(files Files, name string, serverCount int) (memories []*remote.Memory, err error) {
	for index := range serverCount {
		memory, _, err := readMemory(files, getMemoryFileName(name, index))
		if err != nil {
			return nil, err
		}
		memories = append(memories, memory)
	}
	return memories, nil
}

// MoveMemories rearranges what is stored about the named remote when its URLs change. A URL that
// stays keeps its Memory, and a new one takes over that of a URL that goes, but must be probed again.
func MoveMemories(files Files, name string, previous, next []string) error {
	memories, err := ReadMemories(files, name, len(previous))
	if err != nil {
		return err
	}
	var vacated []*remote.Memory
	for index, url := range previous {
		if !slices.Contains(next, url) {
			memories[index].IsProbed, memories[index].Latency = false, 0
			vacated = append(vacated, memories[index])
		}
	}
	for index := range max(len(previous), len(next)) {
		memory := &remote.Memory{}
		if index < len(next) {
			if kept := slices.Index(previous, next[index]); kept >= 0 {
				memory = memories[kept]
			} else if len(vacated) > 0 {
				memory, vacated = vacated[0], vacated[1:]
			}
		}
		encoded, err := json.Marshal(memory)
		if err != nil {
			return err
		}
		if err := files.WriteFile(getMemoryFileName(name, index), encoded, true); err != nil {
			return err
		}
	}
	return nil
}
