package sim

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"strings"
	"time"

	"github.com/cuvela/bkv/internal/transport"
)

const (
	operationList     = "list"
	operationStat     = "stat"
	operationRead     = "read"
	operationAppend   = "append"
	operationReplace  = "replace"
	operationMkdir    = "mkdir"
	operationTruncate = "truncate"
	operationDelete   = "delete"
)

var (
	errConnectionReset = errors.New("connection reset")
	errProcessKilled   = fmt.Errorf("%w: the process was killed", transport.ErrRejected)
)

// request is one operation on its way to a server.
type request struct {
	ctx             context.Context
	process         *process
	server          *server
	connection      *connection
	operation, path string
	offset, length  int64
	data            []byte
	replies         chan reply
	// skipsEntrySync makes an append sync its file, but not the file's directory entry.
	skipsEntrySync bool
	// durableDirectory is the first directory above the file whose entry an append does not sync, or "".
	durableDirectory string
	// mustExist keeps an append from creating its file.
	mustExist bool
	// isOnFile makes an operationMkdir create an empty file, unless that exists.
	isOnFile bool
	// createsParent creates the directory of the file first, without a sync.
	createsParent bool
	// isUnsynced omits every fsync, and syncsEachPiece adds one between two pieces of an append.
	isUnsynced, syncsEachPiece bool
	// isBulk marks an append whose pieces may use different handles.
	isBulk bool
	// isPing marks a request that needs no disk, and whose reply is no progress.
	isPing bool
	// next, if not nil, is the request behind this one in a pipeline.
	next *request

	// session is nil unless the server is serial.
	session *serialSession
	// hasFailed is set once the client has seen the reset of session before the server has finished the request.
	hasFailed bool
	// number counts the requests of the process from 1.
	number int
	// The state of an append that has begun to land.
	file                               *file
	writtenCount, endOffset, bootCount int
	initialSize                        int64
	// hasSetModTime is set if the file has got its time before a hang of the disk.
	hasSetModTime bool
	// failedSyncCount is that of file when the current handle was opened.
	failedSyncCount int
}

type reply struct {
	data    []byte
	entries []transport.FileInfo
	err     error
}

func (r *request) String() string {
	return fmt.Sprintf("%s#%d server%d %s %s", r.process.name, r.number, r.server.index, r.operation, r.path)
}

func (r *request) isWrite() bool {
	return r.operation != operationList && r.operation != operationStat && r.operation != operationRead
}

func compareRequests(a, b *request) int {
	return cmp.Or(a.process.number-b.process.number, a.server.index-b.server.index,
		strings.Compare(a.path, b.path), strings.Compare(a.operation, b.operation),
		cmp.Compare(a.offset, b.offset), cmp.Compare(a.length, b.length), bytes.Compare(a.data, b.data))
}

// delivery says what happens to one request. The zero value is a prompt and correct delivery.
type delivery struct {
	// delay is added before the request lands.
	delay time.Duration
	// isDropped makes the request never land, and isRefused also refuses the connection.
	isDropped, isRefused bool
	// pieceCount above 1 splits an append, with up to pieceGap between two pieces.
	pieceCount int
	pieceGap   time.Duration
	// isTorn ends an append before its last byte, and isUnsynced before its sync.
	isTorn, isUnsynced bool
	syncDelay          time.Duration
	// failsSync makes the first fsync of an append fail.
	failsSync bool
	// isReplyLost sends no reply. isReplyError sends an error, after part of the data for a read.
	isReplyLost, isReplyError, isReplyZeroed bool
}

// acceptRequest handles a request that a process has just made.
func (w *world) acceptRequest(r *request) {
	p := r.process
	if r.ctx.Err() != nil || p.isKilled.Load() {
		return
	}
	if wait := p.pausedUntil - w.getElapsed(); wait > 0 {
		w.scheduleEvent(wait, func() { w.acceptRequest(r) })
		return
	}
	p.requestCount++
	r.number = p.requestCount
	w.require(p.requestCount <= maxRequestCount, "liveness: %s (%s) has sent over %d requests", p.name, p.command, maxRequestCount)
	if r.operation == operationStat && !r.isPing {
		p.missedStatCounts[r.server.index]++
	}
	w.require(r.offset >= 0 && r.length >= 0, "unexpected request: %s has offset %d and length %d", r, r.offset, r.length)
	r.server.auditor.recordRequest(r)
	w.tracef("%s offset=%d length=%d data=%d", r, r.offset, r.length, len(r.data))
	fields := binary.AppendVarint(binary.AppendVarint(append(append(w.hashInput.AvailableBuffer(), r.operation...), r.path...), r.offset), r.length)
	w.addToHash(fields)
	w.addToHash(r.data)
	if w.intercept == nil || !w.intercept(r) {
		w.deliverRequest(r, w.drawDelivery(r))
	} else {
		p.recordFault(r.server)
	}
}

func (w *world) drawLatency(s *server) time.Duration { return w.drawDuration(s.latency/3, s.latency) }

// deliverRequest sends r to its server.
func (w *world) deliverRequest(r *request, plan delivery) {
	if plan != (delivery{}) {
		r.process.recordFault(r.server)
	}
	if r.server.isSerial {
		w.enqueueRequest(r, plan)
		return
	}
	w.scheduleEvent(plan.delay+w.drawLatency(r.server), func() { w.landRequest(r, plan) })
}

// landRequest handles the arrival of r at its server.
func (w *world) landRequest(r *request, plan delivery) {
	s := r.server
	if s.isDown() || s.getRemainingHang() > 0 || s.capacity != math.MaxInt {
		r.process.recordFault(s)
	}
	switch {
	case s.isDown() || plan.isRefused:
		w.sendReply(r, delivery{}, reply{err: transport.ErrNoConnection})
	case plan.isDropped:
		w.sendReply(r, plan, reply{err: errConnectionReset})
	case s.getRemainingHang() > 0 && !r.isPing:
		// Linux sets the file time before it copies the data, and a disk can hang between the two.
		if f := s.disk[r.path]; f != nil && r.operation == operationAppend && !r.hasSetModTime {
			w.countEvent("fault: disk hangs after the file time")
			f.modTime, r.hasSetModTime = s.getTime(), true
		}
		w.scheduleEvent(s.getRemainingHang(), func() { w.landRequest(r, plan) })
	case s.refusesWrites() && r.isWrite():
		w.sendReply(r, plan, reply{err: transport.ErrSyncFailed})
	case r.operation == operationReplace && plan.isUnsynced:
		r.isUnsynced = true
		s.applyRequest(r)
		w.sendReply(r, plan, reply{err: errConnectionReset})
	case r.operation == operationAppend:
		w.continueAppend(r, plan)
	default:
		w.sendReply(r, plan, s.applyRequest(r))
	}
}

// continueAppend lands the next piece of an append, and arranges for what follows it.
func (w *world) continueAppend(r *request, plan delivery) {
	s, byteCount := r.server, len(r.data)-r.writtenCount
	if plan.pieceCount--; (plan.pieceCount > 0 || plan.isTorn) && byteCount > 0 {
		// A cut in the middle of a length record append falls between the two copies of its entry.
		byteCount = drawElement(w, w.random.IntN(byteCount), w.random.IntN(byteCount), byteCount/2)
	}
	switch err := s.appendPiece(r, byteCount); {
	case err != nil:
		w.sendReply(r, plan, reply{err: err})
	case plan.pieceCount > 0:
		if err := s.finishPiece(r, &plan); err != nil {
			w.sendReply(r, plan, reply{err: err})
			return
		}
		w.scheduleEvent(w.drawDuration(time.Microsecond*100, plan.pieceGap), func() { w.continueAppend(r, plan) })
	case plan.isTorn || plan.isUnsynced:
		w.sendReply(r, plan, reply{err: errConnectionReset})
	case r.isUnsynced:
		w.sendReply(r, plan, reply{})
	default:
		w.scheduleEvent(plan.syncDelay+w.drawDuration(s.syncLatency/4, s.syncLatency), func() { w.finishAppend(r, plan) })
	}
}

// finishAppend syncs and acknowledges an append whose bytes have all landed.
func (w *world) finishAppend(r *request, plan delivery) {
	if wait := r.server.getRemainingHang(); wait > 0 {
		r.process.recordFault(r.server)
		w.scheduleEvent(wait, func() { w.finishAppend(r, plan) })
		return
	}
	if plan.failsSync {
		r.server.failWriteback(r)
	}
	if w.interceptSync == nil || !w.interceptSync(r) {
		w.sendReply(r, plan, reply{err: r.server.syncAppend(r)})
	}
}

func (w *world) sendReply(r *request, plan delivery, result reply) {
	if r.session != nil {
		plan = w.finishFirstRequest(r.session, plan, result)
	}
	switch size := len(result.data); {
	case plan.isReplyLost:
		w.tracef("  %s: reply lost (%v)", r, result.err)
		return
	case plan.isReplyError:
		result = reply{data: result.data[:w.random.IntN(size+1)], err: errConnectionReset}
	case plan.isReplyZeroed && size > 0:
		start := w.random.IntN(size)
		clear(result.data[start:min(start+1+w.random.IntN(500), size)])
		w.tracef("  %s: reply zeroed from %d", r, start)
	}
	isReset := r.session != nil && r.session.isReset
	var receiveReply func()
	receiveReply = func() {
		if r.hasFailed {
			return
		}
		if wait := r.process.pausedUntil - w.getElapsed(); wait > 0 {
			w.scheduleEvent(wait, receiveReply)
			return
		}
		w.tracef("  %s: reply of %d bytes, %d entries, error %v", r, len(result.data), len(result.entries), result.err)
		store, _, _ := strings.Cut(r.path, "/")
		isAbsentInStore := errors.Is(result.err, fs.ErrNotExist) && strings.HasPrefix(store, storePrefix) && r.server.disk[store] != nil
		if r.operation == operationRead && r.server.auditor.showsHeads(r.path) && (result.err == nil || len(result.data) > 0 || isAbsentInStore) {
			r.process.hasReadRecord[r.server.index] = true
		}
		if r.operation == operationStat && !r.isPing && r.ctx.Err() == nil && (result.err == nil || isAbsentInStore) {
			r.process.missedStatCounts[r.server.index]--
		}
		if r.session != nil && r.ctx.Err() != nil && result.err == nil && !r.isPing {
			r.connection.onReceive(len(result.data)) // a serial connection also receives the replies that nobody awaits
		}
		r.replies <- result
		if isReset {
			w.failQueuedRequests(r.session)
		}
	}
	replyTime := w.getElapsed() + w.drawLatency(r.server)
	if r.session != nil {
		replyTime = r.session.orderReply(replyTime)
	}
	w.scheduleEvent(replyTime-w.getElapsed(), receiveReply)
}

// connection is a process's transport.Transport to one server.
type connection struct {
	process   *process
	server    *server
	onReceive func(byteCount int)
	// onSignal is nil unless the server is serial.
	onSignal func(transport.Signal)
	// session belongs to the scheduler.
	session *serialSession
}

var _ transport.Transport = (*connection)(nil)

func (c *connection) exchange(ctx context.Context, r *request) reply {
	c.sendRequest(c.prepareRequest(ctx, r))
	return c.waitForReply(r)
}

func (c *connection) prepareRequest(ctx context.Context, r *request) *request {
	r.ctx, r.process, r.server, r.replies = ctx, c.process, c.server, make(chan reply, 1)
	r.connection = c
	return r
}

func (c *connection) sendRequest(r *request) {
	w := c.server.world
	w.inboxMutex.Lock()
	w.requests = append(w.requests, r)
	w.inboxMutex.Unlock()
	w.wakeScheduler()
}

func (c *connection) waitForReply(r *request) reply {
	ctx := r.ctx
	select {
	case result := <-r.replies:
		// An observable connection reports only replies, and any other also reports a reset.
		isSerialReset := c.onSignal != nil && errors.Is(result.err, errConnectionReset) && len(result.data) == 0
		if !errors.Is(result.err, transport.ErrNoConnection) && !r.isPing && !isSerialReset {
			c.onReceive(len(result.data) + 40*len(result.entries))
		}
		return result
	case <-ctx.Done():
		return reply{err: context.Cause(ctx)}
	case <-c.process.ctx.Done():
		return reply{err: errProcessKilled}
	}
}

func (c *connection) List(ctx context.Context, path string) ([]transport.FileInfo, error) {
	result := c.exchange(ctx, &request{operation: operationList, path: path})
	return result.entries, result.err
}

func (c *connection) Stat(ctx context.Context, path string) (transport.FileInfo, error) {
	result := c.exchange(ctx, &request{operation: operationStat, path: path})
	if result.err != nil {
		return transport.FileInfo{}, result.err
	}
	return result.entries[0], nil
}

func (c *connection) Read(ctx context.Context, path string, offset, length int64) ([]byte, error) {
	result := c.exchange(ctx, &request{operation: operationRead, path: path, offset: offset, length: length})
	return result.data, result.err
}

func (c *connection) Append(ctx context.Context, path string, data []byte) error {
	return c.exchange(ctx, &request{operation: operationAppend, path: path, data: bytes.Clone(data)}).err
}

func (c *connection) Replace(ctx context.Context, path string, data []byte) error {
	return c.exchange(ctx, &request{operation: operationReplace, path: path, data: bytes.Clone(data)}).err
}

func (c *connection) Mkdir(ctx context.Context, path string) error {
	return c.exchange(ctx, &request{operation: operationMkdir, path: path}).err
}

func (c *connection) Truncate(ctx context.Context, path string, size int64) error {
	return c.exchange(ctx, &request{operation: operationTruncate, path: path, length: size}).err
}

func (c *connection) Delete(ctx context.Context, path string) error {
	return c.exchange(ctx, &request{operation: operationDelete, path: path}).err
}

func (c *connection) Close() error { return nil }
