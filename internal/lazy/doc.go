// Package lazy is the object store of a repository that may be a lazy clone.
//
// Store.Read downloads an absent object from any remote. Commands that walk history first call Store.EnsureHistory
// or a variant, which fetch deferred commits in bulk. Commands that move a local ref first call Store.DownloadUnsaved,
// so that the loss of one server cannot make that ref unpushable. In a full clone, none of these sends a request.
package lazy
