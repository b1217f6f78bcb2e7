package remote

import (
	"context"
	"errors"

	"github.com/cuvela/bkv/internal/lengthlog"
)

// A slice whose header is lost, or whose data file is short, gets no replacement. Its commits are instead
// copied into new slices, its substitutes, which a reader finds in the slice index.

// findSubstitutes returns links to the substitutes of corrupt, which are slices that walk has reached,
// and those of corrupt that have none.
func (s *Server) findSubstitutes(ctx context.Context, walk *sliceWalk, corrupt []lengthlog.Slice,
) (substitutes []Link, remaining []lengthlog.Slice, err error) {
	if len(corrupt) == 0 {
		return nil, nil, nil
	}
	if walk.index == nil {
		if walk.index, err = s.OpenCurrentSliceIndex(ctx); err != nil {
			return nil, nil, err
		}
	}
	commits := make([]lengthlog.ID, len(corrupt))
	for index, slice := range corrupt {
		commits[index] = walk.links[GetSliceID(slice)].Commit
	}
	holders, err := walk.index.Find(ctx, commits, lengthlog.Tables{})
	for _, slice := range corrupt {
		link := walk.links[GetSliceID(slice)]
		countBefore := len(substitutes)
		for _, holder := range holders[link.Commit] {
			if holder != link.Slice {
				substitutes = append(substitutes, Link{Slice: holder, Commit: link.Commit, HasCommits: true})
			}
		}
		if len(substitutes) == countBefore {
			remaining = append(remaining, slice)
		}
	}
	return substitutes, remaining, err
}

// OpenCurrentSliceIndex opens the slice index with the entries up to the end of the record, or without
// the recent ones if it is far behind. It needs no Load, and writes nothing.
func (s *Server) OpenCurrentSliceIndex(ctx context.Context) (*SliceIndex, error) {
	index, err := s.OpenSliceIndex(ctx)
	if err != nil {
		return nil, err
	}
	record, err := s.Client.Stat(ctx, lengthsPath)
	if err == nil {
		err = index.LoadRecent(ctx, record.Size)
	}
	// A power loss may have removed the record's provisional end since the size check.
	if errors.Is(err, ErrIndexBehind) || IsLoss(err) {
		return index, nil
	}
	return index, ignoreAbsence(err)
}
