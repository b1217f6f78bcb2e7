package replica

import (
	"encoding/json"
	"fmt"
	"slices"
	"sync"

	"github.com/cuvela/bkv/internal/backend"
	"github.com/cuvela/bkv/internal/slice"
)

const (
	corruptionSuffix = "-corruption"
	// maxCorruptionCount bounds the stored list. A server with more needs a repair, which hashes everything.
	maxCorruptionCount = 256
)

// Corruption is a slice of which a clone has read corrupt bytes. It leaves the server in service, since readers use the other one.
type Corruption struct {
	URL string
	// Address may have only its pack and offset.
	Address slice.Address
}

// corruptionMutex orders the updates of one process. An update that another process overwrites is found again by a later read.
var corruptionMutex sync.Mutex

// ListCorruptions returns what the clone has found on config.URLs, and has not seen repaired.
func ListCorruptions(config backend.Config) (list []Corruption) {
	if data, _ := readFile(config, corruptionSuffix); json.Unmarshal(data, &list) != nil {
		return nil
	}
	return slices.DeleteFunc(list, func(c Corruption) bool { return !slices.Contains(config.URLs, c.URL) })
}

// UpdateCorruptions durably adds found to the clone's list, and removes repaired. It is safe for concurrent use.
func (s *Session) UpdateCorruptions(found, repaired []Corruption) {
	corruptionMutex.Lock()
	defer corruptionMutex.Unlock()
	stored := ListCorruptions(s.Config)
	next := slices.DeleteFunc(slices.Clone(stored), func(c Corruption) bool { return slices.Contains(repaired, c) })
	for _, c := range found {
		if len(next) < maxCorruptionCount && !slices.Contains(next, c) {
			next = append(next, c)
		}
	}
	if s.Config.Files == nil || slices.Equal(next, stored) {
		return
	}
	encoded, _ := json.Marshal(next) // no field can fail
	if err := s.Config.Files.WriteFile(getFileName(s.Config, corruptionSuffix), encoded, true); err != nil {
		s.Config.Environment.OnWarning(fmt.Sprintf("cannot store the evidence of a server's corruption: %v", err))
	}
}
