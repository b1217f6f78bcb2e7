package storm

import (
	"net/netip"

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
	if faults.serverAddresses, err = packetfault.ResolveServers(b.urls); err != nil {
		return nil, err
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
	target := packetfault.Target{
		ProcessIDs: []int{process.GetID()}, Server: f.serverAddresses[serverIndex],
		InitialSentBytes: f.initialSentBytes, Scope: f.PacketFaults,
	}
	if len(f.agents) > 0 {
		target.ProcessIDs = append(target.ProcessIDs, f.agents[labIndex].GetID())
	}
	return f.firewall.InjectFault(target, fault, process.HasExited)
}
