package losstest

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/commitlog"
	"github.com/cuvela/bkv/internal/knownissue"
	"github.com/cuvela/bkv/internal/packstore"
	. "github.com/cuvela/bkv/internal/remotetest"
)

// The upload of third and fourth has two lost commits, so their parents are unknown, and close no cycle.
func TestKnownIssueResentCommitGetsADescendantWithUnknownParentsAsAParent(t *testing.T) {
	c := newUploadChain(t)
	second, third, fourth, fifth := c.commits[1], c.commits[2], c.commits[3], c.commits[4]
	MustSucceed(SwitchTo(t.Context(), c.writer, "side", second.String()))
	side := CommitKey(t, c.writer, "side", "value")
	merged := MustReturn(c.writer.Merge(t.Context(), []string{fifth.String()}, bkv.MergeOptions{})).Commit
	c.writeUpload(second, second)
	c.writeUpload(fourth, third, fourth)
	c.writeUpload(second, second)
	c.writeUpload(side, side)
	c.writeUpload(merged, fifth, merged)
	var failure error
	if ancestors := c.acceptLoss(t, second, third, fourth)[second]; slices.Contains(ancestors, fourth) {
		failure = fmt.Errorf("commit %.12s has its descendant %.12s as an ancestor", second, fourth)
	}
	knownissue.ExpectFailure(t, "of a resent commit", "has its descendant", failure)
}

func TestKnownIssueCopyFailsForACorruptSliceWhoseObjectsItAlreadyHas(t *testing.T) {
	c, offsite := newUploadChain(t), newRemote(t, 1)
	MustReturn(bkv.CopyRemote(t.Context(), c.remote.URLs, offsite.URLs, bkv.CopyOptions{}, bkv.RemoteOptions{}))
	c.writeUpload(c.commits[0], c.commits[0])
	appendMove(c.remote, 0, "heads/main", func(move *commitlog.Move) { move.Slice = c.last.Slice })
	path := getPackPath(c.remote, 0, c.last.Slice, packstore.DataSuffix)
	records := c.remote.ListRecords(0)
	index := slices.IndexFunc(records, func(stored StoredRecord) bool { return stored.Path == path })
	records[index].EditBytes(func(record []byte) { record[len(record)/2]++ })

	_, failure := bkv.CopyRemote(t.Context(), c.remote.URLs, offsite.URLs, bkv.CopyOptions{}, bkv.RemoteOptions{})
	if errors.Is(failure, bkv.ErrCorrupt) {
		failure = fmt.Errorf("the copy reports a loss: %w", failure)
	}
	ExpectValue(t, offsite.CloneFrom(), "main", "scratch", getVersion("first"))
	knownissue.ExpectFailure(t, "of a redundant slice", "reports a loss", failure)
}
