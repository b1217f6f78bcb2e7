package mirror

import (
	"errors"

	"github.com/cuvela/bkv/internal/remote"
)

// A server's loss flag says that it had lost data when this client last heard of it. The flag is a file of
// its own, so that a session that must not store Memory can set and clear it too.
const lossFlagSuffix = "-lost"

// ListLostServers returns those of urls, the servers of the named remote, whose loss flag is set.
func ListLostServers(files Files, name string, urls []string) (lost []string) {
	for _, url := range urls {
		if readLossFlag(files, getMemoryFileName(name, url)) {
			lost = append(lost, url)
		}
	}
	return lost
}

func readLossFlag(files Files, memoryFileName string) bool {
	content, _ := files.ReadFile(memoryFileName + lossFlagSuffix) // the next operation rewrites a damaged flag
	return len(content) > 0
}

// saveLossFlag stores what the last operation has shown about m, if anything.
func (s *Session) saveLossFlag(m *member) error {
	files := s.config.Files
	if readOnly, isReadOnly := files.(ReadOnlyFiles); isReadOnly {
		files = readOnly.Files
	}
	hasLostData := s.hasLostData(m)
	isInService := m.wasCompared && m.getError() == nil
	if files == nil || (!hasLostData && !isInService) || readLossFlag(files, m.fileName) == hasLostData {
		return nil
	}
	var content []byte
	if hasLostData {
		content = []byte(m.getError().Error())
	}
	return files.WriteFile(m.fileName+lossFlagSuffix, content, true)
}

// hasLostData reports whether m has shown a loss of data, or has failed while its peer has it flagged as stale.
func (s *Session) hasLostData(m *member) bool {
	var loss *remote.LossError
	if errors.As(m.getError(), &loss) {
		return true
	}
	peer := s.getPeer(m)
	if m.getError() == nil || peer == nil || !peer.wasCompared {
		return false
	}
	epoch := m.GetHighestEpoch()
	for _, known := range m.Memory.Refs {
		epoch = max(epoch, known.Epoch)
	}
	return epoch > 0 && peer.GetSummary().PeerStaleEpoch >= epoch
}
