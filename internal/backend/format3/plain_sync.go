package format3

import (
	"context"

	"github.com/cuvela/bkv/internal/backend"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/rules"
)

// plainSync is a backend.BranchSync without offers: each refused sync fetches, merges and pushes again.
type plainSync struct{ backend.Pusher }

// BeginSync implements backend.Syncer.
func (s *Session) BeginSync(string, rules.Set) backend.BranchSync {
	s.hasWritten = true
	return plainSync{s}
}

func (plainSync) IsOnlyWriter(object.Hash) bool { return false }

func (plainSync) HasMovedTo(object.Hash) bool { return false }

func (plainSync) Fetch(ctx context.Context, fetch func(context.Context) error) error {
	return fetch(ctx)
}

func (plainSync) PrepareOffer(context.Context) {}

func (plainSync) ConfirmSaved(context.Context, object.Hash) bool { return false }

func (s plainSync) Push(ctx context.Context, request backend.PushRequest) (backend.PushResult, error) {
	request.MayOffer = false
	return s.Pusher.Push(ctx, request)
}

func (plainSync) WaitForMerge(context.Context, object.Hash) (isMerged bool, err error) {
	return false, nil
}

func (plainSync) CancelOffers(context.Context, []object.Hash) backend.Cancellation {
	return backend.CancellationConfirmed
}

func (plainSync) HasServerReturned() bool { return false }

func (plainSync) Close() {}
