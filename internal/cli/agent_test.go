//go:build unix

package cli

import (
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cuvela/bkv/internal/sshtest"
)

var agentStageCount = flag.Int("agent-stages", 3, "number of points in a push at which the agent is killed, and paused")

func (s *testShell) startAgentProcess() *watchProcess {
	agent := s.startLoggingProcess("-C lab agent")
	agent.readEvent("ready")
	return agent
}

func (p *watchProcess) sendSignal(signal os.Signal) {
	if err := p.command.Process.Signal(signal); err != nil {
		p.t.Error(err)
	}
}

// withdrawKeys makes every later login fail, so that only open connections work.
func (s *testShell) withdrawKeys(servers ...*sshtest.Server) {
	for _, server := range servers {
		s.runScript(fmt.Sprintf(": > %q", server.GetAuthorizedKeysPath()))
	}
}

func TestCommandsUseTheConnectionsOfTheAgent(t *testing.T) {
	t.Parallel()
	shell := newTestShell(t)
	first, second := shell.cloneSFTPPair()
	killed := shell.startAgentProcess()
	killed.sendSignal(syscall.SIGKILL)
	_ = killed.command.Wait() // It leaves a stale socket.
	shell.runScript("bkv -C lab fetch")

	agent := shell.startAgentProcess()
	if output := shell.runScript("bkv -C lab agent 2>&1; test $? = 2"); !strings.Contains(output, "already running") {
		t.Errorf("a second agent printed %q", output)
	}
	shell.withdrawKeys(first, second)
	for value, command := range []string{"push", "sync", "pull", "ls-remote origin"} {
		shell.commitToLab(value)
		shell.runScript("bkv -C lab " + command)
	}
	agent.sendSignal(syscall.SIGTERM)
	if err := agent.command.Wait(); err != nil {
		t.Errorf("the agent ended with %v after SIGTERM", err)
	}
	shell.runScript("! bkv -C lab push && ! ls -d lab/.bkv/agent-*")
}

func TestWatcherReusesAndLendsItsConnections(t *testing.T) {
	t.Parallel()
	shell := newTestShell(t)
	first, second := shell.cloneSFTPPair()
	shell.commitToLab(0)
	watcher := shell.startWatchProcess("lab", time.Hour)
	watcher.readEvent("synced")
	shell.withdrawKeys(first, second)
	shell.commitToLab(1)
	if event := watcher.readEvent("synced", "sync failed"); event.Status != "saved" {
		t.Errorf("event %+v, expected a saved commit", event)
	}
	shell.runScript("bkv -C lab fetch")
}

func TestWatcherTakesOverFromAnAgent(t *testing.T) {
	t.Parallel()
	shell := newTestShell(t)
	shell.cloneSFTPPair()
	agent := shell.startAgentProcess()
	watcher := shell.startWatchProcess("lab", 200*time.Millisecond)
	watcher.readEvent("agent not started")
	agent.sendSignal(syscall.SIGKILL)
	watcher.readEvent("ready")
}

func TestCommitCausesAStoreNotification(t *testing.T) {
	t.Parallel()
	shell := newTestShell(t)
	shell.runScript("bkv init lab && bkv -C lab put key value")
	changes, err := watchStoreChanges(t.Context(), filepath.Join(shell.directory, "lab"))
	if err != nil {
		t.Fatal(err)
	}
	shell.runScript("bkv -C lab commit -m message")
	select {
	case <-changes:
	case <-time.After(time.Minute):
		t.Error("no notification after a commit")
	}
}

// cloneObservedPair is cloneSFTPPair with proxies that call onSegment before they forward any bytes.
func (s *testShell) cloneObservedPair(onSegment func()) {
	server := sshtest.MustStart(s, sshtest.Config{Directives: []string{"MaxSessions 1"}})
	s.environment = server.GetEnvironment()
	for _, name := range []string{"FIRST", "SECOND"} {
		proxy, err := server.StartProxy(sshtest.ProxyConfig{
			FaultRate: 1, Faults: []sshtest.Fault{sshtest.FaultHold}, OnFault: func(sshtest.Fault) { onSegment() },
		})
		if err != nil {
			s.Fatal(err)
		}
		s.Cleanup(func() { proxy.Close() })
		s.environment = append(s.environment, name+"="+proxy.GetURL(filepath.Join(s.directory, name)))
	}
	s.runScript(`bkv remote init "$FIRST" "$SECOND" && bkv clone "$FIRST" lab --mirror "$SECOND"`)
}

func TestPushSurvivesAKilledOrPausedAgent(t *testing.T) {
	t.Parallel()
	for _, signal := range []syscall.Signal{syscall.SIGKILL, syscall.SIGSTOP} {
		for stage := range int64(*agentStageCount) {
			t.Run(fmt.Sprintf("%s at stage %d", signal, stage), func(t *testing.T) {
				t.Parallel()
				checkPushWithAgentSignal(newTestShell(t), signal, stage)
			})
		}
	}
}

// checkPushWithAgentSignal sends signal to the agent after stage/agentStageCount of a push's TCP segments.
func checkPushWithAgentSignal(shell *testShell, signal syscall.Signal, stage int64) {
	const pushScript = "head -c 300000 /dev/urandom > value && cd lab && bkv put key < ../value && bkv commit -m m && bkv push"
	var segmentCount, signalIndex atomic.Int64
	var agent atomic.Pointer[watchProcess]
	shell.cloneObservedPair(func() {
		if segmentCount.Add(1) == signalIndex.Load() {
			agent.Load().sendSignal(signal)
		}
	})
	shell.runScript(pushScript)
	agent.Store(shell.startAgentProcess())
	segmentCount.Store(0)
	shell.runScript(pushScript)
	signalIndex.Store(1 + segmentCount.Swap(0)*stage/int64(*agentStageCount))
	for segmentCount.Load() < signalIndex.Load() { // The number of segments varies.
		shell.runScript(pushScript)
	}
	shell.runScript(pushScript)
	if signal == syscall.SIGSTOP { // The agent now forwards the writes of the interrupted push.
		agent.Load().sendSignal(syscall.SIGCONT)
		shell.runScript(pushScript)
	}
	shell.runScript(`set -e; bkv -C lab verify origin
for url in "$FIRST" "$SECOND"; do
	bkv clone --allow-partial "$url" check; bkv -C check get key | cmp - value; rm -r check
done`)
}
