package packetlink

import (
	"sync"
	"time"
)

// queue is a first-in, first-out bottleneck that drops at its tail. It is safe for concurrent use.
type queue struct {
	config Config

	mutex     sync.Mutex
	busyUntil time.Time
}

// schedulePacket returns the time at which a packet that is sent now reaches the other end, or false if the queue is full.
func (q *queue) schedulePacket(now time.Time, byteCount int) (arrivalTime time.Time, isAccepted bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	delay := max(q.busyUntil.Sub(now), 0)
	if delay > q.config.MaxQueueDelay {
		return time.Time{}, false
	}
	transmissionTime := time.Duration(float64(8*byteCount) / q.config.MegabitsPerSecond * float64(time.Microsecond))
	q.busyUntil = now.Add(delay + transmissionTime)
	return q.busyUntil.Add(q.config.RoundTripTime / 2), true
}
