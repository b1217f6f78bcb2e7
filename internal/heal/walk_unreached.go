package heal

import (
	"bytes"
	"cmp"
	"context"
	"math"
	"slices"
	"sync"

	"github.com/cuvela/bkv/internal/catchup"
	"github.com/cuvela/bkv/internal/pack"
	"github.com/cuvela/bkv/internal/packstore"
	"github.com/cuvela/bkv/internal/replica"
	"github.com/cuvela/bkv/internal/slice"
)

// listUnreached returns the whole slices on m that reached has not met, sorted by location.
func listUnreached(ctx context.Context, m *replica.Member, reached *storeWalk) (unreached []slice.Address, _ error) {
	names, err := m.Files.GetPacks().ListDirectoryNames(ctx)
	if err != nil {
		return nil, err
	}
	var mutex sync.Mutex
	err = replica.RunParallel(ctx, names, func(ctx context.Context, name string) error {
		directory, err := m.Files.GetPacks().ListDirectory(ctx, name)
		for _, packID := range directory.ListIDs() {
			listed := directory[packID]
			// A pack that is reached up to its end needs no request.
			ranges := listed.ListRangesBeyond(packstore.Pack{Files: reached.covered[packID]})
			for index := 0; err == nil && index < len(ranges); index++ {
				var addresses []slice.Address
				addresses, err = m.Files.GetPacks().ListSlices(ctx, packID, listed, ranges[index])
				mutex.Lock()
				unreached = append(unreached, slices.DeleteFunc(addresses, func(address slice.Address) bool {
					return reached.isQueued[getKey(address)]
				})...)
				mutex.Unlock()
			}
		}
		return err
	})
	slices.SortFunc(unreached, catchup.CompareLocations)
	return slices.Compact(unreached), err
}

// minZeroedLength is the shortest run of zeros that counts as the result of a power loss.
const minZeroedLength = 8

// listCorruptUnreached returns the results of listUnreached that are corrupt and not listed. It omits those with a zeroed or missing part: a power loss,
// a rollback or `remote gc` does that to an upload which was never acknowledged. An index file also lists a slice that another append has displaced.
// It hashes byteCount bytes, and skips the slices beyond maxByteCount.
func (t *task) listCorruptUnreached(ctx context.Context, m *replica.Member, reached *storeWalk, maxByteCount int64) (corrupt []slice.Address, byteCount int64, _ error) {
	addresses, err := listUnreached(ctx, m, reached)
	if err != nil {
		return nil, 0, err
	}
	addresses = slices.DeleteFunc(addresses, func(address slice.Address) bool {
		if reached.absent.HasSlice(address) || address.Length > maxByteCount-byteCount {
			return true
		}
		byteCount += address.Length
		return false
	})
	headers, err := t.hashSlices(ctx, m, addresses, nil)
	reached.unreadable = selectUnreadable(addresses, headers)
	for index := 0; err == nil && index < len(addresses); index++ {
		if headers[index] != nil {
			continue
		} else if hasTrailer, err := m.Files.GetPacks().HasTrailer(ctx, addresses[index]); err != nil {
			return nil, 0, err
		} else if !hasTrailer {
			continue
		}
		var data []byte
		var lost []pack.Entry
		data, lost, err = t.reassemble(ctx, []*replica.Member{m}, addresses[index], false)
		if slices.ContainsFunc(lost, func(entry pack.Entry) bool {
			record := data[addresses[index].GetRecordsOffset()+entry.Offset:][:entry.Length]
			return record[0] != 0 && record[len(record)-1] != 0 && !bytes.Contains(record, make([]byte, minZeroedLength))
		}) {
			corrupt = append(corrupt, addresses[index])
		}
	}
	return corrupt, byteCount, err
}

// settleUnreached writes the corrupt uploads on m that no move reaches again, and lists those without an intact copy as broken.
func (t *task) settleUnreached(ctx context.Context, m *replica.Member) error {
	_, _, err := t.settleUnreachedWithin(ctx, m, math.MaxInt64, func(int64) (bool, error) { return true, nil })
	return err
}

// settleUnreachedWithin is settleUnreached for at most maxByteCount bytes of uploads, and returns about the bytes that it has read. If
// markReached finds the remote too large for a bounded step, it takes the uploads behind the slices of the inventory and in its gaps. isStopped is set
// if finishBatch has ended the update of that.
func (t *task) settleUnreachedWithin(ctx context.Context, m *replica.Member, maxByteCount int64, finishBatch batchFinisher,
) (byteCount int64, isStopped bool, _ error) {
	c, err := t.getCopier(ctx, m)
	var reached *marks
	if err == nil {
		reached, err = t.markReached(ctx, m, t.duration > 0)
	}
	if err == nil && reached == nil {
		if reached, err = t.markInventory(ctx, m, c.Absent, finishBatch); reached == nil {
			return 0, true, err
		}
	}
	if err != nil || len(reached.lost) > 0 {
		return 0, false, err
	}
	corrupt, byteCount, err := t.listCorruptUnreached(ctx, m, &reached.storeWalk, maxByteCount)
	headers := make([]*slice.Header, len(corrupt))
	err = cmp.Or(err, t.rewriteSlices(ctx, m, c, corrupt, headers))
	for index := 0; err == nil && index < len(corrupt); index++ {
		if headers[index] == nil {
			err = c.Absent.Append(ctx, m, nil, catchup.Broken, corrupt[index:index+1])
		}
	}
	if peer := m.GetPeer(); err == nil && peer != nil && peer.GetError() == nil && len(reached.unreadable) > 0 {
		err = catchup.WrapSourceError(addUnreached(ctx, peer, reached.unreadable))
	}
	return byteCount + int64(len(reached.isQueued))*scrubbedMoveSize, false, err
}
