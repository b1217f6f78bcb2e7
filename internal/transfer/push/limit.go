package push

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"

	"github.com/docker/go-units"

	"github.com/cuvela/bkv/internal/backend"
	"github.com/cuvela/bkv/internal/commitlog"
	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/replica"
	"github.com/cuvela/bkv/internal/sliceutil"
	"github.com/cuvela/bkv/internal/transfer/upload"
	"github.com/cuvela/bkv/internal/transport"
)

const (
	// MaxSizeSetting is the setting of the snapshot that bounds the stored bytes of one push. It may have a binary unit, and 0 is no limit.
	MaxSizeSetting = "max-push-size"
	// DefaultMaxSize applies while the setting is absent or malformed.
	DefaultMaxSize = 5 << 30
	// MinFreeSetting is the space that a push of more than smallPushSize must leave on each server: a size, or a percentage.
	MinFreeSetting = "min-free-space"
	// DefaultMinFree applies while the setting is absent or malformed.
	DefaultMinFree = "5%"

	smallPushSize = 1 << 20
)

// getMaxSize returns the limit of this push. A recovery sends only what the remote has had.
func (p *push) getMaxSize() int64 {
	size, err := units.RAMInBytes(p.session.GetSnapshot().Settings[MaxSizeSetting])
	if err != nil {
		size = DefaultMaxSize
	}
	if size == 0 || p.AllowsLarge || p.IsRecovery {
		return math.MaxInt64
	}
	return size
}

// ParseMinFree returns the bytes that a value of MinFreeSetting means on a file system of totalBytes.
func ParseMinFree(value string, totalBytes int64) (byteCount int64, isValid bool) {
	if number, isPercentage := strings.CutSuffix(value, "%"); isPercentage {
		percent, err := strconv.ParseFloat(number, 64)
		return int64(percent / 100 * float64(totalBytes)), err == nil && percent >= 0 && percent <= 100
	}
	byteCount, err := units.RAMInBytes(value)
	return byteCount, err == nil && byteCount >= 0
}

// ReadAvailableBytes returns the free bytes of m beyond MinFreeSetting, which is negative below it. It is math.MaxInt64 without a limit.
func ReadAvailableBytes(ctx context.Context, session *replica.Session, m *replica.Member) (int64, error) {
	space, err := m.Client.ReadSpace(ctx)
	minFree, isValid := ParseMinFree(session.GetSnapshot().Settings[MinFreeSetting], space.TotalBytes)
	if !isValid {
		minFree, _ = ParseMinFree(DefaultMinFree, space.TotalBytes)
	}
	if space.TotalBytes == 0 || minFree == 0 {
		return math.MaxInt64, err
	}
	return space.FreeBytes - minFree, err
}

// readRoom sets s.room. A server that does not report its space sets no limit.
func (a *attempt) readRoom(ctx context.Context, s *server) error {
	if s.room > 0 {
		return nil
	}
	available, err := ReadAvailableBytes(ctx, a.session, s.Member)
	if err == nil {
		s.room = max(available, smallPushSize)
	} else if ctx.Err() == nil && !errors.Is(err, failure.ErrUnreachable) {
		s.room, err = math.MaxInt64, nil // the upload meets any lasting failure again
	}
	return err
}

// checkRoom fails if plan would leave one of servers less than MinFreeSetting. A plan of at most smallPushSize needs no request.
func (a *attempt) checkRoom(ctx context.Context, plan *upload.Plan, servers []*server) error {
	if byteCount, err := plan.BoundBytes(ctx, a.local, smallPushSize); err != nil || byteCount <= smallPushSize || a.IsRecovery {
		return nil // the upload reports any error
	} else if err := a.runRound(ctx, servers, a.readRoom, waitsForPeer); err != nil {
		return err
	}
	servers = selectUsable(servers)
	if len(servers) == 0 {
		return nil
	}
	fullest := slices.MinFunc(servers, func(a, b *server) int { return cmp.Compare(a.room, b.room) })
	if !a.mayExceed(fullest.room) {
		return nil
	} else if byteCount, err := a.uploader.MeasureBytes(ctx, a.omitAcceptedCommits(ctx, plan), fullest.room); err != nil || byteCount <= fullest.room {
		return err
	}
	return failure.Errorf(transport.ErrNoSpace, "%s: the push would leave less than the remote's %s for the small pushes of others; "+
		"free space there, or lower that setting with `bkv remote config`", fullest.URL, MinFreeSetting)
}

// omitAcceptedCommits returns a plan for measuring, without the resent commits of plan that a server's head already contains. Those may be
// many small pushes, which together would otherwise stop every later one. After a failure to read the history, a commit counts.
func (a *attempt) omitAcceptedCommits(ctx context.Context, plan *upload.Plan) *upload.Plan {
	var resent, heads []object.Hash
	for _, r := range a.refs {
		resent = append(resent, r.resent...)
		for _, m := range a.session.Members {
			heads = append(heads, m.GetSeenMove(r.Name).Head)
		}
		for _, s := range a.servers {
			heads = append(heads, s.refs[r.index].record.GetMove().Head)
		}
	}
	if len(resent) == 0 {
		return plan
	}
	heads = slices.DeleteFunc(sliceutil.RemoveDuplicates(heads), func(head object.Hash) bool {
		isStored, _ := a.local.Store.Has(head)
		return !isStored
	})
	counted := slices.DeleteFunc(sliceutil.RemoveDuplicates(resent), func(commit object.Hash) bool {
		isAccepted, _ := a.local.Graph.IsAncestorOfAny(ctx, commit, heads)
		return isAccepted
	})
	return plan.SelectCommits(append(counted, plan.ListNewCommits()...))
}

// checkSize fails if plan exceeds MaxSizeSetting. A commit that is sent again has passed this check before, and does not count.
func (a *attempt) checkSize(ctx context.Context, plan *upload.Plan, servers []*server) error {
	maxSize, commits := a.getMaxSize(), plan.ListNewCommits()
	scanSize, err := a.readScanSize(ctx, commits...)
	if err != nil {
		return err
	} else if scanSize <= maxSize {
		if !a.mayExceed(maxSize) {
			return nil
		} else if byteCount, err := a.uploader.MeasureBytes(ctx, plan.SelectCommits(commits), maxSize); err != nil || byteCount <= maxSize {
			return err
		}
	}
	if !a.LimitsEachCommit {
		return newSizeError("the push", maxSize)
	}
	var ancestor object.Hash
	var totalCount int64
	for index, commit := range commits {
		byteCount, err := a.uploader.MeasureBytes(ctx, plan.SelectCommits(commits[index:index+1]), maxSize)
		if err == nil {
			scanSize, err = a.readScanSize(ctx, commit)
		}
		switch totalCount += byteCount; {
		case err != nil:
			return err
		case max(scanSize, totalCount) > maxSize && !ancestor.IsZero():
			return &backend.BacklogError{Ancestor: ancestor}
		case scanSize > maxSize:
			return newSizeError(fmt.Sprintf("the scan of commit %.12s", commit), maxSize)
		case byteCount > maxSize:
			return newSizeError(fmt.Sprintf("commit %.12s", commit), maxSize)
		case a.MaySplit && !a.IsUploadOnly && a.canMoveTo(ctx, commit, servers):
			ancestor = commit
		}
	}
	return nil
}

func newSizeError(subject string, maxSize int64) error {
	return failure.Errorf(failure.ErrInvalid, "%s has more than %d bytes, which is the remote's %s; nothing can delete saved data, "+
		"so check what the commits add, and then use `bkv push --allow-large`", subject, maxSize, MaxSizeSetting)
}

// readScanSize returns the size of the largest import that one of commits declares, or 0.
func (a *attempt) readScanSize(ctx context.Context, commits ...object.Hash) (scanSize int64, _ error) {
	for _, hash := range commits {
		commit, err := object.ReadCommit(ctx, a.local.Reader, hash)
		if err != nil {
			return 0, err
		}
		scanSize = max(scanSize, commit.GetScanSize(a.getMaxSize()))
	}
	return scanSize, nil
}

// canMoveTo reports whether commit is a fast-forward of the only ref on each of servers. A failure to read the history counts as a no.
func (a *attempt) canMoveTo(ctx context.Context, commit object.Hash, servers []*server) bool {
	return len(a.refs) == 1 && !slices.ContainsFunc(servers, func(s *server) bool {
		move := s.refs[0].record.GetMove()
		if move.Head.IsZero() || move.Kind == commitlog.MoveRemoval {
			return false
		}
		isAncestor, _ := a.local.Graph.IsAncestor(ctx, move.Head, commit)
		return !isAncestor || move.Head == commit
	})
}

// mayExceed reports whether the clone is lazy, or stores more than limit bytes. Otherwise a push needs no count, which is a second walk.
func (a *attempt) mayExceed(limit int64) bool {
	if store, hasSize := a.local.Store.(interface{ GetCommittedSize() (int64, error) }); hasSize && !a.local.IsLazy {
		size, err := store.GetCommittedSize()
		return err != nil || size > limit
	}
	return limit < math.MaxInt64
}
