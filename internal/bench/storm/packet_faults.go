package storm

import (
	"errors"
	"net/netip"
	"time"

	"github.com/cuvela/bkv/internal/bench"
	"github.com/cuvela/bkv/internal/bench/packetfault"
)

// packetFaults applies the connection faults of one phase with a firewall.
type packetFaults struct {
	*build
	serverAddresses []netip.AddrPort
	// initialSentBytes has the agents' connections before the release.
	initialSentBytes packetfault.SentBytes
}

func newPacketFaults(b *build) (faults *packetFaults, err error) {
	faults = &packetFaults{build: b}
	for _, url := range b.urls {
		address, err := packetfault.ResolveServer(url)
		if err != nil {
			return nil, err
		}
		faults.serverAddresses = append(faults.serverAddresses, address)
	}
	var agentIDs []int
	for _, agent := range b.agents {
		agentIDs = append(agentIDs, agent.GetID())
	}
	faults.initialSentBytes, err = packetfault.ReadSentBytes(agentIDs...)
	return faults, err
}

// injectFault applies fault to the connection that carries process's push to one server, as soon as there
// is one. It reports whether process was still running then.
func (f *packetFaults) injectFault(fault string, process *bench.Process, labIndex, serverIndex int) (bool, error) {
	connections, err := f.waitForConnections(process, labIndex, serverIndex)
	if len(connections) == 0 {
		return false, err
	}
	if f.PacketFaults == packetFaultsBusiest {
		connections = connections[:1]
	}
	for _, connection := range connections {
		if fault == connectionReset {
			err = errors.Join(err, f.firewall.ResetConnection(connection))
		} else {
			err = errors.Join(err, f.firewall.DropPackets(connection))
		}
	}
	return !process.HasExited(), err
}

// waitForConnections returns one lab's connections to one server, the busiest first, or nil if process exits.
func (f *packetFaults) waitForConnections(
	process *bench.Process, labIndex, serverIndex int,
) ([]packetfault.Connection, error) {
	processIDs := []int{process.GetID()}
	if len(f.agents) > 0 {
		processIDs = append(processIDs, f.agents[labIndex].GetID())
	}
	for !process.HasExited() {
		sent, err := packetfault.ReadSentBytes(processIDs...)
		connections := sent.ListByActivity(f.serverAddresses[serverIndex], f.initialSentBytes)
		if err != nil || len(connections) > 0 {
			return connections, err
		}
		time.Sleep(5 * time.Millisecond)
	}
	return nil, nil
}
