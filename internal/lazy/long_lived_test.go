package lazy_test

import (
	"maps"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/cuvela/bkv"
	. "github.com/cuvela/bkv/internal/remotetest"
)

// fetchInAnotherProcess fetches with another handle of repository.
func fetchInAnotherProcess(t *testing.T, servers *Remote, repository *bkv.Repository) {
	other := MustReturn(bkv.Open(repository.Directory(), servers.Options))
	defer other.Close()
	MustReturn(other.Fetch(t.Context(), bkv.FetchOptions{Branches: []string{"main"}}))
}

func TestOpenRepositoryReadsAPushWithoutANoteThatAnotherProcessHasFetched(t *testing.T) {
	servers := StartLocal(t, 2)
	lab := servers.CloneFrom()
	CommitKeys(t, lab, "first", 0, 3)
	ExpectPush(t, lab, bkv.PushSaved, nil)
	MustReturn(lab.PerformMaintenance(t.Context(), bkv.MaintenanceOptions{}))
	reader := servers.OpenClone(true)
	ExpectValue(t, reader, "origin/main", GetTestKey("first", 0), GetTestValue(GetTestKey("first", 0)))
	feeds := map[string][]byte{}
	for index := range servers.Roots {
		for _, path := range servers.GlobFiles(index, "store-*/feeds/[0-9a-f]*") {
			feeds[path] = MustReturn(os.ReadFile(path))
		}
	}
	CommitKeys(t, lab, "second", 0, 3)
	ExpectPush(t, lab, bkv.PushSaved, nil)
	for path, data := range feeds {
		MustSucceed(os.WriteFile(path, data, 0o666))
	}
	fetchInAnotherProcess(t, servers, reader)
	ExpectValue(t, reader, "origin/main", GetTestKey("second", 0), GetTestValue(GetTestKey("second", 0)))
}

func TestOpenRepositoryFailsOverToAServerThatWasReplacedMeanwhile(t *testing.T) {
	servers := StartLocal(t, 2)
	servers.Options.Remote.RetryTimeout = time.Second
	lab := servers.CloneFrom()
	CommitRandomValues(t, lab, "run", 4, 10_000)
	ExpectPush(t, lab, bkv.PushSaved, nil)
	expected := ReadAllValues(t, lab, "main")
	keys := slices.Sorted(maps.Keys(expected))
	reader := servers.OpenClone(true)
	ExpectValue(t, reader, "main", keys[0], expected[keys[0]])
	servers.ReplaceDisk(1, "")
	ExpectRepair(t, lab, bkv.RepairOptions{}, nil)
	fetchInAnotherProcess(t, servers, reader)
	servers.Servers[0].IsDown.Store(true)
	ExpectValue(t, reader, "main", keys[3], expected[keys[3]])
}
