// Package knownissue marks the tests of the open bugs, which docs/known-issues.md lists as known issues.
package knownissue

import (
	"strings"
	"testing"
)

// ExpectFailure passes only while the bug bugID is open. failure is the result of the test's check
// of the right behavior. The test fails if failure is nil, or if its message lacks reason.
func ExpectFailure(t testing.TB, bugID, reason string, failure error) {
	t.Helper()
	switch {
	case reason == "":
		t.Errorf("known issue %s states no reason", bugID)
	case failure == nil:
		t.Errorf("known issue %s no longer fails: make this a regular test, and remove the issue from docs/known-issues.md", bugID)
	case !strings.Contains(failure.Error(), reason):
		t.Errorf("known issue %s fails with %q, expected %q", bugID, failure, reason)
	default:
		t.Logf("expected failure of known issue %s: %v", bugID, failure)
	}
}
