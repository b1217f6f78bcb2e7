package bkv

import (
	"context"
	"maps"
	"slices"

	"github.com/cuvela/bkv/internal/heal"
	"github.com/cuvela/bkv/internal/replica"
)

// CopyOptions configures CopyRemote.
type CopyOptions struct {
	// Replace makes the destination the successor of the source, and of each remote that the source is a copy of. Their clones then
	// accept the destination, and push back what it lacks. It takes effect only if the copy succeeds.
	Replace bool
	// RetireSource is Replace for a move. It takes every server of the source out of service for good, and then copies the last
	// pushes, so that none is saved only there. It needs write access to the source, and refuses one that is a copy.
	RetireSource bool
}

// CopyRemote saves every branch and tag of one remote on another, with their reflogs. Each remote is one URL, or the two of a pair.
// It needs no repository, writes to the source only with RetireSource, and continues an interrupted copy. A ref that has diverged is
// ErrRefused, and the others are copied. The result lists only the Refs that are not saved, and no Branches.
func CopyRemote(ctx context.Context, sourceURLs, destinationURLs []string, options CopyOptions, remoteOptions RemoteOptions) (result PushResult, _ error) {
	var sessions []*replica.Session
	for _, urls := range [][]string{sourceURLs, destinationURLs} {
		config, err := getURLConfig(urls, remoteOptions)
		if err != nil {
			return result, err
		}
		session, err := replica.Open(config)
		if err != nil {
			return result, err
		}
		defer session.Close()
		sessions = append(sessions, session)
	}
	var copied heal.CopyResult
	var err error
	if healer := heal.New(sessions[1]); options.RetireSource {
		copied, err = healer.MoveFrom(ctx, sessions[0])
	} else if copied, err = healer.CopyFrom(ctx, sessions[0], options.Replace); err == nil && options.Replace {
		if _, isCopy := sessions[0].GetSnapshot().GetCopyTime(); !isCopy && !sessions[0].HasIgnoredMoveNotice() {
			remoteOptions.warn("the source still accepts pushes, which the destination will lack; to complete a move, repeat the command with --retire-source")
		}
	}
	result.Status = copied.Status
	for _, name := range slices.Sorted(maps.Keys(copied.Unsaved)) {
		result.Refs = append(result.Refs, PushedRef{name, copied.Unsaved[name]})
	}
	for _, session := range sessions {
		result.Add(TransferCounters(session.GetCounters()))
	}
	return result, err
}
