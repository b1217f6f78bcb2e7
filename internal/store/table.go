package store

import (
	"bytes"
	"encoding/binary"
	"iter"
	"maps"
	"slices"
	"sort"
	"strings"

	"github.com/cuvela/bkv/internal/codec"
)

// The first byte of a key says what the rest names.
const (
	refKeyPrefix      = "r"
	metadataKeyPrefix = "m"
)

// pair is a key and its value. In an edit, an empty value deletes the key.
type pair struct{ key, value []byte }

func (p pair) appendTo(buffer []byte) []byte {
	return codec.AppendBytes(codec.AppendBytes(buffer, p.key), p.value)
}

func decodePair(decoder *codec.Decoder) pair { return pair{decoder.ReadBytes(), decoder.ReadBytes()} }

// table is a snapshot's pairs in key order. It is searched in its encoded form, so that opening a
// store does not decode every ref.
type table struct {
	offsets []byte // the uint32 offset of each pair
	pairs   []byte
}

func (t table) getCount() int { return len(t.offsets) / 4 }

func (t table) getPair(index int) pair {
	offset := min(int64(binary.LittleEndian.Uint32(t.offsets[4*index:])), int64(len(t.pairs)))
	return decodePair(codec.NewDecoder(t.pairs[offset:]))
}

// findLowerBound returns the index of the first pair whose key is at least key.
func (t table) findLowerBound(key string) int {
	return sort.Search(t.getCount(), func(index int) bool { return string(t.getPair(index).key) >= key })
}

// State is an immutable view of the refs and the metadata at one moment.
type State struct {
	table     table
	overrides map[string][]byte // the edits after the snapshot
}

func (s State) getValue(key string) []byte {
	if value, found := s.overrides[key]; found {
		return value
	}
	if index := s.table.findLowerBound(key); index < s.table.getCount() {
		if found := s.table.getPair(index); string(found.key) == key {
			return found.value
		}
	}
	return nil
}

// scanPairs yields the pairs whose key starts with prefix, in key order.
func (s State) scanPairs(prefix string) iter.Seq[pair] {
	return func(yield func(pair) bool) {
		var overridden []string
		for key := range s.overrides {
			if strings.HasPrefix(key, prefix) {
				overridden = append(overridden, key)
			}
		}
		slices.Sort(overridden)
		for index := s.table.findLowerBound(prefix); ; {
			var next pair
			if index < s.table.getCount() {
				next = s.table.getPair(index)
			}
			inRange := next.key != nil && bytes.HasPrefix(next.key, []byte(prefix))
			switch {
			case len(overridden) > 0 && (!inRange || overridden[0] <= string(next.key)):
				if overridden[0] == string(next.key) {
					index++
				}
				next, overridden = pair{[]byte(overridden[0]), s.overrides[overridden[0]]}, overridden[1:]
			case inRange:
				index++
			default:
				return
			}
			if len(next.value) > 0 && !yield(next) {
				return
			}
		}
	}
}

// applyPairs returns the state after changes.
func (s State) applyPairs(changes []pair) State {
	if len(changes) == 0 {
		return s
	}
	overrides := map[string][]byte{}
	maps.Copy(overrides, s.overrides)
	for _, changed := range changes {
		overrides[string(changed.key)] = changed.value
	}
	return State{s.table, overrides}
}

func (s State) buildTable() (built table) {
	for next := range s.scanPairs("") {
		built.offsets = binary.LittleEndian.AppendUint32(built.offsets, uint32(len(built.pairs)))
		built.pairs = next.appendTo(built.pairs)
	}
	return built
}
