package bkv

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/refname"
)

// ParseDate reads "2027-01-31" (the start of that day), "2027-01-31 14:00", the same with seconds or a
// zone, RFC 3339, "now", "yesterday", "last week" or "3 days ago". As in git, dots may replace the
// spaces of a relative date. A date without a zone is in the zone of now. Other text is ErrInvalid.
func ParseDate(text string, now time.Time) (time.Time, error) {
	for _, layout := range []string{time.DateOnly, "2006-01-02 15:04", time.DateTime, time.DateTime + "Z07:00", time.DateTime + " -0700"} {
		if date, err := time.ParseInLocation(layout, strings.Replace(text, "T", " ", 1), now.Location()); err == nil {
			return date, nil
		}
	}
	words := strings.Fields(strings.ReplaceAll(strings.ToLower(text), ".", " "))
	switch {
	case slices.Equal(words, []string{"now"}):
		return now, nil
	case slices.Equal(words, []string{"yesterday"}):
		words = []string{"1", "day", "ago"}
	case len(words) == 2 && words[0] == "last":
		words = []string{"1", words[1], "ago"}
	}
	if len(words) == 3 && words[2] == "ago" {
		// 20 bits of hours fit in a time.Duration.
		if count, err := strconv.ParseUint(words[0], 10, 20); err == nil {
			if date, isKnown := subtractUnits(now, int(count), strings.TrimSuffix(words[1], "s")); isKnown {
				return date, nil
			}
		}
	}
	return time.Time{}, failure.Errorf(ErrInvalid, `invalid date %q; expected for example "2027-01-31", "2027-01-31 14:00" or "1 week ago"`, text)
}

func subtractUnits(now time.Time, count int, unit string) (_ time.Time, isKnown bool) {
	date, isKnown := map[string]time.Time{
		"second": now.Add(-time.Duration(count) * time.Second),
		"minute": now.Add(-time.Duration(count) * time.Minute),
		"hour":   now.Add(-time.Duration(count) * time.Hour),
		"day":    now.AddDate(0, 0, -count),
		"week":   now.AddDate(0, 0, -7*count),
		"month":  now.AddDate(0, -count, 0),
		"year":   now.AddDate(-count, 0, 0),
	}[unit]
	return date, isKnown
}

// resolveDate returns the head that a branch had on its remote at a date. Commit times cannot tell:
// a merge has none, and a commit may be merged long after it was made.
func (r *Repository) resolveDate(ctx context.Context, name, dateText string) (Hash, error) {
	date, err := ParseDate(dateText, time.Now())
	if err != nil {
		return Hash{}, err
	}
	source, branch, err := r.splitRemoteBranch(name)
	if err != nil {
		return Hash{}, err
	}
	entries, err := r.ReadReflog(ctx, source.Name, branch)
	if err != nil {
		return Hash{}, err
	}
	entries = slices.DeleteFunc(entries, func(entry ReflogEntry) bool { return entry.IsTag })
	index := slices.IndexFunc(entries, func(entry ReflogEntry) bool { return !entry.Time.After(date) })
	if index < 0 {
		return Hash{}, failure.Errorf(ErrNotFound, "remote %s has no record of branch %s at %s; `bkv reflog` lists its moves",
			source.Name, branch, date.Format(time.RFC3339))
	}
	commit, err := r.resolveHashPrefix(ctx, entries[index].Commit.String())
	if errors.Is(err, ErrNotFound) {
		err = failure.Errorf(ErrNotFound, "branch %s was at commit %.12s then, which is not here; run `bkv fetch %s %[1]s`",
			branch, entries[index].Commit, source.Name)
	}
	return commit, err
}

// splitRemoteBranch splits "REMOTE/BRANCH". Any other name is a branch of the default remote, and
// "HEAD" or "" is the current branch.
func (r *Repository) splitRemoteBranch(name string) (source Remote, branch string, err error) {
	if remoteName, branch, found := strings.Cut(name, "/"); found && remoteName != "" {
		if source, err := r.GetRemote(remoteName); err == nil {
			return source, branch, refname.Validate(branch)
		}
	}
	if cmp.Or(name, "HEAD") == "HEAD" {
		current, err := r.GetCurrentBranch()
		if err != nil {
			return Remote{}, "", err
		}
		name = current.Name
	}
	if source, err = r.GetRemote(""); errors.Is(err, ErrInvalid) {
		return Remote{}, "", failure.Errorf(ErrInvalid, "%s@{DATE} reads the record of a remote, and there is no default one; "+
			"use REMOTE/%[1]s@{DATE}, or find a commit with `bkv log --until DATE`", name)
	}
	return source, name, cmp.Or(err, refname.Validate(name))
}
