package bkv

import (
	"cmp"
	"context"
	"errors"
	"os"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/cuvela/bkv/internal/agent"
	"github.com/cuvela/bkv/internal/backend"
	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/refname"
)

// ParseDate reads "2027-01-31" (the start of that day), "2027-01-31 14:00", the same with seconds or a
// zone, RFC 3339, "now", "yesterday", "last week" or "3 days ago". As in git, dots may replace the
// spaces of a relative date. A date without a zone is in the zone of now. Other text is ErrInvalid.
func ParseDate(text string, now time.Time) (time.Time, error) {
	for _, layout := range []string{time.DateOnly, "2006-01-02 15:04", time.DateTime, time.DateTime + "Z07:00", time.DateTime + " -0700"} {
		if date, err := time.ParseInLocation(layout, strings.Replace(text, "T", " ", 1), now.Location()); err == nil {
			if len(layout) <= len(time.DateTime) && now.Location() == time.Local {
				return date, checkLocalZone(text)
			}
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

// utcZonePattern matches the values of TZ that mean UTC without a zone file.
var utcZonePattern = regexp.MustCompile(`^:?((Etc/)?(UTC|GMT)[+-]?[0:]*|/etc/localtime)?$`)

// checkLocalZone fails if TZ names no zone file, as a POSIX rule does. Go then takes UTC for the local zone.
func checkLocalZone(dateText string) error {
	if zone := os.Getenv("TZ"); time.Local.String() == "UTC" && !utcZonePattern.MatchString(zone) {
		return failure.Errorf(ErrInvalid, `the date %q has no zone, and TZ is %q, which names no installed zone; `+
			`add an offset, as in "2027-01-31 14:00:00 +0100", or set TZ to a name such as Europe/Berlin`, dateText, zone)
	}
	return nil
}

func subtractUnits(now time.Time, count int, unit string) (_ time.Time, isKnown bool) {
	date, isKnown := map[string]time.Time{
		"second": now.Add(-time.Duration(count) * time.Second),
		"minute": now.Add(-time.Duration(count) * time.Minute),
		"hour":   now.Add(-time.Duration(count) * time.Hour),
		"day":    now.AddDate(0, 0, -count),
		"week":   now.AddDate(0, 0, -7*count),
		"month":  subtractMonths(now, count),
		"year":   subtractMonths(now, 12*count),
	}[unit]
	return date, isKnown
}

// subtractMonths returns the last day of a month that is too short for the day of now.
func subtractMonths(now time.Time, count int) time.Time {
	lastDay := time.Date(now.Year(), now.Month()-time.Month(count)+1, 0, 0, 0, 0, 0, time.UTC).Day()
	return now.AddDate(0, -count, min(lastDay-now.Day(), 0))
}

// resolveDate returns the head that a branch had on its remote at a date. Commit times cannot tell:
// a merge has none, and a commit may be merged long after it was made.
func (r *Repository) resolveDate(ctx context.Context, name, dateText string) (Hash, error) {
	if _, err := ParseDate(dateText, time.Now()); err != nil {
		return Hash{}, err
	}
	source, branch, err := r.splitRemoteBranch(name)
	if err != nil {
		return Hash{}, err
	}
	date := backend.Date{Text: dateText, Resolve: func(now time.Time) time.Time {
		resolved, _ := ParseDate(dateText, now) // the text is valid
		return resolved
	}}
	var head Hash
	err = r.remotes.runSession(ctx, source.Name, agent.Foreground, func(ctx context.Context, session backend.Session) (err error) {
		if head, err = session.FindHeadAtDate(ctx, branchNamespace+branch, date); err != nil {
			return err
		}
		if err := session.CheckReadComplete(); err != nil {
			return r.local.reportPartialRevision(ctx, err)
		}
		return nil
	})
	if err != nil {
		return Hash{}, err
	}
	if head.IsZero() {
		return Hash{}, failure.Errorf(ErrRevisionNotFound, "remote %s has no record of branch %s at %q; "+
			"`bkv reflog` lists its moves", source.Name, branch, dateText)
	}
	commit, err := r.revisions.ResolveHashPrefix(ctx, head.String())
	if errors.Is(err, ErrRevisionNotFound) {
		err = failure.Errorf(ErrRevisionNotFound, "branch %s was at commit %.12s then, which is not here; "+
			"run `bkv fetch %s %s`", branch, head, refname.QuoteForShell(source.Name), refname.QuotePattern(branch))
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
