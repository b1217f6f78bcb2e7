// Package push saves heads on every server of a remote.
//
// Run is the entry point, and pairPush.run lists the round trips. A pairPush orders the steps of one serverPush for
// each server: both upload at once, and then commit in the order of their formats. A ref moves only to a descendant
// of its head, and the result is Saved only if every server durably has every head (I8).
package push
