// Package packetfault resets and black-holes single TCP connections of other processes with nftables.
// Unlike a proxy's black hole, it acknowledges nothing. It requires Linux, root and the nft command.
package packetfault

import (
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"strings"
)

// Firewall is one nftables table on this machine. Its methods are safe for concurrent use.
type Firewall struct{ table string }

// NewFirewall creates a table without rules. Close deletes it.
func NewFirewall() (*Firewall, error) {
	firewall := &Firewall{table: fmt.Sprintf("inet bkv_bench_%d_%d", os.Getpid(), rand.Uint32())}
	return firewall, runNFT(fmt.Sprintf(`table %s {
		chain input { type filter hook input priority 0; }
		chain output { type filter hook output priority 0; }
	}`, firewall.table))
}

// ResetConnection answers the next packet from each end of connection with a TCP reset.
func (f *Firewall) ResetConnection(connection Connection) error {
	const action = "tcp flags & rst == 0 reject with tcp reset"
	return f.addRules(connection, action, action)
}

// DropPackets discards the packets of connection in both directions.
//
// Outgoing packets are sent to the closed discard port. A drop rule would report the failure to the
// sender's TCP, which a real network does not.
func (f *Firewall) DropPackets(connection Connection) error {
	return f.addRules(connection, "drop", "tcp dport set 9")
}

func (f *Firewall) addRules(connection Connection, inputAction, outputAction string) error {
	const rules = `add rule %[1]s input %[2]s saddr %[3]s tcp sport %[4]d tcp dport %[5]d %[6]s
		add rule %[1]s output %[2]s daddr %[3]s tcp dport %[4]d tcp sport %[5]d %[7]s`
	family := "ip"
	if connection.Remote.Addr().Is6() {
		family = "ip6"
	}
	return runNFT(fmt.Sprintf(rules, f.table, family,
		connection.Remote.Addr(), connection.Remote.Port(), connection.Local.Port(), inputAction, outputAction))
}

// RemoveFaults deletes all rules, so that they cannot affect a later connection with the same ports.
func (f *Firewall) RemoveFaults() error { return runNFT("flush table " + f.table) }

// Close deletes the table.
func (f *Firewall) Close() error { return runNFT("delete table " + f.table) }

func runNFT(script string) error {
	command := exec.Command("nft", "--file", "-")
	command.Stdin = strings.NewReader(script + "\n")
	if output, err := command.CombinedOutput(); err != nil {
		return fmt.Errorf("run nft, which packet faults require: %w: %s", err, output)
	}
	return nil
}
