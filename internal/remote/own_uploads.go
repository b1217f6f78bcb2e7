package remote

import (
	"context"
	"slices"

	"github.com/cuvela/bkv/internal/lengthlog"
	"github.com/cuvela/bkv/internal/object"
)

const (
	// sampleLength is the length of the samples of an OwnSlice.
	sampleLength = 64
	// maxSampledSliceCount bounds the reads that end a push, which may have a million parts.
	maxSampledSliceCount = 120
)

// Sample is a range of a pack file, with the digest of the bytes that this client has written there.
type Sample struct {
	Path           string
	Offset, Length int64
	Digest         lengthlog.ID
	// MarkerOf, unless it is zero, is the earlier append whose marker the range is. No reader needs a marker, so a
	// corrupt one counts only if the rest of that append differs too.
	MarkerOf AppendSample
}

// OwnSlice is a slice that this client has written, with digests of its content. Those are zero in the state of an
// earlier release.
type OwnSlice struct {
	Link
	// DataStart, DataEnd and IndexEnd are the digests of sampleLength bytes, and Index is that of the header and the table.
	DataStart, DataEnd, IndexEnd, Index lengthlog.ID
	// IsVerified is set if this session has sent the slice, or has read all of it back.
	IsVerified bool `json:"-"`
	// Purpose is set for an element of ServerState.Parts, except in the state of an earlier release.
	Purpose PartPurpose `json:",omitzero"`
}

// PartPurpose says for which head a part was written, and when.
type PartPurpose struct {
	Head
	UnixTime int64
}

// NewOwnSlice returns the OwnSlice of link. data and index are its two appends without their markers.
func NewOwnSlice(link Link, data, index []byte) OwnSlice {
	return OwnSlice{
		Link:       link,
		DataStart:  lengthlog.ComputeDigest(data[:min(len(data), sampleLength)]),
		DataEnd:    lengthlog.ComputeDigest(data[max(len(data)-sampleLength, 0):]),
		IndexEnd:   lengthlog.ComputeDigest(index[max(len(index)-sampleLength, 0):]),
		Index:      lengthlog.ComputeDigest(index),
		IsVerified: true,
	}
}

// ListSamples returns the samples of o. With includesTable, one of them is its whole header and table.
func (o OwnSlice) ListSamples(includesTable bool) []Sample {
	data, index := GetDataRange(o.Slice, o.DataLength, 0), GetIndexRange(o.Slice, 0)
	dataLength, indexLength, indexDigest := min(data.Length, sampleLength), min(index.Length, sampleLength), o.IndexEnd
	if includesTable {
		indexLength, indexDigest = index.Length, o.Index
	}
	return []Sample{
		{Path: data.Path, Offset: data.Offset, Length: dataLength, Digest: o.DataStart},
		{Path: data.Path, Offset: data.GetEnd() - dataLength, Length: dataLength, Digest: o.DataEnd},
		{Path: index.Path, Offset: index.GetEnd() - indexLength, Length: indexLength, Digest: indexDigest},
	}
}

// OwnUpload is what this client has written for Head.
type OwnUpload struct {
	CommitRange
	// Slices are the parts, oldest first, and then the slice that links to them.
	Slices []OwnSlice
	// Dependencies are the lengths that the other links of that slice need.
	Dependencies PackLengths `json:",omitempty"`
	// LossEpoch, if not 0, is an epoch in which this client has set the stale flag after the upload. If the server is in
	// service in a later epoch, a repair has hashed it, and that result overrules the samples.
	LossEpoch int64 `json:",omitzero"`
}

// GetLastSlice returns the slice that has the closure of u.Head, and identifies u.
func (u OwnUpload) GetLastSlice() lengthlog.Slice {
	if len(u.Slices) == 0 {
		return lengthlog.Slice{}
	}
	return u.Slices[len(u.Slices)-1].Slice
}

// ListSamples returns the samples of the newest slices, which a restore removes first, and of the last one in each
// pack. With includesTables it returns those of every slice.
func (u OwnUpload) ListSamples(includesTables bool) (samples []Sample) {
	ends := PackLengths{}
	for _, slice := range u.Slices {
		ends.AddSlice(slice.Slice)
	}
	for index, slice := range u.Slices {
		if includesTables || index >= len(u.Slices)-maxSampledSliceCount || ends[slice.Pack] == slice.GetLengths() {
			samples = append(samples, slice.ListSamples(includesTables)...)
		}
	}
	return samples
}

// AddUpload extends l to the slices of upload, and to its dependencies.
func (l PackLengths) AddUpload(upload OwnUpload) {
	l.AddLengths(upload.Dependencies)
	for _, slice := range upload.Slices {
		l.AddSlice(slice.Slice)
	}
}

// AddUpload adds upload to m.UnsavedUploads, unless that has it. It may evict the oldest, whose commits stay in
// m.UnsavedCommits until they have been read back.
func (m *ServerState) AddUpload(upload OwnUpload) {
	isSame := func(other OwnUpload) bool { return other.GetLastSlice() == upload.GetLastSlice() }
	if !slices.ContainsFunc(m.UnsavedUploads, isSame) {
		m.DeleteUploads(m.UnsavedUploads[:max(len(m.UnsavedUploads)-maxUnreferencedCount, 0)])
		m.UnsavedUploads = append(m.UnsavedUploads, upload)
	}
}

// recordStaleFlag sets the LossEpoch of each of m.UnsavedUploads, once the server has the stale flag for lossEpoch.
func (m *ServerState) recordStaleFlag(lossEpoch int64) {
	for index := range m.UnsavedUploads {
		m.UnsavedUploads[index].LossEpoch = lossEpoch
	}
}

// DeleteUploads deletes uploads from m.UnsavedUploads. It also deletes them from m.Unreferenced, as no push could check
// them any more.
func (m *ServerState) DeleteUploads(uploads []OwnUpload) {
	isDeleted := map[lengthlog.Slice]bool{}
	for _, upload := range uploads {
		isDeleted[upload.GetLastSlice()] = true
	}
	m.UnsavedUploads = slices.DeleteFunc(m.UnsavedUploads, func(upload OwnUpload) bool { return isDeleted[upload.GetLastSlice()] })
	m.Unreferenced = slices.DeleteFunc(m.Unreferenced, func(ref KnownRef) bool { return isDeleted[ref.Slice] })
}

// ListUploadsOf returns the elements of m.UnsavedUploads whose heads are among commits or their ancestors. The server's
// slices of commits may depend on those uploads.
func (m *ServerState) ListUploadsOf(ctx context.Context, local Local, commits []object.Hash) ([]OwnUpload, error) {
	return selectAncestors(ctx, local, m.UnsavedUploads, func(upload OwnUpload) object.Hash { return upload.Head }, commits)
}

// selectAncestors returns the elements whose heads are among commits or their ancestors.
func selectAncestors[T any](
	ctx context.Context, local Local, elements []T, getHead func(T) object.Hash, commits []object.Hash,
) ([]T, error) {
	if len(commits) == 0 {
		return nil, nil
	}
	var candidates []object.Hash
	isUnrelated := map[object.Hash]bool{}
	for _, element := range elements {
		switch head := getHead(element); {
		case slices.Contains(commits, head):
		case local.Graph.Contains(head):
			candidates = append(candidates, head)
		case local.HasHistory(head): // ListNew would download its whole deferred history
			isAncestor, err := local.Graph.IsAncestorOfAny(ctx, head, commits)
			if err != nil {
				return nil, err
			}
			isUnrelated[head] = !isAncestor
		default:
			isUnrelated[head] = true
		}
	}
	if len(candidates) > 0 {
		unrelated, _, err := local.Graph.ListNew(ctx, candidates, commits)
		if err != nil {
			return nil, err
		}
		for _, commit := range unrelated {
			isUnrelated[commit] = true
		}
	}
	return slices.DeleteFunc(slices.Clone(elements), func(element T) bool { return isUnrelated[getHead(element)] }), nil
}
