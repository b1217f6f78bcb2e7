// Package mergequeue combines concurrent syncs of one branch.
//
// A refused sync leaves its head committed as an offer, and calls Queue.WaitForMerge. The author of the oldest offer,
// the leader, merges all offers in Queue.Combine. It publishes the merge with an ordinary push, so no invariant depends
// on this package.
package mergequeue
