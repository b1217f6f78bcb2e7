package sshtest

import (
	"math/rand/v2"
	"net"
	"time"
)

// Fault is a failure of one proxied connection.
type Fault string

// The faults that ProxyConfig.FaultRate injects.
const (
	// FaultReset delivers a prefix of a segment, and resets the connection.
	FaultReset Fault = "reset"
	// FaultHalfClose ends one direction, and leaves the other open.
	FaultHalfClose Fault = "half-close"
	// FaultHold delays one direction. Its data is delivered afterwards, even if the sender has exited.
	FaultHold Fault = "hold"
	// FaultBlackHole discards all further data in both directions.
	FaultBlackHole Fault = "black-hole"
)

// stream is one direction of a link.
type stream struct {
	link        *link
	config      *ProxyConfig
	random      *rand.Rand
	destination *net.TCPConn
	isClosed    bool
}

// chooseFault returns the fault of the next segment, or "".
func (s *stream) chooseFault() Fault {
	if len(s.config.Faults) == 0 || s.random.Float64() >= s.config.FaultRate {
		return ""
	}
	fault := s.config.Faults[s.random.IntN(len(s.config.Faults))]
	if s.config.OnFault != nil {
		s.config.OnFault(fault)
	}
	return fault
}

// deliverSegment writes data to the destination, unless a fault prevents that.
func (s *stream) deliverSegment(data []byte) {
	if len(data) == 0 || s.isClosed || s.link.isDropping.Load() {
		return
	}
	switch s.chooseFault() {
	case FaultReset:
		s.writeData(data[:s.random.IntN(len(data))])
		s.link.reset()
	case FaultHalfClose:
		s.closeStream()
	case FaultBlackHole:
		s.link.isDropping.Store(true)
	case FaultHold:
		if s.link.sleepUntil(time.Now().Add(s.config.HoldDuration)) {
			s.writeData(data)
		}
	default:
		s.writeData(data)
	}
}

func (s *stream) writeData(data []byte) {
	if _, err := s.destination.Write(data); err != nil {
		s.link.reset()
	}
}

func (s *stream) closeStream() {
	s.isClosed = true
	_ = s.destination.CloseWrite() // It fails only if the connection has been reset.
}
