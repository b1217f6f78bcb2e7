package heal

import (
	"context"
	"maps"
	"slices"

	"github.com/cuvela/bkv/internal/commitlog"
	"github.com/cuvela/bkv/internal/replica"
)

// addMarkedRefs sets c.missingMarks to the marks of either remote whose head the destination lacks, and adds their refs to c.refs. A loss
// on the destination leaves no note in the feeds of the source. Between two passes, it trusts the destination's marks that are not lost.
func (c *remoteCopy) addMarkedRefs(ctx context.Context, replaces bool) error {
	var servers [2]markSet
	if err := c.runOnSource(ctx, c.source.ListUsable(), func(ctx context.Context, m *replica.Member) error {
		server, err := readServerMarks(ctx, m, func(int64) bool { return false })
		servers[m.GetIndex()] = server.marks
		return err
	}); err != nil {
		return err
	}
	u := &markUpdate{markAudit: markAudit{task: c.task, members: c.session.ListUsable()}, shouldStop: func(int64) bool { return false }}
	missing, err := c.listUncopiedMarks(ctx, u, servers, replaces)
	if usableCount := len(c.session.ListUsable()); !isFatal(ctx, err) && usableCount > 0 && usableCount < len(u.members) {
		return c.addMarkedRefs(ctx, replaces)
	}
	for _, mark := range missing {
		c.missingMarks, c.refs = append(c.missingMarks, mark.Mark), append(c.refs, mark.Ref)
	}
	return err
}

// listUncopiedMarks is the part of addMarkedRefs on the members of u. It sets c.checksEveryMark.
func (c *remoteCopy) listUncopiedMarks(ctx context.Context, u *markUpdate, source [2]markSet, replaces bool) ([]MissingMark, error) {
	pass, err := u.readPass(ctx)
	if err != nil {
		return nil, err
	} else if err := u.open(ctx); err != nil {
		return nil, err
	}
	c.sourceMarks = markSet{}
	maps.Copy(c.sourceMarks, source[0])
	maps.Copy(c.sourceMarks, source[1])
	marks := maps.Clone(u.marks)
	maps.Copy(marks, c.sourceMarks)
	if c.checksEveryMark = replaces || u.isPassDue(ctx, pass); !c.checksEveryMark {
		maps.DeleteFunc(marks, func(key markKey, mark commitlog.Mark) bool { return u.marks[key] == mark && u.lost[key] != mark })
	}
	missing, _, err := u.listMissing(ctx, marks.listSorted())
	return missing, err
}

// listFinalTags follows the copy from the second server of the source to m. It returns the tags of c.refs that m still lacks, and that
// a mark or a confirmation shows to be final on first, the other server. The second one has lost those.
func (c *remoteCopy) listFinalTags(ctx context.Context, first, m *replica.Member) (tags []commitlog.RefID, _ error) {
	candidates := slices.DeleteFunc(slices.Clone(c.refs), func(ref commitlog.RefID) bool { return !ref.IsTag || m.GetCachedRecord(ref).Name != "" })
	records, err := readRecords(ctx, first, candidates)
	for _, record := range records {
		if _, isMarked := slices.BinarySearchFunc(c.missingMarks, commitlog.NewMark(record.Ref, record.GetMove()), compareMarks); isMarked || record.IsConfirmed {
			tags = append(tags, record.Ref)
		}
	}
	return tags, err
}

// checkMarks marks the heads of the destination, and adds a problem for each of c.missingMarks that the copy has neither saved nor refused.
// A replacement returns those that only the destination has instead: a push that is newer than the source must not leave it marked as a copy.
func (c *remoteCopy) checkMarks(ctx context.Context) (destinationMarks []MissingMark, err error) {
	u := c.newMarkUpdate(nil)
	if u == nil || (len(c.refs) == 0 && !c.checksEveryMark) {
		return nil, nil
	} else if c.checksEveryMark {
		err = u.runPass(ctx, markPass{})
	} else if err = u.open(ctx); err == nil {
		err = u.updateRefs(ctx, c.refs)
	}
	if err != nil {
		return nil, err
	}
	missing, _, err := u.listMissing(ctx, c.missingMarks)
	for _, mark := range missing {
		_, isOfSource := c.sourceMarks[getMarkKey(mark.Mark)]
		switch m := mark.Members[0]; {
		case c.failures[mark.Ref] != nil || !c.source.IsEveryServerCompared():
		case c.mode.replaces() && !isOfSource:
			destinationMarks = append(destinationMarks, mark)
		default:
			c.addProblem(m, m.Files.GetRecordPath(mark.Ref), mark.Head, "neither remote has the saved commit %.12s of %s; run `bkv repair` on the one that has lost it",
				mark.Head, mark.Name)
		}
	}
	return destinationMarks, err
}
