package mirror

import (
	"errors"
	"slices"

	"github.com/cuvela/bkv/internal/remote"
)

// The loss flag is a local file which records that a server had lost data at the last contact. It is separate from
// ServerState, so that a read-only session can set and clear it too.
const lossFlagSuffix = "-lost"

// ListLostServers returns those of urls, the servers of the named remote, whose loss flag is set.
func ListLostServers(files Files, name string, urls []string) (lost []string) {
	for _, url := range urls {
		if readLossFlag(files, getStateFileName(name, url)) {
			lost = append(lost, url)
		}
	}
	return lost
}

// IsKnownIntactPair reports whether the stored state shows two servers of one pair, neither with its loss flag set.
func (s *Session) IsKnownIntactPair() bool {
	if len(s.Members) != 2 || s.config.Files == nil || findPairMismatch(s.Members[0], s.Members[1]) != nil {
		return false
	}
	return !slices.ContainsFunc(s.Members, func(m *Member) bool { return readLossFlag(s.config.Files, m.fileName) })
}

func readLossFlag(files Files, stateFileName string) bool {
	content, _ := files.ReadFile(stateFileName + lossFlagSuffix) // the next operation rewrites a corrupt flag
	return len(content) > 0
}

// saveLossFlag sets or clears the loss flag of m, if the last operation has determined whether m has lost data.
func (s *Session) saveLossFlag(m *Member) error {
	files := s.config.Files
	if readOnly, isReadOnly := files.(ReadOnlyFiles); isReadOnly {
		files = readOnly.Files
	}
	hasLostData := s.hasLostData(m)
	isInService := m.wasCompared && m.GetError() == nil
	if files == nil || (!hasLostData && !isInService) || readLossFlag(files, m.fileName) == hasLostData {
		return nil
	}
	var content []byte
	if hasLostData {
		content = []byte(m.GetError().Error())
	}
	return files.WriteFile(m.fileName+lossFlagSuffix, content, true)
}

// hasLostData reports whether m has shown a loss of data, or has failed while its peer has it flagged as stale.
func (s *Session) hasLostData(m *Member) bool {
	var loss *remote.LossError
	if errors.As(m.GetError(), &loss) {
		return true
	}
	peer := s.GetPeer(m)
	if m.GetError() == nil || peer == nil || !peer.wasCompared {
		return false
	}
	epoch := m.GetHighestEpoch()
	for _, known := range m.State.Refs {
		epoch = max(epoch, known.Epoch)
	}
	return epoch > 0 && peer.GetSummary().PeerStaleEpoch >= epoch
}
