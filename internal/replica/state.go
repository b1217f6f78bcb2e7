package replica

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/cuvela/bkv/internal/backend"
	"github.com/cuvela/bkv/internal/codec"
	"github.com/cuvela/bkv/internal/commitlog"
	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/object"
)

// State is what the packages above this one remember of a remote as a whole. They maintain it, from the operation's goroutine.
// Its maps are never nil, and their keys are full names.
type State struct {
	// SavedHeads has the newest commit of each ref that is known to be saved.
	SavedHeads map[string]object.Hash
	// CommonHeads has the newest commit of each ref that every server has shown, if that is newer than the saved one.
	CommonHeads map[string]object.Hash
	// MissingHeads has a saved head of each ref that a server was since found to lack. One that no server has moves to LostHeads
	// once the clone has a ref for it.
	MissingHeads, LostHeads map[string]object.Hash
	// DeferredAncestors, SavedAt and SentCommits are those of backend.SavedState and backend.SeenState.
	DeferredAncestors map[object.Hash]object.Hash
	SavedAt           time.Time
	SentCommits       []object.Hash
}

func newState() State {
	return State{
		SavedHeads: map[string]object.Hash{}, CommonHeads: map[string]object.Hash{}, MissingHeads: map[string]object.Hash{}, LostHeads: map[string]object.Hash{},
		DeferredAncestors: map[object.Hash]object.Hash{},
	}
}

// WasCommon reports whether head is the one of its ref that every server was last known to have.
func (s State) WasCommon(head backend.Head) bool {
	return slices.Contains([]object.Hash{s.SavedHeads[head.Name], s.CommonHeads[head.Name], s.MissingHeads[head.Name], s.LostHeads[head.Name]}, head.Commit)
}

// WasDurable reports whether only a loss of data can explain that no server has head. A single server's head is only common while it
// is provisional.
func (s *Session) WasDurable(head backend.Head) bool {
	return s.State.WasCommon(head) && (len(s.GetSnapshot().Members) == 2 || s.State.CommonHeads[head.Name] != head.Commit)
}

// SeenMove is the last move of a ref that a member has shown, and whose closure the clone has.
type SeenMove struct {
	commitlog.Move
	// Epoch and CollectionCount were current before the move was read.
	Epoch           codec.ID
	CollectionCount int64
}

// serverState is what a clone remembers of the server at one URL.
type serverState struct {
	url      string
	latency  time.Duration
	isProbed bool

	// previousDirectory is the one that directory has replaced at this URL.
	directory, previousDirectory string
	needsDiscovery               bool
	// snapshot is the payload of state. evaluatedID is its ID when the session last decided who is in service.
	state       tail
	snapshot    commitlog.Snapshot
	evaluatedID codec.ID
	seen        map[string]SeenMove

	// epochs are the last few that the clone has seen. The fields below belong to the last of them.
	epochs []codec.ID
	// latest is this clone's last entry.
	latest  knownPosition
	records map[commitlog.RefID]cachedRecord
	// hasBranchEntry is set once records has had an entry of a branch.
	hasBranchEntry bool
	cursors        Cursors
	// listedKinds are the values of RefID.IsTag of which records has every ref that was noted before cursors.
	listedKinds []bool
	// witnessSize is that of the witness file when the clone last read it, plus the clone's witnesses since.
	witnessSize int64
}

const maxEpochCount = 8

func newServerState(url string) serverState {
	return serverState{url: url, seen: map[string]SeenMove{}, records: map[commitlog.RefID]cachedRecord{}}
}

func (s serverState) clone() serverState {
	s.seen, s.records = maps.Clone(s.seen), maps.Clone(s.records)
	return s
}

// hasCountingSnapshot reports whether the server's own snapshot names its directory.
func (s *serverState) hasCountingSnapshot() bool { return s.snapshot.FindMember(s.directory) >= 0 }

func (s *serverState) hasSeenEpoch(epoch codec.ID) bool { return slices.Contains(s.epochs, epoch) }

func (s *serverState) setEpoch(epoch codec.ID) {
	if count := len(s.epochs); !epoch.IsZero() && (count == 0 || s.epochs[count-1] != epoch) {
		s.epochs = slices.Concat(s.epochs[max(0, count+1-maxEpochCount):], []codec.ID{epoch})
		s.forgetPositions()
	}
}

// cacheRecord stores what has been read of the record of ref.
func (s *serverState) cacheRecord(ref commitlog.RefID, cached cachedRecord) {
	s.records[ref], s.hasBranchEntry = cached, s.hasBranchEntry || !ref.IsTag && cached.entry.Start > 0
}

func (s *serverState) forgetPositions() {
	s.latest, s.cursors, s.listedKinds, s.hasBranchEntry = knownPosition{}, Cursors{}, nil, false
	for ref, cached := range s.records {
		s.records[ref] = cachedRecord{name: cached.name, isOutdated: true}
	}
}

// SetSeenMove records move as the last one of the ref name on m, under the current snapshot. A zero move deletes the ref.
func (m *Member) SetSeenMove(name string, move commitlog.Move) {
	defer m.Files.lock()()
	if m.seen[name] = (SeenMove{move, m.getMembership().Epoch, m.session.snapshot.CollectionCount}); move.Head.IsZero() {
		delete(m.seen, name)
	}
	m.session.SeenChangeCount.Add(1)
}

// GetSeenMove returns the seen move of the ref name, or zero. It stays when the server is restored or replaced.
func (m *Member) GetSeenMove(name string) SeenMove {
	defer m.Files.lock()()
	return m.seen[name]
}

// ListSeenMoves returns a copy of the seen moves, by full name.
func (m *Member) ListSeenMoves() map[string]SeenMove {
	defer m.Files.lock()()
	return maps.Clone(m.seen)
}

// IsEvidence reports whether seen still proves that m has the closure of its slice.
func (m *Member) IsEvidence(seen SeenMove) bool {
	defer m.Files.lock()()
	return !seen.Epoch.IsZero() && seen.Epoch == m.getMembership().Epoch && seen.CollectionCount == m.session.snapshot.CollectionCount
}

// The suffixes of a remote's files in the repository.
const (
	stateSuffix = ""
	// syncedSuffix is a copy of the state that was last written durably. A power loss can tear the other during any write.
	syncedSuffix = "-synced"
	lossSuffix   = "-losses"
	// settingsSuffix has the snapshot of the last call of StoreSettings.
	settingsSuffix = "-settings"
	// provisionalSuffix has the heads of storeProvisionalHeads.
	provisionalSuffix = "-provisional"
)

func getFileName(config backend.Config, suffix string) string {
	return fmt.Sprintf("replica-%s%s", codec.ComputeDigest([]byte(config.Name)), suffix)
}

// readFile returns nil for a missing or corrupt file.
func readFile(config backend.Config, suffix string) ([]byte, error) {
	if config.Files == nil {
		return nil, nil
	}
	data, err := config.Files.ReadFile(getFileName(config, suffix))
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, failure.ErrCorrupt) {
		return nil, nil
	}
	return data, err
}

// readJSONFile is readFile for a JSON value, which is zero for a missing or corrupt file.
func readJSONFile[T any](config backend.Config, suffix string) (value T, _ error) {
	data, err := readFile(config, suffix)
	var decoded T
	if json.Unmarshal(data, &decoded) == nil {
		value = decoded
	}
	return value, err
}

// loadSession returns a session that has the stored state, and no connections.
func loadSession(config backend.Config) (*Session, error) {
	s := &Session{Config: config, State: newState()}
	for _, suffix := range []string{stateSuffix, syncedSuffix} {
		data, err := readFile(config, suffix)
		if err != nil {
			return nil, err
		}
		if stored, err := decodeStoredState(data); err == nil {
			s.State, s.snapshot, s.former, s.storedServers, s.stored = stored.State, stored.snapshot, stored.former, stored.servers, data
			break
		}
	}
	losses, err := readJSONFile[lossFile](config, lossSuffix)
	if err != nil {
		return nil, err
	}
	s.storedFindings = losses.Findings
	for _, url := range config.URLs {
		m := newMember(s, url, newServerState(url))
		if index := slices.IndexFunc(s.storedServers, func(server serverState) bool { return server.url == url }); index >= 0 {
			m.serverState = s.storedServers[index].clone()
		}
		s.Members = append(s.Members, m)
	}
	s.storedTagCount, s.durableSnapshotID, s.storedSnapshot = s.countSeenTags(), s.snapshot.ID, s.snapshot
	return s, nil
}

func (s *Session) countSeenTags() (count int) {
	for _, m := range s.Members {
		for name := range m.seen {
			if backend.IsTag(name) {
				count++
			}
		}
	}
	return count
}

// SaveState stores State and what the session knows of its servers, unless the session is not exclusive. The end of each operation
// calls it. The write is durable with isDurable, and if the seen tags have changed, of which the clone has no other record.
// So it is with each new snapshot. After a power loss of the clone, `gc` would take a return to service for a new loss, and an admission
// could lack the last copy of the members and settings.
func (s *Session) SaveState(isDurable bool) error {
	if !s.Config.IsExclusive || s.Config.Files == nil {
		return nil
	}
	s.mutex.Lock()
	stored, tagCount, snapshotID := storedState{State: s.State, snapshot: s.snapshot, former: s.former}, s.countSeenTags(), s.snapshot.ID
	for _, m := range s.Members {
		timing := m.Client.GetTiming()
		if latency := timing.MinLatency; errors.Is(m.failure, failure.ErrUnreachable) {
			m.latency = max(m.latency, timing.RaisedLatency)
		} else if latency > 0 && (latency > m.latency*3/2 || latency < m.latency/2) {
			m.latency = latency
		}
	}
	for _, m := range s.Members {
		if peer := m.GetPeer(); m.latency == 0 && peer != nil {
			m.latency = peer.latency
		}
		stored.servers = append(stored.servers, m.serverState)
	}
	encoded := stored.encode(len(s.stored))
	s.mutex.Unlock()
	if isDurable = isDurable || tagCount != s.storedTagCount || snapshotID != s.durableSnapshotID; !isDurable && bytes.Equal(encoded, s.stored) {
		return nil
	}
	if err := writeState(s.Config, encoded, isDurable); err != nil {
		return err
	}
	s.stored, s.storedTagCount, s.durableSnapshotID = encoded, tagCount, snapshotID
	return nil
}

func writeState(config backend.Config, encoded []byte, isDurable bool) (err error) {
	if isDurable {
		err = config.Files.WriteFile(getFileName(config, syncedSuffix), encoded, true)
	}
	if err = errors.Join(err, config.Files.WriteFile(getFileName(config, stateSuffix), encoded, isDurable)); err != nil {
		return fmt.Errorf("store the state of remote %q: %w", config.Name, err)
	}
	return nil
}

// GetSeenState implements backend.Session.
func (s *Session) GetSeenState() backend.SeenState {
	provisional := s.listProvisionalHeads()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	seen := backend.SeenState{ServerCount: len(s.snapshot.Members), SentCommits: slices.Clone(s.State.SentCommits), ProvisionalHeads: provisional}
	seen.HasSeenLoss = len(s.snapshot.Losses) > 0
	for _, m := range s.Members {
		heads := make(map[string]object.Hash, len(m.seen))
		for name, move := range m.seen {
			heads[name] = move.Head
		}
		seen.Servers = append(seen.Servers, heads)
	}
	return seen
}

// ReadSeenState returns what the sessions with config.Name have stored about config.URLs. It reads no commit.
func ReadSeenState(config backend.Config) (backend.SeenState, error) {
	s, err := loadSession(config)
	if err != nil {
		return backend.SeenState{}, err
	}
	return s.GetSeenState(), nil
}

// ReadSavedState returns what is known to be saved, from the stored state and config.Local. It downloads nothing.
func ReadSavedState(_ context.Context, config backend.Config) (backend.SavedState, error) {
	s, err := loadSession(config)
	if err != nil {
		return backend.SavedState{}, err
	}
	saved := backend.SavedState{Heads: map[string]object.Hash{}, DeferredAncestors: s.State.DeferredAncestors, SavedAt: s.State.SavedAt}
	// A server may have lost a head before its latest epoch began.
	losses, lossErr := readJSONFile[lossFile](config, lossSuffix)
	corruptions, err := readCorruptions(config)
	if err = errors.Join(lossErr, err); err != nil {
		return backend.SavedState{}, err
	}
	for _, m := range s.Members {
		for name, seen := range m.seen {
			if slices.Contains(losses.SupersededEpochs, seen.Epoch) {
				delete(s.State.SavedHeads, name)
				delete(s.State.CommonHeads, name)
			}
		}
	}
	heads := maps.Clone(s.State.SavedHeads)
	for name, head := range heads {
		if branch, isBranch := strings.CutPrefix(name, backend.BranchPrefix); isBranch {
			saved.Heads[branch] = head
		}
	}
	for name, head := range s.State.CommonHeads {
		// The first server has a head durably once the second has it. Only a push confirms this clone's own upload.
		if len(s.snapshot.Members) == 2 && !slices.Contains(s.State.SentCommits, head) {
			heads[name] = head
		}
	}
	for _, name := range slices.Sorted(maps.Keys(heads)) {
		saved.SeenHeads = append(saved.SeenHeads, heads[name])
	}
	saved.LostServers = slices.DeleteFunc(losses.LostURLs, func(url string) bool { return url != otherServerName && !slices.Contains(config.URLs, url) })
	saved.HasOnlyCorruption = len(saved.LostServers) == 0 && len(corruptions) > 0
	for _, corruption := range corruptions {
		if !slices.Contains(saved.LostServers, corruption.URL) {
			saved.LostServers = append(saved.LostServers, corruption.URL)
		}
	}
	return saved, nil
}

// ChangeURLs durably prepares the stored state for a change from config.URLs to next. Either list is empty for a remote that is added
// or removed. The state stays valid for config.URLs, in case of a crash.
//
// A new URL may hold a file copy of a server, with the same identity and other pushes. So it
// inherits no position, and heads stay saved only through a server that stays and that the clone has contacted.
func ChangeURLs(_ context.Context, config backend.Config, next []string) (change backend.URLChange, _ error) {
	s, err := loadSession(config)
	if err != nil {
		return change, err
	}
	if change.Previous = s.GetSeenState(); change.Previous.ServerCount == 1 && len(next) == 2 && slices.Contains(next, config.URLs[0]) {
		return change, backend.NewSingleServerError(config.URLs[0])
	}
	stored := storedState{State: newState()}
	for index, m := range s.Members {
		if !slices.Contains(next, m.URL) || m.directory == "" {
			continue
		}
		stored.State, stored.snapshot, stored.former, stored.servers = s.State, s.snapshot, s.former, append(stored.servers, m.serverState)
		if peer := s.Members[len(s.Members)-1-index]; !slices.Contains(next, peer.URL) {
			change.SavedHeads = listSavedAncestors(m.seen, peer.seen)
			if peer.directory != "" {
				stored.former = formerServer{peer.URL, peer.directory}
			}
		}
	}
	// Commands that only read store no directory. The admission then takes that of the member which it replaces.
	if removed := slices.DeleteFunc(slices.Clone(s.Members), func(m *Member) bool { return slices.Contains(next, m.URL) }); len(s.Members) == 2 &&
		len(removed) == 1 && s.snapshot.Generation == 0 {
		stored.former = formerServer{url: removed[0].URL}
	}
	if len(stored.servers) == 0 && len(next) > 0 && s.snapshot.Generation > 0 {
		// Every real snapshot outranks this one, which keeps the repository and the number of its servers. A successor may have more.
		stored.snapshot = commitlog.Snapshot{Generation: 1, Repository: s.snapshot.Repository, Settings: s.snapshot.SelectPredecessorSettings()}
		for index := range max(len(s.snapshot.Members), len(next)) {
			stored.snapshot.Members = append(stored.snapshot.Members, commitlog.Membership{Directory: fmt.Sprint("unknown-", index)})
		}
		stored.DeferredAncestors, stored.SavedAt, stored.SentCommits = s.State.DeferredAncestors, s.State.SavedAt, s.State.SentCommits
	}
	if len(stored.servers) == 0 && s.stored != nil {
		// A failed fsync has damaged every copy of that directory, at whatever URL.
		kept := slices.DeleteFunc(s.storedFindings, func(f finding) bool { return f.Reason != commitlog.StaleSyncFailure })
		encoded, _ := json.Marshal(lossFile{Findings: kept}) // no field can fail
		if err := config.Files.WriteFile(getFileName(config, lossSuffix), encoded, true); err != nil {
			return change, err
		}
	}
	if s.stored != nil || stored.former.url != "" {
		if err := writeState(config, stored.encode(0), true); err != nil {
			return change, err
		}
	}
	config.URLs = next
	change.Next, err = ReadSeenState(config)
	return change, err
}

// listSavedAncestors returns the heads of the server that stays on which the removed server has built.
func listSavedAncestors(staying, removed map[string]SeenMove) (saved []backend.Head) {
	for _, name := range slices.Sorted(maps.Keys(staying)) {
		if own, other := staying[name], removed[name]; other.Sequence > own.Sequence && other.Generation > own.Generation && own.IsMirrored {
			saved = append(saved, backend.Head{Name: name, Commit: own.Head})
		}
	}
	return saved
}
