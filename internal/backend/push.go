package backend

import (
	"context"

	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/rules"
)

// Pusher saves heads.
type Pusher interface {
	// Push makes each ref of request.Heads contain its commit on every server. A branch moves only to a descendant, and a tag never
	// moves. Every head is checked before any ref moves. The objects come from Local.Reader, whose deferred history Push fetches
	// if it needs that. It moves no local ref.
	//
	// The error is nil only with Saved and UpToDate. It matches failure.ErrRefused with Refused, and is a *failure.PartialError
	// with Partial. If neither the clone nor a server has an object, it matches object.ErrMissing or failure.ErrNoIntactCopy.
	Push(ctx context.Context, request PushRequest) (PushResult, error)
}

// PushRequest is the argument of Pusher.Push.
type PushRequest struct {
	// Heads have distinct names.
	Heads []Head
	// Tracked are the heads last fetched or pushed. The servers probably have them, which shortens the upload.
	Tracked []Head
	// IsRecovery is set if Heads were on the remote before, and are pushed back after their loss. Their moves date nothing.
	IsRecovery bool
	// AllowsLarge lifts the remote's limit on the size of a push, beyond which Push fails with failure.ErrInvalid.
	AllowsLarge bool
	// LimitsEachCommit applies that limit to each commit, and not to their total. With MaySplit too, a push of one head whose total
	// exceeds the limit sends nothing, and fails with a *BacklogError, if its ref can move to an ancestor first.
	LimitsEachCommit, MaySplit bool
	// IsAtomic makes Push fail with failure.ErrInvalid if Heads has several refs, which would move separately.
	IsAtomic bool
	// MayOffer, which only BranchSync.Push accepts, lets another client merge the commit.
	MayOffer bool
}

// PushStatus is the outcome of a push.
type PushStatus string

// The outcomes of a push.
const (
	// Saved means that every server durably has every head, and UpToDate that each ref contained its head before.
	Saved    PushStatus = "saved"
	UpToDate PushStatus = "up-to-date"
	// Refused means that the push would drop a commit or move a tag, and that no reader has seen or will see it accepted.
	Refused PushStatus = "refused"
	// Partial means that one server of a pair has the heads.
	Partial PushStatus = "partial"
	// Unknown means that no server is known to have the heads. Pushing again is safe.
	Unknown PushStatus = "unknown"
)

// IsAccepted reports whether some server is known to have the heads.
func (s PushStatus) IsAccepted() bool { return s == Saved || s == UpToDate || s == Partial }

// PushResult is the result of Pusher.Push, which is also meaningful with an error.
type PushResult struct {
	// Status is empty if the push has failed before its first request.
	Status PushStatus
	// Statuses has the outcome of each of PushRequest.Heads, of which Status is the worst. It is nil if each has Status.
	Statuses []PushStatus
	// WasRefused is set if some server refused, so that only a merge can complete the push.
	WasRefused bool
}

// GetStatus returns the outcome of the head at index in PushRequest.Heads.
func (r PushResult) GetStatus(index int) PushStatus {
	if r.Statuses == nil {
		return r.Status
	}
	return r.Statuses[index]
}

// UnsendableCommitError is the failure of a push because Commit, or an ancestor that a server lacks, depends on a lost object.
type UnsendableCommitError struct {
	Commit object.Hash
	Cause  error
}

func (e *UnsendableCommitError) Error() string { return e.Cause.Error() }

func (e *UnsendableCommitError) Unwrap() error { return e.Cause }

// Syncer lets the writers of one branch combine their commits, instead of each merging and pushing in turn.
type Syncer interface {
	// BeginSync starts the sync of the branch name. It performs no I/O. Only syncs with equal mergeRules merge each other's
	// commits; nil selects the stored rules.
	BeginSync(name string, mergeRules rules.Set) BranchSync
}

// BranchSync is the part of one sync that uses the remote. Package branchsync repeats rounds of Fetch, a local merge,
// Push and WaitForMerge until a push is not refused.
type BranchSync interface {
	// IsOnlyWriter reports, without a request, whether commit is new and no other client seems to write the branch. The sync then
	// pushes before its first Fetch.
	IsOnlyWriter(commit object.Hash) bool
	// PrepareOffer precedes the first Fetch, and reports whether the sync should offer commit at once and pull the leader's merge.
	// It sends a request only if a crowd is likely.
	PrepareOffer(ctx context.Context, commit object.Hash) (bool, error)
	// HasMovedTo follows Push, and reports whether that has moved the branch to commit on each usable server. A fetch would
	// then change nothing.
	HasMovedTo(commit object.Hash) bool
	// Fetch calls fetch, which fetches the branch through the session. If a server lags, it may wait for a client that copies
	// the missing commits, and call fetch again.
	Fetch(ctx context.Context, fetch func(context.Context) error) error
	// ConfirmSaved follows the first merge, and reports whether commit is the saved head, as a Push would find. That push is then
	// omitted. False is always correct.
	ConfirmSaved(ctx context.Context, commit object.Hash) bool
	// Push is Pusher.Push of the branch. With MayOffer, a result with WasRefused means that the commit is now an offer: it is
	// uploaded, and another sync may merge it at any time. Push may make that offer without trying to move the branch.
	Pusher
	// WaitForMerge waits until the branch contains the offered commit, and merges the offers itself if it becomes the leader. It
	// moves no local ref. After true, a Push without MayOffer shows whether the merge is saved. After false, the sync fetches again.
	WaitForMerge(ctx context.Context, commit object.Hash) (isMerged bool, err error)
	// ReserveBranch follows a refused round that has made an offer, and asks the other writers to wait until ReleaseBranch, for a bounded
	// time. Meanwhile Push makes no offer. It is repeated after each further refused round.
	ReserveBranch(ctx context.Context)
	ReleaseBranch(ctx context.Context)
	// CancelOffers follows a Fetch whose merge has failed, and withdraws the offers of this sync, and those
	// that the clone's interrupted syncs have left.
	CancelOffers(ctx context.Context) Cancellation
	// HasServerReturned follows a Partial push, and reports whether a server that it has skipped answers again. The sync then
	// makes another round. It returns true at most once.
	HasServerReturned() bool
	// Close ends the requests and leases of the sync.
	Close()
}

// Cancellation is the result of BranchSync.CancelOffers.
type Cancellation int

// The results of BranchSync.CancelOffers.
const (
	// CancellationUnconfirmed means that a leader may still merge the commits.
	CancellationUnconfirmed Cancellation = iota
	// CancellationOvertaken means that the branch has moved since the last fetch, perhaps to a merge of the commits.
	CancellationOvertaken
	// CancellationConfirmed means that the branch has the fetched head, and that no leader can merge the commits any more.
	CancellationConfirmed
)

// BacklogError is the error of a PushRequest with MaySplit. The caller pushes Ancestor, and then repeats the request.
type BacklogError struct{ Ancestor object.Hash }

func (e *BacklogError) Error() string {
	return "commit " + e.Ancestor.String() + " must be pushed first"
}
