package offers

import (
	"bytes"
	"context"
	"errors"
	"io/fs"
	"slices"
	"time"

	"github.com/cuvela/bkv/internal/codec"
	"github.com/cuvela/bkv/internal/commitlog"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/replica"
	"github.com/cuvela/bkv/internal/transport"
)

const (
	// windowSize is how far before the end of the file a sync starts to read. An earlier offer that is pending has an author who leads.
	windowSize = 2 << 10
	readSize   = 32 << 10
	// minItemSize is that of a claim or a cancellation of one offer.
	minItemSize = 29
	// maxOfferAge makes a sync ignore the offers of syncs that were killed long before it.
	maxOfferAge = time.Minute
)

// queue is a sync's view of the offers file on one server. Only one goroutine uses it at a time.
type queue struct {
	member *replica.Member
	path   string
	// extent is the file from the start of the view. Its items end at parsedLength.
	extent       commitlog.Extent
	parsedLength int
	// initialSize and initialTime are those of the file when the sync began.
	initialSize int64
	initialTime time.Time
	// newOfferCount counts the offers after that.
	newOfferCount int

	offers []*offer
	byID   map[codec.ID]*offer
	// leaders is true for the attempts without a receipt, and claims for those that may have moved the branch, or still may.
	leaders map[codec.ID]bool
	claims  map[codec.ID]bool
	// receiptsByHead has the last receipt of each merge.
	receiptsByHead map[object.Hash]*commitlog.Item
	// activityCount counts the items of leaders, and receiptCount their receipts.
	activityCount, receiptCount int
	// hasLostRace is set if the last receipt has neither merged nor rejected an offer.
	hasLostRace bool
}

// offer is an offer with what the later items say about it.
type offer struct {
	commitlog.Item
	isOld, isDoubtful, isCancelled, isRejected bool
	// claims are the attempts that have claimed it before any cancellation.
	claims []codec.ID
	// receipt is the one with the most servers that says that it is merged.
	receipt *commitlog.Item
}

func (o *offer) isPending() bool {
	return !o.isOld && !o.isDoubtful && !o.isCancelled && !o.isRejected && o.receipt == nil
}

// openQueue returns an empty view near the end of the file.
func openQueue(ctx context.Context, m *replica.Member, name string) (*queue, error) {
	q := &queue{member: m, path: m.Files.GetPath(name)}
	info, err := m.Client.Stat(ctx, q.path)
	if q.initialSize, q.initialTime = info.Size, info.ModTime; errors.Is(err, fs.ErrNotExist) {
		err = nil
	}
	q.reset(max(0, info.Size-windowSize))
	return q, err
}

func (q *queue) reset(offset int64) {
	q.extent, q.parsedLength, q.offers, q.newOfferCount = commitlog.Extent{Offset: offset}, 0, nil, 0
	q.byID, q.leaders, q.claims = map[codec.ID]*offer{}, map[codec.ID]bool{}, map[codec.ID]bool{}
	q.receiptsByHead = map[object.Hash]*commitlog.Item{}
}

// update makes one attempt to append item, unless that is nil, and reads the new items in the same round trip. A claim or a
// cancellation is synced, and followed by a read of the whole view, since a power loss may have changed its unsynced items.
func (q *queue) update(ctx context.Context, item *commitlog.Item, now time.Time) error {
	var writes []transport.Request
	length := int64(readSize)
	if item != nil {
		isSynced := item.Kind == commitlog.ItemClaim || item.Kind == commitlog.ItemCancellation
		// The file may vanish at any time, so its directory entry needs no fsync.
		writes = []transport.Request{{
			Operation: transport.OperationAppend, Path: q.path, Data: item.Encode(), Offset: q.extent.GetEnd(),
			IsUnsynced: !isSynced, HasDurableEntry: true, CreatesParent: q.extent.GetEnd() == 0,
		}}
		if isSynced {
			length += int64(len(q.extent.Data))
			q.reset(q.extent.Offset)
		}
	}
	for {
		known := q.extent.Data[max(0, len(q.extent.Data)-commitlog.AnchorSize-1):]
		read := transport.NewReadRequest(q.path, q.extent.GetEnd()-int64(len(known)), length)
		read.IsOptional, read.ZeroesBadSectors = true, true
		replies, err := q.member.Files.RunBatch(ctx, 0, append(writes, read)...)
		if err != nil {
			return err
		}
		data := replies[len(writes)].Data
		if writes = nil; !bytes.HasPrefix(data, known) || (len(data) == 0 && q.extent.Offset > 0) {
			// The file has been deleted or shortened.
			next, err := q.member.Files.RunBatch(ctx, 0, transport.Request{Operation: transport.OperationStat, Path: q.path, IsOptional: true})
			if err != nil {
				return err
			}
			q.initialSize = 0
			q.reset(max(0, next[0].Info.Size-windowSize))
			continue
		}
		q.extent.Data = append(q.extent.Data, data[len(known):]...)
		start := q.parsedLength
		for end, next := range commitlog.IterateItems(q.extent.Data[start:]) {
			// Invalid bytes may have been a claim or a cancellation of any earlier offer.
			if q.parsedLength > 0 && start+end-len(next.Encode())-q.parsedLength >= minItemSize {
				for _, o := range q.offers {
					o.isDoubtful = o.isDoubtful || !o.isCancelled
				}
			}
			q.parsedLength = start + end
			// An offer that arrives during the sync is recent, whatever its author's clock shows.
			isNew := q.extent.Offset+int64(q.parsedLength) > q.initialSize
			if isNew && next.Kind == commitlog.ItemOffer {
				q.newOfferCount++
			}
			q.addItem(next, !isNew && now.Sub(time.Unix(next.UnixTime, 0)) > maxOfferAge)
		}
		if int64(len(data)) < length {
			return nil
		}
	}
}

func (q *queue) addItem(item commitlog.Item, isOld bool) {
	switch item.Kind {
	case commitlog.ItemOffer:
		if q.byID[item.ID] == nil {
			q.byID[item.ID] = &offer{Item: item, isOld: isOld}
			q.offers = append(q.offers, q.byID[item.ID])
		}
	case commitlog.ItemHeartbeat, commitlog.ItemClaim:
		q.activityCount++
		if _, hasEnded := q.leaders[item.ID]; !hasEnded {
			q.leaders[item.ID] = true
		}
		q.claims[item.ID] = q.claims[item.ID] || (item.Kind == commitlog.ItemClaim && q.leaders[item.ID])
	case commitlog.ItemReceipt:
		q.activityCount, q.receiptCount, q.leaders[item.ID] = q.activityCount+1, q.receiptCount+1, false
		q.claims[item.ID] = q.claims[item.ID] && item.Servers != [2]bool{}
		if q.hasLostRace = len(item.Offers)+len(item.Rejected) == 0; len(item.Offers) > 0 {
			q.receiptsByHead[item.Head] = &item
		}
	}
	for _, id := range item.Offers {
		switch o := q.byID[id]; {
		case o == nil:
		case item.Kind == commitlog.ItemCancellation:
			o.isCancelled = true
		case item.Kind == commitlog.ItemClaim && !o.isCancelled:
			o.claims = append(o.claims, item.ID)
		case item.Kind == commitlog.ItemReceipt && (o.receipt == nil || item.Servers == [2]bool{true, true}):
			o.receipt = &item
		}
	}
	for _, id := range item.Rejected {
		if o := q.byID[id]; o != nil {
			o.isRejected = true
		}
	}
}

// listPending returns the offers of scope that wait for a leader, oldest first.
func (q *queue) listPending(scope codec.ID) []*offer {
	return slices.DeleteFunc(slices.Clone(q.offers), func(o *offer) bool { return !o.isPending() || o.Scope != scope })
}

// hasPushingLeader reports whether a leader has sent a claim, and no receipt.
func (q *queue) hasPushingLeader() bool {
	for id, isActive := range q.leaders {
		if isActive && q.claims[id] {
			return true
		}
	}
	return false
}

// hasLeader reports whether a leader has claimed or announced a merge, and has sent no receipt.
func (q *queue) hasLeader() bool {
	for _, isActive := range q.leaders {
		if isActive {
			return true
		}
	}
	return false
}
