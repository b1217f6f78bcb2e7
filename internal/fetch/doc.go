// Package fetch has the operations that read a remote, from whichever of its servers answer.
//
// Run fetches heads, and returns them only once their closures are durable in the local store (I6a). For a lazy clone
// it stores commits only: a Downloader supplies the other objects on demand, and an UnsavedSearch finds those that
// the clone must hold itself. ListRefs, ListRefMoves, ReadTimelines and GetStatus store no object.
package fetch
