package bkv

import (
	"errors"
	"fmt"
	"testing"
)

// startUsedPair returns a pair with enough pushes for its entries to quote durable positions.
func startUsedPair(t *testing.T) (*testRemote, *Repository) {
	remote := startTestRemote(t, 2)
	repository := remote.cloneFrom()
	for index := range 3 {
		commitRandomValues(t, repository, fmt.Sprint("push", index), 1, 100)
		mustReturn(repository.Push(t.Context(), PushOptions{}))
	}
	return remote, repository
}

func TestCorrectedURLMarksNoServerAsStale(t *testing.T) {
	remote, writer := startUsedPair(t)
	foreign, _ := startUsedPair(t)
	repository := mustReturn(Init(t.TempDir(), remote.options))
	defer repository.Close()
	mustSucceed(repository.AddRemote(t.Context(), DefaultRemote, remote.urls[0], foreign.urls[1]))
	if _, err := repository.Fetch(t.Context(), FetchOptions{}); !errors.Is(err, ErrInvalid) {
		t.Fatalf("fetch from servers of two pairs: %v, expected ErrInvalid", err)
	}
	mustSucceed(repository.SetRemoteURLs(t.Context(), DefaultRemote, remote.urls...))
	mustReturn(repository.Fetch(t.Context(), FetchOptions{}))
	if _, err := writer.Push(t.Context(), PushOptions{}); err != nil {
		t.Errorf("push of another clone after the correction: %v", err)
	}
}

func TestForeignServerIsRefusedWhileItsPeerIsUnreachable(t *testing.T) {
	remote, _ := startUsedPair(t)
	foreign, _ := startUsedPair(t)
	repository := remote.cloneFrom(remote.urls[0])
	mustSucceed(repository.SetRemoteURLs(t.Context(), DefaultRemote, remote.urls[0], foreign.urls[1]))
	remote.servers[0].Close()
	if result, err := repository.Fetch(t.Context(), FetchOptions{}); !errors.Is(err, ErrInvalid) {
		t.Errorf("fetch updated %v with error %v, expected ErrInvalid", result.Updated, err)
	}
}
