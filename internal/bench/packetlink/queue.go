package packetlink

import (
	"sync/atomic"
	"time"
)

// queue is a first-in, first-out bottleneck that drops at its tail. It is safe for concurrent use.
type queue struct {
	config Config

	// busyUntil is the time since startTime. A mutex could make a forwarder wait for a thread of normal priority.
	busyUntil atomic.Int64
}

var startTime = time.Now()

// schedulePacket returns the time at which a packet that is sent now reaches the other end, or false if the queue is full.
func (q *queue) schedulePacket(now time.Time, byteCount int) (arrivalTime time.Time, isAccepted bool) {
	sendTime := now.Sub(startTime)
	transmissionTime := time.Duration(float64(8*byteCount) / q.config.MegabitsPerSecond * float64(time.Microsecond))
	for {
		busyUntil := time.Duration(q.busyUntil.Load())
		if busyUntil-sendTime > q.config.MaxQueueDelay {
			return time.Time{}, false
		}
		departureTime := max(busyUntil, sendTime) + transmissionTime
		if q.busyUntil.CompareAndSwap(int64(busyUntil), int64(departureTime)) {
			return startTime.Add(departureTime + q.config.RoundTripTime/2), true
		}
	}
}
