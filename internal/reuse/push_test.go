package reuse_test

import (
	"fmt"
	"maps"
	"strings"
	"testing"

	"github.com/cuvela/bkv"
	. "github.com/cuvela/bkv/internal/remotetest"
)

func startRemote(t *testing.T, serverCount int) *Remote {
	servers := NewLocal(t, serverCount)
	servers.Options.Remote.AllowPartial = false
	return servers
}

// commitStoredValues commits small and chunked values under "data/", and returns them with their total size.
func commitStoredValues(t *testing.T, lab *bkv.Repository) (values map[string]string, totalSize int64) {
	CommitRandomValues(t, lab, "data/small", 100, 4000)
	CommitRandomValues(t, lab, "data/large", 2, 600_000)
	return ReadAllValues(t, lab, "HEAD"), 100*4000 + 2*600_000
}

// commitCopies commits each of values under prefix and its key.
func commitCopies(t *testing.T, lab *bkv.Repository, prefix string, values map[string]string) {
	MustSucceed(lab.Update(t.Context(), func(batch *bkv.Batch) error {
		for key, content := range values {
			MustSucceed(batch.PutBytes(prefix+key, []byte(content)))
		}
		return nil
	}))
	MustReturn(lab.Commit(t.Context(), "Add "+prefix))
}

func commitRename(t *testing.T, lab *bkv.Repository, values map[string]string) {
	MustReturn(lab.DeletePrefix(t.Context(), "data/"))
	commitCopies(t, lab, "renamed/", values)
}

func commitDeletion(t *testing.T, lab *bkv.Repository) bkv.Hash {
	MustReturn(lab.DeletePrefix(t.Context(), "data/"))
	return MustReturn(lab.Commit(t.Context(), "Delete"))
}

func sumSliceSizes(servers *Remote, serverIndex int) (size int64) {
	for _, slice := range servers.ListStoredSlices(serverIndex) {
		size += slice.Size
	}
	return size
}

// measurePush returns the size of the slices that a saved push adds to the first server.
func measurePush(t *testing.T, servers *Remote, lab *bkv.Repository) int64 {
	t.Helper()
	sizeBefore := sumSliceSizes(servers, 0)
	ExpectPush(t, lab, bkv.PushSaved, nil)
	return sumSliceSizes(servers, 0) - sizeBefore
}

func TestPushOmitsValuesThatAnAncestorHas(t *testing.T) {
	t.Parallel()
	for _, operation := range []string{"rename", "copy", "revert", "restore"} {
		t.Run(operation, func(t *testing.T) {
			ForEachCloneKind(t, func(t *testing.T, isLazy bool) {
				servers := startRemote(t, 2)
				author := servers.CloneFrom()
				values, totalSize := commitStoredValues(t, author)
				var deletion bkv.Hash
				CommitKeys(t, author, "before", 0, 5000)
				if operation == "revert" || operation == "restore" {
					deletion = commitDeletion(t, author)
				}
				PushCommits(t, author, "later", 20, 1)

				lab := servers.OpenClone(isLazy)
				switch operation {
				case "rename":
					commitRename(t, lab, values)
				case "copy":
					ExportValues(t, lab, "HEAD", "data/")
					commitCopies(t, lab, "copy/", values)
				case "revert":
					MustReturn(lab.Revert(t.Context(), deletion.String(), bkv.PickOptions{}))
				case "restore":
					MustReturn(lab.Restore(t.Context(), deletion.String()+"~1", nil, []string{"data/"}))
					MustReturn(lab.Commit(t.Context(), "Restore"))
				}
				if size := measurePush(t, servers, lab); size > totalSize/50 {
					t.Errorf("the push has stored %d bytes for %d bytes of stored values", size, totalSize)
				}
				if isLazy && !deletion.IsZero() {
					servers.RunOffline(lab, func(offline *bkv.Repository) {
						for _, key := range []string{"data/small/0", "data/large/0"} {
							if _, err := offline.Get(t.Context(), "HEAD", key); err == nil {
								t.Errorf("the lazy clone has downloaded %q", key)
							}
						}
					})
				}
				servers.ExpectIntact(lab)
				if !maps.Equal(ReadAllValues(t, servers.CloneLazily(), "HEAD"), ReadAllValues(t, lab, "HEAD")) {
					t.Error("a new lazy clone reads other values")
				}
			})
		})
	}
}

func TestRenamedAndEditedValueKeepsItsChunks(t *testing.T) {
	t.Parallel()
	servers := startRemote(t, 1)
	lab := servers.CloneFrom()
	CommitRandomValues(t, lab, "data", 1, 3_000_000)
	measurePush(t, servers, lab)
	commitRename(t, lab, map[string]string{"0": ReadAllValues(t, lab, "HEAD")["data/0"] + "suffix"})
	if size := measurePush(t, servers, lab); size > 300_000 {
		t.Errorf("the push has stored %d bytes, expected one chunk", size)
	}
	servers.ExpectIntact(lab)
}

func TestPushSendsValuesThatOnlyAnotherBranchHas(t *testing.T) {
	t.Parallel()
	servers := startRemote(t, 1)
	lab := servers.CloneFrom()
	base := SaveNewCommit(t, lab, "base")
	values, totalSize := commitStoredValues(t, lab)
	measurePush(t, servers, lab)
	MustSucceed(SwitchTo(t.Context(), lab, "other", base.String()))
	commitCopies(t, lab, "copy/", values)
	if size := measurePush(t, servers, lab); size < totalSize {
		t.Errorf("the push has stored %d bytes, expected at least %d", size, totalSize)
	}
	servers.ExpectIntact(lab)
}

func TestRepairCopiesARenameWithoutItsValues(t *testing.T) {
	t.Parallel()
	servers := startRemote(t, 2)
	lab, administrator := servers.CloneFrom(), servers.CloneFrom()
	values, totalSize := commitStoredValues(t, lab)
	measurePush(t, servers, lab)
	commitRename(t, lab, values)
	measurePush(t, servers, lab)
	servers.ReplaceDisk(1, "")
	ExpectRepair(t, administrator, bkv.RepairOptions{}, nil)
	if size := sumSliceSizes(servers, 1); size > totalSize*5/4 {
		t.Errorf("the repair has stored %d bytes for %d bytes of values", size, totalSize)
	}
	servers.ExpectIntact(lab)

	CorruptValue(t, servers.GlobFiles(0, "packs/*.data"), values["data/small/7"])
	ExpectRepair(t, administrator, bkv.RepairOptions{}, nil)
	servers.ExpectOnEachServer(lab, "main")

	commitCopies(t, lab, "copy/", values)
	if size := measurePush(t, servers, lab); size > totalSize/50 {
		t.Errorf("after the repairs, a copy has stored %d bytes", size)
	}
}

func TestPushSendsAValueWhoseLossWasAccepted(t *testing.T) {
	t.Parallel()
	for _, operation := range []string{"rename", "edit"} {
		t.Run(operation, func(t *testing.T) {
			servers := startRemote(t, 2)
			lab, administrator := servers.CloneFrom(), servers.CloneFrom()
			SaveNewCommit(t, lab, "data")
			values := ReadAllValues(t, lab, "HEAD")
			SaveNewCommit(t, lab, "later")
			for serverIndex := range servers.URLs {
				for _, content := range values {
					CorruptValue(t, servers.GlobFiles(serverIndex, "packs/*.data"), content)
				}
			}
			_, _ = administrator.Repair(t.Context(), bkv.RepairOptions{AcceptLoss: true}) // It reports the lost values.
			deleteDerivedFiles(t, servers)

			// The first push finds out about the loss, and the second knows of it.
			var sizes []int64
			for index := range 2 {
				key := fmt.Sprint("data/", index)
				content := values[key]
				if operation == "rename" {
					key = strings.ToUpper(key)
				} else {
					content += "suffix"
				}
				CommitKey(t, lab, key, content)
				CommitRandomValues(t, lab, "new/"+key, 1, 50_000)
				sizes = append(sizes, measurePush(t, servers, lab))
				ExpectValue(t, servers.CloneLazily(), "HEAD", key, content)
			}
			if sizes[1] > 75_000 {
				t.Errorf("the pushes have stored %d bytes, so the second has repeated its upload", sizes)
			}
		})
	}
}

func TestSmallRenameTakesTheRoundTripsOfAnyPush(t *testing.T) {
	t.Parallel()
	servers := StartMetered(t).SetReadBackSize(0)
	lab := servers.CloneFrom()
	SaveNewCommit(t, lab, "data")
	values := ReadAllValues(t, lab, "HEAD")
	ExpectRepair(t, lab, bkv.RepairOptions{}, nil)
	PushCommits(t, lab, "other", 2, 1)
	restoreBackups := servers.TakeBackups()
	countRoundTrips := func(commit func(*testing.T, *bkv.Repository)) int {
		defer restoreBackups()
		roundTripCount, _ := servers.MeasureOnSlowLink(t, lab, func(t *testing.T, lab *bkv.Repository) {
			commit(t, lab)
			ExpectPush(t, lab, bkv.PushSaved, nil)
		})
		return roundTripCount
	}
	expected := countRoundTrips(func(t *testing.T, lab *bkv.Repository) { CommitKey(t, lab, "new", "value") })
	actual := countRoundTrips(func(t *testing.T, lab *bkv.Repository) { commitRename(t, lab, values) })
	if actual != expected {
		t.Errorf("a rename takes %d round trips, expected %d", actual, expected)
	}
}

func TestSmallPushHasASmallHeader(t *testing.T) {
	t.Parallel()
	const pushCount = 128
	servers := startRemote(t, 1)
	PushCommits(t, servers.CloneFrom(), "results", pushCount, 1)
	var headerBytes int64
	for _, slice := range servers.ListStoredSlices(0) {
		headerBytes += slice.HeaderLength
	}
	if mean := headerBytes / pushCount; mean > 450 {
		t.Errorf("a header has %d bytes on average, expected at most 450", mean)
	}
}
