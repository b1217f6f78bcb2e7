package sftpfile

import (
	"cmp"
	"sync"
	"time"

	"github.com/cuvela/bkv/internal/transport"
)

const (
	// A large write is a sequence of segments, each in a batch of its own. Other requests wait for the segments
	// in progress, which take about minSegmentDuration plus segmentRoundTripCount round trips.
	minSegmentDuration    = 150 * time.Millisecond
	segmentRoundTripCount = 4
	minSegmentSize        = 16 << 10
	// Concurrent writes keep the link busy during each other's round trips, so their segments are shorter. A killed
	// push loses the parts whose commit of lengths is still queued behind segments.
	concurrentDurationDivisor = 2
	// A write that has the connection to itself is one segment if it has up to maxUnsplitSize bytes, or is expected
	// to take up to maxUnsplitDuration, so that an ordinary push takes one round trip. While the rate is unknown,
	// other writes start with initialSegmentSize.
	maxUnsplitSize     = 2 << 20
	maxUnsplitDuration = 2 * time.Second
	initialSegmentSize = 64 << 10

	// The server replies to each write packet, which is how a client sees that a slow upload progresses. A piece takes
	// about pieceInterval. While the rate is unknown, it is the bytes before it divided by pieceGrowthDivisor.
	pieceInterval      = 250 * time.Millisecond
	minPieceSize       = 4 << 10
	pieceGrowthDivisor = 16
	// maxSinglePieceSize holds the slice of a small push, for which a second write would be one request in forty.
	maxSinglePieceSize = 2 * minPieceSize
	// maxPieceSize takes 10 s if the link has fallen to 0.1 Mbit/s for two servers since its rate was measured.
	maxPieceSize = 63 << 10
)

// segment is the part of a write that one batch sends.
type segment struct {
	data []byte
	// offset is that of data in the whole write.
	offset int
	isLast bool
	// bytesPerSecond is the expected rate, or 0 if that is unknown.
	bytesPerSecond float64
}

// addPieces writes next in packets of at most packetSize bytes.
func (b *batch) addPieces(handleSlot int, next segment, packetSize int) {
	if len(next.data) <= maxSinglePieceSize {
		b.addWrites(handleSlot, int64(next.offset), next.data, packetSize)
		return
	}
	for position := 0; position < len(next.data); {
		size := int(min(next.bytesPerSecond*pieceInterval.Seconds(), maxPieceSize))
		if next.bytesPerSecond == 0 {
			size = min((next.offset+position)/pieceGrowthDivisor, minPacketDataSize)
		}
		end := min(position+max(size, minPieceSize), len(next.data))
		b.addWrites(handleSlot, int64(next.offset+position), next.data[position:end], packetSize)
		position = end
	}
}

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

// startSegment returns the size and the expected rate of the next segment of remainingSize bytes. expectedRate, if
// not 0, replaces the measured rate. The caller must call finishSegment.
func (p *uploadPacer) startSegment(remainingSize int, expectedRate float64) (size int, bytesPerSecond float64) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	duration := minSegmentDuration + segmentRoundTripCount*p.roundTripTime
	if p.activeCount++; p.activeCount > 1 {
		duration /= concurrentDurationDivisor
	}
	isNewUpload := p.activeCount == 1 && time.Since(p.lastEnd) > duration
	if expectedRate == 0 && !isNewUpload {
		expectedRate = p.bytesPerSecond
	}
	switch {
	case isNewUpload && float64(remainingSize) <= max(maxUnsplitSize, expectedRate*maxUnsplitDuration.Seconds()):
		return remainingSize, expectedRate
	case expectedRate == 0:
		return min(initialSegmentSize, remainingSize), 0
	}
	return int(min(max(expectedRate*duration.Seconds(), minSegmentSize), float64(remainingSize))), expectedRate
}

// finishSegment notes that a segment which began at start has stored byteCount bytes.
func (p *uploadPacer) finishSegment(byteCount int, start time.Time) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.activeCount--
	if byteCount >= minSegmentSize {
		p.lastEnd = time.Now()
		p.bytesPerSecond = transport.EstimateRate(int64(byteCount), time.Since(start), 0)
	}
}

// sendSegments calls send for each segment of data in turn. expectedRate, if not 0, applies to the first.
func (s *session) sendSegments(data []byte, expectedRate float64, send func(segment) error) error {
	// Other servers than OpenSSH may treat each open as a new upload.
	if len(data) <= minSegmentSize || !s.hasPredictableHandles {
		return send(segment{data: data, isLast: true, bytesPerSecond: expectedRate})
	}
	for offset := 0; offset < len(data); expectedRate = 0 {
		start := time.Now()
		size, bytesPerSecond := s.pacer.startSegment(len(data)-offset, expectedRate)
		next := segment{data: data[offset:][:size], offset: offset, isLast: offset+size == len(data), bytesPerSecond: bytesPerSecond}
		if err := send(next); err != nil {
			s.pacer.finishSegment(0, start)
			return err
		}
		s.pacer.finishSegment(size, start)
		offset += size
	}
	return nil
}
