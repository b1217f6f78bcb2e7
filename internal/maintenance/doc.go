// Package maintenance decides when the work runs that keeps a remote fast and whole: indexes,
// rollbacks and self-healing.
//
// The work is divided into bounded steps, which any client can run and which are safe to cancel at any
// point. A lease on a server keeps clients from running the same step, and a Runner cancels a step that
// competes with a transfer for the link.
package maintenance
