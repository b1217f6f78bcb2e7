package cli

import (
	"errors"
	"strings"
	"testing"

	"github.com/cuvela/bkv/internal/knownissue"
)

const runWithdrawalJob = `env -i PATH=/usr/bin:/bin sh -c "$(cut -d ' ' -f 7- /etc/cron.d/bkv-withdrawn-keys)"`

// openSharedConnection starts store1, and returns a function that reports whether one connection of the workstation's key can still write.
func (s *sandbox) openSharedConnection() (canWrite func() bool) {
	s.Helper()
	s.startServers("store1")
	s.runOn("store1", runWithdrawalJob)
	s.runOn("workstation", "ssh -fNM -S /tmp/control bkv@store1 < /dev/null > /dev/null 2>&1")
	return func() bool {
		// Without the shared connection, the ProxyCommand prevents a new login.
		output := s.runOn("workstation", `echo 'put .ssh/id_ed25519.pub /results/file' |
sftp -b - -o ControlPath=/tmp/control -o ProxyCommand=false bkv@store1 > /dev/null 2>&1 && echo written || true`)
		return strings.Contains(output, "written")
	}
}

func TestManualEndsTheConnectionsOfAWithdrawnKey(t *testing.T) {
	s := newSandbox(t)
	canWrite := s.openSharedConnection()
	s.runOn("store1", "cat /etc/ssh/ssh_host_ed25519_key.pub >> /etc/ssh/bkv_authorized_keys; "+runWithdrawalJob)
	if !canWrite() {
		t.Fatal("the addition of a key has ended a connection")
	}
	s.runOn("store1", "sed -i 1d /etc/ssh/bkv_authorized_keys; "+runWithdrawalJob)
	if canWrite() {
		t.Error("the connection of the withdrawn key can still write")
	}
}

func TestKnownIssueWithdrawnKeyWorksUntilTheNextRunOfTheJob(t *testing.T) {
	s := newSandbox(t)
	canWrite := s.openSharedConnection()
	s.runOn("store1", ": > /etc/ssh/bkv_authorized_keys")
	var failure error
	if canWrite() {
		failure = errors.New("the connection of the withdrawn key can still write")
	}
	knownissue.ExpectFailure(t, "N46", "can still write", failure)
}
