package upgrade_test

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cuvela/bkv/internal/transport"
)

// request is one operation of a hookedTransport. send performs it.
type request struct {
	server          int
	operation, path string
	// data is the content of an append or a replace.
	data []byte
	send func() error
}

func (r request) isWrite() bool {
	return !slices.Contains([]string{"list", "stat", "read"}, r.operation)
}

// hookedTransport passes each request to hook, which decides whether and when to send it.
type hookedTransport struct {
	transport.Transport
	server int
	hook   func(request) error
}

func (h hookedTransport) List(ctx context.Context, path string) (entries []transport.FileInfo, _ error) {
	err := h.hook(request{h.server, "list", path, nil, func() (err error) { entries, err = h.Transport.List(ctx, path); return err }})
	return entries, err
}

func (h hookedTransport) Stat(ctx context.Context, path string) (info transport.FileInfo, _ error) {
	err := h.hook(request{h.server, "stat", path, nil, func() (err error) { info, err = h.Transport.Stat(ctx, path); return err }})
	return info, err
}

func (h hookedTransport) Read(ctx context.Context, path string, offset, length int64) (data []byte, _ error) {
	err := h.hook(request{h.server, "read", path, nil, func() (err error) { data, err = h.Transport.Read(ctx, path, offset, length); return err }})
	return data, err
}

func (h hookedTransport) Append(ctx context.Context, path string, data []byte) error {
	return h.hook(request{h.server, "append", path, data, func() error { return h.Transport.Append(ctx, path, data) }})
}

func (h hookedTransport) Replace(ctx context.Context, path string, data []byte) error {
	return h.hook(request{h.server, "replace", path, data, func() error { return h.Transport.Replace(ctx, path, data) }})
}

func (h hookedTransport) Mkdir(ctx context.Context, path string) error {
	return h.hook(request{h.server, "mkdir", path, nil, func() error { return h.Transport.Mkdir(ctx, path) }})
}

func (h hookedTransport) Truncate(ctx context.Context, path string, size int64) error {
	return h.hook(request{h.server, "truncate", path, nil, func() error { return h.Transport.Truncate(ctx, path, size) }})
}

func (h hookedTransport) Delete(ctx context.Context, path string) error {
	return h.hook(request{h.server, "delete", path, nil, func() error { return h.Transport.Delete(ctx, path) }})
}

// withHook returns a copy of f whose clones pass their requests to hook.
func (f fixture) withHook(hook func(request) error) fixture {
	for index := range f.URLs {
		f.Remote = f.WithTransport(index, func(server transport.Transport) transport.Transport { return hookedTransport{server, index, hook} })
	}
	return f
}

// withOutage returns a copy of f whose clones cannot reach the server at index.
func (f fixture) withOutage(index int) fixture {
	f = f.withHook(func(next request) error {
		if next.server == index {
			return transport.ErrNoConnection
		}
		return next.send()
	})
	f.Options.Remote.RetryTimeout = 3 * time.Second
	return f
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
