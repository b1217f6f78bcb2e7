package losstest

import (
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/cuvela/bkv"
	. "github.com/cuvela/bkv/internal/remotetest"
)

func TestDiscardedHeadIsRestoredOnlyWithItsClosure(t *testing.T) {
	for _, hasLostValue := range []bool{false, true} {
		t.Run(fmt.Sprint("clone has the lost value ", hasLostValue), func(t *testing.T) {
			servers := startRemote(t, 2)
			expected := ReadAllValues(t, servers.PushHistory("lab"), "main")
			operator, author := servers.CloneFrom(), servers.CloneFrom()
			backup := servers.BackUp(1)
			oldPacks := servers.GlobFiles(0, "packs/*.data")
			CommitRandomValues(t, author, "lost", 3, 3000)
			ExpectPush(t, author, bkv.PushSaved, nil)
			values, repairer := ReadAllValues(t, author, "main"), servers.CloneLazily()
			if hasLostValue {
				expected, repairer = values, author
			}

			isOld := func(path string) bool { return slices.Contains(oldPacks, path) }
			packs := slices.DeleteFunc(servers.GlobFiles(0, "packs/*.data"), isOld)
			CorruptValue(t, packs, values["lost/1"])
			servers.ReplaceDisk(1, backup)
			expectRepair(t, operator, bkv.RepairOptions{}, bkv.ErrCorrupt)
			expectRepair(t, operator, bkv.RepairOptions{AcceptLoss: true}, nil)

			expectRepair(t, repairer, bkv.RepairOptions{}, nil)
			for _, url := range servers.URLs {
				if actual := ReadAllValues(t, servers.CloneFrom(url), "main"); !maps.Equal(actual, expected) {
					t.Errorf("main on %s has other values: %d keys, expected %d", url, len(actual), len(expected))
				}
			}
		})
	}
}
