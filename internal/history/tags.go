package history

import (
	"slices"
	"strings"
)

// TagPrefix begins the Branch of a Head that is a tag. No branch name has a colon.
const TagPrefix = "tag:"

func isTag(name string) bool { return strings.HasPrefix(name, TagPrefix) }

// isolateTags returns operations in which each tag's commit is replaced by a commit of its own, without
// parents or descendants. A tag then contains only its own commit, so the checks that let a branch
// only advance let a tag never move.
func isolateTags(operations []*Operation) []*Operation {
	isolated := make([]*Operation, len(operations))
	for index, original := range operations {
		operation := *original
		operation.Sent, operation.Received = slices.Clone(operation.Sent), slices.Clone(operation.Received)
		for _, heads := range [][]Head{operation.Sent, operation.Received} {
			for headIndex := range heads {
				if head := &heads[headIndex]; isTag(head.Branch) {
					head.Commit = TagPrefix + head.Commit
					operation.Commits = append(slices.Clip(operation.Commits), Commit{Hash: head.Commit})
				}
			}
		}
		isolated[index] = &operation
	}
	return isolated
}
