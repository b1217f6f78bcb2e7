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
	// commits are those that could be read, in order of their hashes.
	commits []sliceCommit
}

type sliceCommit struct {
	hash       object.Hash
	parents    []object.Hash
	generation int64
	isInPart   bool
}

func (i *SliceInfo) findCommit(id lengthlog.ID) (index int, found bool) {
	return slices.BinarySearchFunc(i.commits, id, func(commit sliceCommit, id lengthlog.ID) int {
		return GetCommitID(commit.hash).Compare(id)
	})
}

// Contains reports whether commit, a hash prefix as in a Link, is in the slice or in one of its parts.
func (i *SliceInfo) Contains(commit lengthlog.ID) bool {
	_, found := i.findCommit(commit)
	return found
}

// ListOuterParents returns those parents of the slice's commits that are not among them.
func (i *SliceInfo) ListOuterParents() (parents []object.Hash) {
	for _, commit := range i.commits {
		parents = append(parents, commit.parents...)
	}
	return slices.DeleteFunc(parents, func(parent object.Hash) bool { return i.Contains(GetCommitID(parent)) })
}

// DescribeCommit returns a commit with only its Parents and Generation, or nil unless the slice contains it.
func (i *SliceInfo) DescribeCommit(commit lengthlog.ID) *object.Commit {
	index, found := i.findCommit(commit)
	if !found {
		return nil
	}
	return &object.Commit{Parents: i.commits[index].parents, Generation: i.commits[index].generation}
}

// FindCommits returns the hashes of those of commits that the slice contains.
func (i *SliceInfo) FindCommits(commits []lengthlog.ID) (hashes []object.Hash) {
	for _, commit := range commits {
		if index, found := i.findCommit(commit); found {
			hashes = append(hashes, i.commits[index].hash)
		}
	}
	return hashes
}

// ListSlices returns the slice's parts, and then the slice. Its header must be intact.
func (i *SliceInfo) ListSlices() []lengthlog.Slice { return append(i.Header.ListParts(), i.Slice) }

// isHolder reports whether the slice is the last of an upload, as its links or one of updates show.
func (i *SliceInfo) isHolder(updates []lengthlog.Update) bool {
	namesSlice := func(update lengthlog.Update) bool { return update.Slice == i.Slice }
	return i.Header != nil && (len(i.Header.ListCommitLinks()) > 0 || slices.ContainsFunc(updates, namesSlice))
}

// ListHeldCommits returns the commits of which the slice is a holder: those in its own extent, the heads
// that updates give it, and their ancestors in its parts. A part that was reused from an interrupted push
// may also have later commits, whose closures the slice does not lead to.
func (i *SliceInfo) ListHeldCommits(updates []lengthlog.Update) (held []object.Hash) {
	if !i.isHolder(updates) {
		return nil
	}
	var pending []object.Hash
	for _, commit := range i.commits {
		if !commit.isInPart {
			pending = append(pending, commit.hash)
		}
	}
	for _, update := range updates {
		if update.Slice == i.Slice {
			pending = append(pending, update.Head)
		}
	}
	isHeld := make([]bool, len(i.commits))
	for ; len(pending) > 0; pending = pending[1:] {
		if index, found := i.findCommit(GetCommitID(pending[0])); found && !isHeld[index] {
			isHeld[index] = true
			held = append(held, i.commits[index].hash)
			pending = append(pending, i.commits[index].parents...)
		}
	}
	return held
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
			infos[index].addCommits(header.Commits, false)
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
		info := infos[extent.index]
		info.addCommits(data, extent != getDataRange(info.Slice, info.Header.CommitLength, extent.index))
		return nil
	})
	for _, info := range infos {
		slices.SortFunc(info.commits, func(a, b sliceCommit) int { return a.hash.Compare(b.hash) })
	}
	return infos, err
}

func (i *SliceInfo) addCommits(records []byte, isInPart bool) {
	for entry := range scanRecords(records) {
		kind, body, _ := pack.DecodeRecord(records[entry.Offset:][:entry.Length])
		if commit, err := object.DecodeCommit(body); kind == object.KindCommit && err == nil {
			i.commits = append(i.commits, sliceCommit{entry.Hash, commit.Parents, commit.Generation, isInPart})
		}
	}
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

// dataSuffixLength is the number of bytes that ReadDataSuffixes returns for a slice that has as many.
const dataSuffixLength = 64

// ReadDataSuffixes returns the last bytes of the data extent of each of selected.
func (s *Server) ReadDataSuffixes(ctx context.Context, selected []lengthlog.Slice) ([]string, error) {
	suffixes := make([]string, len(selected))
	ranges := make([]fileRange, len(selected))
	for index, slice := range selected {
		ranges[index] = getDataRange(slice, min(slice.DataLength, dataSuffixLength), index)
	}
	return suffixes, s.readRanges(ctx, ranges, maxBucketGap, func(suffix fileRange, data []byte) error {
		suffixes[suffix.index] = string(data)
		return nil
	})
}
