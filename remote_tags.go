package bkv

import (
	"fmt"
	"strings"

	"github.com/cuvela/bkv/internal/fetch"
	"github.com/cuvela/bkv/internal/remote"
	"github.com/cuvela/bkv/internal/store"
)

// provisionalMetadata, followed by a tag's full name, holds the name of the remote that the tag was fetched
// from, until a fetch has seen it saved there. The remote can lose such a tag, and then accept another one
// of the same name.
const provisionalMetadata = "provisional/"

// getProvisionalSource returns the remote of the tag with the full name, or "" if the tag is not provisional.
func getProvisionalSource(state store.State, name string) string {
	return string(state.GetMetadata(provisionalMetadata + name))
}

// tagChanges collects the changes that a fetch makes to the local tags.
type tagChanges struct {
	*transfer
	state store.State
	// isComplete is set if the fetch has read every server.
	isComplete bool
	updates    []store.RefUpdate
	options    []store.UpdateOption
}

// storeTags updates the local tags from a fetch of patterns. It changes no tag that is not provisional.
func (t *transfer) storeTags(fetched fetch.Result, patterns fetch.Patterns) error {
	state, err := t.repository.store.GetState()
	if err != nil {
		return err
	}
	changes := &tagChanges{transfer: t, state: state, isComplete: fetched.IsComplete}
	isListed := map[string]bool{}
	for _, ref := range fetched.Refs {
		if strings.HasPrefix(ref.Name, tagNamespace) {
			isListed[ref.Name] = true
			changes.applyFetched(ref)
		}
	}
	isSelected := patterns.NewMatcher()
	if fetched.IsComplete && t.repository.isLazy() {
		// A lazy clone lacks the objects of a lost tag, so it could neither read nor push it.
		for _, tag := range state.ListRefs(tagNamespace) {
			if !isListed[tag.Name] && isSelected(tag.Name) && changes.isProvisional(tag.Name) {
				changes.warnOfTag(tag.Name, "at commit %.12s was never saved, and is deleted", tag.Hash)
				changes.setTag(tag.Name, Hash{}, false)
			}
		}
	}
	if len(changes.updates) == 0 {
		return nil
	}
	return t.repository.store.UpdateRefs(changes.updates, changes.options...)
}

func (c *tagChanges) applyFetched(tag fetch.Ref) {
	previous, found := c.state.GetRef(tag.Name)
	isSaved := fetch.IsSavedTag(c.Session, remote.Head{Name: tag.Name, Commit: tag.Head})
	isReplaceable := !found || (c.isProvisional(tag.Name) && c.isComplete)
	switch {
	case !tag.SplitHead.IsZero() || (previous != tag.Head && !isReplaceable):
		c.warnOfTag(tag.Name, "names different commits here and on the servers, and is left as it is")
	case previous != tag.Head:
		if found {
			c.warnOfTag(tag.Name, "at commit %.12s was never saved, and now names %.12s", previous, tag.Head)
		}
		c.setTag(tag.Name, tag.Head, !isSaved)
	case isSaved && c.isProvisional(tag.Name):
		c.setTag(tag.Name, tag.Head, false)
	}
}

func (c *tagChanges) isProvisional(name string) bool {
	return getProvisionalSource(c.state, name) == c.remote.Name
}

// setTag points the tag with the full name at commit, or deletes it if commit is zero.
func (c *tagChanges) setTag(name string, commit Hash, isProvisional bool) {
	var source []byte
	if isProvisional {
		source = []byte(c.remote.Name)
	}
	previous, _ := c.state.GetRef(name)
	c.updates = append(c.updates, store.RefUpdate{Name: name, Old: &previous, New: commit})
	c.options = append(c.options, store.WithMetadata(provisionalMetadata+name, source))
}

func (c *tagChanges) warnOfTag(name, format string, args ...any) {
	shortName := strings.TrimPrefix(name, tagNamespace)
	c.repository.options.Remote.warn("tag " + shortName + " " + fmt.Sprintf(format, args...))
}
