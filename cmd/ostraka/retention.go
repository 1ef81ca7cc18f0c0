package main

import (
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
