// Package sftpfile implements the transport operations over SFTP.
//
// With OpenSSH, an operation is one batch of pipelined requests and takes one round trip; a replace
// takes two. Other servers get one request at a time. All operations share one connection, which is
// reopened by the first operation after it has failed. The server executes batches one after
// another, so a large write is split into short ones. A connection that only stops responding
// is replaced by package reliable.
package sftpfile

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/url"
	"path"
	"strings"
	"sync"
	"sync/atomic"
	"unicode"

	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/transport"
	"github.com/cuvela/bkv/internal/transport/remotepath"
	"github.com/cuvela/bkv/internal/transport/sshconn"
)

// Transport is a directory on an SFTP server. It is safe for concurrent use.
type Transport struct {
	target   sshconn.Target
	basePath string
	options  transport.Options
	connect  Connector
	onSignal func(transport.Signal)
	entries  entryCache
	// listsDotEntries is set once a listing has had "." or "..". Some file systems return neither.
	listsDotEntries atomic.Bool

	mutex    sync.Mutex
	session  *session
	isClosed bool
}

var (
	_ transport.Observable = (*Transport)(nil)
	_ transport.Transport  = (*Transport)(nil)
	_ transport.Pipeliner  = (*Transport)(nil)

	_ transport.StorageIdentifier = (*Transport)(nil)
)

// New returns a transport for sftp://[USER@]HOST[:PORT]/PATH. PATH is absolute, or relative to the
// login directory if it starts with "~/". It connects on first use.
func New(location *url.URL, options transport.Options) (*Transport, error) {
	target := sshconn.NewTarget(location)
	if _, hasPassword := location.User.Password(); hasPassword {
		return nil, failure.Errorf(failure.ErrInvalid, "an sftp URL must not contain a password; use a key (BKV_SSH_KEY or ssh-agent)")
	}
	// An ssh configuration can substitute the user and the host into commands and paths.
	for _, name := range []string{target.User, target.Host} {
		isUnsafe := func(r rune) bool {
			return !unicode.IsLetter(r) && !unicode.IsDigit(r) && !strings.ContainsRune("._-@:+%", r)
		}
		if strings.HasPrefix(name, "-") || strings.ContainsFunc(name, isUnsafe) {
			return nil, failure.Errorf(failure.ErrInvalid, "invalid user or host %q in the sftp URL; define it in ~/.ssh/config instead", name)
		}
	}
	if location.Path == "" || strings.ContainsRune(location.Path, 0) {
		return nil, failure.Errorf(failure.ErrInvalid, "the sftp URL needs a directory: sftp://USER@HOST/PATH, or sftp://USER@HOST/~/PATH")
	}
	basePath := path.Clean(location.Path)
	if basePath == "/~" || strings.HasPrefix(basePath, "/~/") {
		basePath = path.Clean("." + basePath[2:])
	}
	if options.OnReceive == nil {
		options.OnReceive = func(int) {}
	}
	return &Transport{
		target: target, basePath: basePath, options: options,
		connect: newDirectConnector(options), onSignal: func(transport.Signal) {},
	}, nil
}

// GetTarget returns the server.
func (t *Transport) GetTarget() sshconn.Target { return t.target }

// SetConnector makes t get its channels from connect, instead of logging in. It precedes the first operation.
func (t *Transport) SetConnector(connect Connector) { t.connect = connect }

// SetObserver implements transport.Observable.
func (t *Transport) SetObserver(onSignal func(transport.Signal)) { t.onSignal = onSignal }

// Ping implements transport.Observable. Its requests describe the root directory, under a long name.
func (t *Transport) Ping(ctx context.Context, byteCount int) error {
	const maxPathLength = 1000
	var requests batch
	for remaining := max(byteCount, 1); remaining > 0; remaining -= maxPathLength {
		requests.addPathRequest(typeStat, strings.Repeat("/", min(remaining, maxPathLength)))
	}
	return t.runOperation(ctx, "ping", ".", func(s *session) error {
		_, err := s.exchangePackets(ctx, requests, predictedHandles, 0)
		return err
	})
}

func (t *Transport) getServerPath(name string) string { return path.Join(t.basePath, name) }

// runOperation validates name, and runs action on a connected session.
func (t *Transport) runOperation(ctx context.Context, operation, name string, action func(*session) error) error {
	if err := errors.Join(ctx.Err(), remotepath.Validate(name)); err != nil {
		return err
	}
	t.mutex.Lock()
	if t.isClosed {
		t.mutex.Unlock()
		return net.ErrClosed
	}
	if t.session == nil || !t.session.checkHealth() {
		t.session = t.startSession()
	}
	s := t.session
	s.activeCount.Add(1)
	defer s.activeCount.Add(-1)
	t.mutex.Unlock()

	var err error
	select {
	case <-s.ready:
		err = action(s)
	case <-s.lifetime.Done():
		err = context.Cause(s.lifetime)
	case <-ctx.Done():
		err = ctx.Err()
	}
	if err != nil {
		return fmt.Errorf("%s %q on %s: %w", operation, t.getServerPath(name), t.target.Host, err)
	}
	return nil
}

// Close implements transport.Transport. Operations in progress fail.
func (t *Transport) Close() error {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.isClosed = true
	if t.session != nil {
		t.session.closeWithError(net.ErrClosed)
	}
	return nil
}
