// Package mirror is a session with all servers of a remote: one, or a mirrored pair.
//
// A Session loads its servers, compares their records to notice a loss of data (I9a), and stores each one's
// remote.ServerState. Operations, which have packages of their own, run their steps through Session.RunAll. A server
// whose step fails, or is unresponsive while the other one answers, is unusable for the rest of the operation.
package mirror
