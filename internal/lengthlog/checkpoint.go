package lengthlog

import (
	"encoding/binary"
	"maps"
	"slices"

	"github.com/cuvela/bkv/internal/codec"
	"github.com/cuvela/bkv/internal/failure"
)

// MaxRootSize is the length of the longest valid checkpoint root.
const MaxRootSize = 128 << 10

const (
	maxBucketBits = 12
	maxBucketSize = 16 << 20
)

// Bucket locates, in a checkpoint file, the refs or packs whose keys share a hash prefix.
type Bucket struct {
	Offset, Length int64
	Digest         ID
}

// Checkpoint is the root of the replayed state at a durable position. A checkpoint file holds the
// root, then the ref buckets, then the pack buckets.
type Checkpoint struct {
	// Server is the ID of the server whose record this is.
	Server    ID
	Summary   Summary
	PackCount int64
	Buckets   []Bucket
	refBits   int
	packBits  int
}

func (c *Checkpoint) getRefBucket(name string) int {
	return getHashPrefix(ComputeDigest([]byte(name)), c.refBits)
}

func (c *Checkpoint) getPackBucket(id ID) int { return 1<<c.refBits + getHashPrefix(id, c.packBits) }

func getHashPrefix(hash ID, bits int) int {
	return int(binary.BigEndian.Uint16(hash[:]) >> (16 - bits))
}

// chooseBucketBits minimizes the size of the root plus one bucket, for a table of about tableSize bytes.
func chooseBucketBits(tableSize int) (bits int) {
	for bits < maxBucketBits && 20<<(2*bits) < tableSize {
		bits++
	}
	return bits
}

// SelectBuckets returns the ascending indexes of the buckets that hold selection.
func (c *Checkpoint) SelectBuckets(selection Selection) []int {
	var indexes []int
	for index := range c.Buckets {
		if isRefBucket := index < 1<<c.refBits; (isRefBucket && selection.AllRefs) || (!isRefBucket && selection.AllPacks) {
			indexes = append(indexes, index)
		}
	}
	for _, name := range selection.Refs {
		indexes = append(indexes, c.getRefBucket(name))
	}
	for _, id := range selection.Packs {
		indexes = append(indexes, c.getPackBucket(id))
	}
	slices.Sort(indexes)
	return slices.Compact(indexes)
}

// EncodeCheckpoint returns a checkpoint file for the complete state, and the length of its root.
func EncodeCheckpoint(server ID, summary Summary, tables Tables) (file []byte, rootLength int) {
	checkpoint := Checkpoint{refBits: chooseBucketBits(85 * len(tables.Refs)), packBits: chooseBucketBits(17 * len(tables.Packs))}
	buckets := make([][]byte, 1<<checkpoint.refBits+1<<checkpoint.packBits)
	for _, name := range slices.Sorted(maps.Keys(tables.Refs)) {
		ref, index := tables.Refs[name], checkpoint.getRefBucket(name)
		bucket := codec.AppendBytes(buckets[index], name)
		buckets[index] = ref.Slice.Append(append(append(bucket, ref.Head[:]...), ref.Token[:]...))
	}
	for _, id := range slices.SortedFunc(maps.Keys(tables.Packs), ID.Compare) {
		pack, index := tables.Packs[id], checkpoint.getPackBucket(id)
		bucket := codec.AppendInt(codec.AppendInt(append(buckets[index], id[:]...), pack.Data), pack.Index)
		buckets[index] = codec.AppendInt(codec.AppendInt(bucket, pack.Epoch), pack.SealOffset)
	}

	body := summary.Append(server[:])
	body = codec.AppendInt(codec.AppendInt(body, checkpoint.refBits), checkpoint.packBits)
	body = codec.AppendInt(body, len(tables.Packs))
	for _, bucket := range buckets {
		digest := ComputeDigest(bucket)
		body = append(codec.AppendInt(body, len(bucket)), digest[:]...)
	}
	checksum := ComputeDigest(body)
	root := append(codec.AppendBytes(nil, body), checksum[:]...)
	return append(root, slices.Concat(buckets...)...), len(root)
}

// DecodeCheckpoint parses the root at the start of data.
func DecodeCheckpoint(data []byte) (*Checkpoint, error) {
	outer := codec.NewDecoder(data)
	body := outer.ReadBytes()
	var checksum, server ID
	outer.ReadInto(checksum[:])

	decoder := codec.NewDecoder(body)
	decoder.ReadInto(server[:])
	if checksum != ComputeDigest(body) {
		decoder.Fail()
	}
	checkpoint := &Checkpoint{Server: server, Summary: ReadSummary(decoder)}
	checkpoint.refBits = decoder.ReadBounded(maxBucketBits)
	checkpoint.packBits = decoder.ReadBounded(maxBucketBits)
	checkpoint.PackCount = decoder.ReadInt()
	checkpoint.Buckets = make([]Bucket, 1<<checkpoint.refBits+1<<checkpoint.packBits)
	offset := int64(len(data) - outer.Len())
	for index := range checkpoint.Buckets {
		bucket := &checkpoint.Buckets[index]
		bucket.Offset, bucket.Length = offset, int64(decoder.ReadBounded(maxBucketSize))
		decoder.ReadInto(bucket.Digest[:])
		offset += bucket.Length
	}
	return checkpoint, decoder.Finish("checkpoint root")
}

// LoadBucket verifies the content of the bucket at index, and adds its refs or packs to tables.
func (c *Checkpoint) LoadBucket(index int, data []byte, tables Tables) error {
	if ComputeDigest(data) != c.Buckets[index].Digest {
		return failure.Errorf(failure.ErrCorrupt, "checkpoint bucket %d does not match its digest", index)
	}
	decoder := codec.NewDecoder(data)
	for decoder.Len() > 0 {
		if index < 1<<c.refBits {
			var ref Ref
			name := readRefName(decoder)
			decoder.ReadInto(ref.Head[:])
			decoder.ReadInto(ref.Token[:])
			ref.Slice = ReadSlice(decoder)
			tables.Refs[name] = ref
		} else {
			var id ID
			decoder.ReadInto(id[:])
			lengths := Lengths{Data: decoder.ReadInt(), Index: decoder.ReadInt()}
			tables.Packs[id] = Pack{Lengths: lengths, Epoch: decoder.ReadInt(), SealOffset: decoder.ReadInt()}
		}
	}
	return decoder.Finish("checkpoint bucket")
}

// Append appends the encoding of s.
func (s Summary) Append(buffer []byte) []byte {
	buffer = append(s.Position.append(buffer), s.LastChecksum[:]...)
	buffer = append(codec.AppendInt(buffer, s.DamageOffset), s.Mark[:]...)
	return codec.AppendInt(s.Peer.append(s.Quoted.append(buffer)), s.PeerStaleEpoch)
}

// ReadSummary decodes the output of Summary.Append.
func ReadSummary(decoder *codec.Decoder) (s Summary) {
	s.Position = readPosition(decoder)
	decoder.ReadInto(s.LastChecksum[:])
	s.DamageOffset = decoder.ReadInt()
	decoder.ReadInto(s.Mark[:])
	s.Quoted, s.Peer = readPosition(decoder), readPosition(decoder)
	s.PeerStaleEpoch = decoder.ReadInt()
	return s
}
