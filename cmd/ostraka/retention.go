package main

import (
	"context"
	"errors"
	"math"
	"strconv"
	"strings"
	"time"

	"github.com/picoleta/ostraka/client"
)

const (
	day                    = 24 * time.Hour
	unlimitedRetentionName = "forever"
)

// retentionValue is a flag value such as 90m, 30d, 1d12h or forever.
type retentionValue time.Duration

func (v *retentionValue) Set(text string) error {
	if text == unlimitedRetentionName {
		*v = retentionValue(client.UnlimitedRetention)
		return nil
	}
	duration, isValid := parseDuration(text)
	if !isValid || duration < 0 {
		return errors.New("expected a duration such as 12h or 30d, or " + unlimitedRetentionName)
	}
	*v = retentionValue(duration)
	return nil
}

func (v retentionValue) String() string {
	if time.Duration(v) == client.UnlimitedRetention {
		return unlimitedRetentionName
	}
	return time.Duration(v).String()
}

func (*retentionValue) Type() string { return "duration" }

// parseDuration is time.ParseDuration with an optional whole number of days in front.
func parseDuration(text string) (time.Duration, bool) {
	dayText, remainderText, hasDays := strings.Cut(text, "d")
	if !hasDays {
		duration, err := time.ParseDuration(text)
		return duration, err == nil
	}
	dayCount, dayErr := strconv.ParseUint(dayText, 10, 64)
	remainder, remainderErr := time.ParseDuration("0s" + remainderText)
	if dayErr != nil || remainderErr != nil || dayCount > uint64((math.MaxInt64-remainder)/day) {
		return 0, false
	}
	return time.Duration(dayCount)*day + remainder, true
}

// maxAmbiguousMinutes covers the numbers of months that a user may mean with the unit m.
const maxAmbiguousMinutes = 36

// versionFinder is the part of client.Allocation that maps times to versions.
type versionFinder interface {
	GetTime(ctx context.Context) (time.Time, error)
	GetSummary(ctx context.Context) (client.Summary, error)
	FindVersionAtTime(ctx context.Context, instant time.Time) (uint64, error)
}

// checkRetentionUnit refuses a value such as 6m, which may mean months, if it would destroy versions that the present retention keeps.
func checkRetentionUnit(ctx context.Context, allocation versionFinder, retention time.Duration) error {
	minuteCount := int(retention / time.Minute)
	if retention%time.Minute != 0 || minuteCount > maxAmbiguousMinutes {
		return nil
	}
	summary, err := allocation.GetSummary(ctx)
	if err != nil || summary.Settings.Retention <= retention {
		return err
	}
	now, err := allocation.GetTime(ctx)
	if err != nil {
		return err
	}
	oldestKept, err := allocation.FindVersionAtTime(ctx, now.Add(-retention))
	if errors.Is(err, client.ErrVersionPruned) {
		return nil
	}
	if err != nil || oldestKept <= summary.OldestVersion {
		return err
	}
	return newUsageError("--retention %[1]dm is %[1]d minutes, and destroys the versions before %d; add --force, or write %dd for months",
		minuteCount, oldestKept, 31*minuteCount)
}
