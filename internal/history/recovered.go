package history

import (
	"fmt"
	"slices"
	"strings"
)

// The branch recovered/NAME-HASH keeps a head that the branch or tag NAME could not take: one that a server has
// lost, or either head of a ref on which the servers have diverged.

// maxListingWalk is a number of commits that fits in the 1 MiB which a listing reads to find a recovered head.
const maxListingWalk = 500

// parseRecoveredName returns NAME if head is the branch recovered/NAME-HASH at the commit HASH.
func parseRecoveredName(head Head) (name string, isRecovered bool) {
	name, hasPrefix := strings.CutPrefix(head.Branch, "recovered/")
	name, hasHash := strings.CutSuffix(name, fmt.Sprintf("-%.8s", head.Commit))
	return name, hasPrefix && hasHash
}

// listRecoverySources returns the refs whose head the branch head, which read received, may rightly keep.
func (c *checker) listRecoverySources(head Head, read *Operation) []Head {
	name, isRecovered := parseRecoveredName(head)
	if !isRecovered {
		return nil
	}
	sources := []Head{{name, head.Commit}, {TagPrefix + name, TagPrefix + head.Commit}}
	if c.PowerLoss || slices.ContainsFunc(c.diskLosses, func(loss *Operation) bool { return !c.precedes(read, loss) }) {
		return sources
	}
	return slices.DeleteFunc(sources, func(source Head) bool { return !c.mayHaveSplit(source, read) })
}

// mayHaveSplit reports whether, before the end of read, one server may have accepted a commit that diverges from head.
func (c *checker) mayHaveSplit(head Head, read *Operation) bool {
	hasOtherMerge := c.graph.hasOtherMerge(head.Commit)
	return c.serverCount > 1 && slices.ContainsFunc(c.submissions[head.Branch], func(other headEvent) bool {
		if c.precedes(read, other.Operation) || other.isRefusedPush() {
			return false
		}
		return c.graph.haveDiverged(other.commit, head.Commit) || other.Kind == KindSync && hasOtherMerge
	})
}

// checkRecoveredListings requires that a listing omits a recovered head once its branch contains it.
func (c *checker) checkRecoveredListings() {
	for _, read := range c.reads {
		if read.Kind != KindList || read.OldRelease != "" {
			continue
		}
		for _, head := range read.Received {
			branch, isRecovered := parseRecoveredName(head)
			if !isRecovered {
				continue
			}
			mayLackHead := func(commit string) bool {
				return !c.graph.isAncestor(head.Commit, commit) || c.graph.countCommitsAfter(head.Commit, commit) > maxListingWalk
			}
			// Damage can hide the ancestry from the listing.
			mayBeUnreadable := c.overlapsDiskLoss(read, read.Servers, KindEmptyDisk, KindOldDisk, KindBitRot)
			c.require(PromisePair, mayBeUnreadable || slices.ContainsFunc(read.getReceived(branch), mayLackHead), read,
				"lists %s, which %s contains", head.Branch, branch)
		}
	}
}

// isKeptBesideSplit reports whether head may lack save because a restored server accepted head before any client
// noticed the restore. read must then show the saved commit on a recovered branch. A server that was taken out of
// service has no such excuse, since it must take the intact server's head.
func (c *checker) isKeptBesideSplit(save headEvent, head Head, read *Operation) bool {
	isKept := c.listsAsRecovered(read, Head{head.Branch, save.commit})
	losses := slices.DeleteFunc(slices.Clone(c.diskLosses), func(loss *Operation) bool {
		return c.precedes(loss, save.Operation) || c.precedes(read, loss)
	})
	isUnnoticedRestore := func(loss *Operation) bool {
		return loss.Kind == KindOldDisk && slices.ContainsFunc(read.Servers, loss.isOnlyOn) && !c.wasNoticed(loss)
	}
	if !isKept || !c.graph.haveDiverged(save.commit, head.Commit) || !slices.ContainsFunc(losses, isUnnoticedRestore) {
		return false
	}
	// A server that has lost nothing must still have the saved commit on the branch itself.
	isIntact := func(server int) bool {
		return !slices.ContainsFunc(losses, func(loss *Operation) bool { return loss.isOnlyOn(server) })
	}
	return !slices.ContainsFunc(read.listReadServers(), isIntact) || c.graph.isAncestorOfAny(save.commit, read.getReceived(head.Branch))
}

// listsAsRecovered reports whether read has received a recovered branch of head's branch that contains its commit.
func (c *checker) listsAsRecovered(read *Operation, head Head) bool {
	return slices.ContainsFunc(read.Received, func(other Head) bool {
		name, isRecovered := parseRecoveredName(other)
		return isRecovered && name == head.Branch && c.graph.isAncestor(head.Commit, other.Commit)
	})
}

// wasNoticed reports whether any command has reported the server of loss as stale during it.
func (c *checker) wasNoticed(loss *Operation) bool {
	return slices.ContainsFunc(c.operations, func(operation *Operation) bool {
		return slices.ContainsFunc(operation.StaleServers, loss.isOnlyOn) && c.overlaps(operation, loss)
	})
}

// listHeadsKeptAfterBitRot returns the recovered heads of branch that were first served after bit rot on the server of
// read, unless another read lies between its repair and read. Bit rot can take a server out of service, and a diverged
// head is then replaced by the intact server's. checkSavedHeads still requires every saved commit on branch.
func (c *checker) listHeadsKeptAfterBitRot(read *Operation, branch string) (commits []string) {
	for _, loss := range c.diskLosses {
		if loss.Kind != KindBitRot || !read.isOnlyOn(loss.Servers[0]) || c.precedes(read, loss) {
			continue
		}
		isBetween := func(other *Operation) bool {
			return other.isOnlyOn(loss.Servers[0]) && other.coversBranch(branch) && c.precedes(loss, other) && c.precedes(other, read)
		}
		if slices.ContainsFunc(c.reads, isBetween) {
			continue
		}
		for head, first := range c.firstReads {
			if name, isRecovered := parseRecoveredName(head); isRecovered && name == branch && !c.precedes(first, loss) {
				commits = append(commits, head.Commit)
			}
		}
	}
	return commits
}
