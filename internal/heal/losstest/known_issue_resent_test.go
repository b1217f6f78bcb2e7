package losstest

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/catchup"
	"github.com/cuvela/bkv/internal/codec"
	"github.com/cuvela/bkv/internal/commitlog"
	"github.com/cuvela/bkv/internal/knownissue"
	"github.com/cuvela/bkv/internal/packstore"
	. "github.com/cuvela/bkv/internal/remotetest"
	"github.com/cuvela/bkv/internal/slice"
)

// Each push but the last ends before its entry, and the next one links to its upload. One of them sends the second commit again.
func TestKnownIssueResentCommitWithoutAMoveGetsItsDescendantAsAParent(t *testing.T) {
	r := startRemote(t, 1)
	writer := r.CloneFrom()
	pushVersions(t, writer, "first")
	last, packCount := readLastMove(r, 0, "heads/main"), byte(0)
	writeUpload := func(commit, head bkv.Hash, generation int64) {
		header := slice.Header{Links: []slice.Link{catchup.NewLink(commitlog.GetRefID("heads/main"), last)}}
		encoded := MustReturn(slice.Encode(header, listAddedRecords(t, writer, commit)))
		packCount++
		encoded.SetLocation(codec.ID{packCount}, 0)
		path := getPackPath(r, 0, encoded.Address, packstore.DataSuffix)
		MustSucceed(errors.Join(os.MkdirAll(filepath.Dir(path), 0o755), os.WriteFile(path, encoded.Data, 0o644)))
		last.Head, last.Generation, last.Slice = head, generation, encoded.Address
	}
	second, third := commitVersions(t, writer, "second"), commitVersions(t, writer, "third")
	fourth, fifth := commitVersions(t, writer, "fourth"), commitVersions(t, writer, "fifth")
	writeUpload(second, second, 2)
	writeUpload(third, third, 3)
	writeUpload(fourth, fourth, 4)
	writeUpload(second, fourth, 4)
	writeUpload(fifth, fifth, 5)
	appendMove(r, 0, "heads/main", func(move *commitlog.Move) { move.Head, move.Generation, move.Slice = fifth, 5, last.Slice })
	r.CloneFrom()

	corruptObject(r, second, 0)
	corruptObject(r, third, 0)
	expectRepair(t, createEmptyClone(r), bkv.RepairOptions{AcceptLoss: true}, nil)
	_, failure := createEmptyClone(r).Fetch(t.Context(), bkv.FetchOptions{})
	knownissue.ExpectFailure(t, "seed 9000210001623", "generation number", failure)
}
