package mirror_test

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/cuvela/bkv"
	. "github.com/cuvela/bkv/internal/remotetest"
	"github.com/cuvela/bkv/internal/transport"
)

func TestCorrectedURLMarksNoServerAsStale(t *testing.T) {
	remote, writer := StartUsedPair(t)
	foreign, _ := StartUsedPair(t)
	repository := MustReturn(bkv.Init(t.TempDir(), remote.Options))
	defer repository.Close()
	MustSucceed(repository.AddRemote(t.Context(), bkv.DefaultRemote, remote.URLs[0], foreign.URLs[1]))
	if _, err := repository.Fetch(t.Context(), bkv.FetchOptions{}); !errors.Is(err, bkv.ErrInvalid) {
		t.Fatalf("fetch from servers of two pairs: %v, expected ErrInvalid", err)
	}
	MustSucceed(repository.SetRemoteURLs(t.Context(), bkv.DefaultRemote, remote.URLs...))
	MustReturn(repository.Fetch(t.Context(), bkv.FetchOptions{}))
	if _, err := writer.Push(t.Context(), bkv.PushOptions{}); err != nil {
		t.Errorf("push of another clone after the correction: %v", err)
	}
}

func TestForeignServerIsRefusedWhileItsPeerIsUnreachable(t *testing.T) {
	remote, _ := StartUsedPair(t)
	foreign, _ := StartUsedPair(t)
	repository := remote.CloneFrom(remote.URLs[0])
	MustSucceed(repository.SetRemoteURLs(t.Context(), bkv.DefaultRemote, remote.URLs[0], foreign.URLs[1]))
	remote.Servers[0].Close()
	if result, err := repository.Fetch(t.Context(), bkv.FetchOptions{}); !errors.Is(err, bkv.ErrInvalid) {
		t.Errorf("fetch updated %v with error %v, expected ErrInvalid", result.Updated, err)
	}
}

func TestInitRemoteRefusesUnsuitableDirectories(t *testing.T) {
	remote, occupied, empty := StartOnHTTP(t, 1), t.TempDir(), t.TempDir()
	MustSucceed(os.WriteFile(filepath.Join(occupied, "results.csv"), nil, 0o644))
	alias := filepath.Join(t.TempDir(), "alias")
	MustSucceed(os.Symlink(empty, alias))
	for _, urls := range [][]string{remote.URLs, {occupied}, {empty, occupied}, {empty, alias}} {
		if err := bkv.InitRemote(t.Context(), urls, bkv.RemoteOptions{}); !errors.Is(err, bkv.ErrInvalid) {
			t.Errorf("InitRemote(%v) = %v, expected ErrInvalid", urls, err)
		}
	}
	if _, err := bkv.ListRemote(t.Context(), []string{empty}, bkv.RemoteOptions{}); !errors.Is(err, bkv.ErrInvalid) {
		t.Errorf("listing an empty directory gave %v, expected ErrInvalid", err)
	}
	MustSucceed(bkv.InitRemote(t.Context(), []string{empty}, bkv.RemoteOptions{}))
}

func TestFailedInitIsRepeatable(t *testing.T) {
	for failingIndex := range 2 {
		servers := NewLocal(t, 2)
		for index := range servers.Roots {
			servers.ReplaceDisk(index, "")
		}
		failing := servers.WithAppendHook(failingIndex, func(string, []byte) error { return transport.ErrNoSpace })
		if err := bkv.InitRemote(t.Context(), servers.URLs, failing.Options.Remote); !errors.Is(err, transport.ErrNoSpace) {
			t.Fatalf("InitRemote = %v, expected ErrNoSpace", err)
		}
		MustSucceed(bkv.InitRemote(t.Context(), servers.URLs, servers.Options.Remote))
		SaveNewCommit(t, servers.CloneFrom(), "first")
	}
}

func TestNegativeTimeoutsAreRefused(t *testing.T) {
	for _, options := range []bkv.RemoteOptions{{LockTimeout: -1}, {RetryTimeout: -1}} {
		if err := bkv.InitRemote(t.Context(), []string{t.TempDir()}, options); !errors.Is(err, bkv.ErrInvalid) {
			t.Errorf("%+v: error = %v, expected ErrInvalid", options, err)
		}
	}
}
