package losstest

import (
	"fmt"
	"testing"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/commitlog"
	. "github.com/cuvela/bkv/internal/remotetest"
)

// The upload that sends the second commit again links to the head, which is no parent of that commit.
func TestCloneAfterTheAcceptedLossOfAResentCommit(t *testing.T) {
	r := startRemote(t, 1)
	writer := r.CloneFrom()
	commits := pushVersions(t, writer, "first", "second", "third", "fourth")
	original := readEntries(r, 0, "heads/main")[1]
	appendUpload(r, commits["fourth"], 4, listAddedRecords(t, writer, commits["second"]))
	corruptObject(r, commits["second"], 0)
	corruptHeader(r, 0, MustReturn(commitlog.DecodeUpdate(original.Payload)).GetLastMove().Slice)
	expectRepair(t, createEmptyClone(r), bkv.RepairOptions{AcceptLoss: true}, nil)
	cloneEachServer(r)
}

// A lost commit hides the generations that show the head to be newer than the resent commit.
func TestCloneAfterTheAcceptedLossOfAResentCommitAndItsChild(t *testing.T) {
	for _, names := range [][]string{{"first", "second", "third"}, {"first", "second", "third", "fourth"}} {
		t.Run(fmt.Sprint(len(names), " commits"), func(t *testing.T) {
			r := startRemote(t, 1)
			writer := r.CloneFrom()
			commits := pushVersions(t, writer, names...)
			appendUpload(r, commits[names[len(names)-1]], int64(len(names)), listAddedRecords(t, writer, commits["second"]))
			pushVersions(t, writer, "last")
			corruptObject(r, commits["second"], 0)
			corruptObject(r, commits["third"], 0)
			corruptHeader(r, 0, MustReturn(commitlog.DecodeUpdate(readEntries(r, 0, "heads/main")[1].Payload)).GetLastMove().Slice)
			expectRepair(t, createEmptyClone(r), bkv.RepairOptions{AcceptLoss: true}, nil)
			r.CloneFrom()
			cloneEachServer(r)
		})
	}
}
