package mirror

import (
	"errors"
	"slices"

	"github.com/cuvela/bkv/internal/remote"
)

// A server's loss flag says that it had lost data when this client last heard of it. The flag is a file of
// its own, so that a session that must not store ServerState can set and clear it too.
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

// saveLossFlag stores what the last operation has shown about m, if anything.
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
