package sftpfile

import (
	"cmp"
	"sync"
	"time"
)

const (
	// A large write is a sequence of segments, each in a batch of its own. Other requests wait for the segments
	// in progress, which take about minSegmentDuration plus segmentRoundTripCount round trips.
	minSegmentDuration    = 150 * time.Millisecond
	segmentRoundTripCount = 4
	minSegmentSize        = 16 << 10
	// While the rate is unknown, a write of up to maxUnsplitSize that has the connection to itself is one segment,
	// so that an ordinary push takes one round trip. Other writes start with initialSegmentSize.
	maxUnsplitSize     = 2 << 20
	initialSegmentSize = 64 << 10

	// The server replies to each write packet, which is how a client sees that a slow upload progresses.
	// A piece takes about pieceInterval at the measured rate, and has minPieceSize until that is known.
	pieceInterval = 100 * time.Millisecond
	minPieceSize  = 4 << 10
)

// uploadPacer measures the large writes of a session. It is safe for concurrent use.
type uploadPacer struct {
	mutex         sync.Mutex
	roundTripTime time.Duration
	// bytesPerSecond is the rate of the last segment, which ended at lastEnd.
	bytesPerSecond float64
	lastEnd        time.Time
	activeCount    int // segments in progress
}

// recordExchange notes the time that a batch has taken.
func (p *uploadPacer) recordExchange(elapsed time.Duration) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.roundTripTime = min(cmp.Or(p.roundTripTime, elapsed), elapsed)
}

// startSegment returns the size of the next segment of remainingSize bytes. The caller must call finishSegment.
func (p *uploadPacer) startSegment(remainingSize int) int {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	duration := minSegmentDuration + segmentRoundTripCount*p.roundTripTime
	p.activeCount++
	isNewUpload := p.activeCount == 1 && time.Since(p.lastEnd) > duration
	switch {
	case isNewUpload && remainingSize <= maxUnsplitSize:
		return remainingSize
	case isNewUpload || p.lastEnd.IsZero():
		return min(initialSegmentSize, remainingSize)
	}
	return int(min(max(p.bytesPerSecond*duration.Seconds(), minSegmentSize), float64(remainingSize)))
}

// finishSegment notes that a segment which began at start has stored byteCount bytes.
func (p *uploadPacer) finishSegment(byteCount int, start time.Time) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.activeCount--
	if byteCount >= minSegmentSize {
		p.lastEnd = time.Now()
		p.bytesPerSecond = float64(byteCount) / max(time.Since(start), time.Millisecond).Seconds()
	}
}

func (s *session) getPieceSize() int {
	s.pacer.mutex.Lock()
	defer s.pacer.mutex.Unlock()
	size := s.pacer.bytesPerSecond * pieceInterval.Seconds()
	return int(min(max(size, minPieceSize), float64(s.packetDataSize)))
}

// sendSegments calls send for each segment of data in turn. offset is that of segment in data.
func (s *session) sendSegments(data []byte, send func(segment []byte, offset int64, isLast bool) error) error {
	// Other servers than OpenSSH may treat each open as a new upload.
	if len(data) <= minSegmentSize || !s.hasPredictableHandles {
		return send(data, 0, true)
	}
	for offset := 0; offset < len(data); {
		start := time.Now()
		end := offset + s.pacer.startSegment(len(data)-offset)
		if err := send(data[offset:end], int64(offset), end == len(data)); err != nil {
			s.pacer.finishSegment(0, start)
			return err
		}
		s.pacer.finishSegment(end-offset, start)
		offset = end
	}
	return nil
}
