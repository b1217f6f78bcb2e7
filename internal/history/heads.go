package history

import (
	"maps"
	"math/big"
	"slices"
	"time"
)

// checkSavedHeads requires that each read, pull and sync contains every head saved before its start.
func (c *checker) checkSavedHeads() {
	for _, read := range c.reads {
		for branch := range c.saves {
			if read.coversBranch(branch) {
				c.requireSavesIn(PromiseSaved, read, read, branch, read.getReceived(branch))
			}
		}
	}
	for _, operation := range c.operations {
		hasPulled := operation.Kind == KindPull && operation.hasReadHeads()
		if hasPulled || operation.Kind == KindSync && operation.hasExited(exitOK) {
			c.requireSavesIn(PromiseSaved, operation, operation, operation.Branch, []string{operation.After})
		}
	}
}

// dateTolerance is the documented accuracy of BRANCH@{DATE}.
const dateTolerance = 2 * time.Second

// checkDatesAndCopies checks each copy like a read, and each date like a read that ran at that date.
func (c *checker) checkDatesAndCopies() {
	for _, read := range c.operations {
		promise, interval := PromiseCopy, read
		if !read.Date.IsZero() && (read.hasExited(exitOK) || read.hasExited(exitNotFound) || read.Received != nil) {
			promise, interval = PromiseDate, &Operation{Start: read.Date.Add(-dateTolerance), End: read.Date.Add(dateTolerance)}
		} else if read.Kind != KindCopy || !read.hasExited(exitOK) {
			continue
		}
		for branch := range c.saves {
			if read.coversBranch(branch) {
				c.requireSavesIn(promise, read, interval, branch, read.getReceived(branch))
			}
		}
		for _, head := range read.Received {
			if _, isRecovered := parseRecoveredName(head); !isRecovered {
				wasSent := c.wasSent(head, interval) || !c.graph.contains(head.Commit) && c.mayLoseUnsavedHeads()
				c.require(promise, wasSent, read, "%s is at %s, which had not been sent", head.Branch, head.Commit)
			}
		}
	}
}

// mayBeStale reports whether read reached only a restored server, which cannot detect its own loss,
// and either exited 5 or was entitled not to.
func (c *checker) mayBeStale(read *Operation) bool {
	servers := read.listReadServers()
	isDeclared := read.isRead() && (read.hasExited(exitPartial) || read.acceptsPartialRead())
	return isDeclared && len(servers) == 1 && c.overlapsDiskLoss(read, servers, KindOldDisk)
}

// mayLackSave reports whether read used only a server that lost its disk during save. The push can
// commit there just before the loss, and on the other server after the repair has read that one.
// The next maintenance restores the second copy.
func (c *checker) mayLackSave(read, save *Operation) bool {
	servers := read.listReadServers()
	isLostDuringSave := len(servers) == 1 && slices.ContainsFunc(c.diskLosses, func(loss *Operation) bool {
		instant := &Operation{Start: loss.Start, End: loss.Start}
		return loss.Kind != KindBitRot && loss.isOnlyOn(servers[0]) && c.overlaps(instant, save)
	})
	return isLostDuringSave && !slices.ContainsFunc(c.operations, func(operation *Operation) bool {
		isMaintenance := operation.Kind == KindMaintain && !operation.isFirstRelease() && operation.hasExited(exitOK)
		return isMaintenance && c.precedes(save, operation) && c.precedes(operation, read)
	})
}

// requireSavesIn requires that each of heads, which read returned, contains every save of branch that precedes interval.
func (c *checker) requireSavesIn(promise Promise, read, interval *Operation, branch string, heads []string) {
	if c.mayBeStale(read) {
		return
	}
	for _, head := range heads {
		if head != "" && !c.graph.contains(head) {
			continue // checkProvenance decides on unknown heads.
		}
		index := slices.IndexFunc(c.saves[branch], func(save headEvent) bool {
			return c.precedes(save.Operation, interval) && !c.graph.isAncestor(save.commit, head) &&
				!c.mayLackSave(read, save.Operation) && !c.isKeptBesideSplit(save, Head{branch, head}, read)
		})
		if index < 0 {
			c.CheckCounts[promise]++
			continue
		}
		save := c.saves[branch][index]
		c.require(promise, false, read, "%s is at %q, without %s, which %s %s had saved", branch, head, save.commit, save.Kind, save.ID)
	}
}

// checkProvenance requires that each head that was served is a known commit, and consists only of
// commits that a client had sent to that branch without being refused, and of merges made by sync.
func (c *checker) checkProvenance() {
	for _, hash := range c.graph.incomplete {
		c.require(PromiseReadable, false, nil, "a parent of commit %s is in no log", hash)
	}
	// A head is checked at the first read that returned it, which is the strictest.
	for head, read := range c.firstReads {
		if !c.graph.contains(head.Commit) {
			c.require(PromiseReadable, c.mayLoseUnsavedHeads(), read, "%s was at %s, which no client could read", head.Branch, head.Commit)
			continue
		}
		wasSent := func(source Head) bool { return c.wasSent(source, read) }
		c.require(PromiseRefusal, wasSent(head) || slices.ContainsFunc(c.listRecoverySources(head, read), wasSent), read,
			"%s is at %s, which is or contains a commit that was refused or not sent to that branch", head.Branch, head.Commit)
	}
}

// findFirstReads maps each head that was served to the first read that returned it.
func (c *checker) findFirstReads() map[Head]*Operation {
	firstReads := map[Head]*Operation{}
	for _, read := range c.reads {
		for _, head := range read.Received {
			if first := firstReads[head]; first == nil || read.End.Before(first.End) {
				firstReads[head] = read
			}
		}
	}
	return firstReads
}

// wasSent reports whether head, which read received, was sent to its ref without being refused, or is a merge of such commits by
// a sync or by healing. Healing merges the head that a stale server has kept, so an empty disk explains no merge.
func (c *checker) wasSent(head Head, read *Operation) bool {
	return c.wasSentBefore(head, read, nil) || slices.ContainsFunc(c.diskLosses, func(loss *Operation) bool {
		return loss.Kind != KindEmptyDisk && !c.precedes(read, loss) && c.wasSentBefore(head, read, loss)
	})
}

// wasSentBefore is wasSent for a sync's merge if loss is nil, and otherwise for a merge of the commits sent before the end of loss.
func (c *checker) wasSentBefore(head Head, read, loss *Operation) bool {
	unexplained := new(big.Int).AndNot(c.graph.getAncestors(head.Commit), &c.graph.merges)
	hasSender := false
	for _, submission := range c.submissions[head.Branch] {
		if c.precedes(read, submission.Operation) || submission.isRefusedPush() || loss != nil && c.precedes(loss, submission.Operation) {
			continue
		}
		unexplained.AndNot(unexplained, c.graph.getAncestors(submission.commit))
		isMerged := (submission.Kind == KindSync || loss != nil) && c.graph.merges.Bit(c.graph.indexes[head.Commit]) == 1
		hasSender = hasSender || submission.commit == head.Commit || isMerged
	}
	return hasSender && unexplained.BitLen() == 0
}

// splitPushes replaces each push whose branches have different outcomes by one push for each branch. The worst keeps the exit code.
func splitPushes(operations []*Operation) (split []*Operation) {
	exitCodes := map[string]int{"saved": exitOK, "up-to-date": exitOK, "refused": exitRefused, "partial": exitPartial, "unknown": exitUnreachable}
	for _, operation := range operations {
		if !operation.MovesRefsSeparately || len(operation.RefStatuses) == 0 {
			split = append(split, operation)
			continue
		}
		unsaved := slices.DeleteFunc(slices.Clone(operation.Sent), func(head Head) bool {
			return slices.ContainsFunc(operation.RefStatuses, func(ref RefStatus) bool { return ref.Name == "heads/"+head.Branch && exitCodes[ref.Status] == exitOK })
		})
		for _, head := range operation.Sent {
			part := *operation
			part.Sent, part.checkedWith = []Head{head}, unsaved
			for _, ref := range operation.RefStatuses {
				if ref.Name == "heads/"+head.Branch && ref.Status != operation.Status {
					part.Status, part.ExitCode = ref.Status, exitCodes[ref.Status]
				}
			}
			split = append(split, &part)
		}
	}
	return split
}

func (c *checker) checkPushes() {
	for _, push := range c.operations {
		if push.Kind != KindPush {
			continue
		}
		if push.hasExited(exitRefused) {
			c.require(PromiseRefusal, slices.ContainsFunc(slices.Concat(push.Sent, push.checkedWith), func(head Head) bool { return c.mayDropCommit(push, head) }),
				push, "refused, although %v contains everything that had been sent", push.Sent)
		}
		if len(push.Servers) < c.serverCount {
			c.require(PromisePair, !push.hasExited(exitOK), push, "exit code 0 although it was given one server of a pair")
		}
		if push.hasExited(exitPartial) {
			c.checkPartialPush(push)
		}
		if len(push.Sent) > 1 && !push.MovesRefsSeparately {
			c.checkAtomicPush(push)
		}
	}
}

// mayDropCommit reports whether the branch may have held a commit outside head during push.
func (c *checker) mayDropCommit(push *Operation, head Head) bool {
	hasSync := false
	for _, other := range c.submissions[head.Branch] {
		if !c.precedes(push, other.Operation) {
			if !c.graph.isAncestor(other.commit, head.Commit) {
				return true
			}
			hasSync = hasSync || other.Kind == KindSync
		}
	}
	return hasSync && c.graph.hasOtherMerge(head.Commit)
}

// checkPartialPush requires each head of push in the first later read of at least one server.
func (c *checker) checkPartialPush(push *Operation) {
	for _, head := range push.Sent {
		var heads []string
		for _, server := range push.Servers {
			index := slices.IndexFunc(c.reads, func(read *Operation) bool {
				return read.isOnlyOn(server) && read.coversBranch(head.Branch) && c.precedes(push, read)
			})
			if index < 0 || c.overlapsDiskLoss(&Operation{Start: push.Start, End: c.reads[index].End}, []int{server}, KindEmptyDisk, KindOldDisk) {
				return
			}
			heads = append(heads, c.reads[index].getReceived(head.Branch)...)
		}
		isUnknown := func(head string) bool { return head != "" && !c.graph.contains(head) }
		c.require(PromisePair, c.graph.isAncestorOfAny(head.Commit, heads) || slices.ContainsFunc(heads, isUnknown),
			push, "partial, but %s of %s is on no server: later heads are %q", head.Commit, head.Branch, heads)
	}
}

// checkAtomicPush handles a push that created a branch to which nothing else was sent. A server that
// lists that branch must also have the push's other heads, and one that does not must lack them.
func (c *checker) checkAtomicPush(push *Operation) {
	index := slices.IndexFunc(push.Sent, func(head Head) bool { return len(c.submissions[head.Branch]) == 1 })
	if index < 0 {
		return
	}
	created := push.Sent[index]
	for _, read := range c.reads {
		if read.Kind != KindList || len(read.Servers) > 1 || c.precedes(read, push) || !read.coversBranch(created.Branch) {
			continue
		}
		for _, head := range push.Sent {
			if !read.coversBranch(head.Branch) {
				continue
			}
			received := read.getReceived(head.Branch)[0]
			hasHead := c.graph.isAncestor(head.Commit, received)
			if slices.Contains(read.Received, created) {
				c.require(PromiseAtomic, hasHead || received != "" && !c.graph.contains(received) || c.mayLackHeadDuringLoss(read, push, head),
					read, "has %s of push %s, but not %s of %s", created.Branch, push.ID, head.Commit, head.Branch)
			} else if hasHead {
				c.require(PromiseAtomic, c.mayArriveAlone(read, push, head),
					read, "has %s of %s, but not %s of push %s", head.Commit, head.Branch, created.Branch, push.ID)
			}
		}
	}
}

// mayLackHeadDuringLoss reports whether a loss of the server of read can explain that its branch lacks head, which push
// has sent. Either push was not saved, so that only clones may have had its heads, or the branch has diverged on that
// server, which then lists a recovered branch in its place.
func (c *checker) mayLackHeadDuringLoss(read, push *Operation, head Head) bool {
	return c.overlapsDiskLoss(read, read.Servers, KindEmptyDisk, KindOldDisk) && (!push.hasExited(exitOK) || c.listsAsRecovered(read, head))
}

// mayArriveAlone reports whether the server of read may have head without the other heads of push. That is so if no server
// need have accepted push or kept it, or if a command that need not know of push may have sent or copied head.
func (c *checker) mayArriveAlone(read, push *Operation, head Head) bool {
	mayBeMerge := !c.graph.contains(head.Commit) || len(c.graph.commits[c.graph.indexes[head.Commit]].Parents) > 1
	isOtherSender := func(other headEvent) bool {
		knowsPush := other.Operation == push ||
			other.Client == push.Client && slices.Equal(other.Servers, push.Servers) && c.precedes(push, other.Operation)
		mayMergeHead := other.Kind == KindSync && (mayBeMerge || !c.precedes(other.Operation, push))
		maySendHead := mayMergeHead || c.graph.isAncestor(head.Commit, other.commit)
		return !knowsPush && !c.precedes(read, other.Operation) && maySendHead
	}
	isAccepted := push.hasExited(exitOK) || push.hasExited(exitPartial)
	return !isAccepted || slices.ContainsFunc(c.submissions[head.Branch], isOtherSender) ||
		c.overlapsDiskLoss(&Operation{Start: push.Start, End: read.End}, []int{0, 1}, KindEmptyDisk, KindOldDisk, KindBitRot) ||
		slices.ContainsFunc(c.operations, func(operation *Operation) bool { return operation.OldRelease != "" })
}

func (c *checker) listBranches() []string { return slices.Sorted(maps.Keys(c.submissions)) }
