package tracking_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/knownissue"
	. "github.com/cuvela/bkv/internal/remotetest"
	"github.com/cuvela/bkv/internal/transport"
)

func TestKnownIssueLostPartialPushReturnsWithoutItsTag(t *testing.T) {
	pair, ctx := StartLocal(t, 2), t.Context()
	operator := pair.CloneFrom()
	SaveNewCommit(t, operator, "base")
	backup := pair.BackUp(0)
	author := pair.WithAppendHook(1, func(path string, _ []byte) error {
		if strings.HasSuffix(path, ".data") {
			return transport.ErrNoSpace
		}
		return nil
	}).CloneFrom()
	CommitKey(t, author, "gain", "1.02")
	MustReturn(author.CreateTag(ctx, "v1", "HEAD"))
	commit := PushPartially(t, author, "data")
	reader := pair.CloneFrom()
	MustReturn(reader.Resolve(ctx, "v1"))
	pair.ReplaceDisk(0, backup)
	ExpectRepair(t, operator, bkv.RepairOptions{}, nil)
	MustReturn(reader.Fetch(ctx, bkv.FetchOptions{}))
	ExpectRevision(t, pair.CloneFrom(), "origin/main", commit)
	var err error
	if tags := MustReturn(operator.ListRemote(ctx, "")).Tags; len(tags) != 1 {
		err = fmt.Errorf("the remote has the branch of the push, and the tags %v", tags)
	}
	knownissue.ExpectFailure(t, "WC3", "the tags []", err)
}
