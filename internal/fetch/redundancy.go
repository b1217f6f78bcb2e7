package fetch

import (
	"context"
	"slices"

	"github.com/cuvela/bkv/internal/lengthlog"
	"github.com/cuvela/bkv/internal/mirror"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/objectindex"
	"github.com/cuvela/bkv/internal/remote/download"
)

// redundancy says how safely a remote holds the closure of a commit.
type redundancy int

// The levels of redundancy, in increasing order.
const (
	// absent means that no reachable server has the commit.
	absent redundancy = iota
	// unsaved means that one server of a pair lacks it, or that it is provisional on a single server.
	unsaved
	// unconfirmed means that its push was sent to both servers, of which only one is usable now.
	unconfirmed
	saved
)

// commitState is what a remote shows about one commit.
type commitState struct {
	redundancy redundancy
	// slice holds the commit on server. Both are set only if that is the only usable server of its remote,
	// and the commit is not saved.
	server *mirror.Member
	slice  lengthlog.Slice
}

// redundancyReader reads the commitState of commits from the servers of one remote.
type redundancyReader struct {
	session *mirror.Session
	// histories is nil until the servers are loaded.
	histories map[*mirror.Member]*download.PushHistory
	loadErr   error
}

func (r *redundancyReader) loadServers(ctx context.Context) error {
	if r.histories != nil {
		return r.loadErr
	}
	r.loadErr = r.session.LoadUsable(ctx, lengthlog.Selection{})
	r.histories = map[*mirror.Member]*download.PushHistory{}
	for _, m := range r.session.ListUsable() {
		r.histories[m] = download.NewPushHistory(m.Server)
	}
	return r.loadErr
}

// readStates returns the state of each of commits. A server that has a commit also has its closure, because
// an upload stores each commit after the objects that it leads to.
func (r *redundancyReader) readStates(ctx context.Context, commits []object.Hash) ([]commitState, error) {
	s := r.session
	if err := r.loadServers(ctx); err != nil {
		return nil, err
	}
	locations := make([][][]objectindex.Location, len(s.Members))
	s.RunAll(ctx, func(ctx context.Context, m *mirror.Member) (err error) {
		locations[slices.Index(s.Members, m)], err = r.histories[m].LocateCommits(ctx, commits)
		return err
	})
	states := make([]commitState, len(commits))
	if len(s.ListUsable()) == 2 {
		for index := range commits {
			copyCount := min(len(locations[0][index]), 1) + min(len(locations[1][index]), 1)
			states[index].redundancy = [...]redundancy{absent, unsaved, saved}[copyCount]
		}
		return states, nil
	}
	s.RunAll(ctx, func(ctx context.Context, m *mirror.Member) (err error) {
		for index, found := range locations[slices.Index(s.Members, m)] {
			if states[index], err = r.readStateFromRecord(ctx, m, found); err != nil {
				return err
			}
		}
		return nil
	})
	if len(s.ListUsable()) == 0 {
		return nil, s.GetFailure(ctx)
	}
	return states, nil
}

// readStateFromRecord returns the state of the commit at locations on m, the only usable server.
func (r *redundancyReader) readStateFromRecord(
	ctx context.Context, m *mirror.Member, locations []objectindex.Location,
) (state commitState, err error) {
	isPair := m.GetFormat().Count == 2
	for _, location := range locations {
		upload, err := r.histories[m].FindUpload(ctx, location)
		switch {
		case err != nil:
			return state, err
		case upload == nil || (!isPair && !upload.IsProvisional):
			return commitState{redundancy: saved}, nil
		case isPair && !upload.IsSingleCopy:
			state = commitState{redundancy: unconfirmed, server: m, slice: upload.Slice}
		case state.redundancy == absent:
			state = commitState{redundancy: unsaved, server: m, slice: upload.Slice}
		}
	}
	return state, nil
}
