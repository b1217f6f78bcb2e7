// Package tracking keeps the local refs that follow a remote's refs, so that no fetch or push discards a head that it
// has seen on a server.
//
// Session.Fetch and Session.Push wrap the operations of a backend.Session. A fetch that finds such a head on no
// server keeps it under another name, and pushes it back.
package tracking
