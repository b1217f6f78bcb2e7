package push

import (
	"context"
	"maps"
	"slices"

	"github.com/cuvela/bkv/internal/lengthlog"
	"github.com/cuvela/bkv/internal/mirror"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/remote"
)

// migrateStates fills ServerState.UnsavedCommits from a state that an earlier release has written. It performs no request.
func migrateStates(session *mirror.Session) {
	for _, m := range session.Members {
		state, history := m.State, session.Local.Graph
		if state.HasUnsavedCommitList {
			continue
		}
		state.HasUnsavedCommitList = true
		for _, upload := range state.UnsavedUploads {
			if upload.Bases == nil {
				state.UnsavedCommits = append(state.UnsavedCommits, remote.UnsavedRange{CommitRange: upload.CommitRange, Slice: upload.GetLastSlice()})
				// A refused upload is sent again, since it could be read back only after the entry.
				state.Unreferenced = slices.DeleteFunc(state.Unreferenced, func(ref remote.KnownRef) bool { return ref.Slice == upload.GetLastSlice() })
			}
		}
		// A partial push has left a head of this clone that the other server was not seen to have.
		peer := session.GetPeer(m)
		for _, name := range slices.Sorted(maps.Keys(state.Refs)) {
			known := state.Refs[name]
			if !known.IsOwn || peer == nil || peer.State.Refs[name].Head == known.Head {
				continue
			}
			partial := remote.UnsavedRange{CommitRange: remote.CommitRange{Head: known.Head}, Slice: known.Slice}
			if base := peer.State.Refs[name].Head; history.Contains(base) && history.Contains(known.Head) {
				partial.Bases = []object.Hash{base}
			}
			state.UnsavedCommits = append(state.UnsavedCommits, partial)
		}
	}
}

// findBases sets the Bases of unsaved, unless it has them, to the ancestors of its head to which its slice links. They stay
// nil if that header is corrupt.
func findBases(ctx context.Context, server *remote.Server, local remote.Local, unsaved *remote.UnsavedRange) error {
	if unsaved.Bases != nil {
		return nil
	}
	headers, err := server.ReadHeaders(ctx, []lengthlog.Slice{unsaved.Slice})
	if err != nil || headers[0] == nil {
		return err
	}
	bases, links := []object.Hash{}, headers[0].ListCommitLinks()
	isVisited := map[object.Hash]bool{}
	for queue := []object.Hash{unsaved.Head}; len(queue) > 0 && len(links) > 0; queue = queue[1:] {
		hash := queue[0]
		if isVisited[hash] {
			continue
		}
		isVisited[hash] = true
		if slices.ContainsFunc(links, func(link remote.Link) bool { return link.Commit == remote.GetCommitID(hash) }) {
			bases = append(bases, hash)
			continue
		}
		commit, err := object.ReadCommit(ctx, local.Reader, hash)
		if err != nil {
			return err
		}
		queue = append(queue, commit.Parents...)
	}
	unsaved.Bases = bases
	return nil
}
