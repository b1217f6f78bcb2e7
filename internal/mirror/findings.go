package mirror

import (
	"cmp"
	"encoding/json"
	"errors"
	"io/fs"
	"reflect"
	"slices"
	"time"

	"github.com/cuvela/bkv/internal/lengthlog"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/remote"
)

// The local file with this suffix holds the Findings of a server, or is empty.
const findingsSuffix = "-findings"

// Findings are the corruption that this clone has seen on a server, and that a load does not show. The server counts as
// lost until they have been checked again.
type Findings struct {
	Server lengthlog.ID
	// Objects were corrupt or missing.
	Objects []object.Hash `json:",omitempty"`
	// Epoch is the latest epoch in which a problem was found. A repair starts a later one.
	Epoch int64
	// Time is when the last problem was stored, in Unix nanoseconds.
	Time int64 `json:",omitzero"`
	// NeedsEpoch is set if Objects does not describe every problem.
	NeedsEpoch bool `json:",omitzero"`
	// UndescribedEpoch is the Epoch of the last problem that has set NeedsEpoch. Zero means Epoch.
	UndescribedEpoch int64 `json:",omitzero"`
}

// GetUndescribedEpoch returns the epoch after which a repair must start to end NeedsEpoch.
func (f *Findings) GetUndescribedEpoch() int64 { return cmp.Or(f.UndescribedEpoch, f.Epoch) }

// readFindings returns nil if there are none. An unreadable file gives the zero Findings.
func readFindings(files Files, stateFileName string) *Findings {
	if files == nil {
		return nil
	}
	encoded, err := files.ReadFile(stateFileName + findingsSuffix)
	if errors.Is(err, fs.ErrNotExist) || (err == nil && len(encoded) == 0) {
		return nil
	}
	findings := &Findings{}
	_ = json.Unmarshal(encoded, findings)
	return findings
}

// copyFindings gives each of next that no session has read the Findings of the same server at one of previous. states are those
// of next, the new URLs of the named remote.
func copyFindings(files Files, name string, previous, next []string, states []*remote.ServerState) error {
	for _, url := range previous {
		findings := readFindings(files, getStateFileName(name, url))
		for index, state := range states {
			if findings == nil || !state.IsFormatAssumed || state.Format.Server != findings.Server {
				continue
			}
			encoded, _ := json.Marshal(findings) // these types always encode
			if err := files.WriteFile(getStateFileName(name, next[index])+findingsSuffix, encoded, true); err != nil {
				return err
			}
		}
	}
	return nil
}

// ReadFindings returns the Findings of m, or nil.
func (s *Session) ReadFindings(m *Member) *Findings { return readFindings(s.config.Files, m.fileName) }

// AddProblems stores problems as Findings of m. It also stores an empty list, for a loss that the server's own files
// show. The clone's next push writes the corrupt objects again.
func (s *Session) AddProblems(m *Member, problems []remote.Problem) {
	var hashes []object.Hash
	needsEpoch := false
	for _, problem := range problems {
		if problem.Object.IsZero() {
			needsEpoch = true
		} else {
			hashes = append(hashes, problem.Object)
		}
	}
	s.addFindings(m, hashes, needsEpoch)
	if len(hashes) > 0 {
		s.WriteCorruptObjects(m, append(s.ReadCorruptObjects(m), hashes...))
	}
}

func (s *Session) addFindings(m *Member, hashes []object.Hash, needsEpoch bool) {
	findings := Findings{Server: m.State.Format.Server, Objects: slices.Clone(hashes), Epoch: m.GetLatestEpoch(), NeedsEpoch: needsEpoch}
	if stored := s.ReadFindings(m); stored != nil && stored.Server == findings.Server {
		findings.Objects = append(findings.Objects, stored.Objects...)
		findings.Epoch, findings.NeedsEpoch = max(findings.Epoch, stored.Epoch), needsEpoch || stored.NeedsEpoch
		if stored.NeedsEpoch && !needsEpoch {
			findings.UndescribedEpoch = stored.GetUndescribedEpoch()
		}
	}
	findings.Time = time.Now().UnixNano()
	slices.SortFunc(findings.Objects, object.Hash.Compare)
	if findings.Objects = slices.Compact(findings.Objects); len(findings.Objects) > maxCorruptCount {
		findings.Objects, findings.NeedsEpoch, findings.UndescribedEpoch = findings.Objects[:maxCorruptCount], true, 0
	}
	encoded, _ := json.Marshal(findings) // these types always encode
	s.writeFindings(m, encoded)
}

// DeleteFindings deletes the Findings of m, unless they differ from checked, an earlier result of ReadFindings.
func (s *Session) DeleteFindings(m *Member, checked *Findings) {
	stored := s.ReadFindings(m)
	if stored != nil && reflect.DeepEqual(stored, checked) {
		s.writeFindings(m, nil)
	}
}

func (s *Session) writeFindings(m *Member, encoded []byte) {
	if files := s.getWritableFiles(); files != nil {
		if err := files.WriteFile(m.fileName+findingsSuffix, encoded, true); err != nil {
			m.Warnf("cannot store the corruption that was found: %v", err)
		}
	}
}
