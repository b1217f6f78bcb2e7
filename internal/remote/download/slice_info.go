package download

import (
	"context"
	"slices"
	"sync"

	"github.com/cuvela/bkv/internal/lengthlog"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/pack"
	"github.com/cuvela/bkv/internal/remote"
)

// SliceInfo is the header of a slice with the commits in the slice and in its parts.
type SliceInfo struct {
	lengthlog.Slice
	// Header is nil if it is corrupt.
	Header *remote.Header
	// commits are those that could be read, in order of their hashes.
	commits []sliceCommit
	// hadReadError is set if a header or some commits were remote.Unreadable, so that a later read may find more.
	hadReadError bool
}

type sliceCommit struct {
	hash       object.Hash
	parents    []object.Hash
	generation int64
	isInPart   bool
}

func (i *SliceInfo) findCommit(id lengthlog.ID) (index int, found bool) {
	return slices.BinarySearchFunc(i.commits, id, func(commit sliceCommit, id lengthlog.ID) int {
		return remote.GetCommitID(commit.hash).Compare(id)
	})
}

// Contains reports whether commit, a hash prefix as in a Link, is in the slice or in one of its parts.
func (i *SliceInfo) Contains(commit lengthlog.ID) bool {
	_, found := i.findCommit(commit)
	return found
}

// ListCommits returns the readable commits of the slice and of its parts.
func (i *SliceInfo) ListCommits() (hashes []object.Hash) {
	for _, commit := range i.commits {
		hashes = append(hashes, commit.hash)
	}
	return hashes
}

// listAncestors returns those of heads and of their ancestors that the slice contains.
func (i *SliceInfo) listAncestors(heads []lengthlog.ID) (ancestors []sliceCommit) {
	isVisited := map[int]bool{}
	for pending := slices.Clone(heads); len(pending) > 0; pending = pending[1:] {
		index, found := i.findCommit(pending[0])
		if !found || isVisited[index] {
			continue
		}
		isVisited[index] = true
		ancestors = append(ancestors, i.commits[index])
		for _, parent := range i.commits[index].parents {
			pending = append(pending, remote.GetCommitID(parent))
		}
	}
	return ancestors
}

// ListOuterParents returns those parents of the slice's commits that the slice does not contain.
func (i *SliceInfo) ListOuterParents() []object.Hash { return i.listOuterParents(i.commits) }

// ListOuterAncestors returns the results of ListOuterParents that are ancestors of commit.
func (i *SliceInfo) ListOuterAncestors(commit lengthlog.ID) []object.Hash {
	return i.listOuterParents(i.listAncestors([]lengthlog.ID{commit}))
}

func (i *SliceInfo) listOuterParents(commits []sliceCommit) (parents []object.Hash) {
	for _, commit := range commits {
		parents = append(parents, commit.parents...)
	}
	return slices.DeleteFunc(parents, func(parent object.Hash) bool { return i.Contains(remote.GetCommitID(parent)) })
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

// isClosureSlice reports whether the slice is the last of an upload: it links to a commit, or one of updates names it.
func (i *SliceInfo) isClosureSlice(updates []lengthlog.Update) bool {
	namesSlice := func(update lengthlog.Update) bool { return update.Slice == i.Slice }
	return i.Header != nil && (len(i.Header.ListCommitLinks()) > 0 || slices.ContainsFunc(updates, namesSlice))
}

// ListHeldCommits returns the commits of which the slice is a closure slice: those in its own extent, the heads of the
// updates that name it, and their ancestors in its parts. A part that was reused from an interrupted push may also have
// other commits, whose trees were never uploaded.
func (i *SliceInfo) ListHeldCommits(updates []lengthlog.Update) (held []object.Hash) {
	if !i.isClosureSlice(updates) {
		return nil
	}
	var heads []lengthlog.ID
	for _, commit := range i.commits {
		if !commit.isInPart {
			heads = append(heads, remote.GetCommitID(commit.hash))
		}
	}
	for _, update := range updates {
		if update.Slice == i.Slice {
			heads = append(heads, remote.GetCommitID(update.Head))
		}
	}
	for _, commit := range i.listAncestors(heads) {
		held = append(held, commit.hash)
	}
	return held
}

// ReadSliceInfos describes each of selected. It is safe for concurrent use.
func ReadSliceInfos(ctx context.Context, server *remote.Server, selected []lengthlog.Slice) ([]*SliceInfo, error) {
	infos := make([]*SliceInfo, len(selected))
	err := server.VisitHeaders(ctx, selected, func(index int, header *remote.Header, integrity remote.Integrity) error {
		infos[index] = &SliceInfo{Slice: selected[index], Header: header, hadReadError: integrity == remote.Unreadable}
		if infos[index].embedsOwnCommits() {
			infos[index].addCommits(decodeRecords(header.Commits), false)
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	read := remote.VerifiedRead[recordList]{MaxGap: maxObjectGap, Decode: decodeExtent}
	if read.Ranges, err = listCommitExtents(ctx, server, infos); err != nil {
		return nil, err
	}
	var mutex sync.Mutex
	read.Visit = func(extent remote.FileRange, records recordList, integrity remote.Integrity) error {
		mutex.Lock()
		defer mutex.Unlock()
		info := infos[extent.Index]
		info.hadReadError = info.hadReadError || integrity == remote.Unreadable
		info.addCommits(records, extent != remote.GetDataRange(info.Slice, info.Header.CommitLength, extent.Index))
		return nil
	}
	err = read.Run(ctx, server)
	for _, info := range infos {
		slices.SortFunc(info.commits, func(a, b sliceCommit) int { return a.hash.Compare(b.hash) })
		info.removeLinkedCommits()
	}
	return infos, err
}

// embedsOwnCommits reports whether the header has a copy of exactly the commits of the slice.
func (i *SliceInfo) embedsOwnCommits() bool {
	return i.Header != nil && i.Header.Span == 0 && len(i.Header.Commits) > 0
}

// listCommitExtents returns the ranges of the commits in the slices of infos and in their parts, except for embedded
// commits. The Index of each range is an index in infos.
func listCommitExtents(ctx context.Context, server *remote.Server, infos []*SliceInfo) ([]remote.FileRange, error) {
	var extents []remote.FileRange
	var parts []lengthlog.Slice
	var infoIndexes []int
	for index, info := range infos {
		if info.Header == nil || info.embedsOwnCommits() {
			continue
		}
		extents = append(extents, remote.GetDataRange(info.Slice, info.Header.CommitLength, index))
		for _, link := range info.Header.Dependencies {
			if link.Commit.IsZero() && link.HasCommits {
				parts = append(parts, link.Slice)
				infoIndexes = append(infoIndexes, index)
			}
		}
	}
	var mutex sync.Mutex
	err := server.VisitHeaders(ctx, parts, func(index int, header *remote.Header, integrity remote.Integrity) error {
		mutex.Lock()
		defer mutex.Unlock()
		if header != nil {
			extents = append(extents, remote.GetDataRange(parts[index], header.CommitLength, infoIndexes[index]))
		} else if integrity == remote.Unreadable {
			infos[infoIndexes[index]].hadReadError = true
		}
		return nil
	})
	return slices.DeleteFunc(extents, func(extent remote.FileRange) bool { return extent.Length == 0 }), err
}

// removeLinkedCommits removes the commits that the slice links to, and their ancestors. A reused part can have such a
// commit, and the slice must not count as a substitute for its own dependency.
func (i *SliceInfo) removeLinkedCommits() {
	if i.Header == nil {
		return
	}
	var linked []lengthlog.ID
	for _, link := range i.Header.ListCommitLinks() {
		linked = append(linked, link.Commit)
	}
	isLinked := map[object.Hash]bool{}
	for _, commit := range i.listAncestors(linked) {
		isLinked[commit.hash] = true
	}
	i.commits = slices.DeleteFunc(i.commits, func(commit sliceCommit) bool { return isLinked[commit.hash] })
}

func (i *SliceInfo) addCommits(records recordList, isInPart bool) {
	for _, entry := range records.entries {
		kind, body, _ := pack.DecodeRecord(records.getRecord(entry))
		if commit, err := object.DecodeCommit(body); kind == object.KindCommit && err == nil {
			i.commits = append(i.commits, sliceCommit{entry.Hash, commit.Parents, commit.Generation, isInPart})
		}
	}
}

// dataSuffixLength is the number of bytes that ReadDataSuffixes returns for a slice that has as many.
const dataSuffixLength = 64

// ReadDataSuffixes returns the last bytes of the data extent of each of selected.
func ReadDataSuffixes(ctx context.Context, server *remote.Server, selected []lengthlog.Slice) ([]string, error) {
	suffixes := make([]string, len(selected))
	ranges := make([]remote.FileRange, len(selected))
	for index, slice := range selected {
		ranges[index] = remote.GetDataRange(slice, min(slice.DataLength, dataSuffixLength), index)
	}
	return suffixes, server.ReadRanges(ctx, ranges, remote.MaxRangeGap, func(suffix remote.FileRange, data []byte) error {
		suffixes[suffix.Index] = string(data)
		return nil
	})
}
