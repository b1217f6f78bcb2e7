// Package replicatest is the fixture of the tests of a remote: a server or a pair in temporary directories, and clones in memory.
//
// The servers of New use no socket and no fsync, so a test can run under testing/synctest, where Remote.RoundTripTime counts round trips.
package replicatest

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/cuvela/bkv/internal/backend"
	"github.com/cuvela/bkv/internal/graph"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/replica"
	"github.com/cuvela/bkv/internal/sshtest"
	"github.com/cuvela/bkv/internal/store"
	"github.com/cuvela/bkv/internal/transport"
	"github.com/cuvela/bkv/internal/transport/dial"
	"github.com/cuvela/bkv/internal/transport/local"
	"github.com/cuvela/bkv/internal/transport/transporttest"
	"github.com/cuvela/bkv/internal/vfs"
)

// Remote is a remote for one test. A change of its fields applies to later clones and connections.
type Remote struct {
	T       testing.TB
	Servers []*Server
	URLs    []string
	// Environment has a short retry timeout and a small reserve.
	Environment backend.Environment
	// RoundTripTime delays each request or pipeline. LacksPipelines makes the servers like bkv-fileserver, instead of like OpenSSH.
	RoundTripTime  time.Duration
	LacksPipelines bool
}

// NewEmpty returns servers whose directories are empty.
func NewEmpty(t testing.TB, serverCount int) *Remote {
	r := &Remote{T: t}
	for range serverCount {
		r.AddServer()
	}
	r.Environment = backend.Environment{
		Dial: r.dial, Author: "lab@machine", RetryTimeout: 2 * time.Second, Sizes: backend.Sizes{Reserve: 1 << 10},
		OnWarning: func(message string) { t.Log("warning:", message) },
	}
	return r
}

// AddServer appends an empty server to Servers and URLs.
func (r *Remote) AddServer() *Server {
	server := &Server{Root: r.T.TempDir(), t: r.T}
	r.Servers, r.URLs = append(r.Servers, server), append(r.URLs, server.Root)
	return server
}

func (r *Remote) dial(url string, onReceive func(int)) (transport.Transport, error) {
	server := r.Servers[slices.IndexFunc(r.Servers, func(server *Server) bool { return server.Root == url })]
	opened := newConnection(local.NewUnsynced(url, transport.Options{OnReceive: onReceive}), server, r.RoundTripTime)
	if r.LacksPipelines {
		return opened, nil
	}
	return pipelinedConnection{opened}, nil
}

// New returns an empty remote. Its commit order is that of Servers.
func New(t testing.TB, serverCount int) *Remote { return NewEmpty(t, serverCount).create() }

// NewOnSFTP is New behind a real OpenSSH server, and a proxy for each server if link is not nil.
func NewOnSFTP(t testing.TB, serverCount int, link *sshtest.ProxyConfig) *Remote {
	r, sshd := NewEmpty(t, serverCount), sshtest.MustStart(t, sshtest.Config{Directives: []string{"MaxStartups 1000"}})
	for index, server := range r.Servers {
		if r.URLs[index] = sshd.GetURL(server.Root); link != nil {
			proxy, err := sshd.StartProxy(*link)
			transporttest.MustSucceed(t, err)
			t.Cleanup(func() { proxy.Close() })
			r.URLs[index] = proxy.GetURL(server.Root)
		}
	}
	r.Environment.IsSerial, r.Environment.RetryTimeout = dial.IsSerial, 0
	r.Environment.Dial = func(url string, onReceive func(int)) (transport.Transport, error) {
		options := sshd.GetOptions()
		options.OnReceive = onReceive
		return dial.Open(url, options)
	}
	return r.create()
}

func (r *Remote) create() *Remote {
	session, err := replica.Open(backend.Config{URLs: r.URLs, Environment: r.Environment})
	transporttest.MustSucceed(r.T, err)
	defer session.Close()
	transporttest.MustSucceed(r.T, session.Create(r.T.Context()))
	return r
}

// Clone is an empty local repository in memory.
type Clone struct {
	T     testing.TB
	Store *store.Store
	// Config is exclusive, and has the clone's Local and Files.
	Config backend.Config
}

// wholeHistory is the reader of a clone that defers nothing.
type wholeHistory struct{ object.Reader }

func (wholeHistory) EnsureHistoryUntil(_ context.Context, _, _ []object.Hash) error { return nil }

func (wholeHistory) LacksHistoryUntil(_ context.Context, _, _ []object.Hash) (bool, error) {
	return false, nil
}

// NewClone returns a clone that has not contacted the remote.
func (r *Remote) NewClone() *Clone {
	files := vfs.NewMemory()
	transporttest.MustSucceed(r.T, store.Init(files, "/clone"))
	opened, err := store.Open(files, "/clone")
	transporttest.MustSucceed(r.T, err)
	r.T.Cleanup(func() { opened.Close() })
	return &Clone{r.T, opened, backend.Config{
		Name: "origin", URLs: slices.Clone(r.URLs), Environment: r.Environment, Files: opened, IsExclusive: true,
		Local: backend.Local{Store: opened, Graph: graph.New(opened), Reader: wholeHistory{opened}},
	}}
}

// Open returns a new session, as each command has one. The end of the test closes it, unless the caller does.
func (c *Clone) Open() *replica.Session {
	session, err := replica.Open(c.Config)
	transporttest.MustSucceed(c.T, err)
	c.T.Cleanup(session.Close)
	return session
}
