package objectindex

import (
	"bytes"
	"context"
	"iter"

	"github.com/cuvela/bkv/internal/bucket"
	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/object"
)

type sortedSet struct {
	hashes iter.Seq2[object.Hash, error]
	depth  int
	// sums[i] is the digest of the first i regions at depth.
	sums []uint64

	// The second pass over hashes, and its current element.
	pull    func() (object.Hash, error, bool)
	stop    func()
	hash    object.Hash
	hasHash bool
}

// NewSortedSet returns the set of hashes, which are in ascending order and may repeat. Compare
// iterates over them once, or twice if the sets differ.
func NewSortedSet(hashes iter.Seq2[object.Hash, error]) Set { return &sortedSet{hashes: hashes} }

func (s *sortedSet) listBucketDepths() []int { return nil }

func (s *sortedSet) prepare(ctx context.Context, depth int) (setDigest, multisetDigest uint64, err error) {
	s.depth, s.sums = depth, make([]uint64, 1<<depth+1)
	var previous uint64
	keyCount := 0
	for hash, err := range s.hashes {
		if err == nil && keyCount%4096 == 0 {
			err = ctx.Err()
		}
		if err != nil {
			return 0, 0, err
		}
		key := bucket.GetKeyPrefix(hash[:])
		if key < previous {
			return 0, 0, failure.Errorf(failure.ErrInvalid, "hash %s is not in ascending order", hash)
		}
		if key > previous || keyCount == 0 {
			s.sums[key>>(64-depth)+1] += bucket.ComputeKeyDigest(key)
			previous = key
			keyCount++
		}
	}
	for i := range 1 << depth {
		s.sums[i+1] += s.sums[i]
	}
	return s.sums[1<<depth], s.sums[1<<depth], nil
}

func (s *sortedSet) readDigests(_ context.Context, regions []bucket.Region) ([]uint64, error) {
	digests := make([]uint64, len(regions))
	for i, region := range regions {
		digests[i] = s.sums[region.GetLast()>>(64-s.depth)+1] - s.sums[region.Start>>(64-s.depth)]
	}
	return digests, nil
}

func (s *sortedSet) readEntries(_ context.Context, regions []bucket.Region) (entries []byte, err error) {
	if s.pull == nil {
		s.pull, s.stop = iter.Pull2(s.hashes)
		s.hash, err, s.hasHash = s.pull()
	}
	noLocation := bytes.Repeat([]byte{0xff}, entrySize-keySize) // an invalid range, which decodeLocations omits
	for _, region := range regions {
		for ; err == nil && s.hasHash && bucket.GetKeyPrefix(s.hash[:]) <= region.GetLast(); s.hash, err, s.hasHash = s.pull() {
			if bucket.GetKeyPrefix(s.hash[:]) >= region.Start {
				entries = append(append(entries, s.hash[:keySize]...), noLocation...)
			}
		}
	}
	return entries, err
}

func (s *sortedSet) close() {
	if s.stop != nil {
		s.stop()
	}
}
