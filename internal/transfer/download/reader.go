// Package download reads the slices and objects of a remote, from either server.
//
// A slice has one address on both servers, so each read fails over by itself. A Reader reads ranges of slices, a Walk
// follows their links, and a Downloader finds objects by hash. Every byte is verified against a digest or a hash. Records,
// links and indexes only decide what is read, so a wrong one costs time: the closure check of package objectcache decides
// whether a head is complete.
package download

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/packstore"
	"github.com/cuvela/bkv/internal/replica"
	"github.com/cuvela/bkv/internal/slice"
	"github.com/cuvela/bkv/internal/sliceutil"
)

const (
	// Extents that are at most maxGapSize apart share a request of up to maxBatchSize bytes.
	maxGapSize   = 2 << 10
	maxBatchSize = 2 << 20
	// maxRequestCount and maxActiveBytes bound the requests in flight to one server.
	maxRequestCount = 256
	maxActiveBytes  = 16 << 20
	// Concurrent requests share a link, and end at about the same time. So on a slow link the bytes in flight are those of
	// windowDuration, and at least minActiveBytes, which bounds what an interruption loses.
	windowDuration = time.Second
	minActiveBytes = 64 << 10
	// A read of minSplitCount requests, or of minSplitSize bytes, uses both servers.
	minSplitCount = 2 * maxRequestCount
	minSplitSize  = 1 << 20
)

// server is what the Readers of one Downloader know of a member.
type server struct {
	member *replica.Member
	ranges packstore.RangeCache
	// budget has maxActiveBytes, and a request takes its share of windowSize.
	budget                  *semaphore.Weighted
	windowSize, activeBytes atomic.Int64
	// isSlow puts the server last, once the other has overtaken it.
	isSlow atomic.Bool
	// hasFailed puts the server last until it answers again.
	hasFailed atomic.Bool
	index     serverIndex
	// absentSize is that of the list of losses which has been added to the Downloader's.
	absentSize atomic.Int64
	// lastTimeout is the error of the last request for which the server was unreachable.
	lastTimeout atomic.Pointer[error]
}

func (s *server) recordTimeout(err error) {
	if errors.Is(err, failure.ErrUnreachable) && !errors.Is(err, replica.ErrChanged) {
		s.lastTimeout.Store(&err)
	}
}

// acquireSlot waits for slot. A server that has timed out meanwhile fails for r too, so that waiting tasks do not time out in turn.
func (r *Reader) acquireSlot(ctx context.Context, slot *semaphore.Weighted) error {
	earlier := sliceutil.Map(r.servers, func(s *server) *error { return s.lastTimeout.Load() })
	if err := slot.Acquire(ctx, 1); err != nil {
		return err
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for index, s := range r.servers {
		if last := s.lastTimeout.Load(); last != earlier[index] {
			r.failures[s] = fmt.Errorf("%s: %w", s.member.URL, *last)
		}
	}
	return nil
}

func newServers(members []*replica.Member) (servers []*server) {
	for _, m := range members {
		next := &server{member: m, budget: semaphore.NewWeighted(maxActiveBytes), index: serverIndex{slot: semaphore.NewWeighted(1)}}
		next.hasFailed.Store(m.GetError() != nil)
		servers = append(servers, next)
	}
	return servers
}

// Reader reads slices for one task. It sends no further request to a server that has failed, so the task waits for at most one
// timeout of each. It is safe for concurrent use.
type Reader struct {
	session *replica.Session
	// servers are in the order in which they are asked.
	servers []*server
	// isOperation shares the failures with the session's current operation.
	isOperation bool

	mutex    sync.Mutex
	failures map[*server]error
	findings []finding
}

// finding is corrupt bytes that a server has returned for the slice at address.
type finding struct {
	server  *server
	address slice.Address
	err     error
	// hasIntactCopy is set if the other server has returned those bytes intact.
	hasIntactCopy bool
}

// NewReader returns a Reader that asks members in their order, and an unusable one last. It performs no I/O.
func NewReader(session *replica.Session, members ...*replica.Member) *Reader {
	return newReader(session, newServers(members))
}

// NewPacedReader is NewReader for a caller that bounds the bytes in transit itself. It requests up to maxBatchSize bytes at once, without
// first measuring the link.
func NewPacedReader(session *replica.Session, m *replica.Member) *Reader {
	r := NewReader(session, m)
	r.servers[0].windowSize.Store(4 * maxBatchSize)
	return r
}

func newReader(session *replica.Session, servers []*server) *Reader {
	if len(servers) == 2 && (servers[0].hasFailed.Load() || servers[0].isSlow.Load()) && !servers[1].hasFailed.Load() {
		servers = []*server{servers[1], servers[0]}
	}
	return &Reader{session: session, servers: servers, failures: map[*server]error{}}
}

// localError is a failure of the clone, which no other server can avoid.
type localError struct{ error }

func (e localError) Unwrap() error { return e.error }

// run calls step unless s has failed. It returns an error only if no server is left, or for a localError.
func (r *Reader) run(ctx context.Context, s *server, step func(context.Context) error) error {
	if r.getFailure(s) == nil {
		err := s.member.GetError()
		if s.member.Files.GetDirectory() != "" {
			err = s.member.RunMonitored(ctx, func(ctx context.Context, _ *replica.Member) error { return step(ctx) })
		}
		if local, isLocal := errors.AsType[localError](err); isLocal || ctx.Err() != nil {
			return cmp.Or(context.Cause(ctx), error(local))
		}
		// An empty disk has answered, and has no object.
		if s.hasFailed.Store(err != nil || s.member.GetError() != nil); err != nil && !errors.Is(err, failure.ErrServerLost) && r.getFailure(s) == nil {
			s.recordTimeout(err)
			r.mutex.Lock()
			r.failures[s] = fmt.Errorf("%s: %w", s.member.URL, err)
			r.mutex.Unlock()
			if r.isOperation && !errors.Is(err, replica.ErrChanged) {
				s.member.SetError(err)
			}
		}
	}
	if slices.ContainsFunc(r.servers, func(s *server) bool { return r.getFailure(s) == nil }) {
		return nil
	}
	return r.GetFailure()
}

func (r *Reader) getFailure(s *server) error {
	if r.isOperation && s.member.HasFailed() {
		return s.member.GetError()
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.failures[s]
}

// GetFailure returns the error of a server that has not answered, or nil. That server may have what the other lacks.
func (r *Reader) GetFailure() (err error) {
	for _, s := range r.servers {
		err = cmp.Or(err, r.getFailure(s))
	}
	return err
}

// getFinding returns an error that describes corrupt bytes which r has read, or nil.
func (r *Reader) getFinding() error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if len(r.findings) == 0 {
		return nil
	}
	return fmt.Errorf("%s: %w; run `bkv repair`", r.findings[0].server.member.URL, r.findings[0].err)
}

// Extent is a range of a slice that is to be read.
type Extent struct {
	// Address needs only its pack, its offset and 4 bytes of its digest.
	Address        slice.Address
	Offset, Length int64
	// Consume verifies and uses the bytes. After failure.ErrCorrupt it gets another copy; any other error ends the read.
	// The extents of one read are consumed concurrently.
	Consume func(data []byte) error
	// IsRead is set once Consume has returned nil.
	IsRead bool
	// IsFromCopy is set with IsRead if the bytes are from a side file or a range file.
	IsFromCopy bool

	// isUrgent puts the extent before the others of its read.
	isUrgent bool
	// attempts has an element for each server.
	attempts [2]struct {
		// isExhausted is set if every file that could hold the extent has been read.
		isExhausted bool
		// corruption is the result of Consume for the bytes of filePath.
		corruption error
		filePath   string
	}
}

func (e *Extent) getStart() int64 { return e.Address.Offset + e.Offset }

func sumExtentLengths(extents []*Extent) (byteCount int64) {
	for _, extent := range extents {
		byteCount += extent.Length
	}
	return byteCount
}

// The stages of a read, in which a request covers less and less: one that fails may still have intact parts, in several files.
const (
	stageAcrossSlices = iota
	stageWithinSlice
	stageSingle
)

// Read passes an intact copy of each of extents to its Consume, and leaves the others without IsRead. It fails only if no server
// has answered, or with the error of a Consume.
func (r *Reader) Read(ctx context.Context, extents []*Extent) error {
	if len(extents) == 0 {
		return nil
	} else if len(r.servers) == 0 {
		return r.session.GetFailure(ctx)
	}
	isUnavailable := func(s *server) bool { return s.hasFailed.Load() || s.isSlow.Load() }
	if len(extents) == 1 && extents[0].Length >= minSplitSize && len(r.servers) == 2 && !slices.ContainsFunc(r.servers, isUnavailable) {
		if err := r.readHalves(ctx, extents[0]); err != nil || extents[0].IsRead {
			return err
		}
	}
	pending := slices.SortedFunc(slices.Values(extents), func(a, b *Extent) int {
		if a.isUrgent != b.isUrgent && a.isUrgent {
			return -1
		} else if a.isUrgent != b.isUrgent {
			return 1
		}
		return cmp.Or(slices.Compare(a.Address.Pack[:], b.Address.Pack[:]), cmp.Compare(a.getStart(), b.getStart()))
	})
	totalSize := sumExtentLengths(extents)
	r.session.Config.Environment.OnProgress(0, totalSize)
	steps := [][2]int{{0, stageAcrossSlices}, {0, stageWithinSlice}, {0, stageSingle}, {1, stageAcrossSlices}, {1, stageWithinSlice}, {1, stageSingle}}
	if len(r.servers) == 1 {
		steps = steps[:3]
	} else if !r.servers[1].hasFailed.Load() {
		slices.SortStableFunc(steps, func(a, b [2]int) int { return a[1] - b[1] })
		if r.servers[0].isSlow.Load() {
			steps[0], steps[1] = steps[1], steps[0]
		} else if batches := r.servers[0].coalesceExtents(pending, stageAcrossSlices); !r.servers[1].isSlow.Load() &&
			(len(batches) >= minSplitCount || (len(batches) > 1 && totalSize >= minSplitSize)) {
			slowIndex, err := r.readFromBoth(ctx, batches)
			if err != nil {
				return err
			} else if slowIndex == 0 {
				steps[0], steps[1] = steps[1], steps[0]
			}
		}
	}
	for _, step := range steps {
		index, stage := step[0], step[1]
		selected := slices.DeleteFunc(slices.Clone(pending), func(e *Extent) bool { return e.IsRead || e.attempts[index].isExhausted })
		if len(selected) > 0 {
			if err := r.readBatches(ctx, index, stage, r.servers[index].coalesceExtents(selected, stage), &atomic.Int64{}); err != nil {
				return err
			}
		}
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, extent := range pending {
		for index, s := range r.servers {
			if err := extent.attempts[index].corruption; err != nil && !errors.Is(err, errRejectedCopy) {
				err = fmt.Errorf("%s is corrupt near offset %d of its pack: %w", extent.attempts[index].filePath, extent.getStart(), err)
				r.findings = append(r.findings, finding{s, extent.Address, err, extent.IsRead})
			}
		}
	}
	return nil
}
