package losstest

import (
	"fmt"
	"maps"
	"testing"

	"github.com/cuvela/bkv"
	. "github.com/cuvela/bkv/internal/remotetest"
	"github.com/cuvela/bkv/internal/slice"
)

func TestAcceptedLossOfAnUnsavedAncestorKeepsClosuresComplete(t *testing.T) {
	for index := range 2 {
		t.Run(fmt.Sprint("server ", index), func(t *testing.T) {
			servers := startRemote(t, 2)
			servers.PushHistory("lab")
			operator, author := servers.CloneLazily(), servers.CloneFrom(servers.URLs[index])
			values := map[string]map[string]string{}
			for _, prefix := range []string{"kept", "lost", "descendant"} {
				CommitRandomValues(t, author, prefix, 3, 3000)
				ExpectPush(t, author, bkv.PushPartial, bkv.ErrPartial)
				values[prefix] = ReadAllValues(t, author, "main")
			}
			CorruptValue(t, servers.GlobFiles(index, "packs/*.data"), values["lost"]["lost/1"])

			expectRepair(t, operator, bkv.RepairOptions{}, bkv.ErrCorrupt)
			expectRepair(t, operator, bkv.RepairOptions{AcceptLoss: true}, nil)
			expectRepair(t, operator, bkv.RepairOptions{}, nil)
			expectValues := func(expected map[string]string) {
				t.Helper()
				for _, url := range servers.URLs {
					if actual := ReadAllValues(t, servers.CloneFrom(url), "main"); !maps.Equal(actual, expected) {
						t.Errorf("main on %s has other values: %d keys, expected %d", url, len(actual), len(expected))
					}
				}
				servers.ExpectIntact(servers.CloneFrom())
			}
			expectValues(values["kept"])

			MustSucceed(author.SetRemoteURLs(t.Context(), "origin", servers.URLs...))
			ExpectPush(t, author, bkv.PushSaved, nil)
			expectValues(values["descendant"])
		})
	}
}

// With a record and the object table both corrupt, the slice cannot be copied even without its lost object.
func TestAcceptedLossOfAnUnsavedAncestorWithACorruptTable(t *testing.T) {
	servers := startRemote(t, 2)
	servers.PushHistory("lab")
	operator, author := servers.CloneLazily(), servers.CloneFrom(servers.URLs[0])
	expected := ReadAllValues(t, author, "main")
	CommitRandomValues(t, author, "lost", 3, 3000)
	ExpectPush(t, author, bkv.PushPartial, bkv.ErrPartial)
	address := readLastMove(servers, 0, "heads/main").Slice
	CommitRandomValues(t, author, "descendant", 3, 3000)
	ExpectPush(t, author, bkv.PushPartial, bkv.ErrPartial)
	CorruptValue(t, servers.GlobFiles(0, "packs/*.data"), ReadAllValues(t, author, "main")["lost/1"])
	corruptSlice(servers, 0, address, address.Length-slice.TrailerSize-1)

	expectRepair(t, operator, bkv.RepairOptions{}, bkv.ErrCorrupt)
	expectRepair(t, operator, bkv.RepairOptions{AcceptLoss: true}, nil)
	expectRepair(t, operator, bkv.RepairOptions{}, nil)
	reader := servers.CloneFrom()
	if actual := ReadAllValues(t, reader, "main"); !maps.Equal(actual, expected) {
		t.Errorf("main has other values: %d keys, expected %d", len(actual), len(expected))
	}
	servers.ExpectIntact(reader)
}
