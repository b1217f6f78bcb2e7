//go:build unix

package cli

import (
	"os/exec"
	"regexp"
	"testing"
)

func TestMonitoringCheckFailsWithoutOutput(t *testing.T) {
	if _, err := exec.LookPath("jq"); err != nil {
		t.Skip(err)
	}
	shell := newTestShell(t)
	check := regexp.MustCompile(`bkv .* \| jq .*oldest_unsaved_age_seconds.*`).FindString(shell.readPage("docs/unattended.md"))
	for output, isHealthy := range map[string]bool{
		``:                                     false,
		`{"error": "failure"}`:                 false,
		`{"watch_healthy": false}`:             false,
		`{"oldest_unsaved_age_seconds": 900}`:  false,
		`{"oldest_unsaved_age_seconds": 899}`:  true,
		`{"oldest_unsaved_age_seconds": null}`: true,
	} {
		exitCode := shell.runScript("bkv() { printf %s '" + output + "'; }\nif " + check + " >&2; then echo 0; else echo 1; fi")
		if (exitCode == "0\n") != isHealthy {
			t.Errorf("for the output %q the check exits with %q, expected success = %v", output, exitCode, isHealthy)
		}
	}
}
