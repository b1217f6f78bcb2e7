package packetlink

import (
	"math/rand/v2"
	"os"
	"runtime"
	"sync/atomic"
	"time"
)

// closePollInterval bounds the time until an idle forwarder notices that its network is closed.
const closePollInterval = 100 * time.Millisecond

// forwarder carries one direction of one link.
type forwarder struct {
	Statistics

	host                *Host
	source, destination *os.File
	queue               *queue

	inFlight []packet // in order of arrivalTime
	// freeBuffers avoids garbage collections, which would delay packets.
	freeBuffers [][]byte
}

type packet struct {
	data        []byte
	arrivalTime time.Time
}

// forwardPackets runs until isClosed is set, on a thread that has priority over the workload's processes.
func (f *forwarder) forwardPackets(isClosed *atomic.Bool) {
	runtime.LockOSThread()
	raiseThreadPriority()
	initialCPUTime := getThreadCPUTime()
	for !isClosed.Load() {
		if timeout := f.deliverPackets(); waitUntilReadable(f.source, timeout) {
			f.receivePacket()
		}
	}
	f.CPUTime = getThreadCPUTime() - initialCPUTime
}

// deliverPackets writes the packets that are due, and returns the time until it must be called again.
func (f *forwarder) deliverPackets() time.Duration {
	for ; len(f.inFlight) > 0; f.inFlight = f.inFlight[1:] {
		next := f.inFlight[0]
		remainingTime := time.Until(next.arrivalTime)
		if remainingTime > 0 {
			return min(remainingTime, closePollInterval)
		}
		if -remainingTime > maxLateness {
			f.LateCount++
		}
		if _, err := f.destination.Write(next.data); err != nil {
			f.LossCount++
		}
		f.freeBuffers = append(f.freeBuffers, next.data[:cap(next.data)])
	}
	return closePollInterval
}

func (f *forwarder) receivePacket() {
	if len(f.freeBuffers) == 0 {
		f.freeBuffers = append(f.freeBuffers, make([]byte, f.queue.config.MTU))
	}
	lastIndex := len(f.freeBuffers) - 1
	buffer := f.freeBuffers[lastIndex]
	byteCount, err := f.source.Read(buffer)
	f.PacketCount++
	if err != nil || f.host.IsSilent.Load() || rand.Float64() < f.queue.config.LossRate {
		f.LossCount++
		return
	}
	arrivalTime, isAccepted := f.queue.schedulePacket(time.Now(), byteCount)
	if !isAccepted {
		f.OverflowCount++
		return
	}
	f.freeBuffers = f.freeBuffers[:lastIndex]
	f.inFlight = append(f.inFlight, packet{buffer[:byteCount], arrivalTime})
}
