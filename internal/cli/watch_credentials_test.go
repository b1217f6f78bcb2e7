//go:build unix

package cli

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/cuvela/bkv/internal/sshtest"
)

// watchProcess is a running `bkv sync --watch --json` or `bkv agent --json`.
type watchProcess struct {
	t       *testing.T
	command *exec.Cmd
	events  *json.Decoder
}

type watchEvent struct {
	Time                      time.Time
	Level, Msg, Status, Error string
}

func (s *testShell) startWatchProcess(directory string, interval time.Duration) *watchProcess {
	return s.startLoggingProcess(fmt.Sprintf("-C %s sync --watch --interval %s", directory, interval))
}

func (s *testShell) startLoggingProcess(arguments string) *watchProcess {
	command := exec.CommandContext(s.Context(), "sh", "-c", "ulimit -c 0; exec bkv --json "+arguments)
	command.Dir = s.directory
	command.Env = append(os.Environ(), s.environment...)
	stdout, err := command.StdoutPipe()
	if err == nil {
		err = command.Start()
	}
	if err != nil {
		s.Fatal(err)
	}
	s.Cleanup(func() { _ = command.Wait() }) // The context has killed it.
	return &watchProcess{t: s.T, command: command, events: json.NewDecoder(stdout)}
}

// readEvent returns the next event with one of messages.
func (p *watchProcess) readEvent(messages ...string) watchEvent {
	p.t.Helper()
	for {
		var event watchEvent
		if err := p.events.Decode(&event); err != nil {
			p.t.Fatalf("wait for %q: %v", messages, err)
		}
		if slices.Contains(messages, event.Msg) {
			return event
		}
	}
}

// cloneSFTPPair creates a pair on two servers, and its clone "lab".
func (s *testShell) cloneSFTPPair() (first, second *sshtest.Server) {
	first = sshtest.MustStart(s, sshtest.Config{})
	second = sshtest.MustStart(s, sshtest.Config{Peer: first})
	s.environment = append(first.GetEnvironment(),
		"FIRST="+first.GetURL(s.directory+"/first"), "SECOND="+second.GetURL(s.directory+"/second"))
	s.runScript(`bkv remote init "$FIRST" "$SECOND" && bkv clone "$FIRST" lab --mirror "$SECOND"`)
	return first, second
}

func (s *testShell) commitToLab(value int) {
	s.runScript(fmt.Sprintf("bkv -C lab put key %d && bkv -C lab commit -m message", value))
}

func TestWatcherKeepsSavingWithoutRepeatingARejectedLogin(t *testing.T) {
	t.Parallel()
	shell := newTestShell(t)
	_, second := shell.cloneSFTPPair()
	shell.runScript(fmt.Sprintf(": > %q", second.GetAuthorizedKeysPath()))
	shell.commitToLab(0)
	watcher := shell.startWatchProcess("lab", time.Hour)
	const commitCount = 4
	for value := 1; value <= commitCount; value++ {
		event := watcher.readEvent("sync failed")
		hasAdvice := strings.Contains(event.Error, "authorized_keys") && !strings.Contains(event.Error, "to complete it")
		if event.Level != "ERROR" || event.Status != "partial" || !hasAdvice {
			t.Errorf("event %+v, expected a partial ERROR that names the key", event)
		}
		shell.commitToLab(value)
	}
	if count := strings.Count(second.ReadLog(), "by authenticating user"); count == 0 || count >= commitCount {
		t.Errorf("%d rejected logins for %d commits, expected at least one and fewer than that", count, commitCount)
	}
}

func TestCommitDoesNotWakeARejectedWatcher(t *testing.T) {
	t.Parallel()
	shell := newTestShell(t)
	first, second := shell.cloneSFTPPair()
	shell.runScript(fmt.Sprintf(": > %q; : > %q", first.GetAuthorizedKeysPath(), second.GetAuthorizedKeysPath()))
	const interval = 3 * time.Second
	watcher := shell.startWatchProcess("lab", interval)
	earlier := watcher.readEvent("sync failed")
	shell.commitToLab(1)
	later := watcher.readEvent("sync failed")
	if later.Level != "ERROR" || later.Time.Sub(earlier.Time) < interval/2 {
		t.Errorf("events %+v and %+v, expected errors about %s apart", earlier, later, interval)
	}
}

func TestCrashIsNotReportedAsAUsageError(t *testing.T) {
	shell := newTestShell(t)
	shell.runScript("bkv remote init remote && bkv clone remote lab")
	watcher := shell.startWatchProcess("lab", time.Hour)
	watcher.readEvent("started")
	if err := watcher.command.Process.Signal(syscall.SIGABRT); err != nil {
		t.Fatal(err)
	}
	if err := watcher.command.Wait(); watcher.command.ProcessState.Exited() {
		t.Errorf("the watcher ended with %v, expected a signal", err)
	}
}
