package lazy_test

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/cuvela/bkv"
	. "github.com/cuvela/bkv/internal/remotetest"
)

func TestPlainFetchDownloadsPrefixesAtEveryRemoteBranch(t *testing.T) {
	t.Parallel()
	ctx, servers := t.Context(), StartMetered(t)
	PushCommits(t, servers.OpenClone(false), "calibration", 3, 500)
	lab := servers.OpenClone(true, "lab/9")
	PushCommits(t, lab, "lab/9", 1, 1)
	MustReturn(lab.Fetch(ctx, bkv.FetchOptions{Branches: []string{"main"}}))
	MustReturn(lab.Fetch(ctx, bkv.FetchOptions{Prefixes: []string{"calibration/"}}))
	servers.RunOffline(lab, func(offline *bkv.Repository) {
		key := GetTestKey("calibration", 0)
		ExpectValue(t, offline, "origin/main", key, GetTestValue(key))
	})
}

func TestFetchOfPrefixesCoversUnpushedHead(t *testing.T) {
	servers, ctx := StartMetered(t), t.Context()
	source := servers.OpenClone(false)
	CommitKeys(t, source, "calibration", 0, 200)
	PushCommits(t, source, "other", 1, 2000)
	lab := servers.OpenClone(true, "lab/11")
	MustReturn(lab.Pull(ctx, bkv.PullOptions{Branch: "main"}))
	MustReturn(lab.Fetch(ctx, bkv.FetchOptions{Prefixes: []string{"lab/11/", "calibration/"}}))
	servers.RunOffline(lab, func(offline *bkv.Repository) {
		ExpectValue(t, offline, bkv.Staged, "calibration/00100", GetTestValue("calibration/00100"))
		CommitKeys(t, offline, "lab/11", 0, 100)
	})
}

func TestFetchedPrefixCanChangeAtBothEndsOffline(t *testing.T) {
	const labCount = 100
	servers, ctx := StartMetered(t), t.Context()
	source := servers.OpenClone(false)
	for index := range labCount {
		CommitKeys(t, source, fmt.Sprint("lab/", index), 1, 30)
	}
	MustReturn(source.Push(ctx, bkv.PushOptions{}))
	// With this many prefixes, some start or end at a node boundary. The last one has no key yet.
	for index := range labCount + 1 {
		prefix := fmt.Sprintf("lab/%d/", index)
		lazy := servers.NewClone(t, true)
		MustReturn(lazy.Fetch(ctx, bkv.FetchOptions{Prefixes: []string{prefix}}))
		servers.RunOffline(lazy, func(offline *bkv.Repository) {
			for _, key := range []string{prefix + "00000", prefix + "99999"} {
				if err := offline.PutBytes(ctx, key, nil); err != nil {
					t.Fatalf("offline put of %q: %v", key, err)
				}
			}
			if _, err := offline.DeletePrefix(ctx, prefix); err != nil {
				t.Fatalf("offline deletion of %q: %v", prefix, err)
			}
			MustReturn(offline.GetStatus(ctx, ""))
		})
		MustSucceed(lazy.Close())
	}
}

func TestFetchedPrefixOfLongKeysCanBeDeletedOfflineAndHasItsRules(t *testing.T) {
	const labCount = 12
	servers, ctx := StartMetered(t), t.Context()
	source := servers.OpenClone(false)
	CommitKey(t, source, bkv.RulesKey, "# no rules\n")
	for index := range labCount { // Nodes of such keys end at the size limit.
		CommitKeys(t, source, fmt.Sprintf("lab/%02d/%s", index, strings.Repeat("x", 3000)), 0, 100)
	}
	MustReturn(source.Push(ctx, bkv.PushOptions{}))
	for index := range labCount {
		prefix := fmt.Sprintf("lab/%02d/", index)
		lazy := servers.NewClone(t, true)
		MustReturn(lazy.Fetch(ctx, bkv.FetchOptions{Prefixes: []string{prefix}}))
		servers.RunOffline(lazy, func(offline *bkv.Repository) {
			if _, err := offline.DeletePrefix(ctx, prefix); err != nil {
				t.Errorf("offline deletion of %q: %v", prefix, err)
			}
			ExpectValue(t, offline, bkv.Staged, bkv.RulesKey, "# no rules\n")
		})
		MustSucceed(lazy.Close())
	}
}

func TestFetchedPrefixWhoseNameHasOtherFormsIsExportedAgainOffline(t *testing.T) {
	servers, ctx := StartMetered(t), t.Context()
	source := servers.OpenClone(false)
	for _, lab := range []string{"A", "B", "C", "KIT", "X", "Y", "Z"} {
		CommitKeys(t, source, "Z\u00fcrich/"+lab, 0, 300)
	}
	MustReturn(source.Push(ctx, bkv.PushOptions{}))
	const prefix = "Z\u00fcrich/KIT/"
	lab, directory := servers.NewClone(t, true), t.TempDir()
	MustSucceed(os.MkdirAll(GetStoreDirectory(lab), 0o700)) // the store is in memory, but an import checks this mode
	MustReturn(lab.Fetch(ctx, bkv.FetchOptions{Prefixes: []string{prefix}}))
	servers.RunOffline(lab, func(offline *bkv.Repository) {
		for range 2 {
			if _, err := MustReturn(offline.OpenSnapshot(ctx, bkv.Staged)).ExportDirectory(ctx, directory, bkv.ExportOptions{Prefix: prefix}); err != nil {
				t.Fatalf("offline export: %v", err)
			}
		}
		if _, err := offline.ImportDirectory(ctx, directory, bkv.ImportOptions{}); err != nil {
			t.Errorf("offline import: %v", err)
		}
	})
	MustSucceed(lab.Close())
}
