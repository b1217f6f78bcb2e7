package sim

import (
	"fmt"
	"strings"

	"github.com/cuvela/bkv"
)

// After a pack has lost its end, the next push can fill the same range with a slice of equal size.
// Random sizes almost never cause that.

const (
	// siblingPrefix begins the names of branches that start at one parent, and have one commit each.
	siblingPrefix = "sibling/"
	// paddedCommitSize exceeds the size of the commits that a slice header embeds.
	paddedCommitSize = 600
)

// pushShape fixes the size of a push.
type pushShape struct {
	keyCount, valueSize int
	hasParts            bool
}

// drawPushShape returns the shape of a push of one slice, or of one with a part for each value.
func (w *world) drawPushShape() *pushShape {
	if w.drawBool(0.15) {
		return &pushShape{keyCount: 4 + w.random.IntN(4), valueSize: w.sizes.Part, hasParts: true}
	}
	return &pushShape{keyCount: 1 + w.random.IntN(2), valueSize: 100}
}

// startEqualPush starts a push of the size l.equalShape, on a new sibling branch or on the branch of c.
func (l *workload) startEqualPush(c *client) *process {
	l.countEvent("command: push of equal size")
	steps := []step{switchTo(c.branch)}
	if !l.equalShape.hasParts || l.drawBool(0.5) {
		steps = append(steps, switchTo(siblingPrefix+l.drawName()))
	}
	return l.startCommand(c, "commit, push of equal size", append(steps, l.commitShape(*l.equalShape), pushBranch)...)
}

// commitShape commits new keys with incompressible values. The message pads the author's name to a fixed size.
func (w *world) commitShape(shape pushShape) step {
	changes := edits{}
	for range shape.keyCount {
		content := make([]byte, shape.valueSize)
		for index := range content {
			content[index] = byte(w.random.Uint32())
		}
		changes[register{key: w.drawName()}] = string(content)
	}
	subject := w.history.values.addEdits(changes)
	return func(p *process, r *bkv.Repository) error {
		padding := strings.Repeat("x", paddedCommitSize-len(subject)-len(p.name))
		return commitWithMessage(p, r, changes, fmt.Sprintf("%s\n%s", subject, padding))
	}
}
