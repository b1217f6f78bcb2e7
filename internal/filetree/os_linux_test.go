package filetree

import "testing"

func TestSyncfsRequiresKernelThatReportsErrors(t *testing.T) {
	for release, expected := range map[string]bool{
		"4.18.0-553.el8": false, "5.7.19": false, "5.8.0": true, "5.15.0-91-generic": true, "6.1": true, "": false,
	} {
		if reportsSyncErrors(release) != expected {
			t.Errorf("reportsSyncErrors(%q) = %t", release, !expected)
		}
	}
}
