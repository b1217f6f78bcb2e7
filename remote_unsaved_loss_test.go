package bkv

import (
	"fmt"
	"maps"
	"testing"
)

func TestAcceptedLossOfAnUnsavedAncestorKeepsClosuresComplete(t *testing.T) {
	for index := range 2 {
		t.Run(fmt.Sprint("server ", index), func(t *testing.T) {
			servers := startRepairRemote(t, 2)
			servers.pushHistory("lab")
			operator, author := servers.cloneLazily(), servers.cloneFrom(servers.urls[index])
			values := map[string]map[string]string{}
			for _, prefix := range []string{"kept", "lost", "descendant"} {
				commitRandomValues(t, author, prefix, 3, 3000)
				expectPush(t, author, PushPartial, ErrPartial)
				values[prefix] = readAllValues(t, author, "main")
			}
			damageValue(t, servers.globFiles(index, "packs/*.data"), values["lost"]["lost/1"])

			expectRepair(t, operator, RepairOptions{}, ErrCorrupt)
			expectRepair(t, operator, RepairOptions{AcceptLoss: true}, nil)
			expectRepair(t, operator, RepairOptions{}, nil)
			expectValues := func(expected map[string]string) {
				t.Helper()
				for _, url := range servers.urls {
					if actual := readAllValues(t, servers.cloneFrom(url), "main"); !maps.Equal(actual, expected) {
						t.Errorf("main on %s has other values: %d keys, expected %d", url, len(actual), len(expected))
					}
				}
				servers.expectIntact(servers.cloneFrom())
			}
			expectValues(values["kept"])

			mustSucceed(author.SetRemoteURLs(t.Context(), "origin", servers.urls...))
			expectPush(t, author, PushSaved, nil)
			expectValues(values["descendant"])
		})
	}
}
