package repair_test

import (
	"errors"
	"testing"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/lengthlog"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/remote"
	"github.com/cuvela/bkv/internal/remote/download"
	"github.com/cuvela/bkv/internal/remote/upload"
	. "github.com/cuvela/bkv/internal/remotetest"
)

// uploadHistoryAgain gives the first server one more upload of commits, which are a whole history with its head last.
func uploadHistoryAgain(servers *Remote, author *bkv.Repository, commits ...bkv.Hash) {
	ctx, local := servers.T.Context(), GetStore(author)
	duplicate := upload.SliceCopy{Commit: remote.GetCommitID(commits[len(commits)-1])}
	addObject := func(hash object.Hash, _ object.Kind) error {
		duplicate.Records = append(duplicate.Records, download.ObjectRecord{Hash: hash, Record: MustReturn(local.ReadRecord(hash))})
		return nil
	}
	for _, commit := range commits {
		MustSucceed(remote.WalkCommit(ctx, local, commit, addObject))
	}
	for _, commit := range commits {
		MustSucceed(addObject(commit, object.KindCommit))
	}
	session := MustReturn(OpenSession(createEmptyClone(servers), bkv.DefaultRemote))
	defer session.Close()
	MustSucceed(session.Load(ctx, lengthlog.Selection{}))
	MustReturn(upload.WriteCopies(ctx, session.Members[0].Server, []upload.SliceCopy{duplicate}))
}

// The upload of the child links to that of its parent, and a much later upload has both commits. Each of those two seems
// to be a substitute for the corrupt upload on which the other depends.
func TestScrubListsACommitWhoseSubstituteIsCorruptToo(t *testing.T) {
	servers := StartWithSmallPacks(t, 1)
	lab := servers.CloneFrom()
	heads := pushVersions(t, lab, "parent", "child")
	PushCommits(t, servers.CloneFrom(), "filler", 10, 50)
	uploadHistoryAgain(servers, lab, heads["parent"], heads["child"])
	corruptVersion(servers, "parent", 0)

	operator := createEmptyClone(servers)
	if _, err := operator.VerifyRemote(t.Context(), "", bkv.VerifyRemoteOptions{}); !errors.Is(err, bkv.ErrCorrupt) {
		t.Errorf("verify = %v, expected corrupt data", err)
	}
	ExpectRepair(t, operator, bkv.RepairOptions{}, bkv.ErrCorrupt)
	if statuses, err := operator.GetRemoteStatus(t.Context(), ""); statuses[0].MissingCommitCount == 0 {
		t.Errorf("status = %+v with error %v, expected a missing commit", statuses[0], err)
	}
	acceptLoss(servers)
	expectNoRecoveredBranch(servers)
}
