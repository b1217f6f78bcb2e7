package faulttest_test

import (
	"context"
	"errors"
	"fmt"
	"strings"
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

// The author reads the record only from its own last append, which is intact, and so are the positions of the witness.
func TestAuthorFindsAndRepairsItsZeroedLastEntry(t *testing.T) {
	for _, verifiesFirst := range []bool{false, true} {
		t.Run(fmt.Sprint("verify first ", verifiesFirst), func(t *testing.T) {
			ForEachServerCount(t, func(t *testing.T, servers *Remote) {
				lab := servers.CloneFrom()
				SaveNewCommit(t, lab, "first")
				head := SaveNewCommit(t, lab, "second")
				EditFile(servers.GetRecordPath(0, "heads/main"), func(data []byte) []byte {
					accepted := commitlog.Extent{Data: data}.Decode().Accepted
					clear(data[accepted[len(accepted)-1].Start : accepted[len(accepted)-1].End-commitlog.AnchorSize])
					return data
				})
				if servers.ReadHeads(0)["heads/main"] == head {
					t.Fatal("the entry is still readable")
				}
				if verifiesFirst {
					if _, err := lab.VerifyRemote(t.Context(), "", bkv.VerifyRemoteOptions{}); !errors.Is(err, bkv.ErrCorrupt) {
						t.Errorf("verify = %v, expected ErrCorrupt", err)
					}
				}
				ExpectRepair(t, lab, bkv.RepairOptions{}, nil)
				if actual := servers.ReadHeads(0)["heads/main"]; actual != head {
					t.Errorf("main is at %.12s after the repair, expected %.12s", actual, head)
				}
			})
		})
	}
}

// A pull selects its branch by name and by a glob. The record includes the push, although its writer has appended no note.
func TestPullSeesTheEntryOfAKilledWriter(t *testing.T) {
	ForEachServerCount(t, func(t *testing.T, servers *Remote) {
		SaveNewCommit(t, servers.CloneFrom(), "first")
		reader := servers.CloneFrom()
		MustReturn(reader.Pull(t.Context(), bkv.PullOptions{}))
		ctx, kill := context.WithCancel(t.Context())
		defer kill()
		writer := servers.WithAppendHook(0, func(path string, _ []byte) error {
			if strings.Contains(path, "/"+replica.FeedDirectory+"/") {
				kill()
			}
			return ctx.Err()
		}).CloneFrom()
		head := CommitKey(t, writer, "gain", "1")
		if _, err := writer.Push(ctx, bkv.PushOptions{}); err == nil || servers.ReadHeads(0)["heads/main"] != head {
			t.Fatalf("push = %v, expected a kill after its entry", err)
		}
		MustReturn(reader.Pull(t.Context(), bkv.PullOptions{}))
		ExpectRevision(t, reader, "main", head)
	})
}
