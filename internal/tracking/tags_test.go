package tracking_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/cuvela/bkv"
	. "github.com/cuvela/bkv/internal/remotetest"
)

func expectTagAfterFetch(t *testing.T, repository *bkv.Repository, expected bkv.Hash) {
	t.Helper()
	MustReturn(repository.Fetch(t.Context(), bkv.FetchOptions{}))
	if actual, err := repository.Resolve(t.Context(), "v1"); actual != expected {
		t.Errorf("tag v1 = %s (%v), expected %s", actual, err, expected)
	}
}

// expectReusedTagError checks that a fetch fails, leaves the tag v1 at expected, and updates the branches.
func expectReusedTagError(t *testing.T, repository *bkv.Repository, expected bkv.Hash) {
	t.Helper()
	if _, err := repository.Fetch(t.Context(), bkv.FetchOptions{}); !errors.Is(err, bkv.ErrRefused) {
		t.Errorf("fetch = %v, expected ErrRefused", err)
	}
	if actual, err := repository.Resolve(t.Context(), "v1"); actual != expected {
		t.Errorf("tag v1 = %s (%v), expected %s", actual, err, expected)
	}
	MustReturn(repository.Fetch(t.Context(), bkv.FetchOptions{Branches: []string{"*"}}))
}

func TestProvisionalTagIsSavedByAFetchThatSeesItOnBothServers(t *testing.T) {
	pair := StartLocal(t, 2)
	author := pair.OpenClone(false)
	tagged := pair.PushUnsavedTag(t, author, "unsaved")
	reader := pair.OpenClone(false)
	for _, expectedSource := range []string{"origin", ""} {
		expectTagAfterFetch(t, reader, tagged)
		if source := string(MustReturn(GetStore(reader).Local.GetMetadata("provisional/tags/v1"))); source != expectedSource {
			t.Errorf("the tag is provisional on remote %q, expected %q", source, expectedSource)
		}
		MustReturn(author.Push(t.Context(), bkv.PushOptions{Tags: true}))
	}
}

func TestFetchedTagIsProvisionalUntilItIsSeenOnBothServers(t *testing.T) {
	for _, isLazy := range []bool{false, true} {
		t.Run(fmt.Sprint("lazy ", isLazy), func(t *testing.T) {
			pair := StartLocal(t, 2)
			unsavedAuthor, savedAuthor := pair.OpenClone(false), pair.OpenClone(false)
			unsaved := pair.PushUnsavedTag(t, unsavedAuthor, "unsaved")
			reader, earlyReader := pair.OpenClone(isLazy), pair.OpenClone(isLazy)
			expectTagAfterFetch(t, reader, unsaved)

			pair.ReplaceDisk(0, "")
			ExpectRepair(t, savedAuthor, bkv.RepairOptions{}, nil)
			if isLazy {
				expectTagAfterFetch(t, earlyReader, bkv.Hash{})
			} else {
				expectTagAfterFetch(t, earlyReader, unsaved)
			}
			PushTag(t, savedAuthor, "saved", nil)
			expectReusedTagError(t, reader, unsaved)
			if isLazy {
				expectReusedTagError(t, earlyReader, bkv.Hash{})
			} else {
				expectReusedTagError(t, earlyReader, unsaved)
			}
			expectTagAfterFetch(t, unsavedAuthor, unsaved)
		})
	}
}

// createRefusedTag returns a clone whose push of the tag v1 was refused, and the commit of the saved v1.
func createRefusedTag(t *testing.T) (*bkv.Repository, bkv.Hash) {
	pair := StartOnHTTP(t, 2)
	first := pair.CloneFrom()
	SaveNewCommit(t, first, "base")
	second := pair.CloneFrom()
	saved := PushTag(t, first, "saved", nil)
	MustReturn(first.Push(t.Context(), bkv.PushOptions{}))
	PushTag(t, second, "refused", bkv.ErrRefused)
	return second, saved
}

func TestFetchOfATagFailsIfAnotherRemoteHasTheLocalOne(t *testing.T) {
	lab, saved := createRefusedTag(t)
	backup := []string{t.TempDir()}
	MustSucceed(bkv.InitRemote(t.Context(), backup, bkv.RemoteOptions{}))
	MustSucceed(lab.AddRemote(t.Context(), "backup", backup...))
	MustReturn(lab.Push(t.Context(), bkv.PushOptions{Remote: "backup", Tags: true}))
	for _, options := range []bkv.FetchOptions{{Branches: []string{"v1"}}, {Tags: true}} {
		_, err := lab.Fetch(t.Context(), options)
		if !errors.Is(err, bkv.ErrRefused) || !strings.Contains(err.Error(), saved.String()) {
			t.Errorf("Fetch(%+v) = %v, expected ErrRefused with commit %s", options, err, saved)
		}
	}
	ExpectRevision(t, lab, "origin/main", saved)
	MustReturn(lab.Pull(t.Context(), bkv.PullOptions{}))
	MustReturn(lab.Sync(t.Context(), bkv.SyncOptions{}))
}

func TestSavedTagReplacesARefusedOne(t *testing.T) {
	lab, saved := createRefusedTag(t)
	refused := MustReturn(lab.Resolve(t.Context(), "v1"))
	expectTagAfterFetch(t, lab, saved)
	ExpectRevision(t, lab, "kept/origin/tags/v1-"+refused.String()[:12], refused)
	MustReturn(lab.Push(t.Context(), bkv.PushOptions{Tags: true, Branches: []string{"v1"}}))
}

func TestSavedTagReplacesARefusedOneWhileAServerIsOutOfService(t *testing.T) {
	for staleIndex := range 2 {
		t.Run(fmt.Sprint("server ", staleIndex), func(t *testing.T) {
			pair := StartLocal(t, 2)
			first := pair.CloneFrom()
			SaveNewCommit(t, first, "base")
			second := pair.CloneFrom()
			saved, refused := PushTag(t, first, "saved", nil), PushTag(t, second, "refused", bkv.ErrRefused)
			pair.ReplaceDisk(staleIndex, "")
			MustReturn(first.Repair(t.Context(), bkv.RepairOptions{Admit: true, Start: true}))

			MustReturn(second.Fetch(t.Context(), bkv.FetchOptions{Tags: true}))
			ExpectRevision(t, second, "v1", saved)
			ExpectRevision(t, second, "kept/origin/tags/v1-"+refused.String()[:12], refused)
			ExpectRepair(t, first, bkv.RepairOptions{}, nil)
			expectTagAfterFetch(t, second, saved)
		})
	}
}
