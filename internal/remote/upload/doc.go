// Package upload writes objects to this client's packs on one server, and commits them.
//
// A Plan says which commits the server lacks. For the others it relies on closure slices: slices that, with their
// dependencies, have the closure of a commit. ConfirmPlan checks that those are durably committed (I5). A Transfer
// uploads a plan in the background, as one slice for each head, or in parts on several packs. Each append is verified
// to be durable and in place before an entry names it (I3).
//
// Package push decides which refs the entry of a Transfer moves. WriteCopies, WriteCommits and WriteObjects commit
// slices without moving a ref.
package upload
