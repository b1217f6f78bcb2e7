package sim

import (
	"maps"
	"testing"
	"time"

	"github.com/cuvela/bkv"
)

// Two clocks with one error leave the files of a history in which only the author's clock is wrong, and in which the push happens
// at another time. No reader can give both the right head (N14).
func TestTwoWrongClocksLeaveTheFilesOfOneWrongClock(t *testing.T) {
	const pause = 20 * time.Minute
	for _, offset := range []time.Duration{-5 * time.Minute, 9 * time.Minute} {
		// runHistory returns the server's files with their times, after a push that is shift later than pause.
		runHistory := func(shift time.Duration) map[string]string {
			files := map[string]string{}
			_ = runAfterFirstPush(t, 1, func(w *world, author *client) error {
				other, s := w.addClone(false), w.servers[0]
				w.runFor(pause + shift)
				author.clockOffset, other.clockOffset, s.clockOffset = -shift, offset-shift, offset-shift
				w.pushOwnBranch(other)
				w.requireStatus(w.startPush(author, 1), bkv.PushSaved)
				w.runCommand(other, "maintain", runCompleteUpkeep)
				author.clockOffset, other.clockOffset, s.clockOffset = 0, 0, 0
				w.runFor(pause - shift)
				for path, f := range s.disk {
					files[path] = f.modTime.String() + string(f.data)
				}
				return nil
			})
			return files
		}
		if rightAuthor, wrongAuthor := runHistory(0), runHistory(offset); len(rightAuthor) == 0 || !maps.Equal(rightAuthor, wrongAuthor) {
			t.Errorf("with the offset %s, the %d files of the two histories differ", offset, len(rightAuthor))
		}
	}
}
