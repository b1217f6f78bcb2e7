package bkv

import (
	"errors"
	"fmt"
	"strings"
	"testing"
)

// pushTag commits a key under prefix, and pushes only the tag v1 of that commit.
func pushTag(t *testing.T, repository *Repository, prefix string, expectedErr error) Hash {
	t.Helper()
	commit := commitKeys(t, repository, prefix, 0, 1)
	mustReturn(repository.CreateTag(t.Context(), "v1", "HEAD"))
	if _, err := repository.Push(t.Context(), PushOptions{Branches: []string{"v1"}}); !errors.Is(err, expectedErr) {
		t.Fatalf("push = %v, expected %v", err, expectedErr)
	}
	return commit
}

func expectTagAfterFetch(t *testing.T, repository *Repository, expected Hash) {
	t.Helper()
	mustReturn(repository.Fetch(t.Context(), FetchOptions{}))
	if actual, err := repository.Resolve(t.Context(), "v1"); actual != expected {
		t.Errorf("tag v1 = %s (%v), expected %s", actual, err, expected)
	}
}

func TestFetchedTagIsProvisionalUntilItIsSeenOnBothServers(t *testing.T) {
	for _, isLazy := range []bool{false, true} {
		t.Run(fmt.Sprint("lazy ", isLazy), func(t *testing.T) {
			pair := startFaultyRemote(t, 2)
			unsavedAuthor, savedAuthor := pair.openClone(false), pair.openClone(false)
			pair.servers[1].isDown.Store(true)
			unsaved := pushTag(t, unsavedAuthor, "unsaved", ErrPartial)
			pair.servers[1].isDown.Store(false)
			reader, earlyReader := pair.openClone(isLazy), pair.openClone(isLazy)
			expectTagAfterFetch(t, reader, unsaved)

			pair.servers[0].replaceDisk("")
			mustReturn(savedAuthor.Repair(t.Context(), RepairOptions{}))
			if isLazy {
				expectTagAfterFetch(t, earlyReader, Hash{})
			} else {
				expectTagAfterFetch(t, earlyReader, unsaved)
			}
			saved := pushTag(t, savedAuthor, "saved", nil)
			expectTagAfterFetch(t, reader, saved)
			expectTagAfterFetch(t, earlyReader, saved)
			expectTagAfterFetch(t, unsavedAuthor, unsaved)
			if source := string(mustReturn(reader.store.GetMetadata("provisional/tags/v1"))); source != "" {
				t.Errorf("the saved tag is still provisional on remote %q", source)
			}
		})
	}
}

func TestSecondServerAloneAcceptsNoNewTag(t *testing.T) {
	ctx, pair := t.Context(), startFaultyRemote(t, 2)
	author := pair.openClone(false)
	pushTag(t, author, "saved", nil)
	mustSucceed(author.SetRemoteURLs(ctx, DefaultRemote, pair.roots[1]))
	pushPartially(t, author, "with a saved tag")

	mustReturn(author.CreateTag(ctx, "v2", "HEAD"))
	_, err := author.Push(ctx, PushOptions{Tags: true})
	if !errors.Is(err, ErrInvalid) || !strings.Contains(err.Error(), `tag "v2"`) {
		t.Errorf("push = %v, expected ErrInvalid that names the tag", err)
	}
	if tags := mustReturn(author.ListRemote(ctx, "")).Tags; len(tags) != 1 {
		t.Errorf("the second server has the tags %v, expected only v1", tags)
	}
}
