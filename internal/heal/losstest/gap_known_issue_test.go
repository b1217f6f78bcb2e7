package losstest

import (
	"testing"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/knownissue"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/objectwalk"
	. "github.com/cuvela/bkv/internal/remotetest"
)

// loseInheritedLeaf accepts the loss of a leaf that the head has from its parent. It returns a full clone that has the leaf.
func loseInheritedLeaf(t *testing.T, servers *Remote) *bkv.Repository {
	writer := servers.CloneFrom()
	commit := CommitKeys(t, writer, "archive", 0, 2000)
	pushVersions(t, writer, "later")
	var nodes []bkv.Hash
	MustSucceed(objectwalk.WalkCommit(t.Context(), GetStore(writer), commit, func(hash object.Hash, kind object.Kind) error {
		if kind == object.KindNode {
			nodes = append(nodes, hash)
		}
		return nil
	}))
	corruptObject(servers, nodes[len(nodes)/2], []int{0, 1}[:len(servers.URLs)]...) // a leaf that the later commit keeps
	acceptLoss(servers)
	return reopenClone(servers, writer)
}

func overwriteArchive(t *testing.T, lab *bkv.Repository) error {
	ctx := t.Context()
	err := lab.Update(ctx, func(batch *bkv.Batch) (err error) {
		for index := 0; err == nil && index < 2000; index++ {
			err = batch.PutBytes(GetTestKey("archive", index), []byte("new"))
		}
		return err
	})
	if err == nil {
		_, err = lab.Commit(ctx, "Write every key again")
	}
	return err
}

func TestKnownIssueKeyInALostTreeNodeCannotBeWritten(t *testing.T) {
	servers := startRemote(t, 1)
	loseInheritedLeaf(t, servers)
	knownissue.ExpectFailure(t, "UG21", "its loss has been accepted", overwriteArchive(t, servers.CloneFrom()))
}
