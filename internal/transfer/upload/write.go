package upload

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/cuvela/bkv/internal/codec"
	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/packstore"
	"github.com/cuvela/bkv/internal/slice"
	"github.com/cuvela/bkv/internal/transport"
)

// GetWindowSize returns the transport.Request.WindowSize of an upload of byteCount bytes in one slice. A kept connection may
// still have large TCP windows, and hundreds of those at once overflow the queue in front of a server. A large upload has no
// window, as it needs the whole link. journal/storm-tail.md has the measurements.
func GetWindowSize(byteCount int) int {
	const windowSize, maxWindowedSize = 128 << 10, 1536 << 10
	if byteCount >= maxWindowedSize {
		return 0
	}
	return windowSize
}

// ErrSkipped means that a slice was not sent to a stalled server, and that the other one has then failed. A new upload can succeed.
var ErrSkipped = errors.New("one server has stalled, and the other has failed")

// write is the transfer of one slice to all servers.
type write struct {
	recordCount int
	hasParts    bool
	slice       *slice.Slice
	written     *WrittenSlice
	// pack is nil for a part, which has a pack of its own.
	pack *OpenPack
	// results receives one value for each target.
	results   chan writeResult
	startTime time.Time
}

type writeResult struct {
	target  *target
	err     error
	elapsed time.Duration
	// isAppended is false for a side file.
	isAppended bool
}

func compareDurations(a, b writeResult) int { return cmp.Compare(a.elapsed, b.elapsed) }

// startWrite encodes a slice, plans one address for all servers, and starts its transfer to each.
func (u *Uploader) startWrite(header slice.Header, c content, isPart bool) (_ *write, err error) {
	header.Nonce, header.Links = u.GenerateID(), slices.Clone(header.Links)
	for _, part := range c.parts {
		header.Links = append(header.Links, slice.Link{Address: part})
	}
	w := &write{recordCount: len(c.records), hasParts: len(c.parts) > 0, results: make(chan writeResult, len(u.targets)), startTime: time.Now()}
	if w.slice, err = slice.Encode(header, c.records); err != nil {
		return nil, err
	}

	u.mutex.Lock()
	defer u.mutex.Unlock()
	if isPart {
		w.slice.SetLocation(u.GenerateID(), 0)
	} else {
		w.pack = u.selectPack()
		w.slice.SetLocation(w.pack.ID, w.pack.Length)
		w.pack.Length = w.slice.Address.GetEnd()
		// After a kill, the next command must not append at this offset. A restore can remove the seal of a late truncate to it.
		if !u.hasStoredAppend {
			u.state.Pack, u.hasStoredAppend = *u.pack, true
			u.SaveState(u.state)
		}
	}
	w.written = &WrittenSlice{Address: w.slice.Address}
	for _, t := range u.targets {
		// A stalled server must not make slices pile up in memory. Complete later copies what it has missed, at twice the cost.
		if err := t.getError(); err != nil || t.isStalled && countBytes(t.queue) >= 2*u.Sizes.Part && u.getPeer(t).getError() == nil {
			w.results <- writeResult{target: t, err: cmp.Or(err, ErrSkipped)}
			continue
		}
		u.announceBytes(w.slice.Address.Length)
		t.writeCount, t.queue = t.writeCount+1, append(t.queue, w)
		go func() {
			u.acquireWindow(t, w, len(w.slice.Data))
			startTime := time.Now()
			isAppended, err := u.writeOn(t, w)
			u.mutex.Lock()
			defer u.mutex.Unlock()
			defer u.writeEnded.Broadcast()
			t.writeCount--
			delete(t.activeSizes, w)
			if t.isStalled = false; err == nil {
				w.written.Acknowledged[t.index] = true
				u.verified[w.written.Address.Digest] = addServer(u.verified[w.written.Address.Digest], t.index)
				u.reportSent(w.written.Address, w.slice.TableLength, w.recordCount)
			} else {
				t.fail(err)
			}
			w.results <- writeResult{t, err, time.Since(startTime), isAppended}
		}()
	}
	return w, nil
}

// acquireWindow returns once w is the first write in the queue of t, and size bytes fit beside the writes in progress. A record that is
// large for the link thus goes alone, since an interruption wastes everything in flight.
func (u *Uploader) acquireWindow(t *target, w *write, size int) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	if _, isRepeated := t.activeSizes[w]; isRepeated {
		t.queue = slices.Insert(t.queue, 0, w)
		delete(t.activeSizes, w)
	}
	hasRoom := func() bool {
		activeBytes := 0
		for _, activeSize := range t.activeSizes {
			activeBytes += activeSize
		}
		return activeBytes == 0 || len(t.activeSizes) < maxWriteCount && activeBytes+size/2 <= t.sizer.GetWindow() &&
			(w.pack != nil || activeBytes+size <= u.sizer.getWindowSize())
	}
	for t.queue[0] != w || !hasRoom() {
		u.writeEnded.Wait()
	}
	t.queue, t.activeSizes[w] = slices.Delete(t.queue, 0, 1), size
	u.writeEnded.Broadcast()
}

func addServer(set ServerSet, index int) ServerSet {
	set[index] = true
	return set
}

// writeOn makes the slice of w durable on t: by one append, or else as a side file.
func (u *Uploader) writeOn(t *target, w *write) (isAppended bool, _ error) {
	address, validLength, reported := w.slice.Address, int64(0), slice.Address{}
	if w.pack != nil {
		u.mutex.Lock()
		validLength, reported = w.pack.ValidLengths[t.index], u.state.ReportedSlices[t.index]
		u.mutex.Unlock()
	}
	err := t.Prepare(t.ctx)
	if err != nil {
		return false, err
	} else if validLength == address.Offset {
		options := packstore.AppendOptions{BytesPerSecond: u.initialRate, Sizer: t.sizer, OnAppend: t.StartClockReading()}
		if options.IsConcurrent = w.pack == nil || w.hasParts; !options.IsConcurrent {
			options.WindowSize = GetWindowSize(len(w.slice.Data))
		}
		if err = t.Packs.Append(t.ctx, w.slice, options); err == nil {
			u.finishAppend(t, w)
			return true, nil
		}
	}
	u.startRollback(t, address.Pack, validLength)
	if errors.Is(err, transport.ErrNoSpace) || errors.Is(err, transport.ErrRejected) || errors.Is(err, failure.ErrUnreachable) || t.ctx.Err() != nil {
		return false, cmp.Or(context.Cause(t.ctx), err)
	}
	// An append at its planned offset shows that the pack has kept its length. Without one, that needs a read before the pack is retired (I9a).
	var check errgroup.Group
	if t.CheckSlices != nil && reported.Pack == address.Pack {
		check.Go(func() error { return t.CheckSlices(t.ctx, []slice.Address{reported}) })
	}
	u.acquireWindow(t, w, len(w.slice.Data)/2) // A replace sends nothing in the second of its two round trips.
	err = t.Packs.WriteSideFileWithSizer(t.ctx, address, w.slice.Data, t.sizer)
	err = cmp.Or(check.Wait(), err)
	// While a server is down, the other one keeps the pack. Otherwise each push of the outage would have its own.
	if w.pack != nil && err == nil {
		u.mutex.Lock()
		defer u.mutex.Unlock()
		u.retirePack(w.pack, t)
	}
	return false, err
}

// finishAppend follows the acknowledged append of w on t.
func (u *Uploader) finishAppend(t *target, w *write) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	if t.appendedLengths[w.slice.Address.Pack] = w.slice.Address.GetEnd(); w.pack != nil {
		w.pack.ValidLengths[t.index] = w.slice.Address.GetEnd()
	}
	if w.pack != u.pack {
		u.startUnlock(t, w.slice.Address.Pack)
	}
}

// selectPack returns the pack for the next last slice. The caller holds u.mutex.
func (u *Uploader) selectPack() *OpenPack {
	canAppend := func(t *target) bool { return t.getError() == nil && u.pack.ValidLengths[t.index] == u.pack.Length }
	if u.pack.Length >= u.Sizes.Pack || !slices.ContainsFunc(u.targets, canAppend) {
		u.retirePack(u.pack, nil)
	}
	if u.pack.ID.IsZero() {
		u.pack.ID = u.GenerateID()
	}
	return u.pack
}

// retirePack closes pack on each server but except, if it is still the open one. The caller holds u.mutex.
func (u *Uploader) retirePack(pack *OpenPack, except *target) {
	if pack != u.pack || pack.Length == 0 {
		return
	}
	u.pack = &OpenPack{}
	for _, t := range u.targets {
		switch validLength := pack.ValidLengths[t.index]; {
		case t == except || t.Err != nil:
		case validLength == pack.Length:
			u.startUnlock(t, pack.ID)
		case t.writeCount == 0: // otherwise that write closes the pack when it ends
			u.startRollback(t, pack.ID, validLength)
		}
	}
}

// startRollback removes an incomplete slice that follows validLength. Maintenance repeats a rollback that fails, and may use the reserve for its seal.
func (u *Uploader) startRollback(t *target, packID codec.ID, validLength int64) {
	u.cleanUps.Go(func() { _, _ = t.Packs.RollBack(t.cleanUpContext, packID, validLength) })
}

func (u *Uploader) startUnlock(t *target, packID codec.ID) {
	u.cleanUps.Go(func() { _ = t.Packs.Unlock(t.cleanUpContext, packID) }) // maintenance deletes a lock that stays
}

// waitForWrite returns nil once one server has the slice of w, and each other one has it, has failed or has stalled.
func (u *Uploader) waitForWrite(ctx context.Context, w *write) (err error) {
	waitContext, cancel := context.WithCancel(ctx)
	defer cancel()
	var slowest writeResult
	stalled := make(chan *target, 1)
	for remainingCount := len(u.targets); remainingCount > 0; remainingCount-- {
		select {
		case <-ctx.Done():
			return context.Cause(ctx)
		case t := <-stalled:
			u.mutex.Lock()
			defer u.mutex.Unlock()
			t.isStalled = t.writeCount > 0 && !w.written.Acknowledged[t.index]
			return nil
		case result := <-w.results:
			if errors.Is(result.err, ErrSkipped) && result.target.getError() == nil || errors.Is(err, ErrSkipped) && result.err != nil {
				err = ErrSkipped
			} else if result.err != nil {
				err = cmp.Or(result.target.getError(), err, result.err)
			} else if slowest = slices.MaxFunc([]writeResult{result, slowest}, compareDurations); remainingCount > 1 {
				go func() {
					if peer := u.getPeer(result.target); u.IsStalled(peer.index) || peer.Err == nil && peer.Packs.Client.WaitUntilStalled(waitContext, result.target.Packs.Client) == nil {
						stalled <- peer
					}
				}()
			}
		}
	}
	if slowest.target == nil {
		return err
	} else if !slowest.isAppended {
		return nil // the time of a repeated write does not show the rate of the link
	}
	roundTripTime := slowest.target.Packs.Client.GetTiming().GetRoundTripTime()
	sharedSize := int64(len(w.slice.Data))
	if w.pack == nil {
		latency := roundTripTime
		if !slowest.target.Packs.Client.CanPipeline() {
			latency *= 3 // the directory, the data and the check
		}
		u.sizer.recordDuration(len(w.slice.Data), slowest.elapsed, latency, roundTripTime)
		sharedSize *= windowPartCount
	}
	if len(w.slice.Data) >= minPartSize {
		u.mutex.Lock()
		defer u.mutex.Unlock()
		u.state.BytesPerSecond = int64(transport.EstimateRate(sharedSize, slowest.elapsed, roundTripTime))
	}
	return nil
}
