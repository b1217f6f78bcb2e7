package replica

import (
	"context"
	"errors"
	"io/fs"
	"maps"
	"slices"

	"github.com/cuvela/bkv/internal/codec"
	"github.com/cuvela/bkv/internal/commitlog"
	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/packstore"
	"github.com/cuvela/bkv/internal/slice"
)

// A read error or a later healing can refute a finding. A clone that cannot flag the member starts no epoch, so only a read ends that one.

// maxEvidenceCount bounds the evidence that one finding keeps.
const maxEvidenceCount = 256

// evidence is what a member was found to lack: a position in the file Path, an entry of Ref, a slice, or a directory.
type evidence struct {
	Path     string             `json:",omitzero"`
	Position commitlog.Position `json:",omitzero"`
	// The entry starts in [From, To). It has Nonce, unless that is zero.
	Ref      commitlog.RefID `json:",omitzero"`
	From, To int64           `json:",omitzero"`
	Nonce    codec.ID        `json:",omitzero"`

	// IsUnreadable means instead that the server could not read all of [From, To) in Path.
	IsUnreadable bool `json:",omitzero"`

	Slice     slice.Address `json:",omitzero"`
	Directory string        `json:",omitzero"`
}

func newEntryEvidence(ref commitlog.RefID, entry commitlog.Entry) evidence {
	return evidence{Ref: ref, From: entry.Start, To: entry.Start + 1, Nonce: entry.Nonce}
}

// listPackEvidence returns the evidence of a missing packstore.PackDirectory. An empty one can take its place, so that includes the slices
// of the heads that the clone has seen on m.
func (m *Member) listPackEvidence() []evidence {
	missing, seen := []evidence{{Directory: m.Files.GetPath(packstore.PackDirectory)}}, m.ListSeenMoves()
	for _, name := range slices.Sorted(maps.Keys(seen)) {
		if len(missing) < maxEvidenceCount && m.IsEvidence(seen[name]) && !seen[name].Slice.IsZero() {
			missing = append(missing, evidence{Slice: seen[name].Slice})
		}
	}
	return missing
}

// isRefuted reports whether m has what e names.
func (e evidence) isRefuted(ctx context.Context, m *Member) (bool, error) {
	if e.IsUnreadable {
		extent, err := m.Files.ReadExtent(ctx, e.Path, e.From, e.To-e.From)
		return err == nil && extent.UnreadableEnd == 0 && extent.GetEnd() == e.To, err
	} else if e.Directory != "" {
		_, err := m.Client.Stat(ctx, e.Directory)
		return err == nil, failure.Ignore(err, fs.ErrNotExist)
	} else if e.Path != "" {
		return m.Files.hasPosition(ctx, e.Path, e.Position)
	} else if !e.Slice.IsZero() {
		if found, err := m.Files.GetPacks().HasTrailer(ctx, e.Slice); found || err != nil {
			return found, err
		}
		return m.Files.isListedAsAbsent(ctx, e.Slice)
	}
	entries, _, err := m.Files.readAcceptedEntries(ctx, e.Ref, e.From, e.To)
	return slices.ContainsFunc(entries, func(entry commitlog.Entry) bool { return e.Nonce.IsZero() || entry.Nonce == e.Nonce }), err
}

// mergeEvidence returns the evidence of two findings together. If either has none, no read refutes the result.
func mergeEvidence(first, second []evidence) []evidence {
	if len(first) == 0 || len(second) == 0 {
		return nil
	}
	merged := slices.Clone(first)
	for _, next := range second {
		if len(merged) < maxEvidenceCount && !slices.Contains(merged, next) {
			merged = append(merged, next)
		}
	}
	return merged
}

var errNotRefuted = errors.New("the member still lacks the bytes")

// endRefutedFindings reads the evidence of each finding that the snapshot does not have, and ends the finding if all of it is
// refuted. Without such a finding it sends no request.
func (s *Session) endRefutedFindings(ctx context.Context) error {
	getFinding := func(m *Member) *finding {
		defer m.Files.lock()()
		if m.finding == nil || len(m.finding.Evidence) == 0 || m.getMembership().StaleReasons != 0 {
			return nil
		}
		return m.finding
	}
	members := slices.DeleteFunc(s.ListReachable(), func(m *Member) bool { return getFinding(m) == nil })
	if len(members) == 0 {
		return nil
	}
	err := s.RunOn(ctx, members, func(ctx context.Context, m *Member) error {
		found := getFinding(m)
		if found == nil {
			return nil
		}
		err := RunParallel(ctx, found.Evidence, func(ctx context.Context, e evidence) error {
			if isRefuted, err := e.isRefuted(ctx, m); isRefuted || err != nil {
				return err
			}
			return errNotRefuted
		})
		if errors.Is(err, errNotRefuted) {
			return nil
		}
		defer m.Files.lock()()
		if err == nil && m.finding == found {
			m.finding, m.refutedFinding = nil, found
			s.storedFindings = slices.DeleteFunc(slices.Clone(s.storedFindings), func(f finding) bool { return f.Directory == m.directory })
		}
		return err
	})
	if ctx.Err() != nil || errors.Is(err, ErrChanged) {
		return err
	}
	return nil // The operation decides what it does without a usable member.
}
