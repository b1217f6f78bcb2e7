// Package protocol implements backend.Session. It only assembles a session from the packages that do each job,
// which all work on one replica.Session.
package protocol

import (
	"context"

	"github.com/cuvela/bkv/internal/backend"
	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/heal"
	"github.com/cuvela/bkv/internal/replica"
	"github.com/cuvela/bkv/internal/rules"
	"github.com/cuvela/bkv/internal/transfer/fetch"
	"github.com/cuvela/bkv/internal/transfer/offers"
	"github.com/cuvela/bkv/internal/transfer/push"
	"github.com/cuvela/bkv/internal/transfer/reflog"
	"github.com/cuvela/bkv/internal/transfer/status"
)

// Session implements backend.Session.
type Session struct {
	// Servers is Replica, which the other parts share.
	backend.Servers
	Replica *replica.Session
	fetch.Client
	*push.Pusher
	reflog.Reader
	*heal.Healer
	status.Reporter
	// hasWritten is set once the session has pushed or synced.
	hasWritten bool
}

// Open contacts no server. It fails with failure.ErrInvalid if config is invalid, or if a URL is malformed.
func Open(config backend.Config) (*Session, error) {
	servers, err := replica.Open(config)
	if err != nil {
		return nil, err
	}
	s := &Session{
		Servers: servers, Replica: servers, Client: fetch.NewClient(servers), Pusher: push.New(servers), Reader: reflog.NewReader(servers), Healer: heal.New(servers),
		Reporter: status.NewReporter(servers),
	}
	s.HealServer, servers.ListKnownRefs = s.RewriteCorruptions, heal.ListKnownRefs
	return s, nil
}

// Push implements backend.Pusher.
func (s *Session) Push(ctx context.Context, request backend.PushRequest) (backend.PushResult, error) {
	if request.IsAtomic && len(request.Heads) > 1 {
		return backend.PushResult{}, failure.Errorf(failure.ErrInvalid,
			"a remote moves each ref separately, so a push of %d refs cannot be atomic; push without --atomic", len(request.Heads))
	}
	s.hasWritten = true
	return offers.Push(ctx, s.Replica, s.Pusher, request)
}

// BeginSync implements backend.Syncer.
func (s *Session) BeginSync(name string, mergeRules rules.Set) backend.BranchSync {
	s.hasWritten = true
	return offers.New(s.Replica, s.Pusher, name, mergeRules)
}

// FinishTransfer implements backend.Maintainer.
func (s *Session) FinishTransfer(ctx context.Context) backend.MaintenanceNeed {
	s.confirmEarlierTags(ctx)
	if s.CheckCorruptions(ctx, s.hasWritten); !s.hasWritten {
		return backend.MaintenanceNeed{}
	}
	return s.GetNeed(ctx)
}
