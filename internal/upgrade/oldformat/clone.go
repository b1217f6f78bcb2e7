package oldformat

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/cuvela/bkv/internal/backend"
	"github.com/cuvela/bkv/internal/codec"
	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/lazy"
	"github.com/cuvela/bkv/internal/object"
)

// ServerState is what a clone has stored about one server. Its field names are those of the JSON.
type ServerState struct {
	Format struct {
		Repository   codec.ID
		Index, Count int
	}
	Durable, Witnessed Position
	// EpochMarkers are the names under packs/epochs that the clone has seen.
	EpochMarkers []string
	SavedAt      time.Time
	Refs         map[string]KnownRef
	// LostHeads were saved, and were missing on every server at their last fetch.
	LostHeads []backend.Head
	// UnsavedUploads and UnsavedCommits are this clone's pushes that this server, and that some server, has yet to confirm.
	UnsavedUploads, UnsavedCommits []struct{ Head object.Hash }
	DeferredAncestors              map[object.Hash]object.Hash

	// isFlagged is set if the server had lost data or had corruption at the last contact.
	isFlagged bool
}

// KnownRef is a head whose closure the server held in Epoch. End is 0 once its entry is known to be durable.
type KnownRef struct {
	Head, ConfirmedHead object.Hash
	Token               codec.ID
	Epoch, End          int64

	MayBeRefused, IsMissing, IsPushedWithBranch, IsReportedDurable, IsUnconfirmed bool
}

// CloneState has the state of each server of a remote.
type CloneState []ServerState

// ReadCloneState returns the state of each of urls of the named remote. A missing or corrupt file gives a zero state.
func ReadCloneState(files backend.Files, remoteName string, urls []string) (CloneState, error) {
	states := make(CloneState, len(urls))
	prefix := fmt.Sprint("server-", codec.ComputeDigest([]byte(remoteName)), "-")
	for index, url := range urls {
		name := prefix + codec.ComputeDigest([]byte(url)).String()
		// The synced copy stands in for a torn file. Release 0.1 has named the file by the URL's index.
		for _, candidate := range []string{name, name + "-synced", fmt.Sprint(prefix, index)} {
			var state ServerState
			data, err := files.ReadFile(candidate)
			if err != nil && !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, failure.ErrCorrupt) {
				return nil, err
			} else if err == nil && json.Unmarshal(data, &state) == nil {
				states[index] = state
				break
			}
		}
		states[index].applySideFiles(files, name)
	}
	return states, nil
}

// applySideFiles applies what read-only commands have stored next to the state file name. An unreadable file has the worst meaning.
func (s *ServerState) applySideFiles(files backend.Files, name string) {
	readSideFile := func(suffix string) (data []byte, isSet bool) {
		data, err := files.ReadFile(name + suffix)
		return data, len(data) > 0 || IgnoreAbsence(err) != nil
	}
	_, isLost := readSideFile("-lost")
	_, hasFindings := readSideFile("-findings")
	s.isFlagged = isLost || hasFindings
	var unconfirmed struct {
		SupersededEpoch int64
		MissingTokens   []codec.ID
	}
	if data, isSet := readSideFile("-unconfirmed"); isSet && json.Unmarshal(data, &unconfirmed) != nil {
		unconfirmed.SupersededEpoch = math.MaxInt64
	}
	for refName, known := range s.Refs {
		if known.Epoch == 0 { // a suggestion, which was never read at this URL
			delete(s.Refs, refName)
		} else if known.Epoch <= max(unconfirmed.SupersededEpoch, s.Durable.Epoch-1, s.Witnessed.Epoch-1) || slices.Contains(unconfirmed.MissingTokens, known.Token) {
			known.IsUnconfirmed = true
			s.Refs[refName] = known
		}
	}
}

// GetRepository returns the ID of the remote, or zero if the clone has never contacted it.
func (c CloneState) GetRepository() codec.ID {
	for _, state := range c {
		if !state.Format.Repository.IsZero() {
			return state.Format.Repository
		}
	}
	return codec.ID{}
}

// GetSeenState returns the last seen heads.
func (c CloneState) GetSeenState() (seen backend.SeenState) {
	for _, state := range c {
		seen.ServerCount = max(seen.ServerCount, state.Format.Count)
		for _, marker := range state.EpochMarkers {
			// The fourth field is zero unless the epoch has followed a loss.
			fields := strings.Split(marker, "-")
			seen.HasSeenLoss = seen.HasSeenLoss || len(fields) > 3 && strings.Trim(fields[3], "0") != ""
		}
		heads := map[string]object.Hash{}
		for name, known := range state.Refs {
			if heads[name] = known.Head; known.IsPushedWithBranch {
				seen.AtomicTags = append(seen.AtomicTags, backend.Head{Name: name, Commit: known.Head})
			}
		}
		for _, unsaved := range state.UnsavedCommits {
			seen.SentCommits = append(seen.SentCommits, unsaved.Head)
		}
		seen.Servers = append(seen.Servers, heads)
	}
	return seen
}

// GetSavedState returns what is known to be saved on the servers at urls. It downloads nothing.
func (c CloneState) GetSavedState(ctx context.Context, local backend.Local, urls []string) (backend.SavedState, error) {
	ctx = lazy.WithoutDownloads(ctx)
	saved := backend.SavedState{Heads: map[string]object.Hash{}, DeferredAncestors: map[object.Hash]object.Hash{}, SavedAt: c[0].SavedAt}
	for index, state := range c {
		if maps.Copy(saved.DeferredAncestors, state.DeferredAncestors); state.isFlagged {
			saved.LostServers = append(saved.LostServers, urls[index])
		}
	}
	for _, name := range slices.Sorted(maps.Keys(c[0].Refs)) {
		if head := c.findSavedHead(ctx, local, name, false); !head.IsZero() && !backend.IsTag(name) {
			saved.Heads[strings.TrimPrefix(name, backend.BranchPrefix)] = head
		}
		if head := c.findSavedHead(ctx, local, name, true); !head.IsZero() {
			saved.SeenHeads = append(saved.SeenHeads, head)
		}
	}
	return saved, context.Cause(ctx)
}

// findSavedHead returns a best common ancestor of the servers' confirmed heads of the ref name, or zero. With trustsSecond, an entry of
// the second server counts as durable.
func (c CloneState) findSavedHead(ctx context.Context, local backend.Local, name string, trustsSecond bool) (saved object.Hash) {
	for index, state := range c {
		known := state.Refs[name]
		known.IsReportedDurable = known.IsReportedDurable || trustsSecond && state.Format.Index == 1
		head := state.findConfirmedHead(ctx, local, known)
		if head.IsZero() || state.Format.Count != len(c) {
			return object.Hash{}
		} else if index > 0 && head != saved {
			bases, err := local.Graph.FindMergeBases(ctx, saved, head)
			if err != nil || len(bases) == 0 {
				return object.Hash{} // a head that is absent here proves nothing
			}
			head = bases[0]
		}
		saved = head
	}
	return saved
}

// findConfirmedHead returns the newest head of known whose entry is durable in the latest known epoch, and which depends on no
// unconfirmed push, or zero.
func (s *ServerState) findConfirmedHead(ctx context.Context, local backend.Local, known KnownRef) object.Hash {
	isChecked := func(head object.Hash) bool {
		return !head.IsZero() && !slices.ContainsFunc(slices.Concat(s.UnsavedUploads, s.UnsavedCommits), func(unsaved struct{ Head object.Hash }) bool {
			if hasCommit, err := local.Store.Has(unsaved.Head); err == nil && !hasCommit {
				return unsaved.Head == head
			}
			isAncestor, err := local.Graph.IsAncestor(ctx, unsaved.Head, head)
			return isAncestor || err != nil
		})
	}
	if known.IsUnconfirmed {
		return object.Hash{}
	} else if (known.End == 0 || known.IsReportedDurable) && !known.MayBeRefused && !known.IsMissing && isChecked(known.Head) {
		return known.Head
	} else if !isChecked(known.ConfirmedHead) {
		return object.Hash{}
	}
	// An accepted loss moves a ref back within an epoch. Then the search would not reach a deferred history.
	if isAncestor, err := local.Graph.IsAncestor(ctx, known.ConfirmedHead, known.Head); isAncestor || local.IsLazy && errors.Is(err, object.ErrMissing) {
		return known.ConfirmedHead
	}
	return object.Hash{}
}
