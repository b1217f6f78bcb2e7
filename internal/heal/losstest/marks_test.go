package losstest

import (
	"testing"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/commitlog"
	"github.com/cuvela/bkv/internal/object"
	. "github.com/cuvela/bkv/internal/remotetest"
	"github.com/cuvela/bkv/internal/replica"
	"github.com/cuvela/bkv/internal/slice"
)

func TestMarkedHeadBehindAGapIsNotLost(t *testing.T) {
	ctx, servers := t.Context(), startRemote(t, 1)
	writer := servers.CloneFrom()
	marked := commitVersions(t, writer, "marked") // No push names it.
	commits := pushVersions(t, writer, "recovered", "lost", "head")
	generation := MustReturn(object.ReadCommit(ctx, GetStore(writer), marked)).Generation
	corruptObject(servers, commits["lost"], 0)
	acceptLoss(servers)
	// The record shows a clone's restore of the head, after a repair had moved the branch back to the marked one.
	appendMove(servers, 0, "heads/main", func(move *commitlog.Move) {
		move.Kind, move.Previous = commitlog.MoveHealing, slice.Abbreviate(marked)
	})
	EditFile(getStorePath(servers, 0, "feeds/witness-0"), func([]byte) []byte { return nil })
	EditFile(getStorePath(servers, 0, replica.MarkPath), func(data []byte) []byte {
		return append(data, commitlog.Mark{Ref: commitlog.GetRefID("heads/main"), Head: marked, Generation: generation}.Encode()...)
	})
	if health := servers.GetHealth(0); health != bkv.ServerHealthy {
		t.Errorf("the server is %s, expected %s", health, bkv.ServerHealthy)
	}
}
