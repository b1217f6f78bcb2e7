package catchup

import (
	"testing"

	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/slice"
	. "github.com/cuvela/bkv/internal/transport/transporttest" //nolint:staticcheck // assertion helpers
)

// A push that sends an old commit again names a slice that has only that commit, and links to the slice with the head.
func TestAncestorIsFoundBehindASliceWithOnlyResentCommits(t *testing.T) {
	f := newFixture(t)
	pushes := f.pushChain("heads/main", 3)
	ancestor, head, resent := pushes[1], pushes[2], pushes[2]
	_, entries, records, err := slice.Decode(pushes[0].Slice, pushes[0].slice.Data)
	MustSucceed(t, err)
	old := slice.Record{Hash: pushes[0].Head}
	for _, entry := range entries {
		if entry.Hash == old.Hash {
			old.Kind, old.Data = object.KindCommit, records[entry.Offset:][:entry.Length]
		}
	}
	resent.slice, err = slice.Encode(slice.Header{Nonce: f.session.GenerateID(), Links: []slice.Link{head.getLink()}}, []slice.Record{old})
	MustSucceed(t, err)
	resent.slice.SetLocation(f.session.GenerateID(), 0)
	resent.Slice = resent.slice.Address
	f.writeData(0, resent)
	if found, err := IsAncestor(t.Context(), f.session, f.session.Members[0], ancestor.Head, ancestor.Generation, resent.Move); !found || err != nil {
		t.Errorf("IsAncestor returned %t, %v; expected true, nil", found, err)
	}
}

// After a salvage, only the fallback link may lead to the parent of a commit, and through a slice with an older commit.
func TestAncestorIsFoundBehindAFallbackLink(t *testing.T) {
	f := newFixture(t)
	pushes := f.pushChain("heads/main", 4)
	sibling := f.push(f.prepare("heads/sibling", pushes[1]), 0)
	f.partLinks = []slice.Link{pushes[3].getLink()}
	older := f.push(f.prepare("heads/older"), 0)
	encoded, err := slice.Encode(slice.Header{Nonce: f.session.GenerateID(), Links: []slice.Link{older.getLink()}}, nil)
	MustSucceed(t, err)
	encoded.SetLocation(f.session.GenerateID(), 0)
	part, unlinkedParent := testPush{slice: encoded}, pushes[3]
	part.Slice, unlinkedParent.Slice, f.partLinks = encoded.Address, pushes[0].Slice, []slice.Link{slice.NewFallbackLink(encoded.Address)}
	head := f.prepare("heads/salvaged", unlinkedParent)
	f.writeData(0, part)
	f.writeData(0, head)
	for _, candidate := range []testPush{pushes[2], sibling} {
		expected := candidate.Head != sibling.Head
		if found, err := IsAncestor(t.Context(), f.session, f.session.Members[0], candidate.Head, candidate.Generation, head.Move); found != expected || err != nil {
			t.Errorf("IsAncestor of %s returned %t, %v; expected %t, nil", candidate.name, found, err, expected)
		}
	}
}
