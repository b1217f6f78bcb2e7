package bkv

import (
	"fmt"
	"testing"
)

func TestSavedTagReplacesAnUnsavedOneFromABackup(t *testing.T) {
	servers := startRepairRemote(t, 2)
	servers.pushHistory("lab")
	author, withoutTag := servers.cloneFrom(), servers.backUp(0)
	unsaved := pushTag(t, servers.cloneFrom(servers.urls[0]), "unsaved", ErrPartial)
	withUnsavedTag := servers.backUp(0)
	servers.replaceDisk(0, withoutTag)
	expectRepair(t, author, RepairOptions{}, nil)
	saved := pushTag(t, author, "saved", nil)

	servers.replaceDisk(0, withUnsavedTag)
	servers.runMaintenanceStep()
	expectedHeads := map[string]Hash{"v1": saved, fmt.Sprintf("origin/recovered/v1-%.8s", unsaved): unsaved}
	for _, url := range servers.urls {
		reader := servers.cloneFrom(url)
		for revision, expected := range expectedHeads {
			if actual, err := reader.Resolve(t.Context(), revision); actual != expected {
				t.Errorf("%s = %s (%v) on %s, expected %s", revision, actual, err, url, expected)
			}
		}
	}
}
