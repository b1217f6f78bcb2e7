package mirror

import (
	"bytes"
	"encoding/json"
	"errors"
	"io/fs"
	"math"
	"slices"

	"github.com/cuvela/bkv/internal/lengthlog"
	"github.com/cuvela/bkv/internal/remote"
)

// A read-only session stores no ServerState. If it sets KnownRef.IsUnconfirmed, it stores that in a local file with this
// suffix, which the next session that writes moves into ServerState.
const unconfirmedSuffix = "-unconfirmed"

// unconfirmedRefs selects the known refs that a server may no longer have.
type unconfirmedRefs struct {
	// SupersededEpoch selects the refs that were last seen in that epoch or earlier. A new epoch supersedes the positions
	// that reveal a restore.
	SupersededEpoch int64
	// MissingTokens select the refs whose heads no server had.
	MissingTokens []lengthlog.ID
}

// markRefs sets IsUnconfirmed on the selected refs of state, and reports whether that has changed any.
func (u unconfirmedRefs) markRefs(state *remote.ServerState) (hasChanged bool) {
	for name, known := range state.Refs {
		isSelected := known.Epoch <= u.SupersededEpoch || slices.Contains(u.MissingTokens, known.Token)
		if isSelected && known.Epoch != 0 && !known.IsUnconfirmed {
			known.IsUnconfirmed, hasChanged = true, true
			state.Refs[name], state.CheckedEpoch = known, 0
		}
	}
	return hasChanged
}

// readUnconfirmedRefs returns the content of the file with its encoding. An unreadable file selects every ref.
func readUnconfirmedRefs(files Files, stateFileName string) (refs unconfirmedRefs, encoded []byte) {
	if files == nil {
		return refs, nil
	}
	encoded, err := files.ReadFile(stateFileName + unconfirmedSuffix)
	if errors.Is(err, fs.ErrNotExist) || (err == nil && (len(encoded) == 0 || json.Unmarshal(encoded, &refs) == nil)) {
		return refs, encoded
	}
	return unconfirmedRefs{SupersededEpoch: math.MaxInt64}, []byte("unreadable")
}

// loadUnconfirmedRefs applies the file of m to its ServerState.
func (s *Session) loadUnconfirmedRefs(m *Member) {
	var stored unconfirmedRefs
	stored, m.appliedUnconfirmed = readUnconfirmedRefs(s.config.Files, m.fileName)
	stored.markRefs(m.State)
}

// ReadCurrentStates is ReadStates, with KnownRef.IsUnconfirmed as any session has last set it.
func ReadCurrentStates(files Files, name string, urls []string) ([]*remote.ServerState, error) {
	// These files are read first, because a session empties them after it has stored ServerState.
	unconfirmed := make([]unconfirmedRefs, len(urls))
	for index, url := range urls {
		unconfirmed[index], _ = readUnconfirmedRefs(files, getStateFileName(name, url))
	}
	states, err := ReadStates(files, name, urls)
	for index, state := range states {
		unconfirmed[index].SupersededEpoch = max(unconfirmed[index].SupersededEpoch, state.Durable.Epoch-1, state.Witnessed.Epoch-1)
		unconfirmed[index].markRefs(state)
	}
	return states, err
}

// RecordMissingHead sets IsUnconfirmed on the known refs of head, which no server contains.
func (s *Session) RecordMissingHead(head remote.Head) {
	for _, m := range s.Members {
		known := m.State.Refs[head.Name]
		missing := unconfirmedRefs{MissingTokens: []lengthlog.ID{known.Token}}
		if known.Head == head.Commit && missing.markRefs(m.State) {
			m.unsavedUnconfirmed.MissingTokens = append(m.unsavedUnconfirmed.MissingTokens, known.Token)
		}
	}
}

// MarkSupersededRefs sets IsUnconfirmed on the known refs from before the loaded epoch of m.
func (m *Member) MarkSupersededRefs() {
	superseded := unconfirmedRefs{SupersededEpoch: m.GetSummary().Position.Epoch - 1}
	if !m.GetFormat().IsZero() && superseded.markRefs(m.State) {
		m.unsavedUnconfirmed.SupersededEpoch = superseded.SupersededEpoch
	}
}

// saveUnconfirmedRefs calls MarkSupersededRefs, and durably stores the changes of IsUnconfirmed in files.
func (s *Session) saveUnconfirmedRefs(m *Member, files Files) error {
	m.MarkSupersededRefs()
	added := &m.unsavedUnconfirmed
	_, isReadOnly := s.config.Files.(ReadOnlyFiles)
	if added.SupersededEpoch == 0 && len(added.MissingTokens) == 0 && (isReadOnly || len(m.appliedUnconfirmed) == 0) {
		return nil
	}
	stored, encoded := readUnconfirmedRefs(files, m.fileName)
	var err error
	if isReadOnly {
		stored.SupersededEpoch = max(stored.SupersededEpoch, added.SupersededEpoch)
		stored.MissingTokens = append(stored.MissingTokens, added.MissingTokens...)
		if encoded, err = json.Marshal(stored); err == nil {
			err = files.WriteFile(m.fileName+unconfirmedSuffix, encoded, true)
		}
	} else if err = writeStateDurably(files, m.fileName, m.State); err == nil {
		if m.savedState = nil; len(encoded) > 0 && bytes.Equal(encoded, m.appliedUnconfirmed) {
			err = files.WriteFile(m.fileName+unconfirmedSuffix, nil, true)
		}
	}
	if err == nil {
		m.appliedUnconfirmed, *added = nil, unconfirmedRefs{}
	}
	return err
}
