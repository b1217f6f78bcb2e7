package faulttest_test

import (
	"context"
	"errors"
	"testing"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/codec"
	"github.com/cuvela/bkv/internal/commitlog"
	. "github.com/cuvela/bkv/internal/remotetest"
	"github.com/cuvela/bkv/internal/replica"
)

func TestUnknownEntryIsDamage(t *testing.T) {
	servers := StartLocal(t, 1)
	SaveNewCommit(t, servers.CloneFrom(), "first")
	EditFile(servers.GetRecordPath(0, "heads/main"), func(data []byte) []byte {
		data = append(data, commitlog.EncodeBarrier(codec.ID{1})...)
		base := commitlog.Position{Offset: int64(len(data)), Anchor: commitlog.GetAnchor(codec.ID{1})}
		return append(data, MustReturn(commitlog.EncodeEntry(codec.ID{2}, base, []byte("unknown")))...)
	})
	if listing, err := bkv.ListRemote(t.Context(), servers.URLs, servers.Options.Remote); !errors.Is(err, bkv.ErrCorrupt) {
		t.Errorf("the listing is %v with %v, expected ErrCorrupt", listing, err)
	}
}

func TestEntryThatNoClientCouldDecodeIsNotEncoded(t *testing.T) {
	servers := StartLocal(t, 1)
	lab := servers.CloneFrom()
	head := SaveNewCommit(t, lab, "first")
	session := MustReturn(replica.Open(GetBackendConfig(lab, bkv.DefaultRemote)))
	defer session.Close()
	err := session.RunOperation(t.Context(), func(ctx context.Context) error {
		return session.Refresh(ctx, func(ctx context.Context, m *replica.Member) error {
			_, _, err := m.MoveRef(ctx, replica.Record{Ref: commitlog.GetRefID("heads/main")}, func(record replica.Record) (*commitlog.Update, error) {
				return &commitlog.Update{Name: "heads/main", Moves: []commitlog.Move{record.GetMove(), record.GetMove()}}, nil // one sequence twice
			})
			return err
		})
	})
	if !errors.Is(err, bkv.ErrInvalid) {
		t.Errorf("MoveRef = %v, expected ErrInvalid", err)
	}
	ExpectRevision(t, servers.CloneFrom(), "origin/main", head)
}
