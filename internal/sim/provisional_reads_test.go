package sim

import (
	"errors"
	"testing"
	"time"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/backend"
)

func syncFastForwardOnly(p *process, r *bkv.Repository) error {
	_, err := r.Sync(p.ctx, bkv.SyncOptions{Merge: bkv.MergeOptions{FastForwardOnly: true}})
	return err
}

func TestPushWhoseLostEntryWasVisibleIsNotRefused(t *testing.T) {
	for _, isSerial := range []bool{false, true} {
		for _, save := range []step{pushBranch, syncFastForwardOnly} {
			runDirected(t, 2, func(w *world, writer *client) {
				reader, rival := w.addClone(false), w.addClone(false)
				w.servers[0].isSerial = isSerial
				p := w.startCommand(writer, "commit, save", w.commitKeys(1), save)
				entry := w.holdRequest(p, isCommitAppend)
				w.landUnsynced(entry)
				w.pauseProcess(p, w.lockTimeout*5)
				w.runCommand(reader, "fetch", fetchEverything)
				entry.server.losePower(nil, 0)
				w.requireStatus(w.startPush(rival, 1), bkv.PushSaved)
				w.deliverRequest(entry, delivery{isDropped: true})
				w.require(errors.Is(w.waitForExit(p).err, bkv.ErrUnreachable), "%s ended with %v, expected ErrUnreachable", p.name, p.err)
			})
		}
	}
}

// The killed writer leaves no note. A new clone lists the records and so must see the tag, and an earlier one may omit it.
func TestFetchedTagSurvivesAPowerLoss(t *testing.T) {
	const name = disputedTag + "0"
	for _, test := range []struct {
		serverCount               int
		isPartitioned, isNewClone bool
	}{{1, false, false}, {2, true, false}, {2, false, false}, {1, false, true}, {2, true, true}, {2, false, true}} {
		runDirected(t, test.serverCount, func(w *world, writer *client) {
			reader := w.addClient()
			if !test.isNewClone {
				w.runCommand(reader, "clone")
			}
			p := w.startCommand(writer, "commit, push a tag", w.commitKeys(1), pushContestedTag(writer, name))
			entry := w.holdRequest(p, isCommitAppend)
			w.killProcess(p)
			w.landUnsynced(entry)
			if test.isPartitioned {
				w.refuseConnections(reader, w.servers[1])
			}
			var tagged bkv.Hash
			w.runCommand(reader, "fetch", fetchEverything, func(p *process, r *bkv.Repository) error {
				tagged, _ = r.Resolve(p.ctx, name)
				return nil
			})
			entry.server.losePower(nil, 0)
			durable := entry.server.getDurableHead(backend.TagPrefix + name)
			w.require(tagged == durable && (!tagged.IsZero() || !test.isNewClone), "%+v: the clone has the tag at %.8s, and the server at %.8s",
				test, tagged, durable)
		})
	}
}

// The writer knows nothing about the second server, whose disk is empty.
func TestUncertainRefusalBesideAnEmptyServerIsUnreachable(t *testing.T) {
	runDirected(t, 2, func(w *world, _ *client) {
		w.restoreServer(w.servers[1], newDisk())
		w.servers[1].downUntil = 0
		writer, rival := w.addClone(false), w.addClone(false)
		p := w.startPush(writer, 1)
		entry := w.holdRequest(p, isCommitAppend)
		w.landUnsynced(entry)
		w.pauseProcess(p, w.lockTimeout*5)
		entry.server.losePower(nil, 0)
		w.requireStatus(w.startPush(rival, 1), bkv.PushPartial)
		w.deliverRequest(entry, delivery{isDropped: true})
		w.require(errors.Is(w.waitForExit(p).err, bkv.ErrUnreachable), "%s ended with %v, expected ErrUnreachable", p.name, p.err)
	})
}

// The handle has downloaded before the fetch, in a session of its own.
func TestOpenLazyCloneReadsAProvisionalHeadThatVanishesAfterItsFetch(t *testing.T) {
	runDirected(t, 1, func(w *world, lab *client) {
		w.killsBackgroundSteps = true
		reader, writer := w.addClone(true), w.startPush(lab, 3)
		entry := w.holdRequest(writer, isCommitAppend)
		w.killProcess(writer)
		w.landUnsynced(entry)
		p := w.startCommand(reader, "read, fetch, read", readValues(1), func(p *process, r *bkv.Repository) error {
			_, err := r.Fetch(p.ctx, bkv.FetchOptions{Branches: []string{sharedBranch}}) // no note names the entry
			time.Sleep(time.Minute)
			return err
		}, readValues(1))
		w.runFor(30 * time.Second)
		entry.server.losePower(nil, 0)
		w.requireSuccess(p)
	})
}
