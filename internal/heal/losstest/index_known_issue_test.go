package losstest

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/backend"
	"github.com/cuvela/bkv/internal/knownissue"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/objectwalk"
	. "github.com/cuvela/bkv/internal/remotetest"
)

func TestKnownIssueRemoteWithALostCommitHasNoAncestryIndex(t *testing.T) {
	t.Parallel()
	hasIndex := func(losesCommit bool) bool {
		servers := NewLocal(t, 1)
		author := servers.CloneFrom()
		gap := commitVersions(t, author, "first", "gap")
		pushVersions(t, author, "last")
		if losesCommit {
			corruptObject(servers, gap, 0)
			acceptLoss(servers)
		}
		AdjustEnvironment(&servers.Options.Remote, func(environment *backend.Environment) { environment.Sizes.AncestryObjectCount = 1 })
		MustReturn(servers.CloneFrom().PerformMaintenance(t.Context(), bkv.MaintenanceOptions{}))
		return len(servers.GlobFiles(0, "buckets/ancestry/manifest")) > 0
	}
	var failure error
	if !hasIndex(false) {
		t.Fatal("a remote without a loss has no ancestry index")
	} else if !hasIndex(true) {
		failure = errors.New("the remote has no ancestry index after the loss")
	}
	knownissue.ExpectFailure(t, "N40", "after the loss", failure)
}

func TestKnownIssueKeyIndexStopsAtALostTreeNode(t *testing.T) {
	t.Parallel()
	// countDownloads returns how many trees of later commits a new lazy clone downloads for the log of a key.
	countDownloads := func(losesNode bool) (treeCount int) {
		servers := NewLocal(t, 1)
		author := servers.CloneFrom()
		commitVersions(t, author, "first")
		damaged := CommitKeys(t, author, "archive", 0, 2000)
		pushVersions(t, author, "next", "queried")
		if losesNode {
			var nodes []bkv.Hash
			MustSucceed(objectwalk.WalkCommit(t.Context(), GetStore(author), damaged, func(hash object.Hash, kind object.Kind) error {
				if kind == object.KindNode {
					nodes = append(nodes, hash)
				}
				return nil
			}))
			corruptObject(servers, nodes[len(nodes)/2], 0)
			acceptLoss(servers)
		}
		author = servers.CloneLazily()
		var later []bkv.Hash
		for index := range 40 {
			head := SaveNewCommit(t, author, fmt.Sprint("later/", index))
			later = append(later, MustReturn(object.ReadCommit(t.Context(), GetStore(author), head)).Tree)
		}
		AdjustEnvironment(&servers.Options.Remote, func(environment *backend.Environment) { environment.Sizes.AncestryObjectCount = 1 })
		MustReturn(servers.CloneLazily().PerformMaintenance(t.Context(), bkv.MaintenanceOptions{}))
		reader := servers.CloneLazily()
		if commits := CollectItems(reader.LogFiltered(t.Context(), bkv.LogFilter{Key: new("run/queried")}, "main")); len(commits) != 1 {
			t.Errorf("the log has %d commits, expected 1", len(commits))
		}
		return len(slices.DeleteFunc(later, GetStore(reader).NeedsDownload))
	}
	const maxTreeCount = 5
	var failure error
	if treeCount := countDownloads(false); treeCount > maxTreeCount {
		t.Fatalf("without a loss, the log has downloaded %d unrelated trees, expected at most %d", treeCount, maxTreeCount)
	} else if treeCount = countDownloads(true); treeCount > maxTreeCount {
		failure = fmt.Errorf("the log has downloaded %d unrelated trees after the loss", treeCount)
	}
	knownissue.ExpectFailure(t, "N40", "after the loss", failure)
}
