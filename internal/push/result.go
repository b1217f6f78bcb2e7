package push

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/cuvela/bkv/internal/backend"
	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/lengthlog"
	"github.com/cuvela/bkv/internal/mirror"
	"github.com/cuvela/bkv/internal/remote"
	"github.com/cuvela/bkv/internal/remote/upload"
	"github.com/cuvela/bkv/internal/transport"
)

// Status and Result are those of every format.
type (
	Status = backend.PushStatus
	Result = backend.PushResult
)

// The results of a push.
const (
	Saved    = backend.Saved
	UpToDate = backend.UpToDate
	Refused  = backend.Refused
	Partial  = backend.Partial
	Unknown  = backend.Unknown
)

func (p *pairPush) getResult(ctx context.Context) (Result, error) {
	result := Result{Status: UpToDate, WasRefused: p.isRefused()}
	var completed, refusers []*mirror.Member
	var refusedNames []string
	isUncertain, hasFailedAfterWriting := false, false
	for _, m := range p.Members {
		current := p.attempts[m]
		if m.GetError() != nil {
			isTorn := errors.Is(m.GetError(), remote.ErrLongEntryTorn) && errors.Is(m.GetError(), failure.ErrInvalid)
			if current.hasWritten() && !isTorn {
				isUncertain, hasFailedAfterWriting = true, true
			}
			continue
		}
		isUncertain = isUncertain || current.mayHaveBeenAccepted
		if current.verdict == upload.VerdictSaved {
			completed = append(completed, m)
		} else if current.status == serverRefused {
			refusers, refusedNames = append(refusers, m), current.refusedNames
		}
		if current.status == serverSaved {
			result.Status = Saved
		}
	}

	switch {
	case len(completed) > 0 && len(completed) == completed[0].GetFormat().Count:
		for _, m := range completed {
			m.RecordSaved()
		}
		return result, nil
	case len(completed) > 0:
		result.Status = Partial
		return result, p.newPartialPushError(completed[0])
	case len(refusers) > 0 && !isUncertain:
		result.Status = Refused
		return result, failure.Errorf(failure.ErrRefused, "push refused: %s %s", refusers[0].URL, describeRefusal(refusedNames))
	}
	result.Status = Unknown
	err := p.GetFailure(ctx)
	if p.withheldTag != "" {
		err = p.newWithheldTagError()
	} else if len(refusers) > 0 && !hasFailedAfterWriting && ctx.Err() == nil {
		err = failure.Errorf(failure.ErrUnreachable, "an append was not acknowledged, so another client may have read it; "+
			"%s now %s", refusers[0].URL, describeRefusal(refusedNames))
	}
	if isUncertain {
		err = newUncertainPushError(err)
	}
	return result, err
}

func newUncertainPushError(cause error) error {
	return fmt.Errorf("the push may or may not be saved, and pushing again is safe: %w", cause)
}

// newPartialPushError returns the error of a push that only completed has saved.
func (p *pairPush) newPartialPushError(completed *mirror.Member) error {
	const format = "saved on %s only: %v; %s"
	peer := p.GetPeer(completed)
	switch {
	case peer == nil:
		return p.NewPartialError(completed, format, completed.URL,
			"this clone has only one URL of the pair", "give it both with `bkv remote set-url`")
	case peer.GetError() == nil:
		refusal := failure.Errorf(failure.ErrRefused, "%s %s", peer.URL, describeRefusal(p.attempts[peer].refusedNames))
		partial := p.NewPartialError(completed, "saved on %s only: %v", completed.URL, refusal)
		partial.Causes[peer.URL] = refusal
		return partial
	case errors.Is(peer.GetError(), transport.ErrRejected):
		// No retry can succeed, so the error also has the class of its cause.
		partial := p.NewPartialError(completed, format, completed.URL, peer.GetError(), "then push again")
		return failure.Errorf(peer.GetError(), "%w", partial)
	}
	return p.NewPartialError(completed, format, completed.URL, peer.GetError(), "push again to complete it")
}

func describeRefusal(names []string) string {
	if tag, isTag := strings.CutPrefix(names[0], lengthlog.TagPrefix); isTag {
		return fmt.Sprintf("has tag %q at another commit, and tags never move; choose another name, and push the other tags by name", tag)
	}
	return fmt.Sprintf("has commits on %q that this clone's branch lacks; run `bkv sync`, or `bkv pull` and push again",
		strings.TrimPrefix(names[0], lengthlog.BranchPrefix))
}
