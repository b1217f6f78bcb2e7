package remote

import (
	"context"
	"slices"
	"sync"

	"github.com/cuvela/bkv/internal/lengthlog"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/pack"
)

// SliceInfo is the header of a slice with the commits in the slice and in its parts.
type SliceInfo struct {
	lengthlog.Slice
	// Header is nil if it is corrupt.
	Header *Header
	// Commits are the commits that could be read. Parents are their parents outside the slice.
	Commits, Parents []object.Hash
}

// Contains reports whether commit, a hash prefix as in a Link, is among Commits.
func (i *SliceInfo) Contains(commit lengthlog.ID) bool {
	return slices.ContainsFunc(i.Commits, func(hash object.Hash) bool { return GetCommitID(hash) == commit })
}

// ListParts returns the dependencies that are parts of a large upload.
func (h *Header) ListParts() (parts []lengthlog.Slice) {
	for _, link := range h.Dependencies {
		if link.Commit.IsZero() {
			parts = append(parts, link.Slice)
		}
	}
	return parts
}

// ListCommitLinks returns the dependencies that are not parts.
func (h *Header) ListCommitLinks() []Link {
	return slices.DeleteFunc(slices.Clone(h.Dependencies), func(link Link) bool { return link.Commit.IsZero() })
}

// ReadHeaders returns the header of each of selected, or nil if it is corrupt. It is safe for concurrent use.
func (s *Server) ReadHeaders(ctx context.Context, selected []lengthlog.Slice) ([]*Header, error) {
	headers := make([]*Header, len(selected))
	return headers, s.readHeaders(ctx, selected, func(index int, header *Header, _ error) error {
		headers[index] = header
		return nil
	})
}

// ReadSliceInfos describes each of selected. It is safe for concurrent use.
func (s *Server) ReadSliceInfos(ctx context.Context, selected []lengthlog.Slice) ([]*SliceInfo, error) {
	headers, err := s.ReadHeaders(ctx, selected)
	if err != nil {
		return nil, err
	}
	infos := make([]*SliceInfo, len(selected))
	var extents []fileRange
	var parts []lengthlog.Slice
	var ownerIndexes []int
	for index, header := range headers {
		infos[index] = &SliceInfo{Slice: selected[index], Header: header}
		if header == nil {
			continue
		}
		if header.Span == 0 && len(header.Commits) > 0 {
			infos[index].addCommits(header.Commits)
			continue
		}
		extents = append(extents, getDataRange(selected[index], header.CommitLength, index))
		for _, link := range header.Dependencies {
			if link.Commit.IsZero() && link.HasCommits {
				parts = append(parts, link.Slice)
				ownerIndexes = append(ownerIndexes, index)
			}
		}
	}
	partHeaders, err := s.ReadHeaders(ctx, parts)
	if err != nil {
		return nil, err
	}
	for index, header := range partHeaders {
		if header != nil {
			extents = append(extents, getDataRange(parts[index], header.CommitLength, ownerIndexes[index]))
		}
	}
	extents = slices.DeleteFunc(extents, func(extent fileRange) bool { return extent.length == 0 })
	var mutex sync.Mutex
	err = s.readRanges(ctx, extents, maxObjectGap, func(extent fileRange, data []byte) error {
		mutex.Lock()
		defer mutex.Unlock()
		infos[extent.index].addCommits(data)
		return nil
	})
	for _, info := range infos {
		info.removeInnerParents()
	}
	return infos, err
}

func (i *SliceInfo) addCommits(records []byte) {
	for entry := range scanRecords(records) {
		kind, body, _ := pack.DecodeRecord(records[entry.Offset:][:entry.Length])
		if commit, err := object.DecodeCommit(body); kind == object.KindCommit && err == nil {
			i.Commits = append(i.Commits, entry.Hash)
			i.Parents = append(i.Parents, commit.Parents...)
		}
	}
}

func (i *SliceInfo) removeInnerParents() {
	slices.SortFunc(i.Commits, object.Hash.Compare)
	i.Parents = slices.Clone(slices.DeleteFunc(i.Parents, func(parent object.Hash) bool {
		_, isInner := slices.BinarySearchFunc(i.Commits, parent, object.Hash.Compare)
		return isInner
	}))
}

// ReadPartKeys returns the digest of the object table of each of parts. Parts with equal digests hold the
// same objects, also on different servers. The key of a corrupt table is zero.
func (s *Server) ReadPartKeys(ctx context.Context, parts []lengthlog.Slice) ([]lengthlog.ID, error) {
	keys := make([]lengthlog.ID, len(parts))
	ranges := make([]fileRange, len(parts))
	for index, part := range parts {
		ranges[index] = getTableRange(part, index)
	}
	return keys, s.readRanges(ctx, ranges, maxBucketGap, func(table fileRange, data []byte) error {
		entries, err := pack.DecodeTable(data)
		if err != nil {
			entries, err = s.readTable(ctx, parts[table.index])
		}
		if entries != nil {
			keys[table.index] = lengthlog.ComputeDigest(pack.EncodeTable(entries))
		}
		return err
	})
}
