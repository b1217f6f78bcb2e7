package sim

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cuvela/bkv"
)

// The healer's clock and that of one server are slow by different amounts. Only the other server has the right time, and its appends are late.
func TestHealerDatesARecoveredBranchByTheClocksOfBothServers(t *testing.T) {
	for slowIndex := range 2 {
		runDirected(t, 2, func(w *world, lab *client) {
			w.killsBackgroundSteps = true
			other, healer := w.addClone(false), w.addClone(false)
			for index, author := range []*client{lab, other} {
				reconnect := w.refuseConnections(author, w.servers[index])
				w.requireStatus(w.startPush(author, 1), bkv.PushPartial)
				reconnect()
			}
			w.runFor(5 * time.Minute)
			slow, date := w.servers[slowIndex], time.Now().Add(-5*time.Second).Truncate(time.Second)
			healer.clockOffset, slow.clockOffset = -20*time.Second, -40*time.Second
			slow.clockSteps = append(slow.clockSteps, clockStep{w.processCount, slow.clockOffset})
			w.intercept = func(r *request) bool {
				isDelayed := r.server != slow && matchRequest(operationAppend, "heads/")(r)
				if isDelayed {
					w.deliverRequest(r, delivery{delay: 500 * time.Millisecond})
				}
				return isDelayed
			}
			w.runCommand(healer, "maintenance step", runUpkeepStep)
			w.intercept, slow.clockOffset = nil, 0
			slow.clockSteps = append(slow.clockSteps, clockStep{w.processCount, 0})
			moves := slices.DeleteFunc(slices.Clone(w.history.moves), func(move acceptedMove) bool { return !strings.Contains(move.name, "recovered/") })
			w.require(len(moves) > 0, "the step has created no recovered/ branch")
			for _, move := range moves {
				w.runCommand(lab, "date", w.queryDate(move.name, date))
			}
		})
	}
}
