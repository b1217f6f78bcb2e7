package bkv

import (
	"context"
	"errors"
	"slices"
	"strings"
	"time"

	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/fetch"
	"github.com/cuvela/bkv/internal/refname"
	"github.com/cuvela/bkv/internal/repair"
)

// ServerStatus describes one server: its health, its lag behind the other, its locks and its bytes.
type ServerStatus = fetch.ServerStatus

// ServerHealth is the condition of a server.
type ServerHealth = fetch.Health

// The conditions of a server.
const (
	ServerHealthy = fetch.Healthy
	// ServerBehind means that the other server has a newer head, which Repair copies.
	ServerBehind = fetch.Behind
	// ServerSplit means that a ref has diverged between the servers. Sync merges a branch.
	ServerSplit = fetch.Split
	// ServerLost means that the server has lost data, or that its repair has not finished.
	ServerLost        = fetch.Lost
	ServerUnreachable = fetch.Unreachable
)

// GetRemoteStatus describes one server, or the two of a pair, without a repository. A server that is
// lost or unreachable is a status, not an error.
func GetRemoteStatus(ctx context.Context, urls []string, options RemoteOptions) ([]ServerStatus, error) {
	session, err := openURLs(urls, options)
	if err != nil {
		return nil, err
	}
	defer session.Close()
	return fetch.GetStatus(ctx, session, repair.ReadProgress)
}

// GetRemoteStatus describes the servers of the named remote, and changes nothing locally.
func (r *Repository) GetRemoteStatus(ctx context.Context, remoteName string) ([]ServerStatus, error) {
	session, err := r.openReadOnlySession(remoteName)
	if err != nil {
		return nil, err
	}
	defer session.Close()
	return fetch.GetStatus(ctx, session, repair.ReadProgress)
}

// ReflogEntry is one move of a remote's branch, or the creation of a tag.
type ReflogEntry struct {
	Name   string `json:"name"`
	IsTag  bool   `json:"tag,omitempty"`
	Commit Hash   `json:"commit"`
	// Previous is zero if the branch was created.
	Previous Hash `json:"previous,omitzero"`
	// Author and Time are as the pushing machine stated them. Servers authenticate neither.
	Author string    `json:"author"`
	Time   time.Time `json:"time"`
	// URLs are the servers on which the branch has had Commit as its head.
	URLs []string `json:"urls"`
}

// ReadReflog returns, newest first, the moves of the named remote's branches and tags. branches, if
// not empty, are the names and globs to select; one that matches nothing is ErrNotFound. It skips a server that
// has lost data. If it reads only one server of a pair, it returns the moves with ErrPartial.
func (r *Repository) ReadReflog(ctx context.Context, remoteName string, branches ...string) ([]ReflogEntry, error) {
	if err := validateBranchPatterns(branches); err != nil {
		return nil, err
	}
	session, err := r.openReadOnlySession(remoteName)
	if err != nil {
		return nil, err
	}
	defer session.Close()
	moves, err := fetch.ListRefMoves(ctx, session, (&transfer{}).getPatterns(branches))
	if err != nil {
		return nil, err
	}
	entries := make([]ReflogEntry, len(moves))
	for index, move := range moves {
		_, name, _ := strings.Cut(move.Name, "/")
		entries[index] = ReflogEntry{
			Name: name, IsTag: strings.HasPrefix(move.Name, tagNamespace), Commit: move.Commit, Previous: move.Previous,
			Author: move.Author, Time: time.Unix(move.Time, 0).UTC(), URLs: move.URLs,
		}
	}
	for _, pattern := range branches {
		if !slices.ContainsFunc(entries, func(entry ReflogEntry) bool { return refname.Match(pattern, entry.Name) }) {
			err = failure.Errorf(ErrNotFound, "no branch or tag matches %q; `bkv ls-remote` lists them", pattern)
		}
	}
	return entries, errors.Join(err, session.CheckReadComplete())
}
