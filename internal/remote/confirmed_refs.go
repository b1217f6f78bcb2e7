package remote

import (
	"maps"
	"slices"

	"github.com/cuvela/bkv/internal/lengthlog"
	"github.com/cuvela/bkv/internal/object"
)

// IsConfirmed reports whether some client has verified that r is durable, and nothing has contradicted that since.
func (r KnownRef) IsConfirmed() bool {
	return (r.IsDurable() || r.IsReportedDurable) && !r.MayBeRefused && !r.IsMissing && !r.IsUnconfirmed
}

// selectConfirmedHead returns the ConfirmedHead of the ref with the given head that replaces previous.
func (m *ServerState) selectConfirmedHead(previous KnownRef, head object.Hash) object.Hash {
	mayBeInPrevious := func(upload OwnUpload) bool { return upload.Head != head || head == previous.Head }
	if previous.IsConfirmed() && !slices.ContainsFunc(m.UnsavedUploads, mayBeInPrevious) {
		return previous.Head
	}
	return previous.ConfirmedHead
}

// RecordFetchedRef is RecordRef, and sets KnownRef.IsReportedDurable and FoundGroupSize. peerHead is that of FindGroupSize.
func (s *Server) RecordFetchedRef(name string, ref lengthlog.Ref, isReportedDurable bool, peerHead object.Hash) {
	groupSize := 0
	if s.State.Format.Count == 2 && ref.Head != peerHead && !statesGroupSize(ref.Token) {
		groupSize = s.FindGroupSize(name, ref.Token, peerHead)
	}
	s.RecordRef(name, ref)
	known := s.State.Refs[name]
	known.IsReportedDurable, known.FoundGroupSize = isReportedDurable && !known.IsDurable(), groupSize
	s.State.SetRef(name, known)
}

// HasSeenHead reports whether the server had head when it was last seen, possibly in a provisional entry.
func (m *ServerState) HasSeenHead(head Head) bool {
	known := m.Refs[head.Name]
	return known.Head == head.Commit && known.Epoch != 0
}

// GetLastSeenHead returns the head that the ref name had when it was last seen on the server, or else on the one that its URL has
// replaced. It is zero if there is none. It shows that a head was saved only together with the state of the other server.
func (m *ServerState) GetLastSeenHead(name string) object.Hash {
	if known := m.Refs[name]; known.Epoch != 0 {
		return known.Head
	}
	return m.ReplacedHeads[name]
}

// ListLastSeenHeads returns each result of GetLastSeenHead, by name.
func (m *ServerState) ListLastSeenHeads() map[string]object.Hash {
	heads := map[string]object.Hash{}
	maps.Copy(heads, m.ReplacedHeads)
	for name, known := range m.Refs {
		if known.Epoch != 0 {
			heads[name] = known.Head
		}
	}
	return heads
}

// HasLastSeenHead is HasSeenHead by GetLastSeenHead.
func (m *ServerState) HasLastSeenHead(head Head) bool {
	return m.GetLastSeenHead(head.Name) == head.Commit
}

// MayLackKnownHead follows a load. It reports, without a request, whether the server may lack the head of one of
// ServerState.Refs or ReplacedHeads, or one of tracked, although its record has the stored positions.
func (s *Server) MayLackKnownHead(tracked []Head) bool {
	epoch := s.GetSummary().Position.Epoch
	isChecked := s.State.CheckedEpoch == epoch
	if !isChecked && len(s.State.ReplacedHeads) > 0 {
		return true
	}
	for _, known := range s.State.Refs {
		isCurrent := known.Epoch == epoch && !known.IsUnconfirmed
		if (isCurrent && s.IsEntryLost(known.Ref)) || (!isCurrent && !isChecked) {
			return true
		}
	}
	// A known ref shows only that its own head is present. A push may have replaced it by an older one.
	return slices.ContainsFunc(tracked, func(head Head) bool {
		return slices.Contains(s.State.LostHeads, head) || (!isChecked && !s.State.HasSeenHead(head))
	})
}

// AddDeferredAncestor records that head, whose history is deferred, descends from ancestor.
func (m *ServerState) AddDeferredAncestor(head, ancestor object.Hash) {
	if m.DeferredAncestors == nil {
		m.DeferredAncestors = map[object.Hash]object.Hash{}
	}
	m.DeferredAncestors[head] = ancestor
}

// GetLatestEpoch returns the epoch of the latest position that the server is known to have had durably. It is safe for
// concurrent use.
func (s *Server) GetLatestEpoch() int64 {
	if position := s.latestPosition.Load(); position != nil {
		return position.Epoch
	}
	return 0
}
