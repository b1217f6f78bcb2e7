// Package download reads objects from one server, and extends the two derived indexes that locate them (I7).
//
// FetchSlices and FetchCommits follow slice headers back from a head, and read in bulk. A Finder reads objects by
// hash, through the object index. A SliceIndex finds slices by their content, and CheckSlices hashes them. An object
// leaves this package only under the hash of its content (I6). Whether objects form a closure is for the caller to
// check.
package download
