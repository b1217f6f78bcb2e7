// Package closure is the closure check, which defines an intact server for repair and for verification.
//
// An upload is a slice with its parts. It is complete if it has every object that its commits add to their
// parents, as a standalone record or as a delta against a blob that the commit replaces. It may omit an object
// to which the commit's reuse.Path leads, as that is in the closure of a parent.
// By induction, a server has the closure of a head if each ancestor is in a complete upload whose
// slices match their tables. So the check needs one upload at a time, and trusts no link or position.
// HashBatch compares slices with their tables, and RunChecks finds what an upload lacks.
package closure
