package bkv

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"maps"
	"path/filepath"
	"strings"
	"sync/atomic"
	"time"

	"github.com/cuvela/bkv/internal/agent"
	"github.com/cuvela/bkv/internal/backend"
	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/pipeline"
	"github.com/cuvela/bkv/internal/protocol"
	"github.com/cuvela/bkv/internal/tracking"
	"github.com/cuvela/bkv/internal/transport"
	"github.com/cuvela/bkv/internal/transport/dial"
	"github.com/cuvela/bkv/internal/upgrade"
	"github.com/cuvela/bkv/internal/vfs"
)

// RemoteOptions configures the methods that contact servers. The zero value is ready for use.
type RemoteOptions struct {
	// Token is the bearer token for HTTP servers.
	Token string
	// TokenServers, if not empty, are the URLs of the only servers that receive Token, even in clear
	// text. By default, it is sent to https and loopback URLs.
	TokenServers []string
	// SSHKeyPath and KnownHostsPath override OpenSSH's default files.
	SSHKeyPath, KnownHostsPath string
	// ProFTPDHasNoHardQuota permits writes to a server that identifies as ProFTPD, whose hard quotas delete saved data.
	ProFTPDHasNoHardQuota bool
	// LockTimeout is how long another client's push may make no progress before this client rolls it
	// back. The default is 60 seconds.
	LockTimeout time.Duration
	// RetryTimeout is how long a request is retried without progress. The default is 30 seconds.
	RetryTimeout time.Duration
	// AllowPartial makes a read of heads succeed if it reached only one server of a pair, although that
	// server may lack saved commits. By default such a read does all its work and returns ErrPartial.
	// It has no effect on a push.
	AllowPartial bool
	// OnPartialRevision, if not nil, receives the ErrPartial of a "BRANCH@{DATE}" that was resolved on only one
	// server of a pair, and the method that was given the revision continues. By default a read returns its result
	// with that error, and a sequence does so for each item, or once with a zero item if it is empty. Any other method
	// returns the error and changes nothing.
	OnPartialRevision func(err error)

	// OnProgress, if not nil, is called concurrently with the bytes that an operation has transferred,
	// and with its total as far as that is known.
	OnProgress func(transferredBytes, totalBytes int64)
	// OnWarning, if not nil, is called concurrently for problems that do not make an operation fail.
	OnWarning func(message string)
	// StartUpkeep, if not nil, is called when a transfer has made a maintenance step due. It must not block,
	// and schedules PerformMaintenance with MaintenanceStep after delay, which is 0 today. The default is a
	// goroutine, which Close cancels. If steps keep failing to run, a transfer ends with a short one itself.
	StartUpkeep func(directory, remoteName string, delay time.Duration) error

	adjustEnvironment func(*backend.Environment) // nil except in tests, which replace the network
}

func (o RemoteOptions) warn(message string) {
	if o.OnWarning != nil {
		o.OnWarning(message)
	}
}

// maxAuthorLength bounds the author in each entry of a server's audit log.
const maxAuthorLength = 64

func (o RemoteOptions) getTransportOptions(onReceive func(int)) transport.Options {
	return transport.Options{
		Token: o.Token, TokenServers: o.TokenServers, ProFTPDHasNoHardQuota: o.ProFTPDHasNoHardQuota,
		SSHKeyPath: o.SSHKeyPath, KnownHostsPath: o.KnownHostsPath, OnReceive: onReceive,
	}
}

func (o RemoteOptions) getEnvironment(author string, open dial.Opener) backend.Environment {
	environment := backend.Environment{
		Dial: func(url string, onReceive func(int)) (transport.Transport, error) {
			return open(url, o.getTransportOptions(onReceive))
		},
		GetProbe: func(url string) backend.Probe {
			if dial.NeedsProbe(url) {
				return dial.Probe
			}
			return nil
		},
		IsSerial:     dial.IsSerial,
		Author:       strings.ToValidUTF8(author[:min(len(author), maxAuthorLength)], ""),
		LockTimeout:  o.LockTimeout,
		RetryTimeout: o.RetryTimeout,
		OnWarning:    o.OnWarning,
		Sizes:        pipeline.SelectBufferSize(backend.Sizes{}, backend.Sizes{Part: 1 << 20}),
	}
	if o.OnProgress != nil {
		var transferred, total atomic.Int64
		environment.NeedsEarlyTotal = true
		environment.OnProgress = func(transferredBytes, plannedBytes int64) {
			o.OnProgress(transferred.Add(transferredBytes), total.Add(plannedBytes))
		}
	}
	if o.adjustEnvironment != nil {
		o.adjustEnvironment(&environment)
	}
	return environment
}

// sessionFunc is an operation on a remote.
type sessionFunc = func(context.Context, backend.Session) error

// runInSession calls run with a new session, and closes that.
func runInSession(ctx context.Context, config backend.Config, run sessionFunc) (backend.Counters, error) {
	session, err := protocol.Open(config)
	if err != nil {
		return backend.Counters{}, err
	}
	defer session.Close()
	if err = upgrade.ConvertClone(ctx, session.Replica); err == nil {
		err = run(ctx, session)
	}
	return session.GetCounters(), err
}

// getURLConfig returns the configuration of a session that belongs to no repository.
func getURLConfig(urls []string, options RemoteOptions) (backend.Config, error) {
	urls, err := normalizeURLs(urls, options)
	return backend.Config{URLs: urls, Environment: options.getEnvironment("", dial.Open), AllowPartial: options.AllowPartial}, err
}

// runOnURLs calls run with a session that belongs to no repository.
func runOnURLs(ctx context.Context, urls []string, options RemoteOptions, run sessionFunc) error {
	config, err := getURLConfig(urls, options)
	if err == nil {
		_, err = runInSession(ctx, config, run)
	}
	return err
}

// getBackendConfig returns the part of the configuration of a session that a read of its stored state needs.
func (r *remoteAccess) getBackendConfig(target Remote) backend.Config {
	return backend.Config{
		Name: target.Name, URLs: target.URLs, Files: r.store, AllowPartial: r.options.Remote.AllowPartial,
		Local: backend.Local{Store: r.store, Graph: r.graph, Reader: r.objects, IsLazy: r.objects.IsLazy()},
	}
}

// getSessionConfig returns the configuration of a session with the named remote that waits for no other. The class
// agent.Background keeps bulk work off the connections of a push.
func (r *remoteAccess) getSessionConfig(remoteName string, class agent.Class) (backend.Config, error) {
	target, err := r.getRemote(remoteName)
	if err != nil {
		return backend.Config{}, err
	}
	config := r.getBackendConfig(target)
	config.Environment = r.options.Remote.getEnvironment(r.getAuthor(), r.connections.NewOpener(class))
	return config, nil
}

// openSession returns a session that waits for no other.
func (r *remoteAccess) openSession(remoteName string, class agent.Class) (backend.Session, error) {
	config, err := r.getSessionConfig(remoteName, class)
	if err != nil {
		return nil, err
	}
	return protocol.Open(config)
}

// runSession calls run with a session that waits for no other, and stores only the evidence of a data loss.
func (r *remoteAccess) runSession(ctx context.Context, remoteName string, class agent.Class, run sessionFunc) error {
	config, err := r.getSessionConfig(remoteName, class)
	if err == nil {
		_, err = runInSession(ctx, config, run)
	}
	return err
}

// listExpectedHeads is tracking.ListHeads and ListIncompleteHeads for the named remote, or the default one if remoteName is
// empty.
func (r *remoteAccess) listExpectedHeads(remoteName string) ([]backend.Head, error) {
	target, err := r.getRemote(remoteName)
	if err != nil {
		return nil, err
	}
	heads, err := tracking.ListHeads(r.store, target.Name)
	if err != nil {
		return nil, err
	}
	incomplete, err := tracking.ListIncompleteHeads(r.store, target.Name)
	return append(heads, incomplete...), err
}

// transfer is a session that holds its remote's lock.
type transfer struct {
	backend.Session
	repository *Repository
	remote     Remote
	tracker    *tracking.Session
	// isMerging is set once a pull or sync has begun to merge the fetched heads.
	isMerging bool
	// partialErr is set if fetch has read only one server of a pair. A server that fails afterwards does not change it.
	partialErr error
}

func (r *remoteAccess) newTracker(session backend.Session, remoteName string) *tracking.Session {
	return &tracking.Session{Remote: session, RemoteName: remoteName, Store: r.objects, Warn: r.options.Remote.warn}
}

// lockRemote waits until the other transfers with the named remote have ended.
func (r *remoteAccess) lockRemote(ctx context.Context, remoteName string) (unlock func(), _ error) {
	return tracking.Lock{
		Store: r.store, Directory: r.directory, RemoteName: remoteName, RetryTimeout: r.options.Remote.RetryTimeout,
	}.Acquire(ctx)
}

// runTransfer calls run once the remote's other transfers have ended, and returns what it moved,
// including what a lazy clone downloaded on demand meanwhile.
//
// A full clone repairs a single server that has lost a push which it has fetched, and then calls run again. So does a lazy clone
// after a step that heals a pair, if its merge has missed an object of a head that may be unsaved.
func (r *Repository) runTransfer(ctx context.Context, remoteName string, run func(context.Context, *transfer) error) (TransferCounters, error) {
	needsHealing := false
	counters, err := r.runTransferOnce(ctx, remoteName, func(ctx context.Context, t *transfer) error {
		err := run(ctx, t)
		needsHealing = t.hasMissedUnsavedObject(err)
		return err
	})
	if needsHealing && r.remotes.runSession(ctx, remoteName, agent.Foreground, runHealingStep) == nil {
		repeated, err := r.runTransferOnce(ctx, remoteName, run)
		repeated.Add(counters)
		return repeated, err
	} else if !errors.Is(err, backend.ErrFetchedEntryLost) || r.objects.IsLazy() {
		return counters, err
	}
	r.options.Remote.warn("the server has lost a push that this clone has fetched, so this clone checks the server and pushes it back")
	if _, repairErr := r.Repair(ctx, RepairOptions{Remote: remoteName, Quick: true}); repairErr != nil {
		r.options.Remote.warn("cannot repair the server: " + repairErr.Error())
		return counters, cmp.Or(context.Cause(ctx), err)
	}
	return r.runTransferOnce(ctx, remoteName, run)
}

// hasMissedUnsavedObject reports whether err is that of a lazy merge which has found no intact copy of an object, while the heads of the
// servers differ. A full clone meets that loss in its fetch, and then uses the other server.
func (t *transfer) hasMissedUnsavedObject(err error) bool {
	if !t.isMerging || !errors.Is(err, failure.ErrNoIntactCopy) || !t.repository.objects.IsLazy() {
		return false
	}
	seen := t.GetSeenState().Servers
	return len(seen) == 2 && !maps.Equal(seen[0], seen[1])
}

// runHealingStep takes a server out of service if it cannot serve a head that only it has, and begins its return.
func runHealingStep(ctx context.Context, session backend.Session) error {
	_, err := session.RunStep(ctx, backend.Step{Kind: backend.StepHealing, Duration: healingStepDuration})
	return err
}

// healingStepDuration is about how long each part of runHealingStep may use the link.
const healingStepDuration = 3 * time.Second

func (r *Repository) runTransferOnce(ctx context.Context, remoteName string, run func(context.Context, *transfer) error) (TransferCounters, error) {
	target, err := r.GetRemote(remoteName)
	if err != nil {
		return TransferCounters{}, err
	}
	var need backend.MaintenanceNeed
	defer func(name string) { r.remotes.scheduleMaintenance(ctx, name, need) }(target.Name) // after unlock
	unlock, err := r.remotes.lockRemote(ctx, target.Name)
	if err != nil {
		return TransferCounters{}, err
	}
	defer unlock()
	if target, err = r.GetRemote(target.Name); err != nil { // it may have changed during the wait
		return TransferCounters{}, err
	}
	r.refreshGraph() // A push reads the history of an unindexed head from the servers.
	config, err := r.remotes.getSessionConfig(target.Name, agent.Foreground)
	if err != nil {
		return TransferCounters{}, err
	}
	config.IsExclusive = true
	before := r.objects.GetCounters()
	counters, err := runInSession(ctx, config, func(ctx context.Context, session backend.Session) error {
		err := run(ctx, &transfer{Session: session, repository: r, remote: target, tracker: r.remotes.newTracker(session, target.Name)})
		need = session.FinishTransfer(ctx)
		return err
	})
	counters.Add(r.objects.GetCounters().Subtract(before))
	return TransferCounters(counters), err
}

// createParentDirectories durably creates the parent of each of urls that is a local path. Session.Create reports one that stays missing.
func createParentDirectories(fileSystem vfs.FS, urls []string) {
	for _, url := range urls {
		if dial.IsPath(url) {
			_ = vfs.MkdirAll(fileSystem, filepath.Dir(filepath.Clean(url)), true)
		}
	}
}

// InitRemote creates an empty remote in one directory, or a mirrored pair in two. Each must be absent
// or empty, and on storage that is safe for appends.
func InitRemote(ctx context.Context, urls []string, options RemoteOptions) error {
	return runOnURLs(ctx, urls, options, func(ctx context.Context, session backend.Session) error {
		createParentDirectories(vfs.OS, urls)
		err := session.Create(ctx)
		if errors.Is(err, fs.ErrNotExist) {
			return failure.Errorf(ErrInvalid, "%w; create the parent directory on the server", err)
		}
		return err
	})
}

// InitRemoteWithFormat is InitRemote if version is LatestFormat, and returns ErrInvalid otherwise.
func InitRemoteWithFormat(ctx context.Context, urls []string, version int, options RemoteOptions) error {
	if version != LatestFormat {
		return failure.Errorf(ErrInvalid, "the format version is %d, but this release creates only version %d; "+
			"to create a remote for an earlier release, use that release", version, LatestFormat)
	}
	return InitRemote(ctx, urls, options)
}
