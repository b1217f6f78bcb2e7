package packetlink

import (
	"math/rand/v2"
	"os"
	"runtime"
	"sync/atomic"
	"time"
)

const (
	// closePollInterval bounds the time until an idle forwarder notices that its network is closed.
	closePollInterval = 100 * time.Millisecond
	// batchInterval is the time between two passes of a busy forwarder. Waking for each packet doubles its CPU time.
	batchInterval = 500 * time.Microsecond
	// forwarderCount threads share each direction, since a write also runs the receiver's TCP.
	forwarderCount = 3
)

// forwarder carries some of the connections of one link, in one direction.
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
		if len(f.inFlight) == 0 {
			waitUntilReadable(f.source, closePollInterval)
		} else {
			sleepThread(batchInterval)
		}
		for waitUntilReadable(f.source, 0) {
			f.receivePacket()
		}
		f.deliverPackets()
	}
	f.CPUTime = getThreadCPUTime() - initialCPUTime
}

// deliverPackets writes the packets that are due.
func (f *forwarder) deliverPackets() {
	for now := time.Now(); len(f.inFlight) > 0 && f.inFlight[0].arrivalTime.Before(now); f.inFlight = f.inFlight[1:] {
		next := f.inFlight[0]
		if time.Since(next.arrivalTime) > maxLateness {
			f.LateCount++
		}
		if _, err := f.destination.Write(next.data); err != nil {
			f.LossCount++
		}
		f.freeBuffers = append(f.freeBuffers, next.data[:cap(next.data)])
	}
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
