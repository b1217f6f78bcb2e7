package store

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"
	"math"
	"slices"

	"github.com/cuvela/bkv/internal/codec"
)

// The manifest is formatLine followed by frames: one snapshot, then edits and confirmations.
const (
	formatPrefix  = "bkv local repository, format "
	formatVersion = "2"
	formatLine    = formatPrefix + formatVersion + "\n"
	// plainFormatVersion has the same frames, and no columnar record in its packs.
	plainFormatVersion = "1"
)

// A frame is the body's length and its CRC-32, both uint32, then the body, whose first byte is one
// of these types. The snapshot's checksum seeds those of the frames after it.
const (
	frameSnapshot     = 1
	frameSyncedEdit   = 2 // its writer syncs the file, then appends a confirmation
	frameUnsyncedEdit = 3 // holds no index entry or pack length
	frameConfirmation = 4 // every earlier byte is durable in both files, and so are their directory entries

	frameHeaderSize = 8
	// confirmationPrefix is the length field of a confirmation, whose body is its type and offset.
	confirmationPrefix = "\x09\x00\x00\x00"
	confirmationSize   = frameHeaderSize + 9
)

// updateChecksum uses the IEEE polynomial, whose tables are the fastest to initialize.
func updateChecksum(seed uint32, data []byte) uint32 {
	return crc32.Update(seed, crc32.IEEETable, data)
}

func appendFrame(buffer []byte, seed uint32, body []byte) []byte {
	buffer = binary.LittleEndian.AppendUint32(buffer, uint32(len(body)))
	return append(binary.LittleEndian.AppendUint32(buffer, updateChecksum(seed, body)), body...)
}

// readFrame returns the body and checksum of the frame at the start of data, or nil if the frame
// is incomplete or corrupt.
func readFrame(data []byte, seed uint32) (body []byte, checksum uint32) {
	if len(data) < frameHeaderSize {
		return nil, 0
	}
	length, checksum := binary.LittleEndian.Uint32(data), binary.LittleEndian.Uint32(data[4:])
	data = data[frameHeaderSize:]
	if length == 0 || int64(length) > int64(len(data)) || updateChecksum(seed, data[:length]) != checksum {
		return nil, 0
	}
	return data[:length], checksum
}

func encodeConfirmation(seed uint32, offset int64) []byte {
	return appendFrame(nil, seed, binary.LittleEndian.AppendUint64([]byte{frameConfirmation}, uint64(offset)))
}

// containsConfirmation reports whether data, which starts at offset in the manifest, holds a
// confirmation. An invalid frame before one is corruption, and not an interrupted append.
func containsConfirmation(data []byte, seed uint32, offset int64) bool {
	for start := 0; ; start++ {
		distance := bytes.Index(data[start:], []byte(confirmationPrefix))
		if distance < 0 {
			return false
		}
		start += distance
		if bytes.HasPrefix(data[start:], encodeConfirmation(seed, offset+int64(start))) {
			return true
		}
	}
}

// startsWithCompletedEdit reports whether data starts with the header of a synced edit, and is long
// enough to have held the confirmation after it, which is written only once the edit is durable.
func startsWithCompletedEdit(data []byte) bool {
	// A power loss can zero the first bytes of the length, if they lie in another sector than the type.
	if len(data) <= frameHeaderSize || data[0] == 0 || data[frameHeaderSize] != frameSyncedEdit {
		return false
	}
	return int64(len(data)) >= frameHeaderSize+int64(binary.LittleEndian.Uint32(data))+confirmationSize
}

// maxPackCount bounds pack numbers, which limits a store to 1 PiB.
const maxPackCount = 1 << 20

// snapshot is the complete state at the start of a manifest.
type snapshot struct {
	nextRunNumber uint32
	runs          []runDescriptor // newest first
	packLengths   []int64         // by pack number
	table         table
}

type runDescriptor struct {
	number     uint32
	entryCount int64
}

func (s *snapshot) encode() []byte {
	body := codec.AppendInt([]byte{frameSnapshot}, int64(s.nextRunNumber))
	body = codec.AppendInt(body, len(s.runs))
	for _, run := range s.runs {
		body = codec.AppendInt(codec.AppendInt(body, int64(run.number)), run.entryCount)
	}
	body = codec.AppendInt(body, len(s.packLengths))
	for _, length := range s.packLengths {
		body = codec.AppendInt(body, length)
	}
	return codec.AppendBytes(codec.AppendBytes(body, s.table.offsets), s.table.pairs)
}

func decodeSnapshot(body []byte) (decoded snapshot, err error) {
	decoder := codec.NewDecoder(body)
	if decoder.ReadUint8() != frameSnapshot {
		decoder.Fail()
	}
	decoded.nextRunNumber = uint32(decoder.ReadBounded(math.MaxInt32))
	for range decoder.ReadCount(2) {
		decoded.runs = append(decoded.runs, runDescriptor{uint32(decoder.ReadBounded(math.MaxInt32)), decoder.ReadInt()})
	}
	for range decoder.ReadCount(1) {
		decoded.packLengths = append(decoded.packLengths, decoder.ReadInt())
	}
	decoded.table = table{offsets: decoder.ReadBytes(), pairs: decoder.ReadBytes()}
	return decoded, decoder.Finish("snapshot")
}

// edit is one atomic change of the manifest.
type edit struct {
	packs   []packLength
	entries []byte // index entries, sorted
	pairs   []pair // later pairs override earlier ones
}

type packLength struct {
	number uint32
	length int64
}

func (e *edit) encode(frameType byte) []byte {
	body := codec.AppendInt([]byte{frameType}, len(e.packs))
	for _, pack := range e.packs {
		body = codec.AppendInt(codec.AppendInt(body, int64(pack.number)), pack.length)
	}
	body = append(codec.AppendInt(body, len(e.entries)/entrySize), e.entries...)
	body = codec.AppendInt(body, len(e.pairs))
	for _, changed := range e.pairs {
		body = changed.appendTo(body)
	}
	return body
}

// appendDecoded adds the contents of an edit frame's body to e. Its entries are then unsorted.
func (e *edit) appendDecoded(body []byte) error {
	decoder := codec.NewDecoder(body)
	if frameType := decoder.ReadUint8(); frameType != frameSyncedEdit && frameType != frameUnsyncedEdit {
		decoder.Fail()
	}
	for range decoder.ReadCount(2) {
		e.packs = append(e.packs, packLength{uint32(decoder.ReadBounded(maxPackCount)), decoder.ReadInt()})
	}
	e.entries = append(e.entries, decoder.ReadRaw(decoder.ReadCount(entrySize)*entrySize)...)
	for range decoder.ReadCount(2) {
		e.pairs = append(e.pairs, decodePair(decoder))
	}
	return decoder.Finish("edit")
}

// applyPackLengths returns a copy of lengths with the changes of e.
func (e *edit) applyPackLengths(lengths []int64) []int64 {
	lengths = slices.Clone(lengths)
	for _, pack := range e.packs {
		for len(lengths) <= int(pack.number) {
			lengths = append(lengths, 0)
		}
		lengths[pack.number] = pack.length
	}
	return lengths
}
