package packetfault

import (
	"errors"
	"net/netip"
	"time"
)

// The kinds of fault.
const (
	Reset     = "reset"
	BlackHole = "black-holed"
)

// Values of Target.Scope.
const (
	ScopeBusiest = "busiest"
	ScopeAll     = "all"
)

// Target selects the connections that carry one transfer to one server.
type Target struct {
	ProcessIDs []int
	Server     netip.AddrPort
	// InitialSentBytes has the connections of the processes before the transfer.
	InitialSentBytes SentBytes
	// Scope selects the connection that has sent the most bytes since then, or all connections to Server.
	Scope string
}

// InjectFault applies a fault of the given kind to target, as soon as one of its connections has sent a byte.
// It reports whether that was before the end of the transfer, which hasEnded reports.
func (f *Firewall) InjectFault(target Target, kind string, hasEnded func() bool) (isInjected bool, err error) {
	connections, err := target.waitForConnections(hasEnded)
	if len(connections) == 0 {
		return false, err
	}
	if target.Scope == ScopeBusiest {
		connections = connections[:1]
	}
	for _, connection := range connections {
		if kind == Reset {
			err = errors.Join(err, f.ResetConnection(connection))
		} else {
			err = errors.Join(err, f.DropPackets(connection))
		}
	}
	return !hasEnded(), err
}

// waitForConnections returns the connections of t, the busiest first, or nil once hasEnded returns true.
func (t Target) waitForConnections(hasEnded func() bool) ([]Connection, error) {
	for !hasEnded() {
		sent, err := ReadSentBytes(t.ProcessIDs...)
		connections := sent.ListByActivity(t.Server, t.InitialSentBytes)
		if err != nil || len(connections) > 0 {
			return connections, err
		}
		time.Sleep(5 * time.Millisecond)
	}
	return nil, nil
}
