package history

import (
	"slices"
	"strings"
	"time"

	"github.com/anishathalye/porcupine"
)

const linearizabilityTimeout = time.Minute

// headAccess is one confirmed access to a branch of one server.
//
// A push whose outcome is unknown may land at any later time, so it has no access of its own: the
// model lets the head advance between accesses, and checkProvenance tests what it advanced to.
type headAccess struct {
	// isWrite means that the head contains commit from now on. Otherwise the access is a read of commit.
	isWrite bool
	// isUpperBound means that the durable head was commit or an ancestor of it, so the read binds no later one.
	isUpperBound bool
	commit       string
	// keptHeads are the recovered heads that a repair may have replaced by commit just before the read.
	keptHeads []string
}

// newHeadModel returns a register that only advances. Its state is the sorted, space-separated
// set of commits that the head is known to contain.
func (c *checker) newHeadModel() porcupine.Model {
	return porcupine.Model{
		Init: func() any { return "" },
		Step: func(state, input, _ any) (bool, any) {
			access, required := input.(headAccess), strings.Fields(state.(string))
			if access.isWrite && c.graph.isAncestorOfAny(access.commit, required) {
				return true, state
			}
			missing := slices.DeleteFunc(required, func(commit string) bool {
				wasReplaced := c.graph.isAncestorOfAny(commit, access.keptHeads) && c.graph.haveDiverged(commit, access.commit)
				return wasReplaced || c.graph.isAncestor(commit, access.commit)
			})
			switch {
			case access.isWrite:
				return true, strings.Join(slices.Sorted(slices.Values(append(missing, access.commit))), " ")
			case access.isUpperBound:
				return len(missing) == 0, state
			default:
				return len(missing) == 0, access.commit
			}
		},
	}
}

// checkLinearizability checks each branch of each server, separately between two losses of its disk.
func (c *checker) checkLinearizability() {
	model := c.newHeadModel()
	for server := range c.serverCount {
		for _, branch := range c.listBranches() {
			for _, accesses := range c.collectAccesses(server, branch) {
				result := porcupine.CheckOperationsTimeout(model, accesses, linearizabilityTimeout)
				c.CheckCounts[PromiseFastForward] += len(accesses) - 1
				c.require(PromiseFastForward, result == porcupine.Ok, nil,
					"server %d, branch %s: no order of its %d accesses only advances the head (porcupine: %s)", server, branch, len(accesses), result)
			}
		}
	}
}

// collectAccesses returns the accesses to a branch of a server, keyed by the number of disk losses
// that precede them.
func (c *checker) collectAccesses(server int, branch string) map[int][]porcupine.Operation {
	accesses := map[int][]porcupine.Operation{}
	addAccess := func(operation *Operation, access headAccess) {
		if c.overlapsDiskLoss(operation, []int{server}, KindEmptyDisk, KindOldDisk) || access.commit != "" && !c.graph.contains(access.commit) {
			return
		}
		lossCount := 0
		for _, loss := range c.diskLosses {
			if loss.Kind != KindBitRot && loss.isOnlyOn(server) && c.precedes(loss, operation) {
				lossCount++
			}
		}
		interval := porcupine.Operation{Input: access, Call: operation.Start.UnixNano(), Return: operation.End.Add(c.ClockSkew).UnixNano()}
		// A write always succeeds and only adds requirements, so if any order is valid, then so is one
		// with each write at its return. Likewise a read that changes no state can be at its call.
		// Narrowing those intervals keeps the search from trying every subset of concurrent accesses.
		if access.isWrite {
			interval.Call = interval.Return
		} else if access.isUpperBound {
			interval.Return = interval.Call
		}
		accesses[lossCount] = append(accesses[lossCount], interval)
	}
	for _, save := range c.saves[branch] {
		addAccess(save.Operation, headAccess{isWrite: true, commit: save.commit})
	}
	for _, submission := range c.submissions[branch] {
		if submission.Kind == KindPush && submission.isOnlyOn(server) && submission.hasExited(exitPartial) {
			addAccess(submission.Operation, headAccess{isWrite: true, commit: submission.commit})
		}
	}
	for _, read := range c.reads {
		if read.isOnlyOn(server) && read.coversBranch(branch) {
			isUpperBound := c.PowerLoss || c.mayKeepLostHead(read)
			keptHeads := c.listHeadsKeptAfterBitRot(read, branch)
			addAccess(read, headAccess{isUpperBound: isUpperBound, commit: read.getReceived(branch)[0], keptHeads: keptHeads})
		}
	}
	return accesses
}

// mayKeepLostHead reports whether read is a fetch that left the remote branch at a head which the client
// had recorded before the server lost its disk. A remote branch does not move back, so such a fetch
// shows only a commit that contains the server's head.
func (c *checker) mayKeepLostHead(read *Operation) bool {
	if read.Kind != KindFetch || read.isFirstRelease() || len(read.Received) == 0 {
		return false
	}
	return slices.ContainsFunc(c.operations, func(earlier *Operation) bool {
		if earlier.Client != read.Client || !slices.Equal(earlier.Servers, read.Servers) || !c.precedes(earlier, read) {
			return false
		}
		if earlier.Kind == KindList || earlier.hasExited(exitRefused) { // Neither moves a remote branch.
			return false
		}
		interval := &Operation{Start: earlier.Start, End: read.Start}
		return slices.Contains(slices.Concat(earlier.Sent, earlier.Received), read.Received[0]) &&
			c.overlapsDiskLoss(interval, read.Servers, KindEmptyDisk, KindOldDisk)
	})
}
