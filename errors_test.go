package bkv

import (
	"context"
	"errors"
	"slices"
	"testing"

	"github.com/cuvela/bkv/internal/backend"
	"github.com/cuvela/bkv/internal/fileserver"
	"github.com/cuvela/bkv/internal/transport"
	"github.com/cuvela/bkv/internal/transport/local"
)

// fullServer is a server on which every append fails for lack of space.
type fullServer struct{ transport.Transport }

func (fullServer) Append(context.Context, string, []byte) error { return transport.ErrNoSpace }

func dialFullServers(environment *backend.Environment) {
	environment.Dial = func(root string, _ func(int)) (transport.Transport, error) {
		return fullServer{local.NewUnsynced(root, transport.Options{})}, nil
	}
}

func dropResult[T any](_ T, err error) error { return err }

func TestErrorsMatchTheirClassAndCause(t *testing.T) {
	ctx, repository, root := t.Context(), mustInit(t), t.TempDir()
	mustSucceed(InitRemote(ctx, []string{root}, RemoteOptions{}))
	mustSucceed(repository.AddRemote(ctx, "origin", root))
	mustSucceed(repository.PutBytes(ctx, "gain", []byte("1.07")))
	mustReturn(repository.Commit(ctx, "Calibrate"))
	mustReturn(repository.CreateTag(ctx, "v1", "main"))

	const readOnlyToken = "read-only-0123456789"
	server := mustReturn(fileserver.Start(fileserver.Config{Root: root, ReadOnlyTokens: []string{readOnlyToken}}))
	defer server.Close()
	mustSucceed(repository.AddRemote(ctx, "web", server.URL))
	pushWithOptions := func(remoteName string, options RemoteOptions) error {
		reopened := mustReturn(Open(repository.Directory(), Options{Remote: options}))
		defer reopened.Close()
		return dropResult(reopened.Push(ctx, PushOptions{Remote: remoteName}))
	}
	_, _, cloneErr := Clone(ctx, []string{root}, repository.Directory(), CloneOptions{})

	exists, denied := []error{ErrInvalid, ErrExists}, []error{ErrRejected, ErrPermission}
	noKey, noRevision := []error{ErrNotFound, ErrKeyNotFound}, []error{ErrNotFound, ErrRevisionNotFound}
	for _, test := range []struct {
		name     string
		err      error
		expected []error
	}{
		{"Init", dropResult(Init(repository.Directory(), Options{})), exists},
		{"Clone", cloneErr, exists},
		{"InitRemote", InitRemote(ctx, []string{root}, RemoteOptions{}), exists},
		{"AddRemote", repository.AddRemote(ctx, "origin", root), exists},
		{"CreateBranch", dropResult(repository.CreateBranch(ctx, "main", "main")), exists},
		{"CreateTag", dropResult(repository.CreateTag(ctx, "v1", "main")), exists},
		{"Get of an absent key", dropResult(repository.Get(ctx, "main", "offset")), noKey},
		{"Delete", repository.Delete(ctx, "offset"), noKey},
		{"DeletePrefix", dropResult(repository.DeletePrefix(ctx, "runs/")), noKey},
		{"Get at a mistyped revision", dropResult(repository.Get(ctx, "mian", "gain")), noRevision},
		{"Get before the first commit", dropResult(repository.Get(ctx, "main~1", "gain")), noRevision},
		{"Switch", dropResult(repository.Switch(ctx, "mian")), noRevision},
		{"Push of a mistyped branch", dropResult(repository.Push(ctx, PushOptions{Branches: []string{"mian"}})), noRevision},
		{"Push with a wrong token", pushWithOptions("web", RemoteOptions{Token: "wrong"}), denied},
		{"Push with a read-only token", pushWithOptions("web", RemoteOptions{Token: readOnlyToken}), denied},
		{"Push to a full server", pushWithOptions("origin", RemoteOptions{adjustEnvironment: dialFullServers}), []error{ErrNoSpace}},
		{"PerformMaintenance", dropResult(repository.PerformMaintenance(ctx, MaintenanceOptions{Mode: -1})), []error{ErrInvalid}},
	} {
		for _, sentinel := range slices.Concat(exists, denied, noKey, noRevision, []error{ErrNoSpace}) {
			if isExpected := slices.Contains(test.expected, sentinel); errors.Is(test.err, sentinel) != isExpected {
				t.Errorf("%s: errors.Is(%v, %q) = %t, expected %t", test.name, test.err, sentinel, !isExpected, isExpected)
			}
		}
	}
}
