package bkv

import (
	"context"
	"math/rand/v2"
	"time"

	"github.com/cuvela/bkv/internal/mirror"
)

const (
	// maxInlineUpkeepLatency is the request time up to which a step of upkeep costs a push no more
	// than handing it to another process would.
	maxInlineUpkeepLatency = 5 * time.Millisecond
	// crowdedUpkeepDelay lets a burst of pushes pass, so that one step covers all of it.
	crowdedUpkeepDelay = time.Second
)

// startUpkeep arranges for one step of upkeep. Its failure is only a warning, as it loses nothing.
func (t *transfer) startUpkeep(ctx context.Context, pushed mirror.PushResult) {
	r, name := t.repository, t.remote.Name
	report := func(err error) {
		if err != nil {
			r.options.Remote.warn("upkeep is left to a later push: " + err.Error())
		}
	}
	var delay time.Duration
	if pushed.IsCrowded {
		delay = crowdedUpkeepDelay + rand.N(crowdedUpkeepDelay)
	}
	switch {
	case !pushed.IsCrowded && pushed.Latency < maxInlineUpkeepLatency:
		report(t.MaintainLoaded(ctx, false))
	case r.options.Remote.StartUpkeep != nil:
		report(r.options.Remote.StartUpkeep(r.directory, name, delay))
	default:
		r.getLazyObjects().upkeep.Go(func() {
			time.Sleep(delay)
			report(r.MaintainStep(context.WithoutCancel(ctx), name))
		})
	}
}

// MaintainStep does a bounded step of a remote's upkeep, unless another client has just done one.
// Pushes arrange for it by themselves. It blocks no other command.
func (r *Repository) MaintainStep(ctx context.Context, remoteName string) error {
	session, err := r.openReadOnlySession(remoteName)
	if err != nil {
		return err
	}
	defer session.Close()
	return session.Maintain(ctx, false)
}

// Maintain does all upkeep at once. Locally it merges the object index, and rebuilds it if it is
// damaged. On the named remote, or on every remote if remoteName is empty, it writes a checkpoint,
// completes and merges the object index, and rolls back abandoned pushes.
func (r *Repository) Maintain(ctx context.Context, remoteName string) (counters TransferCounters, err error) {
	remotes, err := r.ListRemotes()
	if remoteName != "" {
		remotes = make([]Remote, 1)
		remotes[0], err = r.GetRemote(remoteName)
	}
	if err != nil {
		return counters, err
	}
	if _, err := r.store.Maintain(ctx); err != nil {
		return counters, err
	}
	r.indexRefs(ctx)
	for _, target := range remotes {
		session, err := r.openReadOnlySession(target.Name)
		if err != nil {
			return counters, err
		}
		err = session.Maintain(ctx, true)
		counters.Add(session.GetCounters())
		if session.Close(); err != nil {
			return counters, err
		}
	}
	return counters, nil
}

// indexRefs adds to the commit graph whatever it has lost of the local refs.
func (r *Repository) indexRefs(ctx context.Context) {
	refs, _ := r.store.ListRefs("") // the caller's next read of the store reports the error
	for _, ref := range refs {
		if !r.graph.Contains(ref.Hash) {
			r.indexCommits(ctx, ref.Hash)
		}
	}
}
