package repair_test

import (
	"errors"
	"testing"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/lengthlog"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/pack"
	"github.com/cuvela/bkv/internal/remote"
	"github.com/cuvela/bkv/internal/remote/download"
	"github.com/cuvela/bkv/internal/remote/upload"
	. "github.com/cuvela/bkv/internal/remotetest"
)

// uploadWithCachedDeltas writes head, a child of main, to the first server with every delta that author has cached.
func uploadWithCachedDeltas(servers *Remote, author *bkv.Repository, head bkv.Hash) lengthlog.Slice {
	ctx, local := servers.T.Context(), GetStore(author)
	var records []download.ObjectRecord
	addObject := func(hash object.Hash, _ object.Kind) error {
		record := local.ReadDelta(hash)
		if record == nil {
			record = MustReturn(local.ReadRecord(hash))
		}
		records = append(records, download.ObjectRecord{Hash: hash, Base: pack.GetDeltaBase(record), Record: record})
		return nil
	}
	MustSucceed(errors.Join(remote.WalkCommit(ctx, local, head, addObject), addObject(head, object.KindCommit)))
	tables, _ := servers.ReplayRecord(0)
	parent := tables.Refs["heads/main"]
	getHeader := func([]lengthlog.Slice) *remote.Header {
		return &remote.Header{Dependencies: []remote.Link{remote.NewLink(parent.Slice, parent.Head)}}
	}
	session := MustReturn(OpenSession(servers.CloneLazily(), bkv.DefaultRemote))
	defer session.Close()
	MustSucceed(session.Load(ctx, lengthlog.Selection{}))
	return MustReturn(upload.WriteCopies(ctx, session.Members[0].Server, []upload.SliceCopy{{Records: records, GetHeader: getHeader}}))[0]
}

func TestDeltaWhoseBaseNoParentHasFailsTheClosureCheck(t *testing.T) {
	t.Parallel()
	servers, ctx := StartWithFormat(t, 1, 2), t.Context()
	author := servers.CloneFrom()
	CommitKey(t, author, "table", GetRevision(5000, 0))
	ExpectPush(t, author, bkv.PushSaved, nil)
	head := CommitKey(t, author, "table", GetRevision(5000, 2))
	MustSucceed(SwitchTo(ctx, author, "unpushed", "main~1"))
	CommitKey(t, author, "table", GetRevision(5000, 1))
	CommitKey(t, author, "table", GetRevision(5000, 2))
	servers.AppendUpdate(0, "heads/main", head, uploadWithCachedDeltas(servers, author, head))
	servers.ExpectDeltaCount(1)

	if _, err := author.VerifyRemote(ctx, "", bkv.VerifyRemoteOptions{}); !errors.Is(err, bkv.ErrCorrupt) {
		t.Fatalf("VerifyRemote returned %v, expected ErrCorrupt", err)
	}
	ExpectRepair(t, author, bkv.RepairOptions{}, nil)
	MustReturn(author.VerifyRemote(ctx, "", bkv.VerifyRemoteOptions{}))
	ExpectValue(t, servers.CloneLazily(), "main", "table", GetRevision(5000, 2))
	ExpectValue(t, servers.CloneFrom(), "main", "table", GetRevision(5000, 2))
}
