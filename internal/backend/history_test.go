package backend_test

import (
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cuvela/bkv/internal/backend"
	. "github.com/cuvela/bkv/internal/remotetest"
)

func TestMovesAndDatesFollowThePushes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := &fixture{NewLocal(t, 2)}
		lab, startTime := f.newClient(), time.Now()
		heads := []backend.Head{{}}
		for index := range 3 {
			time.Sleep(time.Hour)
			heads = append(heads, lab.saveCommit(fmt.Sprint("push", index)))
		}
		lab.expectPush(backend.Saved, nil, rename(heads[1], tagRef))
		time.Sleep(time.Hour)

		session := f.newClient().openSession(false)
		moves := MustReturn(session.ListMoves(t.Context(), backend.Patterns{mainRef}, 0))
		expectEqual(t, "the number of moves", len(moves), 3)
		for index, move := range moves {
			number := len(moves) - index
			if move.Head != heads[number] || move.Previous != heads[number-1].Commit || len(move.URLs) != 2 || move.FollowsGap ||
				move.Author != lab.config.Environment.Author || move.Time.Sub(startTime).Round(time.Minute) != time.Duration(number)*time.Hour {
				t.Errorf("move %d is %+v, expected the push of %v", number, move, heads[number])
			}
		}
		for _, server := range MustReturn(session.ListServerMoves(t.Context(), nil, nil)) {
			isOrdered := slices.IsSortedFunc(server.Moves, func(a, b backend.OrderedMove) int { return a.Order - b.Order })
			if !server.IsUsable || len(server.Moves) != 4 || server.Moves[0].Head != heads[1] || !isOrdered || server.LossCount != 0 {
				t.Errorf("the moves of a server are %+v, expected 4 in order", server)
			}
		}
		for index, head := range heads {
			offset := time.Duration(index)*time.Hour + 30*time.Minute
			for _, date := range []backend.Date{
				{Text: "absolute", Resolve: func(time.Time) time.Time { return startTime.Add(offset) }},
				{Text: "relative", Resolve: func(now time.Time) time.Time { return now.Add(offset - 4*time.Hour) }},
			} {
				expectEqual(t, fmt.Sprint("the head at the ", date.Text, " date ", offset), MustReturn(session.FindHeadAtDate(t.Context(), mainRef, date)), head.Commit)
			}
		}
	})
}
