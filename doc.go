// Package bkv is a versioned key-value store with branches, merges and remotes.
//
// A [Repository] is a directory that holds commits, each of which is one version of the whole key
// space. Changes are staged with [Repository.Put], [Repository.Delete] or a [Batch], and
// [Repository.Commit] adds them to the current branch. A [Snapshot] reads one version.
//
// A key is 1 to [MaxKeySize] bytes of UTF-8 without NUL, and keys are ordered by their bytes. A value
// is any sequence of bytes; large values are streamed.
//
// # Revisions
//
// A revision names a commit. It is "HEAD" (the current branch's newest commit), a branch,
// "REMOTE/BRANCH", a tag, a commit hash, or a unique prefix of one with at least 4 digits, in this order of
// precedence. The prefixes "heads/", "tags/" and "remotes/" select one kind of name. A branch whose name
// also selects a remote branch or such a prefixed name, at another commit, is [ErrInvalid]. Any revision
// can be followed by "~N" (N first parents back) or "^N" (the Nth parent).
// "BRANCH@{DATE}" is the head that the branch had on its remote at that date; see [ParseDate].
//
// # Remotes
//
// A remote is a directory on one file server, or on each of a pair. [InitRemote] creates one, and [Clone]
// copies it. [Repository.Push] saves branches there, [Repository.Pull] merges the remote's commits into the
// current branch, and [Repository.Sync] does both. A lazy clone downloads each object when it is first read.
//
// # Concurrency and durability
//
// A Repository is safe for concurrent use, and several processes may open the same directory.
// Writers queue, and reads of local data do not wait for them. A read in a lazy clone, and the resolution of
// "BRANCH@{DATE}", may contact a server, so they can block and return [ErrUnreachable].
// A method that changes the repository is all or nothing, and its change is durable when it returns,
// so a process may be killed at any time.
//
// # Errors
//
// Test for the class of an error with [errors.Is] and the values [ErrInvalid], [ErrNotFound],
// [ErrConflict], [ErrRefused], [ErrPartial], [ErrUnreachable], [ErrCorrupt] and [ErrIncomplete].
// [ErrKeyNotFound], [ErrRevisionNotFound], [ErrExists], [ErrPermission], [ErrRejected], [ErrNoSpace] and
// [ErrReplaced] identify specific causes.
package bkv
