package backend

import (
	"slices"
	"time"

	"github.com/cuvela/bkv/internal/object"
)

// SeenState is what a repository has last seen of a remote. If it is lost, operations are slower and fewer data losses can be
// detected, but no result is wrong.
type SeenState struct {
	// Servers has, for each URL, the last seen head of each ref by name.
	Servers []map[string]object.Hash
	// ServerCount is the number of servers of the remote, or 0 if that is unknown. A pair may have been given one URL.
	ServerCount int
	// HasSeenLoss is set if a server has ever been seen to return to service after a loss of data.
	HasSeenLoss bool
	// SentCommits are the heads of this clone's unsaved pushes, which a server may have accepted.
	SentCommits []object.Hash
	// ProvisionalHeads are those of a single server that a lazy fetch has failed to make durable.
	ProvisionalHeads []Head
	// AtomicTags are unsaved tags that one atomic push has sent together with a tracked branch. Only a clone from before the upgrade has them.
	AtomicTags []Head
}

// HasSeenHead reports whether head was the last seen one of its ref on some server.
func (s SeenState) HasSeenHead(head Head) bool {
	return slices.ContainsFunc(s.Servers, func(heads map[string]object.Hash) bool { return heads[head.Name] == head.Commit })
}

// SavedState is what a repository knows to be saved on a remote.
type SavedState struct {
	// Heads has the newest commit of each branch that is known to be saved. Its keys lack BranchPrefix.
	Heads map[string]object.Hash
	// SeenHeads has, for each branch and tag, the newest commit that every server has shown and the first has durably.
	SeenHeads []object.Hash
	// DeferredAncestors has, for some heads whose history a lazy clone has deferred, an earlier head that it descends from.
	DeferredAncestors map[object.Hash]object.Hash
	// SavedAt is when a push last ended as Saved or UpToDate, or zero.
	SavedAt time.Time
	// LostServers are the URLs that had lost data when they or the other server were last contacted, or have corruption that is not known to be repaired.
	LostServers []string
	// HasOnlyCorruption is set if none of LostServers is out of service. A read may then have met only a torn or displaced append.
	HasOnlyCorruption bool
}

// URLChange is the result of a change of the URLs of a remote.
type URLChange struct {
	// Previous and Next are the states of the two lists of URLs.
	Previous, Next SeenState
	// SavedHeads were saved, and are the last seen heads of the server that stays, while the removed one had a descendant. The next
	// fetch must find them.
	SavedHeads []Head
}
