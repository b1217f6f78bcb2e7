package repair_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/cuvela/bkv"
	. "github.com/cuvela/bkv/internal/remotetest"
)

// emptyTag saves the tag release from the returned clone, and accepts its loss in another. With isRestored the servers lose
// the whole push, and otherwise one value.
func emptyTag(t *testing.T, servers *Remote, isRestored bool) (lab *bkv.Repository, commit bkv.Hash) {
	lab = servers.CloneFrom()
	pushVersions(t, lab, "first")
	restoreBackups := servers.TakeBackups()
	commit = pushVersions(t, lab, "tagged")["tagged"]
	MustReturn(lab.CreateTag(t.Context(), "release", commit.String()))
	MustReturn(lab.Push(t.Context(), bkv.PushOptions{Tags: true}))
	operator := servers.CloneLazily()
	if indexes := []int{0, 1}[:len(servers.URLs)]; isRestored {
		restoreBackups(indexes...)
	} else {
		corruptVersion(servers, "tagged", indexes...)
	}
	ExpectRepair(t, reopenClone(servers, operator), bkv.RepairOptions{AcceptLoss: true}, nil)
	expectValuesOnEachServer(servers, "release", nil)
	return reopenClone(servers, lab), commit
}

func TestRepairReturnsAnEmptiedTagToItsCommit(t *testing.T) {
	for _, options := range []struct{ isRestored, fetchesFirst bool }{{false, false}, {false, true}, {true, false}, {true, true}} {
		t.Run(fmt.Sprintf("%+v", options), func(t *testing.T) {
			ForEachServerCount(t, func(t *testing.T, servers *Remote) {
				lab, commit := emptyTag(t, servers, options.isRestored)
				reader := servers.CloneFrom()
				emptied := MustReturn(reader.Resolve(t.Context(), "release"))
				if options.fetchesFirst {
					MustReturn(lab.Fetch(t.Context(), bkv.FetchOptions{}))
				}
				ExpectRepair(t, lab, bkv.RepairOptions{}, nil)
				ExpectRepair(t, reader, bkv.RepairOptions{}, nil) // it has the emptied tag
				MustReturn(reader.Fetch(t.Context(), bkv.FetchOptions{}))
				ExpectRevision(t, reader, "release", commit)
				if slices.Contains(listRecoveredHeads(servers), emptied) {
					t.Error("a recovered branch has the commit without keys")
				}
				expectIdleRepair(servers)
				expectValuesOnEachServer(servers, "release", ReadAllValues(t, lab, commit.String()))
			})
		})
	}
}

func TestFetchFromAnotherRepositoryLeavesAnEmptiedTag(t *testing.T) {
	ctx, servers, otherServers := t.Context(), StartWithSmallPacks(t, 1), StartOnHTTP(t, 1)
	emptyTag(t, servers, false)
	reader, writer := servers.CloneFrom(), otherServers.CloneFrom()
	emptied := MustReturn(reader.Resolve(ctx, "release"))
	MustReturn(writer.CreateTag(ctx, "release", commitVersions(t, writer, "foreign").String()))
	MustReturn(writer.Push(ctx, bkv.PushOptions{Tags: true}))

	MustSucceed(reader.AddRemote(ctx, "other", otherServers.URLs...))
	MustReturn(reader.Fetch(ctx, bkv.FetchOptions{Remote: "other"}))
	ExpectRevision(t, reader, "release", emptied)
}

func TestFetchReturnsAnEmptiedTagAfterARestore(t *testing.T) {
	ctx, servers := t.Context(), StartWithSmallPacks(t, 1)
	lab := servers.CloneFrom()
	commit := pushVersions(t, lab, "first", "tagged")["tagged"]
	MustReturn(lab.CreateTag(ctx, "release", commit.String()))
	MustReturn(lab.Push(ctx, bkv.PushOptions{Tags: true}))
	restoreBackups := servers.TakeBackups()
	corruptVersion(servers, "tagged", 0)
	acceptLoss(servers)
	reader := servers.CloneFrom()
	restoreBackups(0)
	reader = reopenClone(servers, reader)
	ExpectRepair(t, reader, bkv.RepairOptions{}, nil)
	ExpectRevision(t, servers.CloneLazily(), "release", commit)

	MustReturn(reader.Fetch(ctx, bkv.FetchOptions{}))
	ExpectRevision(t, reader, "release", commit)
}
