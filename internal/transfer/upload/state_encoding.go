package upload

import (
	"slices"

	"github.com/cuvela/bkv/internal/codec"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/slice"
)

// EncodeUploads returns the binary form of uploads. That takes about 110 bytes for each of a series of small pushes, and JSON 800.
func EncodeUploads(uploads []*Upload) []byte {
	const expectedSize = 128
	var c uploadCodec
	buffer := make([]byte, 0, expectedSize*len(uploads))
	for _, u := range uploads {
		buffer = c.appendUpload(buffer, u)
	}
	return buffer
}

// DecodeUploads decodes the result of EncodeUploads.
func DecodeUploads(data []byte) (uploads []*Upload, _ error) {
	c := uploadCodec{decoder: codec.NewDecoder(data)}
	for c.decoder.Len() > 0 && !c.decoder.HasFailed() {
		uploads = append(uploads, c.readUpload())
	}
	return uploads, c.decoder.Finish("list of unsaved uploads")
}

// uploadCodec replaces a repeated hash or address by its index, since an upload usually names the head and the last slice of the previous one.
type uploadCodec struct {
	decoder   *codec.Decoder
	hashes    recentValues[object.Hash]
	addresses recentValues[slice.Address]
}

// recentValues has the last values that were encoded in full, newest first.
type recentValues[T comparable] [2]T

// appendValue appends 1 plus the index of value in r, or else 0 and the result of appendFull.
func (r *recentValues[T]) appendValue(buffer []byte, value T, appendFull func([]byte, T) []byte) []byte {
	if index := slices.Index(r[:], value); index >= 0 {
		return codec.AppendInt(buffer, 1+index)
	}
	*r = recentValues[T]{value, r[0]}
	return appendFull(codec.AppendInt(buffer, 0), value)
}

func (r *recentValues[T]) readValue(decoder *codec.Decoder, readFull func(*codec.Decoder) T) T {
	if index := decoder.ReadBounded(len(r)) - 1; index >= 0 {
		return r[index]
	}
	*r = recentValues[T]{readFull(decoder), r[0]}
	return r[0]
}

func appendList[T any](buffer []byte, items []T, appendItem func([]byte, T) []byte) []byte {
	buffer = codec.AppendInt(buffer, len(items))
	for _, item := range items {
		buffer = appendItem(buffer, item)
	}
	return buffer
}

func readList[T any](decoder *codec.Decoder, readItem func() T) (items []T) {
	for range decoder.ReadCount(1) {
		items = append(items, readItem())
	}
	return items
}

func (u *Upload) listFlags() [6]*bool {
	return [...]*bool{&u.IsComplete, &u.HasDependents, &u.IsExpired, &u.IsDiscarded, &u.MayBeNamed, &u.IsReported}
}

func (c *uploadCodec) appendUpload(buffer []byte, u *Upload) []byte {
	buffer = appendList(codec.AppendBytes(buffer, u.Name), u.Bases, c.appendSource)
	buffer = appendList(c.appendHash(buffer, u.Head), u.Slices, c.appendSlice)
	for _, hashes := range [][]object.Hash{u.Parents, u.Resent, u.Roots} {
		buffer = appendList(buffer, hashes, c.appendHash)
	}
	buffer = codec.AppendInt(appendList(buffer, u.Replaced, c.appendAddress), max(0, u.UnixTime))
	for _, flag := range u.listFlags() {
		buffer = codec.AppendBool(buffer, *flag)
	}
	return buffer
}

func (c *uploadCodec) readUpload() *Upload {
	d := c.decoder
	u := &Upload{
		Name: string(d.ReadBytes()), Bases: readList(d, c.readSource), Head: c.readHash(), Slices: readList(d, c.readSlice),
		Parents: readList(d, c.readHash), Resent: readList(d, c.readHash), Roots: readList(d, c.readHash),
		Replaced: readList(d, c.readAddress), UnixTime: d.ReadInt(),
	}
	for _, flag := range u.listFlags() {
		*flag = d.ReadBool()
	}
	return u
}

func (c *uploadCodec) appendSource(buffer []byte, source Source) []byte {
	link := source.Link
	buffer = c.appendAddress(c.appendHash(buffer, source.Head), link.Address)
	return codec.AppendInt(codec.AppendBool(append(append(buffer, link.Commit[:]...), link.Ref[:]...), link.IsTag), link.Sequence)
}

func (c *uploadCodec) readSource() Source {
	d := c.decoder
	return Source{c.readHash(), slice.Link{Address: c.readAddress(), Commit: d.ReadID(), Ref: d.ReadID(), IsTag: d.ReadBool(), Sequence: d.ReadInt()}}
}

func (c *uploadCodec) appendSlice(buffer []byte, written *WrittenSlice) []byte {
	return codec.AppendBool(codec.AppendBool(c.appendAddress(buffer, written.Address), written.Acknowledged[0]), written.Acknowledged[1])
}

func (c *uploadCodec) readSlice() *WrittenSlice {
	return &WrittenSlice{c.readAddress(), ServerSet{c.decoder.ReadBool(), c.decoder.ReadBool()}}
}

func (c *uploadCodec) appendHash(buffer []byte, hash object.Hash) []byte {
	return c.hashes.appendValue(buffer, hash, func(buffer []byte, hash object.Hash) []byte { return append(buffer, hash[:]...) })
}

func (c *uploadCodec) readHash() object.Hash {
	return c.hashes.readValue(c.decoder, func(decoder *codec.Decoder) (hash object.Hash) {
		decoder.ReadInto(hash[:])
		return hash
	})
}

func (c *uploadCodec) appendAddress(buffer []byte, address slice.Address) []byte {
	return c.addresses.appendValue(buffer, address, slice.AppendAddress)
}

func (c *uploadCodec) readAddress() slice.Address {
	return c.addresses.readValue(c.decoder, slice.ReadAddress)
}
