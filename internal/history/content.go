package history

import (
	"slices"
	"strings"
)

// keyWrite is the edit of one key by one commit.
type keyWrite struct{ commit, digest string }

// collectWrites returns the writes of each key, ancestors first.
func (c *checker) collectWrites() map[string][]keyWrite {
	edits := map[string]map[string]string{}
	for _, operation := range c.operations {
		if operation.Kind == KindCommit {
			edits[operation.Message] = operation.Edits
		}
	}
	writes := map[string][]keyWrite{}
	for _, commit := range c.graph.commits {
		if len(commit.Parents) > 1 || isTag(commit.Hash) {
			continue
		}
		commitEdits, found := edits[commit.Message]
		if !found {
			commitEdits, found = edits[commit.Hash]
		}
		c.require(PromiseReadable, found, nil, "no client made commit %s, with message %q", commit.Hash, commit.Message)
		for key, digest := range commitEdits {
			writes[key] = append(writes[key], keyWrite{commit.Hash, digest})
		}
	}
	return writes
}

// checkContent compares each export with a model. No write repeats an earlier value, so a key holds
// its newest write among the commit's ancestors, and two concurrent writes are a conflict.
func (c *checker) checkContent() {
	writes := c.collectWrites()
	expectedDigests := map[string]string{}
	for _, operation := range c.operations {
		for _, key := range operation.ConflictKeys {
			c.require(PromiseMerge, c.hasConcurrentWrites(writes[key]), operation, "reports a conflict on key %q, which has no concurrent writes", key)
		}
		if operation.Kind != KindExport || !operation.hasExited(exitOK) || !c.graph.contains(operation.Revision) {
			continue
		}
		if expectedDigests[operation.Revision] == "" {
			expectedDigests[operation.Revision] = c.computeDigest(operation, writes)
		}
		c.require(PromiseReadable, operation.Digest == expectedDigests[operation.Revision], operation,
			"commit %s has content %s; expected %s", operation.Revision, operation.Digest, expectedDigests[operation.Revision])
	}
}

func (c *checker) hasConcurrentWrites(writes []keyWrite) bool {
	for index := 1; index < len(writes); index++ {
		if !c.graph.isAncestor(writes[index-1].commit, writes[index].commit) {
			return true
		}
	}
	return false
}

func (c *checker) computeDigest(export *Operation, writes map[string][]keyWrite) string {
	content := map[string]string{}
	for key, keyWrites := range writes {
		visible := slices.DeleteFunc(slices.Clone(keyWrites), func(write keyWrite) bool { return !c.graph.isAncestor(write.commit, export.Revision) })
		if len(visible) == 0 {
			continue
		}
		if c.hasConcurrentWrites(visible) {
			c.require(PromiseMerge, false, export, "commit %s merges conflicting writes of key %q", export.Revision, key)
		}
		if digest := visible[len(visible)-1].digest; digest != "" {
			content[key] = digest
		}
	}
	return DigestContent(content)
}

// checkMerges covers merges under the stored rules or none, which depend on their parents alone.
func (c *checker) checkMerges() {
	merges := map[string]string{}
	for _, commit := range c.graph.commits {
		if len(commit.Parents) > 1 {
			parents := strings.Join(slices.Sorted(slices.Values(commit.Parents)), " ")
			c.require(PromiseMerge, merges[parents] == "", nil, "parents %s were merged to both %s and %s", parents, merges[parents], commit.Hash)
			merges[parents] = commit.Hash
		}
	}
	for _, operation := range c.operations {
		// A legacy sync may complete one merge, be refused, and meet a conflict in the next.
		if operation.hasExited(exitConflict) && (operation.Kind != KindSync || !operation.isFirstRelease()) {
			c.require(PromiseMerge, operation.After == operation.Before, operation, "conflict, but %s moved from %s to %s", operation.Branch, operation.Before, operation.After)
		}
		if operation.Kind == KindMerge && operation.hasExited(exitOK) {
			c.require(PromiseMerge, c.graph.isAncestor(operation.Revision, operation.After), operation, "result %s does not contain %s", operation.After, operation.Revision)
		}
	}
}

// checkLocalBranches requires that the successive heads of each local branch form a chain, which no push extends.
func (c *checker) checkLocalBranches() {
	heads := map[[2]string]string{}
	for _, operation := range c.operations {
		if operation.Branch == "" {
			continue
		}
		branch, observed := [2]string{operation.Client, operation.Branch}, []string{operation.Before}
		if !operation.End.IsZero() {
			observed = append(observed, operation.After)
		}
		for _, head := range observed {
			c.require(PromiseLocal, c.graph.isAncestor(heads[branch], head), operation, "%s moved from %s to %q", operation.Branch, heads[branch], head)
			heads[branch] = head
		}
		if operation.Kind == KindCommit && operation.hasExited(exitOK) {
			c.require(PromiseLocal, operation.After != operation.Before, operation, "exit code 0, but %s did not move", operation.Branch)
		}
		if operation.Kind == KindPush && !operation.End.IsZero() {
			c.require(PromiseLocal, operation.After == operation.Before, operation, "moved %s from %s to %s", operation.Branch, operation.Before, operation.After)
		}
	}
}
