package staging

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"iter"
	"slices"

	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/tree"
	"github.com/cuvela/bkv/internal/value"
)

// A block is a concatenation of edits. It never outlives the process that wrote it. An edit is:
//
//	key length  2 bytes
//	key
//	value hash  32 bytes, zero for a deletion
//	value size  8 bytes
const (
	keyOffset    = 2
	editOverhead = keyOffset + object.HashSize + 8
)

func appendEdit(block []byte, edit tree.Entry) []byte {
	block = binary.LittleEndian.AppendUint16(block, uint16(len(edit.Key)))
	block = append(append(block, edit.Key...), edit.Value.Hash[:]...)
	return binary.LittleEndian.AppendUint64(block, uint64(edit.Value.Size))
}

// getKey returns the key of the first edit in block.
func getKey(block []byte) []byte {
	end := keyOffset + int(binary.LittleEndian.Uint16(block))
	return block[keyOffset:end:end]
}

// getEdit returns the first edit in block.
func getEdit(block []byte) []byte { return block[:editOverhead+len(getKey(block))] }

func decodeEdit(edit []byte) tree.Entry {
	key := getKey(edit)
	fields := edit[keyOffset+len(key):]
	size := int64(binary.LittleEndian.Uint64(fields[object.HashSize:]))
	return tree.Entry{Key: key, Value: value.Ref{Hash: object.Hash(fields), Size: size}}
}

// sortBlock orders the edits of block by key, and keeps only the last edit of each key.
func sortBlock(block []byte) []byte {
	var offsets []int32
	for offset := 0; offset < len(block); offset += len(getEdit(block[offset:])) {
		offsets = append(offsets, int32(offset))
	}
	slices.SortFunc(offsets, func(left, right int32) int {
		return cmp.Or(bytes.Compare(getKey(block[left:]), getKey(block[right:])), cmp.Compare(right, left))
	})
	sorted := make([]byte, 0, len(block))
	var previousKey []byte
	for _, offset := range offsets {
		if key := getKey(block[offset:]); !bytes.Equal(key, previousKey) {
			sorted, previousKey = append(sorted, getEdit(block[offset:])...), key
		}
	}
	return sorted
}

// A run returns its blocks one by one, then an empty block. Its keys ascend strictly.
type run func() ([]byte, error)

// cursor is a position in a run.
type cursor struct {
	key       []byte // the key of the first edit in block
	block     []byte
	readBlock run
	rank      int // of two edits of one key, the one with the higher rank is newer
}

// advance moves past length bytes. At the end of the run it leaves block empty.
func (c *cursor) advance(length int) (err error) {
	if c.block = c.block[length:]; len(c.block) == 0 {
		c.block, err = c.readBlock()
	}
	if len(c.block) > 0 {
		c.key = getKey(c.block)
	}
	return err
}

func (c *cursor) compare(other *cursor) int {
	if order := bytes.Compare(c.key, other.key); order != 0 {
		return order
	}
	return other.rank - c.rank
}

// siftDown restores the order of a binary min-heap whose first element was replaced. Unlike
// container/heap, it makes no interface call for each comparison and swap.
func siftDown(heap []*cursor) {
	for parent, child := 0, 1; child < len(heap); parent, child = child, 2*child+1 {
		if child+1 < len(heap) && heap[child+1].compare(heap[child]) < 0 {
			child++
		}
		if heap[parent].compare(heap[child]) < 0 {
			return
		}
		heap[parent], heap[child] = heap[child], heap[parent]
	}
}

// mergeRuns yields the newest edit of each key in ascending key order. runs is ordered oldest first.
func mergeRuns(runs []run) iter.Seq2[[]byte, error] {
	return func(yield func([]byte, error) bool) {
		heap := make([]*cursor, 0, len(runs))
		for rank, readBlock := range runs {
			position := &cursor{readBlock: readBlock, rank: rank}
			if err := position.advance(0); err != nil {
				yield(nil, err)
				return
			}
			if len(position.block) > 0 {
				heap = append(heap, position)
			}
		}
		slices.SortFunc(heap, (*cursor).compare)
		var previousKey []byte
		for len(heap) > 0 {
			first := heap[0]
			edit := getEdit(first.block)
			if !bytes.Equal(first.key, previousKey) && !yield(edit, nil) {
				return
			}
			previousKey = first.key
			if err := first.advance(len(edit)); err != nil {
				yield(nil, err)
				return
			}
			if len(first.block) == 0 {
				heap[0], heap = heap[len(heap)-1], heap[:len(heap)-1]
			}
			siftDown(heap)
		}
	}
}
