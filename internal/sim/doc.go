// Package sim is the deterministic simulation of the remote protocol. It runs the public API on
// in-memory disks against in-memory servers that have every fault of the server model, and checks
// the promises and invariants against the servers' true bytes. It consists of tests only, so none of
// it is in a shipped program. docs/simulation.md describes how to run it.
package sim
