package download

import (
	"context"
	"errors"

	"github.com/cuvela/bkv/internal/lengthlog"
	"github.com/cuvela/bkv/internal/remote"
)

// A slice whose header is lost, or whose data file is short, gets no replacement. Its commits are instead
// copied into new slices, its substitutes, which a reader finds in the slice index.

// findSubstitutes returns links to the substitutes of the slices in corrupt, which walk must have reached.
// remaining are the slices without a substitute.
func findSubstitutes(ctx context.Context, server *remote.Server, walk *sliceWalk, corrupt []lengthlog.Slice,
) (substitutes []remote.Link, remaining []lengthlog.Slice, err error) {
	if len(corrupt) == 0 {
		return nil, nil, nil
	}
	if walk.index == nil {
		if walk.index, err = openCurrentSliceIndex(ctx, server); err != nil {
			return nil, nil, err
		}
	}
	commits := make([]lengthlog.ID, len(corrupt))
	for index, slice := range corrupt {
		commits[index] = walk.links[remote.GetSliceID(slice)].Commit
	}
	closureSlices, err := walk.index.Find(ctx, commits, lengthlog.Tables{})
	for _, slice := range corrupt {
		link := walk.links[remote.GetSliceID(slice)]
		countBefore := len(substitutes)
		for _, closureSlice := range closureSlices[link.Commit] {
			if closureSlice != link.Slice {
				substitutes = append(substitutes, remote.Link{Slice: closureSlice, Commit: link.Commit, HasCommits: true})
			}
		}
		if len(substitutes) == countBefore {
			remaining = append(remaining, slice)
		}
	}
	return substitutes, remaining, err
}

// openCurrentSliceIndex opens the slice index, and loads the unindexed entries unless they are too many. It needs no
// Load, and writes nothing.
func openCurrentSliceIndex(ctx context.Context, server *remote.Server) (*SliceIndex, error) {
	index, err := OpenSliceIndex(ctx, server)
	if err != nil {
		return nil, err
	}
	record, err := server.Client.Stat(ctx, remote.LengthsPath)
	if err == nil {
		err = index.LoadRecent(ctx, record.Size)
	}
	// A power loss may have removed the record's provisional end since the size check.
	if errors.Is(err, ErrIndexBehind) || remote.IsLoss(err) {
		return index, nil
	}
	return index, remote.IgnoreAbsence(err)
}
