// Package verify checks the servers of a remote, and writes to none.
//
// Run replays each length record from offset 0, hashes every committed slice, runs the closure check on every upload,
// and compares the object sets of the two copies.
package verify
