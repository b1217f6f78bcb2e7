package push_test

import (
	"bytes"
	"errors"
	"slices"
	"strings"
	"testing"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/object"
	. "github.com/cuvela/bkv/internal/remotetest"
)

// pushVersions pushes one commit for each of names, which changes the key "scratch" and adds another.
func pushVersions(t *testing.T, writer *bkv.Repository, names ...string) (commit bkv.Hash) {
	for _, name := range names {
		MustSucceed(writer.PutBytes(t.Context(), "run/"+name, []byte(name)))
		commit = CommitKey(t, writer, "scratch", getVersion(name))
		ExpectPush(t, writer, bkv.PushSaved, nil)
	}
	return commit
}

func getVersion(name string) string { return name + string(generateBytes(byte(len(name)), 600)) }

// openOperator returns a repository without objects.
func openOperator(servers *Remote) *bkv.Repository {
	repository := MustReturn(bkv.Init(servers.T.TempDir(), servers.Options))
	servers.T.Cleanup(func() { MustSucceed(repository.Close()) })
	MustSucceed(repository.AddRemote(servers.T.Context(), bkv.DefaultRemote, servers.URLs...))
	return repository
}

// loseObjects corrupts hashes on every server, with the tables that name any but the first, and accepts their loss. It returns lab without its cached objects.
func loseObjects(t *testing.T, servers *Remote, lab *bkv.Repository, hashes ...bkv.Hash) *bkv.Repository {
	var records []StoredRecord // a corrupt slice lists none
	for index := range servers.URLs {
		records = append(records, slices.DeleteFunc(servers.ListRecords(index), func(stored StoredRecord) bool { return !slices.Contains(hashes, stored.Hash) })...)
	}
	expectEqual(t, "the number of records to corrupt", len(records), len(hashes)*len(servers.URLs))
	for _, stored := range records {
		stored.EditBytes(func(record []byte) { record[len(record)/2] ^= 1 })
	}
	// A table would name the objects that a lost node hides.
	for index := range servers.URLs {
		servers.EditFiles(index, "packs/*.*", func(data []byte) []byte {
			for _, hash := range hashes[1:] {
				data = bytes.ReplaceAll(data, hash[:8], make([]byte, 8))
			}
			return data
		})
	}
	operator := openOperator(servers)
	ExpectRepair(t, operator, bkv.RepairOptions{}, bkv.ErrCorrupt)
	ExpectRepair(t, operator, bkv.RepairOptions{AcceptLoss: true}, nil)
	reopened := MustReturn(bkv.Open(lab.Directory(), servers.Options))
	t.Cleanup(func() { MustSucceed(reopened.Close()) })
	return reopened
}

// expectValueAfterReplacements requires that the remote has no new problem and that each server has the value of key, also after
// each server has been replaced.
func expectValueAfterReplacements(t *testing.T, servers *Remote, revision, key, expected string) {
	t.Helper()
	expectIntact := func() {
		t.Helper()
		result, err := openOperator(servers).VerifyRemote(t.Context(), "", bkv.VerifyRemoteOptions{})
		isNew := func(problem bkv.Problem) bool { return !strings.Contains(problem.Message, "accepted") }
		if slices.ContainsFunc(result.Problems, isNew) || err != nil && !errors.Is(err, bkv.ErrCorrupt) {
			t.Fatalf("verify = %v with the problems %+v", err, result.Problems)
		}
		for _, url := range servers.URLs {
			reader := servers.CloneLazily()
			MustSucceed(reader.SetRemoteURLs(t.Context(), bkv.DefaultRemote, url))
			ExpectValue(t, reader, revision, key, expected)
		}
	}
	expectIntact()
	for index := range servers.URLs {
		servers.ReplaceDisk(index, "")
		ExpectRepair(t, openOperator(servers), bkv.RepairOptions{Quick: true}, nil)
	}
	expectIntact()
	ExpectRepair(t, openOperator(servers), bkv.RepairOptions{}, nil)
	MustReturn(servers.CloneFrom().Verify(t.Context()))
}

// commitOnRootNode returns a lazy clone with a commit on the branch lab, which replaces the root node of a parent whose values it lacks.
func commitOnRootNode(t *testing.T, servers *Remote) (lab *bkv.Repository, commit, root bkv.Hash) {
	parent := pushVersions(t, servers.CloneFrom(), "first", "incomplete")
	lab = servers.CloneLazily()
	MustSucceed(SwitchTo(t.Context(), lab, "lab"))
	commit = CommitKey(t, lab, "later", "value")
	pushVersions(t, servers.CloneFrom(), "other")
	return lab, commit, MustReturn(object.ReadCommit(t.Context(), GetStore(lab), parent)).Tree
}

// The new commit would fail the closure check, since only this clone has the root node of its parent.
func TestPushOnALostTreeNodeThatHidesALostValueIsRefused(t *testing.T) {
	ctx, servers := t.Context(), StartWithSmallPacks(t, 2)
	lab, commit, root := commitOnRootNode(t, servers)
	lab = loseObjects(t, servers, lab, root, object.ComputeHash(object.KindBlob, []byte(getVersion("incomplete"))))
	if _, err := lab.Sync(ctx, bkv.SyncOptions{}); !errors.Is(err, bkv.ErrCorrupt) || !strings.Contains(err.Error(), "cherry-pick") {
		t.Fatalf("Sync = %v, expected ErrCorrupt with advice", err)
	}

	MustReturn(lab.Fetch(ctx, bkv.FetchOptions{}))
	MustSucceed(SwitchTo(ctx, lab, "again", "origin/main"))
	MustReturn(lab.CherryPick(ctx, commit.String(), bkv.PickOptions{}))
	MustReturn(lab.Sync(ctx, bkv.SyncOptions{}))
	MustReturn(lab.PerformMaintenance(ctx, bkv.MaintenanceOptions{}))
	ExpectRepair(t, lab, bkv.RepairOptions{}, nil)
	expectValueAfterReplacements(t, servers, "origin/again", "later", "value")
}

// The refused upload reaches the start of the new branch, and must not become its base.
func TestRefusedUploadOnALostTreeNodeBlocksNoOtherBranch(t *testing.T) {
	ctx, servers := t.Context(), StartWithSmallPacks(t, 2)
	lab, _, root := commitOnRootNode(t, servers)
	lab = loseObjects(t, servers, lab, root, object.ComputeHash(object.KindBlob, []byte(getVersion("incomplete"))))
	MustReturn(lab.Fetch(ctx, bkv.FetchOptions{}))
	if _, err := lab.Push(ctx, bkv.PushOptions{}); !errors.Is(err, bkv.ErrCorrupt) {
		t.Fatalf("Push = %v, expected ErrCorrupt", err)
	}
	MustSucceed(SwitchTo(ctx, lab, "again", "lab~2"))
	CommitKey(t, lab, "later", "value")
	ExpectPush(t, lab, bkv.PushSaved, nil)
	expectValueAfterReplacements(t, servers, "origin/again", "later", "value")
}
