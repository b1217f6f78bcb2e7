//go:build unix

package cli

import "testing"

func TestRulesGuide(t *testing.T) { newTestShell(t).runPage("docs/rules.md", ".") }
