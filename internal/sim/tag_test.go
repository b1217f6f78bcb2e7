package sim

import (
	"errors"
	"testing"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/backend"
)

const disputedTag = "release"

// startTagPush starts to commit on the branch of c, and to push only a tag of that commit.
func (w *world) startTagPush(c *client) *process {
	pushTag := func(p *process, r *bkv.Repository) error {
		if _, err := r.CreateTag(p.ctx, disputedTag, "HEAD"); err != nil {
			return err
		}
		result, err := r.Push(p.ctx, bkv.PushOptions{Branches: []string{disputedTag}})
		p.status = result.Status
		return err
	}
	return w.startCommand(c, "commit, tag, push", w.commitKeys(1), pushTag)
}

// startPartialTagPush is startTagPush, with an outage of the second server from the entry on the first.
func (w *world) startPartialTagPush(c *client) *process {
	p := w.startTagPush(c)
	entry := w.holdRequest(p, isCommitAppend)
	w.refuseConnections(c, w.servers[1])
	w.deliverRequest(entry, delivery{})
	return p
}

func (w *world) requireUnsplitTag() {
	first := w.servers[0].getDurableHead(backend.TagPrefix + disputedTag)
	second := w.servers[1].getDurableHead(backend.TagPrefix + disputedTag)
	w.require(second.IsZero() || second == first, "the tag is at %.8s on server0 and at %.8s on server1", first, second)
}

func TestAlternatingOutagesDoNotSplitATag(t *testing.T) {
	runDirected(t, 2, func(w *world, first *client) {
		second := w.addClone(false)
		w.refuseConnections(second, w.servers[0])
		w.requireStatus(w.startPartialTagPush(first), bkv.PushPartial)
		p := w.waitForExit(w.startTagPush(second))
		w.require(errors.Is(p.err, bkv.ErrUnreachable), "the push ended with %v, expected ErrUnreachable", p.err)
		w.requireUnsplitTag()
	})
}

func TestFailureOfTheFirstServerAtAnyRequestDoesNotSplitATag(t *testing.T) {
	isForFirstServer := func(r *request) bool { return r.server.index == 0 }
	forEachRequest(t, 2, isForFirstServer, func(w *world, first *client, hold func(*process) *request) {
		rival := w.addClone(false)
		p := w.startTagPush(first)
		held := hold(p)
		if held == nil {
			return
		}
		w.refuseConnections(first, held.server)
		if held.operation == operationAppend {
			w.landUnsynced(held)
		}
		w.waitForExit(p)
		held.server.losePower(nil, 0)
		w.refuseConnections(rival, w.servers[1])
		w.waitForExit(w.startTagPush(rival))
		w.requireUnsplitTag()
	})
}
