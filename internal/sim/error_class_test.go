package sim

import (
	"errors"
	"strings"
	"testing"

	"github.com/cuvela/bkv"
)

// No acknowledged data is lost, so the refusal is no corruption.
func TestGCIsRefusedAfterAProvisionalHeadHasVanished(t *testing.T) {
	runDirected(t, 1, func(w *world, lab *client) {
		w.killsBackgroundSteps = true
		w.runCommand(lab, "commit, push", commitValue("key", strings.Repeat("reading ", 4000)), pushBranch)
		reader := w.addClone(false)
		entry := w.abandonUnsyncedEntry(lab, 1)
		w.runCommand(reader, "fetch", func(p *process, r *bkv.Repository) error {
			_, err := r.Fetch(p.ctx, bkv.FetchOptions{Branches: []string{sharedBranch}}) // no note names the entry
			return err
		})
		entry.server.losePower(nil, 0)
		reader.isLazy = true
		p := w.waitForExit(w.startCommand(reader, "gc", func(p *process, r *bkv.Repository) error {
			_, err := r.CollectGarbage(p.ctx, bkv.GCOptions{MaxSize: 1})
			return err
		}))
		w.require(errors.Is(p.err, bkv.ErrRefused), "gc ended with %v, expected ErrRefused", p.err)
	})
}

func TestAdmissionOfADirectoryWithOnlyItsFormatSurvivesAZeroedReply(t *testing.T) {
	forEachRequest(t, 2, matchRequest(operationRead, "format"), func(w *world, lab *client, hold func(*process) *request) {
		s, contents := w.servers[0], newDisk()
		contents["format"] = s.disk["format"]
		s.replaceDisk(contents, 0)
		p := w.startCommand(lab, "repair", repairRemote(false))
		if held := hold(p); held != nil {
			w.deliverRequest(held, delivery{isReplyZeroed: true})
		}
		w.requireSuccess(p)
	})
}

// Without a durable record of the new epoch, the clone would take the repaired loss for a new one.
func TestGCRunsAfterARepairAndAPowerLossOfTheClone(t *testing.T) {
	runDirected(t, 1, func(w *world, lab *client) {
		w.killsBackgroundSteps = true
		w.runCommand(lab, "tag, push", createTag, pushEverything) // a tag makes the clone's state durable
		for range 4 {
			w.loseSlices(w.servers[0])
			w.runCommand(lab, "repair, fetch", repairRemote(false), fetchEverything)
			w.loseClientPower(lab)
			w.runCommand(lab, "list, gc", listRemote, func(p *process, r *bkv.Repository) error {
				_, err := r.CollectGarbage(p.ctx, bkv.GCOptions{})
				return err
			})
		}
	})
}
