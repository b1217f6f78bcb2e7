package slice

import (
	"bytes"
	"maps"
	"slices"

	"github.com/cuvela/bkv/internal/codec"
	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/pack"
	"github.com/cuvela/bkv/internal/reuse"
)

// Link names a slice that another one depends on.
type Link struct {
	Address Address
	// Commit is the start of the hash of the commit that is needed. It is zero for a part of the same upload.
	Commit codec.ID
	// Ref is the digest of the name of a ref whose move with number Sequence names Address. It is zero if no move does.
	Ref      codec.ID
	IsTag    bool
	Sequence int64
}

// IsPart reports whether l names a part of the same upload.
func (l Link) IsPart() bool { return l.Commit.IsZero() }

// NewFallbackLink returns a link to a part that a closure includes, and that a reader needs only for an object which it finds nowhere else.
func NewFallbackLink(address Address) Link { return Link{Address: address, IsTag: true} }

// IsFallback reports whether l is a result of NewFallbackLink.
func (l Link) IsFallback() bool { return l.IsPart() && l.IsTag }

// AppendLink appends the encoding of link.
func AppendLink(buffer []byte, link Link) []byte {
	buffer = append(append(AppendAddress(buffer, link.Address), link.Commit[:]...), link.Ref[:]...)
	return codec.AppendInt(codec.AppendBool(buffer, link.IsTag), link.Sequence)
}

// ReadLink decodes the result of AppendLink.
func ReadLink(decoder *codec.Decoder) Link {
	return Link{ReadAddress(decoder), decoder.ReadID(), decoder.ReadID(), decoder.ReadBool(), decoder.ReadInt()}
}

// Header describes a slice.
type Header struct {
	// Nonce is random, so that a writer cannot take another writer's equal but unsynced bytes for its own.
	Nonce codec.ID
	// CommitDigest is that of the commit records, which a walk of the history reads without the table.
	TableDigest, CommitDigest codec.ID
	// The sections follow the header in this order. Nodes include chunk lists.
	CommitLength, NodeLength, BlobLength, TableLength int64
	Links                                             []Link
	// ReusePaths are keyed by the start of the hash of a commit of the upload.
	ReusePaths map[codec.ID]reuse.Path
	// LinkedCommits are copies of the bodies of some commits in the slices that Links name. They save a lazy clone a request for each.
	LinkedCommits [][]byte
	// DeltaDigests are those of the delta records, in ascending order. Only with its base could a delta be checked against its hash.
	DeltaDigests []codec.ID
}

func compareIDs(a, b codec.ID) int { return bytes.Compare(a[:], b[:]) }

// VerifyCommits checks the commit records in data, which is the slice of h at address, at least up to their end.
func (h *Header) VerifyCommits(address Address, data []byte) error {
	if codec.ComputeDigest(data[address.GetRecordsOffset():][:h.CommitLength]) != h.CommitDigest {
		return failure.Errorf(failure.ErrCorrupt, "the commits of %s do not match their digest", address)
	}
	return nil
}

// MatchesEntry reports whether record is the one that entry lists in the slice of h.
func (h *Header) MatchesEntry(entry pack.Entry, record []byte) bool {
	if hash, base := pack.IdentifyRecord(record); hash != entry.Hash || base != entry.Base {
		return false
	} else if base.IsZero() {
		return true
	}
	_, found := slices.BinarySearchFunc(h.DeltaDigests, codec.ComputeDigest(record), compareIDs)
	return found
}

// GetRecordsLength returns the total length of the records, which is also the offset of the table from the first one.
func (h *Header) GetRecordsLength() int64 { return h.CommitLength + h.NodeLength + h.BlobLength }

func (h *Header) encode() []byte {
	buffer := slices.Concat(h.Nonce[:], h.TableDigest[:], h.CommitDigest[:])
	for _, length := range []int64{h.CommitLength, h.NodeLength, h.BlobLength, h.TableLength} {
		buffer = codec.AppendInt(buffer, length)
	}
	buffer = codec.AppendInt(buffer, len(h.Links))
	for _, link := range h.Links {
		buffer = AppendLink(buffer, link)
	}
	buffer = codec.AppendInt(buffer, len(h.ReusePaths))
	for _, commit := range slices.SortedFunc(maps.Keys(h.ReusePaths), compareIDs) {
		buffer = codec.AppendInt(append(buffer, commit[:]...), len(h.ReusePaths[commit]))
		for _, member := range h.ReusePaths[commit] {
			buffer = append(buffer, member[:]...)
		}
	}
	if len(h.LinkedCommits)+len(h.DeltaDigests) > 0 {
		buffer = codec.AppendInt(buffer, len(h.LinkedCommits))
	}
	for _, body := range h.LinkedCommits {
		buffer = codec.AppendBytes(buffer, body)
	}
	for _, digest := range h.DeltaDigests {
		buffer = append(buffer, digest[:]...)
	}
	return buffer
}

// DecodeHeader verifies and decodes the header of the slice at address. data starts with the marker, whose
// corruption does not matter to a reader that has the address.
func DecodeHeader(address Address, data []byte) (*Header, error) {
	end := address.GetRecordsOffset()
	if int64(len(data)) < end || codec.ComputeDigest(data[MarkerSize:end]) != address.Digest {
		return nil, failure.Errorf(failure.ErrCorrupt, "the header of %s does not match its digest", address)
	}
	decoder := codec.NewDecoder(data[MarkerSize:end])
	h := &Header{
		Nonce: decoder.ReadID(), TableDigest: decoder.ReadID(), CommitDigest: decoder.ReadID(),
		CommitLength: decoder.ReadInt(), NodeLength: decoder.ReadInt(), BlobLength: decoder.ReadInt(), TableLength: decoder.ReadInt(),
	}
	for range decoder.ReadCount(2 * codec.IDSize) {
		if link := ReadLink(decoder); !link.Address.IsZero() { // No client writes another link, and it leads nowhere.
			h.Links = append(h.Links, link)
		}
	}
	h.ReusePaths = readReusePaths(decoder)
	if decoder.Len() > 0 {
		for range decoder.ReadCount(1) {
			h.LinkedCommits = append(h.LinkedCommits, bytes.Clone(decoder.ReadBytes()))
		}
	}
	for decoder.Len() >= codec.IDSize && !decoder.HasFailed() {
		h.DeltaDigests = append(h.DeltaDigests, decoder.ReadID())
	}
	if h.CommitLength != address.CommitLength || end+h.GetRecordsLength()+h.TableLength+TrailerSize != address.Length {
		decoder.Fail()
	}
	return h, decoder.Finish("header of " + address.String())
}

func readReusePaths(decoder *codec.Decoder) (paths map[codec.ID]reuse.Path) {
	remainingLength := reuse.MaxTotalPathLength
	for range decoder.ReadCount(codec.IDSize) {
		commit := decoder.ReadID()
		path := make(reuse.Path, decoder.ReadBounded(remainingLength))
		remainingLength -= len(path)
		for index := range path {
			decoder.ReadInto(path[index][:])
		}
		if paths == nil {
			paths = map[codec.ID]reuse.Path{}
		}
		paths[commit] = path
	}
	return paths
}

// Abbreviate returns the start of hash, by which links, reuse paths and moves name a commit.
func Abbreviate(hash object.Hash) codec.ID { return codec.ID(hash[:codec.IDSize]) }
