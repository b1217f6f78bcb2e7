package losstest

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/catchup"
	"github.com/cuvela/bkv/internal/codec"
	"github.com/cuvela/bkv/internal/commitlog"
	"github.com/cuvela/bkv/internal/packstore"
	. "github.com/cuvela/bkv/internal/remotetest"
	"github.com/cuvela/bkv/internal/slice"
)

// uploadChain writes the uploads of pushes that end before their entries, each of which links to the previous one.
type uploadChain struct {
	remote *Remote
	writer *bkv.Repository
	last   commitlog.Move
	// commits[index] has the generation index+1. Only the first has been pushed.
	commits   []bkv.Hash
	packCount byte
}

func newUploadChain(t *testing.T) *uploadChain {
	c := &uploadChain{remote: startRemote(t, 1)}
	c.writer = c.remote.CloneFrom()
	c.commits, c.last = []bkv.Hash{pushVersions(t, c.writer, "first")["first"]}, readLastMove(c.remote, 0, "heads/main")
	for _, name := range []string{"second", "third", "fourth", "fifth"} {
		c.commits = append(c.commits, commitVersions(t, c.writer, name))
	}
	return c
}

// writeUpload writes an upload of commits, whose push has head.
func (c *uploadChain) writeUpload(head bkv.Hash, commits ...bkv.Hash) {
	var records []slice.Record
	for _, commit := range commits {
		records = append(records, listAddedRecords(c.remote.T, c.writer, commit)...)
	}
	encoded := MustReturn(slice.Encode(slice.Header{Links: []slice.Link{catchup.NewLink(commitlog.GetRefID("heads/main"), c.last)}}, records))
	c.packCount++
	encoded.SetLocation(codec.ID{c.packCount}, 0)
	path := getPackPath(c.remote, 0, encoded.Address, packstore.DataSuffix)
	MustSucceed(errors.Join(os.MkdirAll(filepath.Dir(path), 0o755), os.WriteFile(path, encoded.Data, 0o644)))
	c.last.Head, c.last.Slice = head, encoded.Address
}

// acceptLoss moves main to the last upload, corrupts lost, accepts that loss, and fetches into a new clone. It returns the ancestors that
// the repair has recorded for each lost commit.
func (c *uploadChain) acceptLoss(t *testing.T, lost ...bkv.Hash) map[bkv.Hash][]bkv.Hash {
	r := c.remote
	appendMove(r, 0, "heads/main", func(move *commitlog.Move) {
		move.Head, move.Generation, move.Slice = c.last.Head, MustReturn(c.writer.ReadCommit(t.Context(), c.last.Head.String())).Generation, c.last.Slice
	})
	r.CloneFrom()
	for _, commit := range lost {
		corruptObject(r, commit, 0)
	}
	expectRepair(t, createEmptyClone(r), bkv.RepairOptions{AcceptLoss: true}, nil)
	clone, ancestors := createEmptyClone(r), map[bkv.Hash][]bkv.Hash{}
	if _, err := clone.Fetch(t.Context(), bkv.FetchOptions{}); err != nil {
		t.Fatalf("the fetch has returned %v, expected no error", err)
	}
	for _, entry := range MustReturn(GetStore(clone).Graph.GetLosses().ListEntries()) {
		if entry.IsGap() {
			ancestors[entry.Object] = entry.Ancestors
		}
	}
	return ancestors
}

func expectAncestors(t *testing.T, ancestors map[bkv.Hash][]bkv.Hash, lost bkv.Hash, expected ...bkv.Hash) {
	t.Helper()
	if !slices.Equal(ancestors[lost], expected) {
		t.Errorf("commit %.12s has the ancestors %.12s, expected %.12s", lost, ancestors[lost], expected)
	}
}

func TestResentCommitWithoutAMoveGetsNoDescendantAsAParent(t *testing.T) {
	c := newUploadChain(t)
	second, third, fourth, fifth := c.commits[1], c.commits[2], c.commits[3], c.commits[4]
	c.writeUpload(second, second)
	c.writeUpload(third, third)
	c.writeUpload(fourth, fourth)
	c.writeUpload(fourth, second)
	c.writeUpload(fifth, fifth)
	expectAncestors(t, c.acceptLoss(t, second, third), third, second, c.commits[0])
}

func TestResentCommitGetsNoNewCommitOfItsUploadAsAParent(t *testing.T) {
	c := newUploadChain(t)
	second, third, fourth, fifth := c.commits[1], c.commits[2], c.commits[3], c.commits[4]
	c.writeUpload(second, second)
	c.writeUpload(third, third)
	c.writeUpload(fourth, fourth)
	c.writeUpload(fifth, second, fifth)
	expectAncestors(t, c.acceptLoss(t, second, third), third, second, c.commits[0])
}

func TestCommitThatIsResentWithItsChildKeepsItsParent(t *testing.T) {
	c := newUploadChain(t)
	second, third, fourth := c.commits[1], c.commits[2], c.commits[3]
	c.writeUpload(second, second)
	c.writeUpload(third, third)
	c.writeUpload(fourth, third, fourth)
	expectAncestors(t, c.acceptLoss(t, third), third, second, c.commits[0])
}

// A new branch starts at the resent commit, so a link names that commit as if it were the head of the upload.
func TestResentCommitThatALinkNamesGetsNoDescendantAsAParent(t *testing.T) {
	c := newUploadChain(t)
	second, third := c.commits[1], c.commits[2]
	MustSucceed(SwitchTo(t.Context(), c.writer, "side", second.String()))
	side := CommitKey(t, c.writer, "side", "value")
	merged := MustReturn(c.writer.Merge(t.Context(), []string{c.commits[3].String()}, bkv.MergeOptions{})).Commit
	c.writeUpload(second, second)
	c.writeUpload(third, third)
	c.writeUpload(second, second)
	c.writeUpload(side, side)
	c.writeUpload(merged, c.commits[3], merged)
	c.acceptLoss(t, second, third)
}
