package remote

import (
	"context"
	"slices"

	"github.com/cuvela/bkv/internal/lengthlog"
	"github.com/cuvela/bkv/internal/object"
)

// CommitRange is the set of commits that one upload adds: Head and its ancestors, without those of Bases.
type CommitRange struct {
	Head object.Hash
	// Bases is nil in the state of an earlier release, and empty if the range is the whole history of Head.
	Bases []object.Hash `json:",omitzero"`
}

// ListCommits returns the commits of r. Without Bases, only Head is known.
func (r CommitRange) ListCommits(ctx context.Context, local Local) ([]object.Hash, error) {
	if r.Bases == nil {
		return []object.Hash{r.Head}, nil
	}
	commits, _, err := local.Graph.ListNew(ctx, []object.Hash{r.Head}, r.Bases)
	return commits, err
}

// UnsavedRange is a range for which this client may have sent an entry, and which no push has yet saved on every server.
type UnsavedRange struct {
	CommitRange
	// Name is the ref that was pushed.
	Name string
	// Slice has the closure of Head. It is set for a range from the state of an earlier release, which may lack Bases.
	Slice lengthlog.Slice `json:",omitzero"`
	// HasSiblings is set if an entry may have moved that ref together with others.
	HasSiblings bool `json:",omitzero"`
	// IsNew is set if this session has uploaded all of the range.
	IsNew bool `json:"-"`
	// SavedHeads are commits of the range that pushes of other refs have saved, with their ancestors.
	SavedHeads []object.Hash `json:",omitempty"`
	// wholeHead is set in a part of a stored range, to the Head of that range.
	wholeHead object.Hash
}

// AddUnsavedRange adds the commits of a push of the ref name to m.UnsavedCommits. Consecutive pushes share an element.
func (m *ServerState) AddUnsavedRange(name string, added CommitRange) {
	for index := range m.UnsavedCommits {
		stored := &m.UnsavedCommits[index]
		if stored.Head == added.Head && slices.Equal(stored.Bases, added.Bases) {
			return
		}
		if stored.Name == name && slices.Equal(added.Bases, []object.Hash{stored.Head}) {
			stored.Head = added.Head
			return
		}
	}
	m.UnsavedCommits = append(m.UnsavedCommits, UnsavedRange{CommitRange: added, Name: name, IsNew: true})
}

// RecordSiblings sets HasSiblings for the ranges of the refs of updates, if there are several.
func (m *ServerState) RecordSiblings(updates []lengthlog.Update) {
	isUpdated := map[string]bool{}
	for _, update := range updates {
		isUpdated[update.Name] = len(updates) > 1
	}
	for index := range m.UnsavedCommits {
		stored := &m.UnsavedCommits[index]
		stored.HasSiblings = stored.HasSiblings || isUpdated[stored.Name]
	}
}

// HasPushedAlone reports whether this client has moved the ref name from base to head with pushes of no other ref.
func (m *ServerState) HasPushedAlone(name string, base, head object.Hash) bool {
	return slices.ContainsFunc(m.UnsavedCommits, func(stored UnsavedRange) bool {
		return stored.Name == name && stored.Head == head && !stored.HasSiblings && slices.Equal(stored.Bases, []object.Hash{base})
	})
}

// ListWholeUnsavedRangesOf returns the elements of m.UnsavedCommits whose heads are among commits or their ancestors.
func (m *ServerState) ListWholeUnsavedRangesOf(ctx context.Context, local Local, commits []object.Hash) ([]UnsavedRange, error) {
	return selectAncestors(ctx, local, m.UnsavedCommits, func(r UnsavedRange) object.Hash { return r.Head }, commits)
}

// ListUnsavedRangesOf is ListWholeUnsavedRangesOf, with the parts of the other elements that are in the history of commits.
func (m *ServerState) ListUnsavedRangesOf(ctx context.Context, local Local, commits []object.Hash) ([]UnsavedRange, error) {
	ranges, err := m.ListWholeUnsavedRangesOf(ctx, local, commits)
	if err != nil {
		return nil, err
	}
	isWhole := map[object.Hash]bool{}
	for _, whole := range ranges {
		isWhole[whole.Head] = true
	}
	for _, stored := range m.UnsavedCommits {
		if !isWhole[stored.Head] && stored.Bases != nil && local.HasHistory(stored.Head) {
			parts, err := stored.listSharedParts(ctx, local, commits)
			if err != nil {
				return nil, err
			}
			ranges = append(ranges, parts...)
		}
	}
	return ranges, nil
}

// listSharedParts returns ranges that cover those commits of r that are in the history of commits, and not in that of r.SavedHeads.
func (r UnsavedRange) listSharedParts(ctx context.Context, local Local, commits []object.Hash) (parts []UnsavedRange, err error) {
	r.Bases = append(slices.Clip(r.Bases), r.SavedHeads...)
	shared, err := r.ListCommits(ctx, local)
	if err == nil {
		shared, err = selectAncestors(ctx, local, shared, func(commit object.Hash) object.Hash { return commit }, commits)
	}
	if err != nil {
		return nil, err
	}
	isParent := map[object.Hash]bool{}
	for _, hash := range shared {
		commit, err := object.ReadCommit(ctx, local.Store, hash)
		if err != nil {
			return nil, err
		}
		for _, parent := range commit.Parents {
			isParent[parent] = true
		}
	}
	for _, hash := range shared {
		if !isParent[hash] {
			parts = append(parts, UnsavedRange{CommitRange: CommitRange{Head: hash, Bases: r.Bases}, Name: r.Name, IsNew: r.IsNew, wholeHead: r.Head})
		}
	}
	return parts, nil
}

// DeleteUnsavedRanges deletes the elements of m.UnsavedCommits that have the head of one of ranges. It adds the head of a part to
// the SavedHeads of its element.
func (m *ServerState) DeleteUnsavedRanges(ranges []UnsavedRange) {
	isDeleted, savedHeads := map[object.Hash]bool{}, map[object.Hash][]object.Hash{}
	for _, next := range ranges {
		isDeleted[next.Head], savedHeads[next.wholeHead] = true, append(savedHeads[next.wholeHead], next.Head)
	}
	m.UnsavedCommits = slices.DeleteFunc(m.UnsavedCommits, func(stored UnsavedRange) bool { return isDeleted[stored.Head] })
	for index := range m.UnsavedCommits {
		stored := &m.UnsavedCommits[index]
		stored.SavedHeads = append(slices.Clip(stored.SavedHeads), savedHeads[stored.Head]...)
	}
}

// RecordVerified records that this session has committed on the server, or has read back from it, every byte of commits
// and of the values that they change.
func (m *ServerState) RecordVerified(commits []object.Hash) {
	if m.verifiedCommits == nil {
		m.verifiedCommits = map[object.Hash]bool{}
	}
	for _, commit := range commits {
		m.verifiedCommits[commit] = true
	}
}

// IsVerified reports whether RecordVerified has been called for commit.
func (m *ServerState) IsVerified(commit object.Hash) bool { return m.verifiedCommits[commit] }
