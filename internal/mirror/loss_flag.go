package mirror

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"github.com/cuvela/bkv/internal/remote"
)

// The loss flag is a local file which records that a server had lost data at the last contact. It is separate from
// ServerState, so that a read-only session can set and clear it too.
const lossFlagSuffix = "-lost"

// ListLostServers returns those of urls, the servers of the named remote, that have a loss flag or Findings.
func ListLostServers(files Files, name string, urls []string) (lost []string) {
	for _, url := range urls {
		if fileName := getStateFileName(name, url); readLossFlag(files, fileName) != nil || readFindings(files, fileName) != nil {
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
	return !slices.ContainsFunc(s.Members, func(m *Member) bool { return readLossFlag(s.config.Files, m.fileName) != nil })
}

// readLossFlag returns the content of the flag, or nil if it is not set. An unreadable flag counts as set.
func readLossFlag(files Files, stateFileName string) []byte {
	if files == nil {
		return nil
	}
	switch content, err := files.ReadFile(stateFileName + lossFlagSuffix); {
	case err != nil && !errors.Is(err, fs.ErrNotExist):
		return []byte("unreadable")
	case len(content) > 0:
		return content
	}
	return nil
}

// getWritableFiles returns the Files for the evidence of a data loss, which a read-only session writes too, or nil.
func (s *Session) getWritableFiles() Files {
	if readOnly, isReadOnly := s.config.Files.(ReadOnlyFiles); isReadOnly {
		return readOnly.Files
	}
	return s.config.Files
}

// setLossFlag sets the loss flag of m, unless it is set.
func (s *Session) setLossFlag(m *Member) error {
	files := s.getWritableFiles()
	if files == nil || readLossFlag(files, m.fileName) != nil {
		return nil
	}
	m.knownLossFlag = fmt.Append(nil, cmp.Or(m.GetError(), errors.New("it is marked as stale")))
	return files.WriteFile(m.fileName+lossFlagSuffix, m.knownLossFlag, true)
}

// setLossFlags sets the loss flag of each server that has failed with a *remote.LossError. It precedes the end of the
// operation, which may take hours, or be killed.
func (s *Session) setLossFlags() {
	for _, m := range s.Members {
		if remote.IsLoss(m.GetError()) {
			_ = s.setLossFlag(m) // Close reports a failure
		}
	}
}

// RecordLostHead sets the loss flag of every server, as none has a saved head. Only a later session clears it.
func (s *Session) RecordLostHead() (err error) {
	for _, m := range s.Members {
		err = errors.Join(err, s.setLossFlag(m))
		m.knownLossFlag = nil
	}
	return err
}

// saveLossEvidence stores what the last operation has shown against the stored state of m.
func (s *Session) saveLossEvidence(m *Member) error {
	files := s.getWritableFiles()
	if files == nil {
		return nil
	}
	err := s.saveUnconfirmedRefs(m, files)
	if s.hasLostData(m) {
		err = errors.Join(err, s.setLossFlag(m))
	}
	return err
}

// saveLossFlag is saveLossEvidence, and clears the loss flag if the last operation has found m in service. It keeps a
// flag that another session has set meanwhile, since that may have read the server more recently.
func (s *Session) saveLossFlag(m *Member) error {
	err := s.saveLossEvidence(m)
	isInService := m.wasCompared && m.GetError() == nil && !s.hasLostData(m)
	files := s.getWritableFiles()
	if err != nil || !isInService || m.knownLossFlag == nil || !bytes.Equal(readLossFlag(files, m.fileName), m.knownLossFlag) {
		return err
	}
	m.knownLossFlag = nil
	return files.WriteFile(m.fileName+lossFlagSuffix, nil, true)
}

// hasLostData reports whether m has shown a loss of data or another server's identity, or has failed while its peer has
// it flagged as stale.
func (s *Session) hasLostData(m *Member) bool {
	isReplaced := errors.Is(m.GetError(), remote.ErrOtherServer) && !m.State.IsFormatAssumed
	if remote.IsLoss(m.GetError()) || isReplaced || (m.GetError() == nil && !m.IsLoadPending() && m.IsStale()) {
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
