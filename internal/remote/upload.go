package remote

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/cuvela/bkv/internal/lengthlog"
	"github.com/cuvela/bkv/internal/transport"
)

const (
	// laneCount is the number of packs that a large upload fills at once. A pack takes one append at
	// a time, so with fewer the link would idle while an append is being proved.
	laneCount = 3
	// partsPerCommit is the usual number of parts between two commits of lengths. Slow parts are committed
	// sooner, once they exceed the committed ones divided by earlyLossDivisor.
	partsPerCommit   = 4
	earlyLossDivisor = 16
	// An interrupted last slice is repeated whole up to maxRepeatCount times, for up to maxRepeatTime.
	maxRepeatCount = 3
	maxRepeatTime  = 4 * time.Second
)

var (
	errUploadStopped = errors.New("the upload was stopped")
	errPackSealed    = errors.New("a pack was sealed during the upload")
)

// upload writes slices to this client's packs on one server. It may start before the server's state
// has been read, but until permit is called it writes only a few slices and commits nothing.
type upload struct {
	server *Server
	local  Local
	pushID lengthlog.ID
	epoch  int64
	// rollback is the rollback copy of every pack, without its lengths.
	rollback rollbackCopy
	// lockContext outlives the upload's context, as locks are released after the commit.
	lockContext context.Context
	// identified is closed once the server has shown the expected format.
	identified <-chan struct{}
	// isAnnounced is set if the caller has reported the planned bytes of the whole upload.
	isAnnounced bool
	planned     plannedBytes
	sizer       partSizer
	startTime   time.Time

	decided    chan struct{}
	isStopped  bool
	decideOnce sync.Once
	// requestPermit closes permitRequested, once the upload waits for permit or is known to have several parts.
	requestPermit   func()
	permitRequested chan struct{}

	freeLanes  chan struct{}
	commitSlot chan struct{}

	mutex       sync.Mutex
	lanes       [laneCount]lane
	writers     []*packWriter
	startCount  int
	uncommitted []lengthlog.Slice
	// newParts are the parts among uncommitted.
	newParts       []Link
	committedCount int
	// startTimes holds the time at which the writing of each uncommitted slice began.
	startTimes map[lengthlog.Slice]time.Time
	// withdrawnBytes were announced for slices that proved too large, and have not been sent again.
	withdrawnBytes int
	// dependencies holds the links in the header of each uncommitted slice.
	dependencies map[lengthlog.Slice][]Link
}

type lane struct {
	pack   OwnPack
	writer *packWriter
	isBusy bool
}

// newUpload returns an upload for epoch to an identified server. After permit and until its writers have returned,
// it uses the session's view and Memory.
func (s *Server) newUpload(ctx context.Context, local Local, pushID lengthlog.ID, epoch int64) *upload {
	if s.Memory.PackEpoch != epoch {
		s.Memory.PackEpoch, s.Memory.Packs, s.Memory.Parts = epoch, nil, nil
	}
	identified := make(chan struct{})
	close(identified)
	u := &upload{
		server: s, local: local, pushID: pushID, epoch: epoch, lockContext: ctx, identified: identified,
		rollback:   rollbackCopy{server: s.Memory.Format.Server, epoch: epoch},
		decided:    make(chan struct{}),
		freeLanes:  make(chan struct{}, laneCount),
		commitSlot: make(chan struct{}, 1),
		sizer:      partSizer{maxSize: s.environment.Sizes.Part},
		startTime:  time.Now(),

		startTimes:   map[lengthlog.Slice]time.Time{},
		dependencies: map[lengthlog.Slice][]Link{},
	}
	u.permitRequested = make(chan struct{})
	u.requestPermit = sync.OnceFunc(func() { close(u.permitRequested) })
	u.sizer.timedSize = int(float64(s.uploadRate.Load()) * s.getPartDuration(u.startTime).Seconds() / laneCount)
	for index, pack := range s.Memory.Packs[:min(len(s.Memory.Packs), laneCount)] {
		u.lanes[index].pack = pack
	}
	return u
}

// permit lets the upload continue or, if isPermitted is false, makes it fail with errUploadStopped
// where it would have waited. Only the first call counts.
func (u *upload) permit(isPermitted bool) {
	u.decideOnce.Do(func() {
		u.isStopped = !isPermitted
		close(u.decided)
	})
}

func (u *upload) waitForPermit(ctx context.Context) error {
	u.requestPermit()
	select {
	case <-u.decided:
		if u.isStopped {
			return errUploadStopped
		}
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

// acquireLane waits for a free lane, and returns the lowest.
func (u *upload) acquireLane(ctx context.Context) (*lane, error) {
	u.mutex.Lock()
	u.startCount++
	needsPermit := u.startCount > laneCount
	u.mutex.Unlock()
	if needsPermit {
		if err := u.waitForPermit(ctx); err != nil {
			return nil, err
		}
	}
	select {
	case u.freeLanes <- struct{}{}:
	case <-ctx.Done():
		return nil, context.Cause(ctx)
	}
	u.mutex.Lock()
	defer u.mutex.Unlock()
	free := &u.lanes[slices.IndexFunc(u.lanes[:], func(l lane) bool { return !l.isBusy })]
	free.isBusy = true
	return free, nil
}

func (u *upload) releaseLane(l *lane) {
	u.mutex.Lock()
	l.isBusy = false
	u.mutex.Unlock()
	<-u.freeLanes
}

// getWriter returns the writer of a lane's pack. It starts a new pack if that is full or has been
// idle for the lock timeout, or if isReplaced.
func (u *upload) getWriter(l *lane, isReplaced bool) *packWriter {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	length := l.pack.Data
	if l.writer != nil {
		length = l.writer.proved.Data
		isReplaced = isReplaced || l.writer.isIdle()
	}
	if isReplaced || l.pack.ID.IsZero() || length >= u.server.environment.Sizes.Pack {
		l.pack, l.writer = OwnPack{ID: u.server.drawID()}, nil
	}
	if l.writer == nil {
		stored := u.rollback
		stored.Lengths = l.pack.Lengths
		lock := u.server.startLock(u.lockContext, l.pack.ID, stored, u.identified)
		l.writer = &packWriter{
			server: u.server, sizer: &u.sizer, id: l.pack.ID, lock: lock, epoch: u.epoch, identified: u.identified,
			committed: l.pack.Lengths, proved: l.pack.Lengths, lastProgress: time.Now(),
			dataSamples:  newSampleList(getDataPath(l.pack.ID), l.pack.LastData),
			indexSamples: newSampleList(getIndexPath(l.pack.ID), l.pack.LastIndex),
		}
		u.writers = append(u.writers, l.writer)
	}
	return l.writer
}

// writeSlice writes content on a lane from acquireLane. After errTooLarge, the caller must split content.
func (u *upload) writeSlice(ctx context.Context, l *lane, content *sliceContent, header []byte) (lengthlog.Slice, error) {
	u.announce(content)
	start := time.Now()
	data, index := content.encode(header)
	isTooLarge := func(failureCount int) bool {
		// A few faults in an ordinary push say little about the link, and splitting takes more round trips.
		isCheap := !content.isPart && len(data) <= u.sizer.maxSize && time.Since(start) < maxRepeatTime
		return (!isCheap || failureCount > maxRepeatCount) && u.sizer.isTooLarge(content.getSplittableSize())
	}
	slice, err := u.getWriter(l, false).writeSlice(ctx, data, index, len(header), isTooLarge)
	if errors.Is(err, errSharedPack) {
		slice, err = u.getWriter(l, true).writeSlice(ctx, data, index, len(header), isTooLarge)
	}
	if err != nil {
		u.mutex.Lock()
		defer u.mutex.Unlock()
		u.withdrawnBytes += int(slice.DataLength)
		return slice, err
	}
	u.addUncommitted(slice, content, start)
	u.server.objectCount.Add(int64(len(content.entries)))
	u.server.dataBytes.Add(slice.DataLength)
	u.server.environment.OnProgress(slice.DataLength, 0)
	return slice, nil
}

func (u *upload) addUncommitted(slice lengthlog.Slice, content *sliceContent, start time.Time) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	u.uncommitted = append(u.uncommitted, slice)
	u.startTimes[slice] = start
	u.dependencies[slice] = content.dependencies
	if content.isPart {
		u.newParts = append(u.newParts, content.getPartLink(slice))
	}
}

// isCommitDue reports whether a kill would lose too many proved slices, or a rollback could soon remove them.
func (u *upload) isCommitDue() bool {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	count := len(u.uncommitted)
	if count == 0 {
		return false
	}
	age := time.Since(u.startTimes[u.uncommitted[0]])
	isLargeShare := count > u.committedCount/earlyLossDivisor && age > u.server.getPartDuration(u.startTime)/2
	return isLargeShare || age > u.server.environment.LockTimeout/4 ||
		count >= max(partsPerCommit, min(u.committedCount/lossDivisor, 1000))
}

// commitIfDue commits the lengths of the proved slices for as long as that is due, unless another call does.
func (u *upload) commitIfDue(ctx context.Context) error {
	if !u.isCommitDue() {
		return nil
	}
	if err := u.waitForPermit(ctx); err != nil {
		return err
	}
	select {
	case u.commitSlot <- struct{}{}:
		defer func() { <-u.commitSlot }()
	default:
		return nil
	}
	for u.isCommitDue() {
		if _, err := u.commit(ctx, lengthlog.Entry{}); err != nil {
			return err
		}
		if err := u.local.SaveMemory(u.server); err != nil {
			return err
		}
	}
	return nil
}

// commit appends entry with the proved slices. It fails with errPackSealed if that had no effect.
func (u *upload) commit(ctx context.Context, entry lengthlog.Entry, followUps ...followUp) (commitResult, error) {
	u.mutex.Lock()
	entry.Push, entry.Slices = u.pushID, slices.Clone(u.uncommitted)
	parts := slices.Clone(u.newParts)
	required := u.getRequiredLengths(entry)
	var samples []expectedBytes
	for _, writer := range u.writers {
		samples = append(samples, writer.dataSamples.listExpected(required[writer.id].Data)...)
		samples = append(samples, writer.indexSamples.listExpected(required[writer.id].Index)...)
	}
	u.mutex.Unlock()

	s := u.server
	if entry = s.newEntry(entry); entry.Epoch != u.epoch {
		return commitResult{}, errPackSealed
	}
	// The packs are checked after the entry has landed, since a restore may have removed proved bytes.
	var sizeCheck, sampleCheck task
	defer sizeCheck.stop()
	defer sampleCheck.stop()
	checks := []followUp{
		sizeCheck.newFollowUp(ctx, required.listSizeRequests(), func(ctx context.Context, pipelined []transport.Reply) error {
			return s.checkCommittedLengths(ctx, required, pipelined...)
		}),
		sampleCheck.newFollowUp(ctx, listReadRequests(samples), func(ctx context.Context, pipelined []transport.Reply) error {
			return s.checkExpectedBytes(ctx, samples, pipelined)
		}),
	}
	result, err := s.commitEntry(ctx, entry, append(checks, followUps...)...)
	if err != nil {
		return result, err
	}
	// An entry proves nothing about a later epoch, whose repair may have accepted the loss of its slices.
	if result.outcome == lengthlog.Voided || s.GetSummary().Position.Epoch != u.epoch {
		return result, errPackSealed
	}
	if err := cmp.Or(sizeCheck.wait(ctx), sampleCheck.wait(ctx)); err != nil {
		return result, err
	}

	u.mutex.Lock()
	defer u.mutex.Unlock()
	u.uncommitted, u.newParts = u.uncommitted[len(entry.Slices):], u.newParts[len(parts):]
	for _, slice := range entry.Slices {
		delete(u.dependencies, slice)
		delete(u.startTimes, slice)
	}
	u.committedCount += len(entry.Slices)
	s.Memory.Parts, s.Memory.Packs = append(s.Memory.Parts, parts...), nil
	for index := range u.lanes {
		pack := &u.lanes[index].pack
		for _, slice := range entry.Slices {
			if slice.Pack == pack.ID {
				pack.Lengths = pack.Extend(slice.GetLengths())
			}
		}
		if writer := u.lanes[index].writer; writer != nil {
			pack.LastData, pack.LastIndex = writer.dataSamples.recordCommit(pack.Data), writer.indexSamples.recordCommit(pack.Index)
		}
		if pack.Index > 0 {
			s.Memory.Packs = append(s.Memory.Packs, *pack)
		}
	}
	return result, nil
}

// getRequiredLengths returns the ends of the slices that entry commits, names or depends on. The caller
// must hold u.mutex.
func (u *upload) getRequiredLengths(entry lengthlog.Entry) packLengths {
	required := packLengths{}
	for _, slice := range entry.Slices {
		required.addSlice(slice)
	}
	if u.server.isRepairing {
		return required // a repair links to the short packs whose content it replaces
	}
	for _, slice := range entry.Slices {
		for _, link := range u.dependencies[slice] {
			required.addSlice(link.Slice)
		}
	}
	for _, update := range entry.Updates {
		required.addSlice(update.Slice)
	}
	return required
}

// isDirty reports whether writer's pack may end with uncommitted bytes of this upload.
func (u *upload) isDirty(writer *packWriter) bool {
	return writer.hasUnproved || slices.ContainsFunc(u.uncommitted, func(slice lengthlog.Slice) bool { return slice.Pack == writer.id })
}
