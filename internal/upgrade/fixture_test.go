package upgrade_test

import (
	"context"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/backend"
	"github.com/cuvela/bkv/internal/leaktest"
	. "github.com/cuvela/bkv/internal/remotetest"
	"github.com/cuvela/bkv/internal/transport"
)

func TestMain(m *testing.M) { leaktest.RunTests(m) }

// request is one operation of a hookedTransport. send performs it.
type request struct {
	operation, path string
	send            func() error
}

func (r request) isWrite() bool {
	return !slices.Contains([]string{"list", "stat", "read"}, r.operation)
}

// hookedTransport passes each request to hook, which decides whether and when to send it.
type hookedTransport struct {
	transport.Transport
	hook func(request) error
}

func (h hookedTransport) List(ctx context.Context, path string) (entries []transport.FileInfo, _ error) {
	err := h.hook(request{"list", path, func() (err error) { entries, err = h.Transport.List(ctx, path); return err }})
	return entries, err
}

func (h hookedTransport) Stat(ctx context.Context, path string) (info transport.FileInfo, _ error) {
	err := h.hook(request{"stat", path, func() (err error) { info, err = h.Transport.Stat(ctx, path); return err }})
	return info, err
}

func (h hookedTransport) Read(ctx context.Context, path string, offset, length int64) (data []byte, _ error) {
	err := h.hook(request{"read", path, func() (err error) { data, err = h.Transport.Read(ctx, path, offset, length); return err }})
	return data, err
}

func (h hookedTransport) Append(ctx context.Context, path string, data []byte) error {
	return h.hook(request{"append", path, func() error { return h.Transport.Append(ctx, path, data) }})
}

func (h hookedTransport) Replace(ctx context.Context, path string, data []byte) error {
	return h.hook(request{"replace", path, func() error { return h.Transport.Replace(ctx, path, data) }})
}

func (h hookedTransport) Mkdir(ctx context.Context, path string) error {
	return h.hook(request{"mkdir", path, func() error { return h.Transport.Mkdir(ctx, path) }})
}

func (h hookedTransport) Truncate(ctx context.Context, path string, size int64) error {
	return h.hook(request{"truncate", path, func() error { return h.Transport.Truncate(ctx, path, size) }})
}

func (h hookedTransport) Delete(ctx context.Context, path string) error {
	return h.hook(request{"delete", path, func() error { return h.Transport.Delete(ctx, path) }})
}

// withHook returns a copy of servers whose clones pass their requests to hook.
func withHook(servers *Remote, hook func(request) error) *Remote {
	for index := range servers.URLs {
		servers = servers.WithTransport(index, func(server transport.Transport) transport.Transport { return hookedTransport{server, hook} })
	}
	return servers
}

// openOperator returns an empty repository with the remote, which has not contacted it.
func openOperator(t *testing.T, servers *Remote) *bkv.Repository {
	operator := MustReturn(bkv.Init(t.TempDir(), servers.Options))
	t.Cleanup(func() { MustSucceed(operator.Close()) })
	MustSucceed(operator.AddRemote(t.Context(), bkv.DefaultRemote, servers.URLs...))
	return operator
}

func runUpgrade(t *testing.T, servers *Remote) error {
	return openOperator(t, servers).ConvertRemote(t.Context(), "", "")
}

// completeUpgrade upgrades the remote, and deletes the old files as an operator may.
func completeUpgrade(t *testing.T, servers *Remote) {
	t.Helper()
	if err := runUpgrade(t, servers); err != nil {
		t.Fatalf("upgrade = %v", err)
	}
	deleteOldFiles(servers.Roots...)
}

func deleteOldFiles(roots ...string) {
	for _, root := range roots {
		for _, name := range []string{"lengths", "packs", "locks", "buckets", "claims", "reserve"} {
			MustSucceed(os.RemoveAll(filepath.Join(root, name)))
		}
	}
}

func startRemote(t *testing.T, serverCount, version int) *Remote {
	servers := NewLocalWithFormat(t, serverCount, version)
	servers.Options.Remote.AllowPartial = false
	return servers
}

// startUsedRemote returns a remote of the version with an upload in parts, a merge and a tag, and the clone that has pushed them.
// An upgrade of it writes several batches.
func startUsedRemote(t *testing.T, serverCount, version int) (*Remote, *bkv.Repository) {
	ctx, servers := t.Context(), startRemote(t, serverCount, version)
	AdjustEnvironment(&servers.Options.Remote, func(environment *backend.Environment) { environment.Sizes.Part, environment.Sizes.Pack = 4<<10, 4<<10 })
	lab := servers.OpenClone(false)
	CommitRandomValues(t, lab, "large/", 12, 2<<10)
	CommitKey(t, lab, "a", "1")
	MustReturn(lab.CreateTag(ctx, "v1", "main~1"))
	MustReturn(lab.Push(ctx, bkv.PushOptions{Tags: true}))
	MustSucceed(SwitchTo(ctx, lab, "lab/1"))
	SaveNewCommit(t, lab, "b/")
	MustSucceed(SwitchTo(ctx, lab, "main"))
	SaveNewCommit(t, lab, "c/")
	MustReturn(lab.Merge(ctx, []string{"lab/1"}, bkv.MergeOptions{}))
	MustReturn(lab.Push(ctx, bkv.PushOptions{}))
	return servers, lab
}

// readReflog returns the moves of the remote without their times, in no particular order.
func readReflog(t *testing.T, servers *Remote) (lines []string) {
	session := MustReturn(OpenBackend(servers.CloneLazily(), ""))
	defer session.Close()
	for _, move := range MustReturn(session.ListMoves(t.Context(), backend.Patterns{"*"}, 0)) {
		lines = append(lines, fmt.Sprintf("%s %.8s..%.8s by %s on %d servers", move.Name, move.Previous, move.Commit, move.Author, len(move.URLs)))
	}
	slices.Sort(lines)
	return lines
}

func expectReflog(t *testing.T, servers *Remote, expected []string) {
	t.Helper()
	if lines := readReflog(t, servers); !slices.Equal(lines, expected) {
		t.Errorf("the reflog is\n%s\nexpected\n%s", strings.Join(lines, "\n"), strings.Join(expected, "\n"))
	}
}

// expectContent checks that each server alone has the branches of source, and that a lazy clone reads the values of main.
func expectContent(t *testing.T, servers *Remote, source *bkv.Repository) {
	t.Helper()
	servers.ExpectIntact(source)
	if !maps.Equal(ReadAllValues(t, servers.OpenClone(true), "main"), ReadAllValues(t, source, "main")) {
		t.Error("a lazy clone has other values than the source")
	}
}

// trigger fires at one request among those that it counts.
type trigger struct {
	mutex     sync.Mutex
	remaining int
}

// count reports whether the trigger fires at this request, and whether it has fired by now.
func (t *trigger) count(isCounted bool) (fires, hasFired bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if isCounted {
		t.remaining--
	}
	return isCounted && t.remaining == -1, t.remaining < 0
}

// forEachStep calls run with 0, 1, 2 and so on, until its trigger has not fired.
func forEachStep(t *testing.T, minCount int, run func(t *testing.T, step *trigger)) {
	for index, hasFired := 0, true; hasFired && !t.Failed(); index++ {
		step := &trigger{remaining: index}
		t.Run(fmt.Sprint(index), func(t *testing.T) { run(t, step) })
		if _, hasFired = step.count(false); !hasFired && index < minCount {
			t.Fatalf("the operation has %d steps, expected at least %d", index, minCount)
		}
	}
}

// isUpgradeStep selects the writes of an upgrade, except those that create the empty layout.
func isUpgradeStep(next request) bool {
	isLayout := next.operation == "mkdir" && strings.Contains(next.path, "/") && strings.HasPrefix(next.path, "store-")
	return next.isWrite() && !isLayout && !strings.Contains(next.path, "/feeds/")
}

// newKillHook returns a hook that applies the request at step, loses its reply, and rejects every later one.
func newKillHook(step *trigger) func(request) error {
	return func(next request) error {
		fires, hasFired := step.count(isUpgradeStep(next))
		if !hasFired {
			return next.send()
		} else if fires {
			_ = next.send()
		}
		return transport.ErrRejected
	}
}

// newPauseHook returns a hook that calls duringPause before the request at step, and holds every later request until then.
func newPauseHook(step *trigger, isCounted func(request) bool, duringPause func()) func(request) error {
	resumed := make(chan struct{})
	return func(next request) error {
		if fires, hasFired := step.count(isCounted(next)); fires {
			duringPause()
			close(resumed)
		} else if hasFired {
			<-resumed
		}
		return next.send()
	}
}
