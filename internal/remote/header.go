package remote

import (
	"context"
	"encoding/binary"
	"errors"
	"slices"

	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/lengthlog"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/reuse"
)

// ErrCorruptHeader marks a slice header that is missing or does not match its digest.
var ErrCorruptHeader = errors.New("corrupt slice header")

// Link refers from one slice to an earlier one on the same server.
type Link struct {
	lengthlog.Slice
	// Commit is a prefix of the hash of the commit whose closure is needed from the slice. A client
	// that has this commit does not follow the link. It is zero for a part of a large upload.
	Commit lengthlog.ID `json:",omitzero"`
	// HasCommits is false for a part from which a lazy clone needs nothing.
	HasCommits bool `json:",omitzero"`
	// Depth is the slice's Header.Depth. It is set only in skip links.
	Depth int64 `json:",omitzero"`
}

// NewLink returns the link to a slice that holds the closure of commit.
func NewLink(slice lengthlog.Slice, commit object.Hash) Link {
	return Link{Slice: slice, Commit: GetCommitID(commit), HasCommits: true}
}

// GetCommitID returns the prefix of commit that a Link holds.
func GetCommitID(commit object.Hash) lengthlog.ID { return lengthlog.ID(commit[:len(lengthlog.ID{})]) }

// Header describes a slice. The last CommitLength bytes of its data extent hold its commits.
type Header struct {
	// TableDigest is the digest of the slice's object table. It is zero in format 1.
	TableDigest  lengthlog.ID
	CommitLength int64
	// Depth is the number of earlier pushes in this branch's chain of slices. A part belongs to no
	// chain; see BindTable.
	Depth int64
	// Dependencies, transitively, hold the rest of the closure.
	Dependencies []Link
	// Skips are older slices of the chain. They are hints that shorten a walk of the dependencies.
	Skips []Link
	// Commits, if not empty, is a copy of the slice's commit records, for lazy clones. With a Span above
	// 0 it holds every commit since that of the skip link to Depth - Span.
	Commits []byte
	Span    int64
	// ReusePaths has a path for each commit of which the upload omits objects. Format 1 does not store them.
	ReusePaths ReusePaths
}

// ReusePaths maps the GetCommitID of a commit to the path that leads to the objects which its upload omits.
type ReusePaths map[lengthlog.ID]reuse.Path

// BindTable makes the digest of h depend on table, so that a link does not match another slice that is appended to
// the same range after a restore. Format 1 has room for that only in the Depth of a part.
func (h *Header) BindTable(table []byte, isFormat2, isPart bool) {
	digest := lengthlog.ComputeDigest(table)
	if isFormat2 {
		h.TableDigest = digest
	} else if isPart {
		h.Depth = int64(binary.BigEndian.Uint64(digest[:]) >> 8)
	}
}

const (
	// MaxIndexGap is the number of unneeded bytes that a bulk read of index files reads to save a request.
	MaxIndexGap = 2 << 10
	// manyHeadersCount is the number of headers above which VisitHeaders uses MaxIndexGap.
	manyHeadersCount = 64
)

// VisitHeaders calls visit concurrently with the index and the header of each of selected. A corrupt header is nil.
// It is safe for concurrent use.
func (s *Server) VisitHeaders(ctx context.Context, selected []lengthlog.Slice, visit func(int, *Header, Integrity) error) error {
	read := VerifiedRead[*Header]{
		Decode: func(r FileRange, data []byte) (*Header, bool) {
			header, err := DecodeHeader(selected[r.Index], data)
			return header, err == nil
		},
		Visit: func(r FileRange, header *Header, integrity Integrity) error { return visit(r.Index, header, integrity) },
	}
	for index, slice := range selected {
		r := GetIndexRange(slice, index)
		r.Length = slice.HeaderLength
		read.Ranges = append(read.Ranges, r)
	}
	if len(selected) > manyHeadersCount {
		read.MaxGap = MaxIndexGap
	}
	return read.Run(ctx, s)
}

// ReadHeaders returns the header of each of selected, or nil if it is corrupt. It is safe for concurrent use.
func (s *Server) ReadHeaders(ctx context.Context, selected []lengthlog.Slice) ([]*Header, error) {
	headers := make([]*Header, len(selected))
	return headers, s.VisitHeaders(ctx, selected, func(index int, header *Header, _ Integrity) error {
		headers[index] = header
		return nil
	})
}

// ReadHeader returns the header of slice, or ErrCorruptHeader. It is safe for concurrent use.
func (s *Server) ReadHeader(ctx context.Context, slice lengthlog.Slice) (*Header, error) {
	headers, err := s.ReadHeaders(ctx, []lengthlog.Slice{slice})
	if err == nil && headers[0] == nil {
		err = NewCorruptHeaderError(slice)
	}
	return headers[0], err
}

// NewCorruptHeaderError returns an error that matches ErrCorruptHeader and failure.ErrCorrupt.
func NewCorruptHeaderError(slice lengthlog.Slice) error {
	return failure.Errorf(failure.ErrCorrupt, "%w at offset %d of %s", ErrCorruptHeader, slice.IndexOffset, GetIndexPath(slice.Pack))
}

// ExtendChain makes h the successor of the slice behind parent, whose header is parentHeader.
//
// The skip links lead to the 3 previous slices, the 3 previous multiples of 4, and the depths that
// result from clearing or lowering the higher base-4 digits. A walk of n slices then takes about
// log4(n) + 2 round trips.
func (h *Header) ExtendChain(parent Link, parentHeader *Header) {
	h.Depth, parent.Depth = parentHeader.Depth+1, parentHeader.Depth
	for _, link := range append([]Link{parent}, parentHeader.Skips...) {
		isKept := h.Depth-link.Depth <= 3 || (link.Depth%4 == 0 && h.Depth-link.Depth <= 12)
		for step := int64(16); !isKept && step <= parent.Depth && link.Depth%step == 0; step *= 4 {
			isKept = link.Depth/(4*step) == parent.Depth/(4*step)
		}
		if isKept && len(h.Skips) < maxSkipCount {
			h.Skips = append(h.Skips, link)
		}
	}
}

const maxSkipCount = 64

// Translate returns the header of a copy of h's slice. getTarget returns the slice that stands for one of
// h's dependencies on the copy's server, with its header unless it is a part.
func (h *Header) Translate(getTarget func(Link) (lengthlog.Slice, *Header)) *Header {
	translated := &Header{ReusePaths: h.ReusePaths}
	for _, link := range h.Dependencies {
		var header *Header
		link.Slice, header = getTarget(link)
		translated.Dependencies = append(translated.Dependencies, link)
		if header != nil && len(h.Skips) > 0 && len(translated.Skips) == 0 && link.Commit == h.Skips[0].Commit {
			translated.ExtendChain(link, header)
		}
	}
	// The embedded commits of a span are valid only if the skip link at its start has the same commit.
	if start := h.getSpanStart(h.Span); h.Span == 0 || (!start.IsZero() && start == translated.getSpanStart(h.Span)) {
		translated.Span, translated.Commits = h.Span, h.Commits
	}
	return translated
}

func (h *Header) getSpanStart(span int64) lengthlog.ID {
	for _, link := range h.Skips {
		if link.Depth == h.Depth-span {
			return link.Commit
		}
	}
	return lengthlog.ID{}
}

// GetSliceID returns a unique ID of slice. The header digest is not unique, since parts can have equal headers.
func GetSliceID(slice lengthlog.Slice) lengthlog.ID {
	return lengthlog.ComputeDigest(slice.Append(nil))
}

// NewReplacementHeader returns the header of a replacement of original.
func NewReplacementHeader(original lengthlog.Slice) *Header {
	return &Header{Skips: []Link{{Slice: original}}}
}

// IsReplacement reports whether h is a result of NewReplacementHeader. No other header has a skip link at
// depth 0.
func (h *Header) IsReplacement() bool {
	return h.Depth == 0 && len(h.Skips) == 1 && len(h.Dependencies) == 0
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

// IsWholeReplacement reports whether replacement has as many objects as original. After an accepted loss,
// release 0.2 wrote replacements with fewer.
func IsWholeReplacement(replacement, original lengthlog.Slice) bool {
	return replacement.TableLength == original.TableLength
}
