package losstest

import (
	"errors"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/pack"
	. "github.com/cuvela/bkv/internal/remotetest"
	"github.com/cuvela/bkv/internal/reuse"
	"github.com/cuvela/bkv/internal/slice"
)

// expectUnusableDeltaIsRepaired stores a new version of a value as the result of getDelta, which has a valid checksum.
func expectUnusableDeltaIsRepaired(t *testing.T, getDelta func(target pack.Blob) []byte) {
	servers := startRemote(t, 1)
	author, content := servers.CloneFrom(), GetRevision(5000, 2)
	CommitKey(t, author, "table", GetRevision(5000, 0))
	ExpectPush(t, author, bkv.PushSaved, nil)
	head := CommitKey(t, author, "table", content)
	records := listAddedRecords(t, author, head)
	value := &records[slices.IndexFunc(records, func(record slice.Record) bool { return record.Kind == object.KindBlob })]
	value.Data = getDelta(newBlob(content))
	value.Base = pack.GetDeltaBase(value.Data)
	appendUpload(servers, head, 2, records)
	servers.ExpectDeltaCount(1)

	expectCorruptRemote(t, author)
	expectRepair(t, author, bkv.RepairOptions{}, nil)
	MustReturn(author.VerifyRemote(t.Context(), "", bkv.VerifyRemoteOptions{}))
	ExpectValue(t, servers.CloneLazily(), "main", "table", content)
	ExpectValue(t, servers.CloneFrom(), "main", "table", content)
}

func newBlob(content string) pack.Blob {
	return pack.Blob{Hash: object.ComputeHash(object.KindBlob, []byte(content)), Body: []byte(content)}
}

func TestDeltaWhoseBaseNoParentHasFailsTheClosureCheck(t *testing.T) {
	expectUnusableDeltaIsRepaired(t, func(target pack.Blob) []byte {
		return pack.EncodeDelta(target, newBlob(GetRevision(5000, 1)), nil, len(target.Body))
	})
}

func TestDeltaThatDecodesToOtherBytesFailsTheClosureCheck(t *testing.T) {
	expectUnusableDeltaIsRepaired(t, func(target pack.Blob) []byte {
		base := newBlob(GetRevision(5000, 0))
		base.Body = append(base.Body, "other offsets"...)
		return pack.EncodeDelta(target, base, nil, len(target.Body))
	})
}

// The closure check reads no reuse path: an object that an upload omits must be intact in another slice.
func TestNoReusePathExcusesAnObjectThatNoAncestorHas(t *testing.T) {
	for content, expectedErr := range map[string]error{"reverted": nil, "new": bkv.ErrCorrupt} {
		t.Run(content, func(t *testing.T) {
			servers := startRemote(t, 1)
			author := servers.CloneFrom()
			first, second := CommitKey(t, author, "a", "reverted"), CommitKey(t, author, "a", "other")
			ExpectPush(t, author, bkv.PushSaved, nil)
			head := CommitKey(t, author, "b", content)
			records := slices.DeleteFunc(listAddedRecords(t, author, head), func(record slice.Record) bool { return record.Kind == object.KindBlob })
			members := []object.Hash{second, first, MustReturn(author.ReadCommit(t.Context(), first.String())).Tree,
				head, MustReturn(author.ReadCommit(t.Context(), head.String())).Tree, MustReturn(author.ReadCommit(t.Context(), second.String())).Tree}
			random, paths := rand.New(rand.NewPCG(1, 0)), []reuse.Path{members[:3]}
			for range 2000 {
				path := make(reuse.Path, random.IntN(16))
				for index := range path {
					path[index] = members[random.IntN(len(members))]
				}
				paths = append(paths, path)
			}
			appendUpload(servers, head, 3, records, paths...)
			if _, err := author.VerifyRemote(t.Context(), "", bkv.VerifyRemoteOptions{}); !errors.Is(err, expectedErr) {
				t.Errorf("verify = %v, expected %v", err, expectedErr)
			}
		})
	}
}
