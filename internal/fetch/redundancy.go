package fetch

import (
	"context"
	"errors"
	"slices"

	"github.com/cuvela/bkv/internal/backend"
	"github.com/cuvela/bkv/internal/lengthlog"
	"github.com/cuvela/bkv/internal/mirror"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/objectindex"
	"github.com/cuvela/bkv/internal/remote"
	"github.com/cuvela/bkv/internal/remote/download"
)

// sliceUpload implements backend.Upload.
type sliceUpload struct {
	server *remote.Server
	slice  lengthlog.Slice
}

func (u sliceUpload) ReadSize(ctx context.Context) (size int64, found bool, err error) {
	if size, err = download.ReadUploadSize(ctx, u.server, u.slice); errors.Is(err, remote.ErrCorruptHeader) {
		return 0, false, nil
	}
	return size, err == nil, err
}

// NewCommitLocator returns a locator that records the failures of servers in session.
func NewCommitLocator(session *mirror.Session) backend.CommitLocator {
	return &redundancyReader{session: session}
}

// redundancyReader locates commits on the servers of one remote.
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

// LocateCommits returns the state of each of commits. A server that has a commit also has its closure, because
// an upload stores each commit after the objects that it leads to.
func (r *redundancyReader) LocateCommits(ctx context.Context, commits []object.Hash) ([]backend.CommitLocation, error) {
	s := r.session
	if err := r.loadServers(ctx); err != nil {
		return nil, err
	}
	locations := make([][][]objectindex.Location, len(s.Members))
	s.RunAll(ctx, func(ctx context.Context, m *mirror.Member) (err error) {
		locations[slices.Index(s.Members, m)], err = r.histories[m].LocateCommits(ctx, commits)
		return err
	})
	states := make([]backend.CommitLocation, len(commits))
	if len(s.ListUsable()) == 2 {
		for index := range commits {
			copyCount := min(len(locations[0][index]), 1) + min(len(locations[1][index]), 1)
			states[index].Redundancy = [...]backend.Redundancy{backend.RedundancyAbsent, backend.RedundancyUnsaved, backend.RedundancySaved}[copyCount]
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
) (state backend.CommitLocation, err error) {
	isPair := m.GetFormat().Count == 2
	for _, location := range locations {
		upload, err := r.histories[m].FindUpload(ctx, location)
		switch {
		case err != nil:
			return state, err
		case upload == nil || (!isPair && !upload.IsProvisional):
			return backend.CommitLocation{Redundancy: backend.RedundancySaved}, nil
		case isPair && !upload.IsSingleCopy:
			state = backend.CommitLocation{Redundancy: backend.RedundancyUnconfirmed, Upload: sliceUpload{m.Server, upload.Slice}}
		case state.Redundancy == backend.RedundancyAbsent:
			state = backend.CommitLocation{Redundancy: backend.RedundancyUnsaved, Upload: sliceUpload{m.Server, upload.Slice}}
		}
	}
	return state, nil
}
