package tracking_test

import (
	"testing"

	"github.com/cuvela/bkv"
	. "github.com/cuvela/bkv/internal/remotetest"
)

// cloneWithTags saves the tag v1, and returns its commit and a clone that also has the unpushed tag "local".
func cloneWithTags(t *testing.T, servers *Remote) (archive *bkv.Repository, tagged bkv.Hash) {
	lab := servers.CloneFrom()
	SaveNewCommit(t, lab, "base")
	tagged = PushTag(t, lab, "tagged", nil)
	archive = servers.CloneFrom()
	MustReturn(archive.CreateTag(t.Context(), "local", "main"))
	return archive, tagged
}

func TestRebuildAtNewURLsRestoresTheSavedTags(t *testing.T) {
	for name, repairs := range map[string][]bkv.RepairOptions{"one repair": {{}}, "resumed repair": {{Start: true}, {}}} {
		t.Run(name, func(t *testing.T) {
			archive, tagged := cloneWithTags(t, StartWithSmallPacks(t, 2))
			replacements := StartOnHTTP(t, 2)
			replacements.ReplaceDisk(0, "")
			replacements.ReplaceDisk(1, "")
			MustSucceed(archive.SetRemoteURLs(t.Context(), bkv.DefaultRemote, t.TempDir(), t.TempDir()))
			MustSucceed(archive.SetRemoteURLs(t.Context(), bkv.DefaultRemote, replacements.URLs...))
			for _, options := range repairs {
				ExpectRepair(t, archive, options, nil)
			}
			for index := range replacements.Roots {
				tables, _ := replacements.ReplayRecord(index)
				if head := tables.Refs["tags/v1"].Head; head != tagged || len(tables.Refs) != 2 {
					t.Errorf("server %d has %d refs and v1 at %s, expected 2 and %s", index, len(tables.Refs), head, tagged)
				}
			}
			MustReturn(archive.Fetch(t.Context(), bkv.FetchOptions{Tags: true}))
			if pending := MustReturn(GetStore(archive).GetState()).ListRefs("pending/"); len(pending) > 0 {
				t.Errorf("pending refs after a fetch = %v, expected none", pending)
			}
		})
	}
}

func TestRepairOfACopyGetsNoTagOfAnEarlierURL(t *testing.T) {
	servers := StartWithSmallPacks(t, 1)
	SaveNewCommit(t, servers.CloneFrom(), "old")
	copied := StartOnHTTP(t, 1)
	copied.ReplaceDisk(0, servers.BackUp(0))
	archive, _ := cloneWithTags(t, servers)
	MustSucceed(archive.SetRemoteURLs(t.Context(), bkv.DefaultRemote, copied.URLs...))
	ExpectRepair(t, archive, bkv.RepairOptions{}, nil)
	if tables, _ := copied.ReplayRecord(0); len(tables.Refs) != 1 {
		t.Errorf("the copy has the refs %v, expected only main", tables.Refs)
	}
}
