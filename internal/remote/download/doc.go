// Package download reads objects from one server, and extends the two derived indexes that locate them (I7b).
//
//   - FetchSlices and FetchCommits follow slice headers back from a head, and read the slices in bulk.
//   - A Finder reads objects by hash, through the object index.
//   - A SliceIndex finds slices by their content, and CheckSlices compares slices with their object tables.
//
// Headers, tables and records are read with a remote.VerifiedRead, which decides whether they are corrupt. An object
// leaves this package only under the hash of its content. The caller checks that the objects form a closure.
package download
