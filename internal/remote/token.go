package remote

import (
	"encoding/binary"

	"github.com/cuvela/bkv/internal/lengthlog"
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
	bits := binary.BigEndian.Uint64(token[:])
	if bits&plainIDBit != 0 {
		return 1
	}
	return max(int(bits>>groupSizeShift&groupSizeMask), 1)
}

// ExpectsReceipt reports whether the author of the commit entry with the nonce token appends a receipt once it is accepted.
func ExpectsReceipt(token lengthlog.ID) bool {
	return binary.BigEndian.Uint64(token[:])&(plainIDBit|receiptBit) == receiptBit
}
