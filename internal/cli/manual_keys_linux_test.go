package cli

import (
	"strings"
	"testing"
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
	s.runOn("store1", "chattr -a /etc/ssh/bkv_authorized_keys; sed -i 1d /etc/ssh/bkv_authorized_keys; "+runWithdrawalJob)
	if canWrite() {
		t.Error("the connection of the withdrawn key can still write")
	}
}

// No run of the cron job follows a change of the list here.
func TestManualWithdrawsAKeyOnlyWithItsConnections(t *testing.T) {
	runInEachMode(t, func(s *manualScenario) {
		canWrite := s.openSharedConnection()
		s.runOn("store1", "cat /etc/ssh/ssh_host_ed25519_key.pub >> /etc/ssh/bkv_authorized_keys")
		readList := func() string {
			return s.runOn("store1", "cd /etc/ssh; lsattr bkv_authorized_keys; stat -c %a bkv_authorized_keys; cat bkv_authorized_keys")
		}
		blocks, before := s.readProcedure("setup.md", "Withdraw a key", "store1"), readList()
		expectRefusals := func(expected string) {
			for _, script := range []string{": > $LIST", "sed -i 1d $LIST", "cp /dev/null $LIST", "rm $LIST", blocks[0].script, "KEY=AAAA\n" + blocks[0].script} {
				if _, _, err := s.pasteScript("store1", script, "LIST=/etc/ssh/bkv_authorized_keys"); err == nil || readList() != expected {
					s.Fatalf("%s has ended with %v, and has left the list %q", script, err, readList())
				}
			}
		}
		if expectRefusals(before); !canWrite() {
			s.Fatal("a refused edit has ended the connection")
		}
		line := s.runOn("store1", "cat id_ed25519.pub")
		s.environment = append(s.environment, "KEY="+strings.Fields(line)[1])
		checkConnection := func() {
			if !strings.Contains(readList(), line) && canWrite() {
				s.Error("the connection of the withdrawn key can still write")
			}
		}
		s.runProcedure(blocks, readList, checkConnection)
		checkConnection()
		expectRefusals(strings.Replace(before, line, "", 1))
		s.runOn("workstation", "! sftp -b /dev/null bkv@store1")
	})
}
