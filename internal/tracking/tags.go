package tracking

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/fetch"
	"github.com/cuvela/bkv/internal/lengthlog"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/remote"
	"github.com/cuvela/bkv/internal/store"
)

// provisionalMetadata, followed by a tag's full name, holds the name of the remote that the tag was fetched
// from, until a fetch has seen it saved there. The remote can lose such a tag, and then accept another one
// of the same name.
const provisionalMetadata = "provisional/"

// deletedTagMetadata, followed by a tag's full name, holds the commit of a provisional tag that a lazy clone has deleted.
const deletedTagMetadata = "deleted-tag/"

// getProvisionalSource returns the remote of the tag with the full name, or "" if the tag is not provisional.
func getProvisionalSource(state store.State, name string) string {
	return string(state.GetMetadata(provisionalMetadata + name))
}

// tagChanges collects the changes that a fetch makes to the local tags.
type tagChanges struct {
	*Session
	state   store.State
	updates []store.RefUpdate
	options []store.UpdateOption
	// reusedErr reports the provisional tags whose names the remote has saved for other commits.
	reusedErr error
}

// storeTags updates the local tags from a fetch of patterns. It moves none. reusedErr matches failure.ErrRefused if
// the fetch therefore lacks a tag that has replaced a provisional one.
func (s *Session) storeTags(fetched fetch.Result, patterns fetch.Patterns) (reusedErr, err error) {
	state, err := s.Store.GetState()
	if err != nil {
		return nil, err
	}
	changes := &tagChanges{Session: s, state: state}
	isListed := map[string]bool{}
	for _, ref := range fetched.Refs {
		if strings.HasPrefix(ref.Name, lengthlog.TagPrefix) {
			isListed[ref.Name] = true
			changes.applyFetched(ref)
		}
	}
	isSelected := patterns.NewMatcher()
	if fetched.IsComplete && s.Store.IsLazy() {
		// A lazy clone lacks the objects of a lost tag, so it could neither read nor push it.
		for _, tag := range state.ListRefs(lengthlog.TagPrefix) {
			if !isListed[tag.Name] && isSelected(tag.Name) && changes.isProvisional(tag.Name) {
				changes.warnOfTag(tag.Name, "at commit %.12s was never saved, and is deleted", tag.Hash)
				changes.setTag(tag.Name, object.Hash{}, false)
				changes.options = append(changes.options, store.WithMetadata(deletedTagMetadata+tag.Name, tag.Hash[:]))
			}
		}
	}
	if len(changes.updates) == 0 {
		return changes.reusedErr, nil
	}
	return changes.reusedErr, s.Store.UpdateRefs(changes.updates, changes.options...)
}

func (c *tagChanges) applyFetched(tag fetch.Ref) {
	previous, found := c.state.GetRef(tag.Name)
	isSaved := fetch.IsSavedTag(c.Servers, remote.Head{Name: tag.Name, Commit: tag.Head})
	wasFetched := found && c.isProvisional(tag.Name)
	if !found {
		wasFetched = copy(previous[:], c.state.GetMetadata(deletedTagMetadata+tag.Name)) > 0
	}
	switch {
	case wasFetched && previous != tag.Head && tag.SplitHead.IsZero():
		c.reusedErr = errors.Join(c.reusedErr, failure.Errorf(failure.ErrRefused,
			"the remote has lost the unsaved tag %q at commit %.12s, and now has that name at %s; tags never move, so "+
				"use that hash and name the branches to fetch, or clone again",
			strings.TrimPrefix(tag.Name, lengthlog.TagPrefix), previous, tag.Head))
	case !tag.SplitHead.IsZero() || (previous != tag.Head && (found || wasFetched)):
		c.warnOfTag(tag.Name, "names different commits here and on the servers, and is left as it is")
	case !found:
		c.setTag(tag.Name, tag.Head, !isSaved)
	case isSaved && c.isProvisional(tag.Name):
		c.setTag(tag.Name, tag.Head, false)
	}
}

func (c *tagChanges) isProvisional(name string) bool {
	return getProvisionalSource(c.state, name) == c.RemoteName
}

// setTag points the tag with the full name at commit, or deletes it if commit is zero.
func (c *tagChanges) setTag(name string, commit object.Hash, isProvisional bool) {
	var source []byte
	if isProvisional {
		source = []byte(c.RemoteName)
	}
	previous, _ := c.state.GetRef(name)
	c.updates = append(c.updates, store.RefUpdate{Name: name, Old: &previous, New: commit})
	c.options = append(c.options, store.WithMetadata(provisionalMetadata+name, source))
}

func (c *tagChanges) warnOfTag(name, format string, args ...any) {
	shortName := strings.TrimPrefix(name, lengthlog.TagPrefix)
	c.Warn("tag " + shortName + " " + fmt.Sprintf(format, args...))
}

// ListSavedTags returns the clone's tags that it has seen on a server of s, except for provisional ones.
func (s *Session) ListSavedTags() (tags []remote.Head, err error) {
	state, err := s.Store.GetState()
	if err != nil {
		return nil, err
	}
	var serverStates []*remote.ServerState
	for _, server := range s.Servers.ListServers() {
		serverStates = append(serverStates, server.State)
	}
	return listSavedTags(state, serverStates), nil
}

func listSavedTags(state store.State, serverStates []*remote.ServerState) (tags []remote.Head) {
	for _, tag := range state.ListRefs(lengthlog.TagPrefix) {
		hasHadTag := func(serverState *remote.ServerState) bool { return serverState.Refs[tag.Name].Head == tag.Hash }
		if getProvisionalSource(state, tag.Name) == "" && slices.ContainsFunc(serverStates, hasHadTag) {
			tags = append(tags, remote.Head{Name: tag.Name, Commit: tag.Hash})
		}
	}
	return tags
}

// ListOwnHeads returns the commits of the local branches, and of the tags that are not provisional.
func ListOwnHeads(state store.State) (heads []object.Hash) {
	for _, ref := range slices.Concat(state.ListRefs(lengthlog.BranchPrefix), state.ListRefs(lengthlog.TagPrefix)) {
		if getProvisionalSource(state, ref.Name) == "" {
			heads = append(heads, ref.Hash)
		}
	}
	return heads
}
