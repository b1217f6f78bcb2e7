package upgrade

import (
	"cmp"
	"context"
	"slices"
	"strings"

	"github.com/cuvela/bkv/internal/codec"
	"github.com/cuvela/bkv/internal/commitlog"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/sliceutil"
	"github.com/cuvela/bkv/internal/upgrade/oldformat"
	"github.com/cuvela/bkv/internal/upgrade/spill"
)

// maxTime, the end of the year 9999, bounds the times in entries, so that their sums cannot overflow.
const maxTime = 253402300799

// arrival describes the entry of a move.
type arrival struct {
	origin oldformat.Origin
	// sampleIndex is that of the entry. delayIndex is that of the sample by which it had arrived, or 0 if only the upgrade shows that.
	sampleIndex, delayIndex int
	// end is that of the entry, and peerEnd the offset that it calls durable on the other server.
	end, peerEnd int64
	// lacksReceipt is set for a push of release 0.1 to 0.3. Its interval omits its delay until boundDelay.
	lacksReceipt bool
	// isCopy is set if the entry has copied a head without the server's time of its push.
	isCopy bool
	// hasServerTime is set if the interval of the move does not rest on a client's clock alone.
	hasServerTime bool
}

func (a *arrival) isDelayed() bool { return a.delayIndex != a.sampleIndex && !a.lacksReceipt }

// lossMarker is an entry that shows the start or the end of a loss of data.
type lossMarker struct {
	author string
	// The samples with the indexes start and end enclose the pushes that may be lost. moveCount moves precede the marker.
	start, end, moveCount int
}

// logClock collects what one length record shows about the times of its entries.
type logClock struct {
	server *server
	// samples begins with the creation of the server, and then has one for each commit entry.
	samples []clockSample
	markers []lossMarker
	// staleIndex is that of the last sample before the current stale flag, plus 1.
	staleIndex int
	// times has the interval of each sample, and then that of the upgrade.
	times []interval
	// inTransit are the arrivals that have no upper bound. byReceipt has their entries by the nonces of their prompt receipts.
	inTransit []*arrival
	byReceipt map[codec.ID]receiptTarget
	lastToken codec.ID
	// isRepairing has the authors that have appended the label of a repair, and have not moved a ref since.
	isRepairing map[string]bool
	// The time of a pack's file dates the entries of release 0.1, which state no server time.
	packs         map[codec.ID]*datedPack
	packsByAuthor map[string]*datedPack
}

type receiptTarget struct {
	*arrival
	nonces []codec.ID
}

type datedPack struct {
	// lastIndex is the last sample that has committed bytes, up to size. undated are the samples of its writer without a server time.
	lastIndex int
	size      int64
	undated   []int
}

func newLogClock(s *server) *logClock {
	return &logClock{
		server: s, samples: spill.Append(s.arena, nil, clockSample{clock: "@server"}), byReceipt: map[codec.ID]receiptTarget{},
		isRepairing: map[string]bool{}, packs: map[codec.ID]*datedPack{}, packsByAuthor: map[string]*datedPack{},
	}
}

func newSample(author string, clientTime int64, annotation oldformat.Annotation) clockSample {
	sample := clockSample{clock: author[strings.LastIndexByte(author, '@')+1:], clientTime: min(clientTime, maxTime)}
	if annotation.HasClockOffset {
		sample.setOffset(annotation.ClockOffset, false)
	}
	return sample
}

// addRecord takes the next record, which follows moveCount moves, and returns its arrival if it is an accepted entry with updates.
func (c *logClock) addRecord(record *oldformat.Record, moveCount int) *arrival {
	if record.Kind == oldformat.KindBarrier {
		if prompt := c.byReceipt[record.Nonce]; prompt.arrival != nil {
			prompt.delayIndex = prompt.sampleIndex
			for _, nonce := range prompt.nonces {
				delete(c.byReceipt, nonce)
			}
		}
		if len(c.inTransit) > 0 && slices.Contains(oldformat.ListReceiptNonces(c.lastToken, oldformat.ReceiptPrompt), record.Nonce) {
			c.boundArrivals(record.End)
		}
	}
	if c.addMarker(record, moveCount); record.Kind != oldformat.KindCommit || record.Void {
		return nil
	}
	index, arena := len(c.samples), c.server.arena
	annotation, isAnnotated := oldformat.DecodeAnnotation(record.Push)
	sample := newSample(record.Author, record.Time, annotation)
	sample.clock = arena.Intern(sample.clock)
	c.samples, c.lastToken = spill.Append(arena, c.samples, sample), record.Nonce
	c.boundArrivals(record.Durable.Offset)
	for _, committed := range record.Slices {
		pack := cmp.Or(c.packs[committed.Pack], &datedPack{})
		pack.lastIndex, pack.size = index, max(pack.size, committed.DataOffset+committed.DataLength)
		c.packs[committed.Pack], c.packsByAuthor[record.Author] = pack, pack
	}
	if pack := c.packsByAuthor[record.Author]; pack != nil && !annotation.HasClockOffset {
		pack.undated = spill.Append(arena, pack.undated, index)
	}
	if len(record.Updates) > 0 && record.Updates[0].Name == "tags/repair" && record.Outcome != oldformat.Accepted {
		c.isRepairing[record.Author] = true
	}
	if record.Outcome != oldformat.Accepted || len(record.Updates) == 0 {
		return nil
	}
	origin := oldformat.GetOrigin(record)
	origin.Author = arena.Intern(origin.Author)
	next := spill.New(arena, record.Updates[0].Name, arrival{origin: origin, sampleIndex: index, delayIndex: index, end: record.End, peerEnd: record.Peer.Offset})
	// A repair of release 0.1 moves refs in entries that have no slice and no position of the other server.
	next.isCopy = len(record.Slices) == 0 && record.Peer.Offset == 0 &&
		(c.isRepairing[record.Author] || !isAnnotated && c.server.format.Count == 2 && record.Durable.Offset > 0)
	if delete(c.isRepairing, record.Author); next.origin.IsReplayed {
		next.isCopy = !next.origin.HasClockOffset
	}
	if oldformat.ExpectsReceipt(record.Nonce) {
		next.delayIndex, c.inTransit = 0, append(c.inTransit, next)
		target := receiptTarget{next, oldformat.ListReceiptNonces(record.Nonce, oldformat.ReceiptPrompt)}
		for _, nonce := range target.nonces {
			c.byReceipt[nonce] = target
		}
	} else if next.lacksReceipt = !next.isCopy && !strings.HasPrefix(record.Author, oldformat.CopyAuthor); next.lacksReceipt {
		next.delayIndex, c.inTransit = 0, append(c.inTransit, next)
	}
	return next
}

// boundArrivals records that the entries up to endOffset had arrived by the last sample.
func (c *logClock) boundArrivals(endOffset int64) {
	for ; len(c.inTransit) > 0 && c.inTransit[0].end <= endOffset; c.inTransit = c.inTransit[1:] {
		c.inTransit[0].delayIndex = cmp.Or(c.inTransit[0].delayIndex, len(c.samples)-1)
	}
}

func (c *logClock) addMarker(record *oldformat.Record, moveCount int) {
	last := len(c.samples) - 1
	if marker := (lossMarker{oldformat.GetLossMarker(record), 0, last + 1, moveCount}); marker.author != "" {
		if record.Before.IsStale() && !record.After.IsStale() {
			// An epoch whose flag the next entry clears shows no loss.
			marker.start = cmp.Or(c.staleIndex, last+2) - 1
			marker.end = max(c.staleIndex, last)
		}
		c.markers = append(c.markers, marker)
	}
	if !record.After.IsStale() {
		c.staleIndex = 0
	} else if c.staleIndex == 0 && record.Kind != oldformat.KindEpoch && record.Kind != oldformat.KindBarrier {
		c.staleIndex = last + 1
	}
}

// addFileTimes completes the samples by the times of the server's files.
func (c *logClock) addFileTimes(ctx context.Context) error {
	client, entries := c.server.old.Client, c.samples[1:]
	lengths, err := client.Stat(ctx, oldformat.LengthsPath)
	if err != nil {
		return err
	}
	// The directory of claims is as old as the server, or as its copy.
	claims, err := client.Stat(ctx, "claims")
	if err != nil || len(entries) == 0 {
		return oldformat.IgnoreAbsence(err)
	}
	creationTime := claims.ModTime.Unix()
	if creationTime <= entries[0].clientTime+maxSkew {
		c.samples[0].clientTime = max(creationTime, 0)
	}
	if lengths.ModTime.Equal(claims.ModTime) {
		// File times never advance there, unless the clients' times do not either.
		isStopped := slices.ContainsFunc(entries, func(entry clockSample) bool {
			return !(interval{entry.clientTime, entry.clientTime}).admitsTime(entries[0].clientTime)
		})
		for index, entry := range entries {
			const maxObservationAge = 60
			entries[index].hasServerTime = entry.hasServerTime && (!isStopped || entry.serverTime < creationTime || entry.serverTime > creationTime+maxObservationAge)
		}
	} else if slices.ContainsFunc(entries, func(entry clockSample) bool { return !entry.hasServerTime }) {
		err = c.addPackTimes(ctx, creationTime)
	}
	// A clock that is wrong at its next comparison with the server's was probably as wrong before.
	nextByClock := map[string]clockSample{}
	for index, sample := range slices.Backward(c.samples) {
		if next := nextByClock[sample.clock]; sample.hasServerTime {
			nextByClock[sample.clock] = sample
		} else if next.isDisputed() {
			c.samples[index].setOffset(next.serverTime-next.clientTime, true)
		}
	}
	return err
}

// addPackTimes dates the last entry of each pack by its file. The writer's other entries are assumed to have the same clock offset.
func (c *logClock) addPackTimes(ctx context.Context, creationTime int64) error {
	// The files are copies if three clocks predate them.
	earlierClocks := map[string]bool{}
	for _, entry := range c.samples[1:] {
		if entry.clientTime >= creationTime {
			break
		}
		earlierClocks[entry.clock] = true
	}
	files, err := c.server.old.Client.List(ctx, oldformat.PacksDirectory)
	for _, file := range files {
		name, isData := strings.CutSuffix(file.Name, ".data")
		packID, _ := codec.ParseID(name)
		pack := c.packs[packID]
		if !isData || pack == nil {
			continue
		}
		fileTime, lastTime, isUnchanged := min(max(file.ModTime.Unix(), 0), maxTime), c.samples[pack.lastIndex].clientTime, file.Size == pack.size
		hasTimeOfCopy := max(fileTime-creationTime, creationTime-fileTime) <= 1 || len(earlierClocks) >= 3 && lastTime < creationTime
		if !hasTimeOfCopy && (isUnchanged || fileTime < lastTime-maxSkew) { // the time of a later write is only an upper bound
			for _, index := range pack.undated {
				c.samples[index].setOffset(fileTime-lastTime, !isUnchanged || index != pack.lastIndex)
			}
		}
	}
	return oldformat.IgnoreAbsence(err)
}

// setTimes follows the last read of h, and sets the times of its moves, and its losses. now is the upgrade's own time.
func (h *history) setTimes(ctx context.Context, now int64) error {
	c := h.clock
	restoreTime, isRestored, err := c.server.old.FindUnrecordedRestore(ctx)
	if err = cmp.Or(err, c.addFileTimes(ctx)); err != nil {
		return err
	}
	own := clockSample{clock: "@upgrade", clientTime: now}
	if isRestored {
		c.markers = append(c.markers, lossMarker{oldformat.GapMarker, 0, len(c.samples), len(h.moves)})
		h.markMovesSince(restoreTime, len(h.moves))
	}
	times := boundTimes(c.server.arena, spill.Append(c.server.arena, c.samples, own))
	c.times = times
	for _, moves := range h.refs {
		setMoveTimes(moves, times, own)
	}
	for _, next := range h.moves {
		next.hasServerTime = c.samples[next.sampleIndex].hasServerTime && !c.samples[next.sampleIndex].isInferred
	}
	for _, marker := range c.markers {
		if restoreTime := oldformat.ParseRestoreTime(marker.author); restoreTime != 0 {
			h.markMovesSince(restoreTime, marker.moveCount)
		}
		h.losses = append(h.losses, commitlog.Loss{
			StartTime: times[marker.start].earliest, UnixTime: min(times[marker.end].latest, maxTime), HadIntactPeer: marker.author != oldformat.GapMarker,
		})
	}
	return nil
}

// finishTimes follows combineTimes. The moves of one entry get one order, which follows the record, and is comparable between the servers.
func (h *history) finishTimes() {
	var order int64
	for index, next := range h.moves {
		if index == 0 || next.arrival != h.moves[index-1].arrival {
			order = max(order+1, 1000*next.earliest)
		}
		next.order = order
	}
	for index, marker := range h.clock.markers {
		if marker.moveCount > 0 {
			h.losses[index].Order = h.moves[marker.moveCount-1].order
		}
	}
	for _, moves := range h.refs {
		var previous interval
		for _, next := range moves {
			if next.isCopy && !next.followsGap && !next.hasOriginal { // its push lies anywhere after the previous one
				next.earliest = min(next.latest, previous.latest+1)
			}
			previous = next.interval
		}
	}
}

// markMovesSince marks a gap before those of the first moveCount moves that may have followed a restore at restoreTime.
func (h *history) markMovesSince(restoreTime int64, moveCount int) {
	for _, next := range h.moves[:moveCount] {
		sample := h.clock.samples[next.sampleIndex]
		if next.origin.IsReplayed {
			sample = newSample("", next.origin.Time, next.origin.Annotation)
		}
		next.followsGap = next.followsGap || cmp.Or(sample.serverTime, sample.clientTime) >= restoreTime-maxSkew
	}
}

// setMoveTimes gives moves, which are those of one ref, their intervals from times, which has one for each sample and then for own.
func setMoveTimes(moves []*move, times []interval, own clockSample) {
	// The pushes that healing has replayed are in order among themselves, but not with the samples.
	isReplayed := func(next *move) bool { return next.origin.IsReplayed && !next.isCopy }
	var originals []clockSample
	for _, next := range moves {
		if isReplayed(next) {
			originals = append(originals, newSample(next.origin.Author, next.origin.Time, next.origin.Annotation))
		}
	}
	originalTimes, originalCount, nextOriginal := boundTimes(nil, append(originals, own)), len(originals), interval{maxTime, maxTime}
	for _, next := range slices.Backward(moves) {
		next.interval = times[next.sampleIndex]
		if next.isDelayed() {
			next.interval = next.extend(times[cmp.Or(next.delayIndex, len(times)-1)].latest)
		}
		if isReplayed(next) {
			originalCount--
			nextOriginal = originalTimes[originalCount]
			nextOriginal.latest += max(0, min(next.origin.MaxDelay, next.latest-nextOriginal.latest)) // the push has arrived before its copy
			next.interval = nextOriginal
		} else if next.followsGap || next.isCopy { // its time is only an upper bound, and so is that of the next push
			next.interval = interval{min(next.earliest, nextOriginal.earliest), min(next.latest, nextOriginal.latest)}
		}
		next.earliest, next.latest = min(next.earliest, maxTime), min(next.latest, maxTime)
	}
}

// dateHistories follows the last read of the length records. A push that both servers have gets what either shows about its time.
func (u *upgrade) dateHistories(ctx context.Context) error {
	first, last := u.servers[0].history, u.servers[len(u.servers)-1].history
	first.markSupersededLoss(last)
	last.markSupersededLoss(first)
	for _, h := range u.listHistories() {
		if err := h.setTimes(ctx, u.servers[0].environment.Now().Unix()); err != nil {
			return h.clock.server.wrapError(err)
		}
	}
	visitPairs(first, last, func(own, peer *move) {
		if peer != nil {
			combineTimes(own, peer)
		}
	})
	for _, h := range u.listHistories() {
		h.finishTimes()
	}
	// A push up to oneCopyTime may have been prompt on both servers, although no second entry is left to show that.
	var oneCopyTime int64
	for _, loss := range slices.Concat(first.losses, last.losses) {
		oneCopyTime = max(oneCopyTime, loss.UnixTime)
	}
	if first == last {
		oneCopyTime = maxTime
	}
	visitPairs(first, last, func(own, peer *move) { boundDelay(own, peer, oneCopyTime) })
	visitPairs(last, first, func(own, peer *move) { boundDelay(own, peer, oneCopyTime) })
	// Healing repeats the markers of the other server later. Only the earlier time of the two ends that loss.
	for index, own := range first.losses {
		for peerIndex, peer := range last.losses {
			if first != last && own.Order/1000 == peer.Order/1000 && own.HadIntactPeer == peer.HadIntactPeer &&
				len(first.losses)-index == len(last.losses)-peerIndex && !own.HadIntactPeer {
				own.StartTime, own.UnixTime = max(own.StartTime, peer.StartTime), min(own.UnixTime, peer.UnixTime)
				first.losses[index], last.losses[peerIndex] = own, own
			}
		}
	}
	return nil
}

// visitPairs calls visit for each move of h, with the move of other to the same head, or nil.
func visitPairs(h, other *history, visit func(own, peer *move)) {
	for name, moves := range h.refs {
		peers := map[object.Hash]*move{}
		for _, next := range other.refs[name] {
			peers[next.Head] = next
		}
		for _, own := range moves {
			visit(own, peers[own.Head])
		}
	}
}

// boundDelay extends the intervals of own and peer to the time by which a server had their head, if own may have been delayed without a
// trace. The second entry of a push quotes the first, so on a pair that time is exact. Otherwise it is that of any later entry that
// quotes own. Up to oneCopyTime that would refuse every date between two pushes, so the delay is taken to be at most maxAppendDelay.
func boundDelay(own, peer *move, oneCopyTime int64) {
	if !own.lacksReceipt {
		return
	}
	peer, latest, assumed, hasSecondEntry := cmp.Or(peer, own), int64(maxTime), int64(maxTime), false
	for _, pair := range [][2]*move{{own, peer}, {peer, own}} {
		next, other, times := pair[0], pair[1], pair[0].slice.server.history.clock.times
		sentTime := min(times[next.sampleIndex].latest, maxTime)
		if latest = min(latest, times[cmp.Or(next.delayIndex, len(times)-1)].latest); next.lacksReceipt && sentTime <= oneCopyTime {
			assumed = min(assumed, sentTime+maxAppendDelay)
		}
		if next != other && next.peerEnd >= other.end {
			latest, hasSecondEntry = min(latest, sentTime), hasSecondEntry || !next.origin.IsReplayed && !next.isCopy && !next.followsGap
		}
	}
	if !hasSecondEntry {
		latest = min(latest, assumed)
	}
	own.latest, peer.latest = max(own.latest, latest), max(peer.latest, latest)
}

// combineTimes narrows the intervals of the moves to one head on the two servers.
func combineTimes(own, peer *move) {
	common := interval{max(own.earliest, peer.earliest), min(own.latest, peer.latest)}
	for _, pair := range [][2]*move{{own, peer}, {peer, own}} {
		switch copied, original := pair[0], pair[1]; {
		case original.followsGap || original.isCopy:
		case copied.followsGap || copied.isCopy:
			// A later arrival on the other server is only an upper bound.
			if copied.hasServerTime && copied.latest >= original.earliest {
				original.latest = common.latest
			}
			if !copied.followsGap || !copied.hasServerTime {
				copied.interval, copied.hasOriginal = original.interval, true
			}
			return
		case copied.origin.IsReplayed && !original.origin.IsReplayed && original.isDelayed():
			common = original.interval // a copy by release 0.3 lacks the delay of its push
		}
	}
	if own.followsGap || own.isCopy {
		return
	} else if common.earliest <= common.latest {
		own.interval, peer.interval = common, common
	} else if !own.hasServerTime || !peer.hasServerTime {
		own.interval = own.extend(peer.earliest).extend(peer.latest)
		peer.interval = own.interval
	}
}

// sortIntervals gives moves, which are those of one ref, their final intervals. Both bounds ascend, so the record
// is one run. A bound that includes a server's clock narrows the neighbors' intervals, and a contradiction widens them.
func sortIntervals(moves []*move) {
	intervals := sliceutil.Map(moves, func(next *move) interval { return next.interval })
	upperBounds := boundByNeighbors(nil, intervals, func(index int) bool { return moves[index].hasServerTime })
	lowerBounds := boundByNeighbors(nil, intervals, func(index int) bool {
		return moves[index].hasServerTime && !moves[index].followsGap && !moves[index].isCopy
	})
	for index, own := range intervals {
		if common := (interval{max(own.earliest, lowerBounds[index].earliest), min(own.latest, upperBounds[index].latest)}); common.earliest <= common.latest {
			intervals[index] = common
		}
	}
	earliest, latest := int64(maxTime), int64(1)
	for index, own := range slices.Backward(intervals) {
		earliest = min(earliest, own.earliest)
		moves[index].earliest = earliest
	}
	for index, own := range intervals {
		latest = max(latest, own.latest)
		moves[index].latest = latest
	}
}
