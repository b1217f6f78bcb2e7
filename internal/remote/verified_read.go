package remote

import (
	"context"
	"maps"
	"math"
	"slices"
	"sync"

	"github.com/cuvela/bkv/internal/lengthlog"
)

const (
	// maxVerifiedReadCount bounds the reads of a range whose replies are all corrupt and all different.
	maxVerifiedReadCount = 3
	// separateRequests is a maxGap with which no two ranges share a request.
	separateRequests = math.MinInt32
)

// Integrity is the result of a VerifiedRead for one range.
type Integrity int

// The values of Integrity.
const (
	// Corrupt means that the stored bytes are wrong or missing.
	Corrupt Integrity = iota
	// Unreadable means that the server has reported an I/O error, so a later read may succeed.
	Unreadable
	Intact
)

// VerifiedRead reads ranges of packs, and decides whether each is corrupt. A reply can be corrupt although the file is
// intact, and a bad sector cuts off the later ranges of its request. So a range that fails Decode is read again in a
// request of its own, until it passes or two replies are equal.
type VerifiedRead[T any] struct {
	Ranges []FileRange
	// MaxGap is the largest distance in bytes between two ranges that share a request.
	MaxGap int64
	// IsBulk permits maxBulkReadCount requests in progress, however few the ranges are.
	IsBulk bool
	// Decode parses and verifies one reply, which is short or empty if the file is short or missing.
	Decode func(r FileRange, data []byte) (value T, isIntact bool)
	// Visit is called once for each range, with the value of its last reply.
	Visit func(r FileRange, value T, integrity Integrity) error
}

// Run calls Decode and Visit concurrently. It is safe for concurrent use.
func (v VerifiedRead[T]) Run(ctx context.Context, server *Server) error {
	ranges, maxGap := v.Ranges, v.MaxGap
	var previousDigests map[FileRange]lengthlog.ID
	for readCount := 1; ; readCount++ {
		var mutex sync.Mutex
		undecidedDigests := map[FileRange]lengthlog.ID{}
		err := server.readRanges(ctx, ranges, maxGap, v.IsBulk, func(r FileRange, data []byte, isUnreadable bool) error {
			value, isIntact := v.Decode(r, data)
			if isIntact {
				return v.Visit(r, value, Intact)
			}
			if digest := lengthlog.ComputeDigest(data); digest != previousDigests[r] && readCount < maxVerifiedReadCount {
				mutex.Lock()
				defer mutex.Unlock()
				undecidedDigests[r] = digest
				return nil
			}
			if isUnreadable {
				return v.Visit(r, value, Unreadable)
			}
			return v.Visit(r, value, Corrupt)
		})
		if err != nil || len(undecidedDigests) == 0 {
			return err
		}
		if err := server.CheckRequiredFeatures(ctx); err != nil {
			return err
		}
		ranges, maxGap = slices.Collect(maps.Keys(undecidedDigests)), separateRequests
		previousDigests = undecidedDigests
	}
}
