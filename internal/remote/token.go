package remote

import (
	"encoding/binary"

	"github.com/cuvela/bkv/internal/lengthlog"
	"github.com/cuvela/bkv/internal/object"
)

// A checkpoint keeps only a ref's token, so the token itself states how many refs its push has moved. As a big-endian
// integer, the nonce of a push's entry has these bits:
//
//	63-18  random
//	17     set if a receipt is to follow
//	16-1   the group size
//	0      0; it is 1 in any other commit entry
const (
	groupSizeShift = 1
	groupSizeMask  = 1<<16 - 1
	receiptBit     = 1 << 17
	// UnknownGroupSize is the group size of a token that follows a push of several refs, which the other server may lack.
	UnknownGroupSize = groupSizeMask
)

// GetCancellationToken returns the token that the cancellation of an offer expects. No ref has it.
func GetCancellationToken() lengthlog.ID { return lengthlog.ComputeDigest([]byte("cancellation")) }

// NewNonceTemplate returns the Nonce with which a commit entry gets tokens of groupSize, and expects a receipt. Each attempt
// adds random bits.
func NewNonceTemplate(groupSize int) (template lengthlog.ID) {
	binary.BigEndian.PutUint64(template[:], receiptBit|uint64(min(groupSize, UnknownGroupSize))<<groupSizeShift)
	return template
}

// generateNonce returns a new nonce with the statements of template, unless that is zero.
func (s *Server) generateNonce(template lengthlog.ID) lengthlog.ID {
	nonce := s.GenerateID()
	if !template.IsZero() {
		const templateMask = receiptBit | groupSizeMask<<groupSizeShift | plainIDBit
		bits := binary.BigEndian.Uint64(nonce[:])&^templateMask | binary.BigEndian.Uint64(template[:])&templateMask
		binary.BigEndian.PutUint64(nonce[:], bits)
	}
	return nonce
}

// GetGroupSize returns the number of refs that a server must get together with the ref of token, or 1 if token states none.
func GetGroupSize(token lengthlog.ID) int {
	if !statesGroupSize(token) {
		return 1
	}
	return max(int(binary.BigEndian.Uint64(token[:])>>groupSizeShift&groupSizeMask), 1)
}

func statesGroupSize(token lengthlog.ID) bool {
	return binary.BigEndian.Uint64(token[:])&plainIDBit == 0
}

// FindGroupSize is GetGroupSize for token, that of the ref name. A token of an earlier release states no size, so the loaded
// entries are searched back to peerHead, the last known head on the other server. Older entries count as moves of one ref.
func (s *Server) FindGroupSize(name string, token lengthlog.ID, peerHead object.Hash) int {
	known, groupSize := s.State.Refs[name], 0
	addEarlierMove := func(size int) int {
		if groupSize > 0 && size > 1 {
			return UnknownGroupSize
		}
		return max(groupSize, size)
	}
	records := s.GetRecords()
	for index := len(records) - 1; ; index-- {
		switch {
		case statesGroupSize(token) && (groupSize == 0 || GetGroupSize(token) == 1):
			return addEarlierMove(GetGroupSize(token))
		case known.Token == token && known.Head == peerHead:
			return addEarlierMove(1)
		case known.Token == token && known.FoundGroupSize > 0:
			return addEarlierMove(known.FoundGroupSize)
		case index < 0:
			return addEarlierMove(GetGroupSize(token))
		case records[index].Nonce != token:
			continue
		}
		for _, update := range records[index].Updates {
			if update.Name == name && update.Head == peerHead {
				return addEarlierMove(1)
			} else if update.Name == name {
				groupSize, token = addEarlierMove(max(len(records[index].Updates), GetGroupSize(token))), update.Expected
			}
		}
	}
}

// ExpectsReceipt reports whether the author of the commit entry with the nonce token appends a receipt once it is accepted.
func ExpectsReceipt(token lengthlog.ID) bool {
	return binary.BigEndian.Uint64(token[:])&(plainIDBit|receiptBit) == receiptBit
}
