//go:build unix

package cli

import (
	"os/exec"
	"regexp"
	"strings"
	"testing"

	"github.com/cuvela/bkv"
)

// readMetrics returns the output of `bkv metrics`, in which each of expected must match a whole line.
func (s *testShell) readMetrics(arguments string, expected ...string) string {
	s.Helper()
	output := s.runScript("BKV_RETRY_TIMEOUT=200ms bkv " + arguments + " || true")
	for _, pattern := range expected {
		if !regexp.MustCompile(`(?m)^` + pattern + `$`).MatchString(output) {
			s.Errorf("bkv %s: no line matches %q in:\n%s", arguments, pattern, output)
		}
	}
	if _, err := exec.LookPath("promtool"); err == nil {
		command := exec.CommandContext(s.Context(), "promtool", "check", "metrics")
		command.Stdin = strings.NewReader(output)
		if problems, err := command.CombinedOutput(); err != nil {
			s.Errorf("promtool rejects the output of bkv %s: %v\n%s", arguments, err, problems)
		}
	}
	return output
}

func TestMetricsDescribeCloneAndRemoteAndHaveEveryNameOfTheAlertRules(t *testing.T) {
	t.Parallel()
	shell := newTestShell(t)
	shell.runScript(`bkv remote init first second; bkv clone first lab --mirror second; mkdir runs; cd lab
		printf '[[import]]\ndirectory = "%s/../runs"\nprefix = "a\\"b\\\\/"\n' "$PWD" > .bkv/watch.toml; bkv put key 1; bkv commit -m 1`)
	output := shell.readMetrics("-C lab metrics", `bkv_saved\{branch="main",repository=".*/lab"\} 0`, `bkv_unsaved_commits\{.*\} 1`,
		`bkv_watch_healthy\{.*\} 0`, `bkv_job_stale\{.*kind="import",prefix="a\\"b\\\\/",.*\} 1`, `bkv_metrics_exit_code\{.*\} 0`)

	shell.runScript("cd lab; bkv push; bkv repair origin")
	repository, err := bkv.Open(shell.directory+"/lab", bkv.Options{})
	if err != nil {
		t.Fatal(err)
	}
	defer repository.Close()
	if err := repository.SendHeartbeat(t.Context(), "origin", "main", bkv.ErrConflict); err != nil {
		t.Fatal(err)
	}
	shell.readMetrics("-C lab metrics", `bkv_saved\{.*\} 1`, `bkv_unsaved_commits\{.*\} 0`, `bkv_last_save_timestamp_seconds\{.*\} \d{10}`)
	output += shell.readMetrics("-C lab metrics origin", `bkv_server_health\{health="ok",remote="origin",.*second"\} 1`,
		`bkv_server_committed_bytes\{.*first"\} [1-9]\d+`, `bkv_branch_watcher_failing\{branch="main",.*\} 1`, `bkv_metrics_exit_code\{.*\} 0`)
	for _, name := range regexp.MustCompile(`bkv_\w+`).FindAllString(shell.readPage("deploy/bkv-alerts.yml"), -1) {
		if !strings.Contains(output, "\n"+name+"{") {
			t.Errorf("an alert rule uses %s, which `bkv metrics` does not print", name)
		}
	}

	shell.runScript("rm -r second/*")
	output = shell.readMetrics("-C lab metrics origin", `bkv_server_health\{health="lost",.*second"\} 1`,
		`bkv_branch_last_push_timestamp_seconds\{branch="main",.*\} \d{10}`, `bkv_metrics_exit_code\{.*\} 8`)
	if regexp.MustCompile(`bkv_server_committed_bytes.*second`).MatchString(output) {
		t.Errorf("the emptied server has a size:\n%s", output)
	}
	shell.readMetrics("-C runs metrics", `bkv_metrics_exit_code\{repository=".*/runs"\} 2`)
	shell.readMetrics("-C lab metrics absent", `bkv_metrics_exit_code\{remote="absent",.*\} 2`)
}
