package backend

import (
	"context"
	"time"

	"github.com/cuvela/bkv/internal/object"
)

// HistoryReader reads the earlier heads of refs. It succeeds if one server is usable, so its caller ends with
// Session.CheckReadComplete.
type HistoryReader interface {
	// ListMoves returns the moves of the selected refs, newest first. A push that both servers have is one move. Unless maxCount
	// is 0, the moves after that many may be incomplete, and each ref that patterns names has at least one.
	ListMoves(ctx context.Context, patterns Patterns, maxCount int) ([]Move, error)
	// ListServerMoves returns what each of Config.URLs has recorded about all refs, for the search of the ref that had a commit first.
	// It may omit the moves of a ref before the last for which isOldest, which may be nil, is true. After a loss, no move then has a
	// LossCount of 0. The records of names, and those of new branches, are read even without a note, which a killed push lacks.
	ListServerMoves(ctx context.Context, names []string, isOldest IsOldestFunc) ([]ServerMoves, error)
	// FindHeadAtDate returns the head that the branch name had at date, or zero if it did not exist. If the servers' records leave
	// that in doubt, it fails with failure.ErrInvalid and names the candidates.
	FindHeadAtDate(ctx context.Context, name string, date Date) (object.Hash, error)
}

// IsOldestFunc is called concurrently with the head of a move, its generation, and whether a server has ever lost data.
type IsOldestFunc func(head Head, generation int64, hasLoss bool) bool

// Move is an accepted change of a branch, or the creation of a tag.
type Move struct {
	Head
	// Previous is zero if the ref was created.
	Previous object.Hash
	// Author and Time are as the pushing client stated them.
	Author string
	Time   time.Time
	// URLs are the servers on which the ref has had the commit as its head.
	URLs []string
	// FollowsGap is set if the ref may have had other heads between Previous and this one.
	FollowsGap bool
}

// ServerMoves is the record of one server.
type ServerMoves struct {
	// IsUsable is false if the server was not read. The other fields are then zero.
	IsUsable bool
	// Moves are in ascending Order.
	Moves []OrderedMove
	// LossCount is 0 unless the record shows that a server of the remote has lost data.
	LossCount int
}

// OrderedMove is a move with its position among those of all refs.
type OrderedMove struct {
	Head
	// Order is less for a move that is known to be earlier. It is equal if the record does not show which of two refs moved first.
	Order int
	// LossCount is 0 only if every lost push to the ref follows the move, which a push to one server does not show. It is
	// ServerMoves.LossCount if the move follows every loss of data, and otherwise less.
	LossCount int
}

// Date is an absolute date, or one relative to the present, for which a server's clock may be better than the client's.
type Date struct {
	// Text is the date as the user wrote it, for messages.
	Text string
	// Resolve returns the date if the current time is now.
	Resolve func(now time.Time) time.Time
}

// IsRelative reports whether d depends on the current time.
func (d Date) IsRelative() bool { return !d.Resolve(time.Unix(0, 0)).Equal(d.Resolve(time.Unix(1, 0))) }

// IsNow reports whether d is the current time, which follows every move whatever the clocks show.
func (d Date) IsNow() bool { return d.IsRelative() && d.Resolve(time.Unix(0, 0)).Unix() == 0 }
