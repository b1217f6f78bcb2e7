package packetfault

import (
	"cmp"
	"net"
	"net/netip"
	"net/url"
	"slices"
)

// Connection identifies a TCP connection of this machine.
type Connection struct{ Local, Remote netip.AddrPort }

// SentBytes holds the cumulative number of bytes that each connection has sent.
type SentBytes map[Connection]uint64

// ListByActivity returns the connections to server, in descending order of the bytes that they have sent
// since earlier. It returns nil if none has sent a byte.
func (s SentBytes) ListByActivity(server netip.AddrPort, earlier SentBytes) []Connection {
	var connections []Connection
	for connection := range s {
		if connection.Remote == server {
			connections = append(connections, connection)
		}
	}
	getIncrease := func(connection Connection) uint64 { return s[connection] - earlier[connection] }
	slices.SortFunc(connections, func(left, right Connection) int {
		return cmp.Compare(getIncrease(right), getIncrease(left))
	})
	if len(connections) == 0 || getIncrease(connections[0]) == 0 {
		return nil
	}
	return connections
}

// ResolveServers returns the address of each sftp:// URL.
func ResolveServers(urls []string) (addresses []netip.AddrPort, err error) {
	for _, serverURL := range urls {
		address, err := ResolveServer(serverURL)
		if err != nil {
			return nil, err
		}
		addresses = append(addresses, address)
	}
	return addresses, nil
}

// ResolveServer returns the address of an sftp:// URL.
func ResolveServer(serverURL string) (netip.AddrPort, error) {
	parsed, err := url.Parse(serverURL)
	if err != nil {
		return netip.AddrPort{}, err
	}
	address, err := net.ResolveTCPAddr("tcp", net.JoinHostPort(parsed.Hostname(), cmp.Or(parsed.Port(), "22")))
	if err != nil {
		return netip.AddrPort{}, err
	}
	return netip.AddrPortFrom(address.AddrPort().Addr().Unmap(), address.AddrPort().Port()), nil
}
