// Package remote is a session with one file server: its layout, its length record, and the writes that need no object.
//
// Server.Load reads a checkpoint and the records after it into the session's view. Only this package changes the
// view, and only it appends to the length record (I1), extends the durable prefix (I4), seals and truncates packs (I2),
// and starts epochs. Other packages read the view through Server.Resolve and accessors such as Server.GetRecords.
// ServerState is what a client keeps about the server between sessions.
//
// Package download reads objects from a Server, and package upload writes them. docs/format.md describes the files,
// and docs/architecture.md the invariants I1 to I9 that comments refer to.
package remote
