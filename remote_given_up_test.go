package bkv

import (
	"fmt"
	"maps"
	"slices"
	"testing"
)

func TestGivenUpHeadIsRestoredOnlyWithItsClosure(t *testing.T) {
	for _, hasLostValue := range []bool{false, true} {
		t.Run(fmt.Sprint("clone has the lost value ", hasLostValue), func(t *testing.T) {
			servers := startRepairRemote(t, 2)
			expected := readAllValues(t, servers.pushHistory("lab"), "main")
			operator, author := servers.cloneFrom(), servers.cloneFrom()
			backup := servers.backUp(1)
			oldPacks := servers.globFiles(0, "packs/*.data")
			commitRandomValues(t, author, "lost", 3, 3000)
			expectPush(t, author, PushSaved, nil)
			values, repairer := readAllValues(t, author, "main"), servers.cloneLazily()
			if hasLostValue {
				expected, repairer = values, author
			}

			isOld := func(path string) bool { return slices.Contains(oldPacks, path) }
			packs := slices.DeleteFunc(servers.globFiles(0, "packs/*.data"), isOld)
			damageValue(t, packs, values["lost/1"])
			servers.replaceDisk(1, backup)
			expectRepair(t, operator, RepairOptions{}, ErrCorrupt)
			expectRepair(t, operator, RepairOptions{AcceptLoss: true}, nil)

			expectRepair(t, repairer, RepairOptions{}, nil)
			for _, url := range servers.urls {
				if actual := readAllValues(t, servers.cloneFrom(url), "main"); !maps.Equal(actual, expected) {
					t.Errorf("main on %s has other values: %d keys, expected %d", url, len(actual), len(expected))
				}
			}
		})
	}
}
