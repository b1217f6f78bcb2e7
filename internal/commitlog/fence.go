package commitlog

import (
	"bytes"
	"slices"

	"github.com/cuvela/bkv/internal/codec"
)

// EncodeClosingFence returns an append that voids every entry with an earlier base, and is no base itself: its padding follows its
// anchor. While a record ends with it, no entry in transit can be accepted, so that record needs no further fence.
func EncodeClosingFence(nonce codec.ID) []byte {
	return append(appendAnchor(nil, nonce), fencePadding...)
}

// EncodeFenceReceipt returns an append which states that the closing fence with anchor has been acknowledged. It is no base either.
func EncodeFenceReceipt(anchor Anchor) []byte {
	receipt := toAnchor(codec.ComputeDigest(slices.Concat([]byte("fence"), anchor[:])))
	return receipt[:]
}

// EndsWithFenceReceipt reports whether e ends with a closing fence and its receipt. All bytes before the receipt are then durable.
func (e Extent) EndsWithFenceReceipt() bool {
	start := len(e.Data) - WindowSize - 2*AnchorSize
	if start < 0 {
		return false
	}
	return bytes.Equal(e.Data[start+AnchorSize:], slices.Concat(fencePadding, EncodeFenceReceipt(Anchor(e.Data[start:]))))
}
