package main

import (
	"errors"
	"fmt"
	"math"
	"os"
	"strconv"
	"strings"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

const (
	directoryFlag         = "dir"
	environmentAnnotation = "environment"
)

// bindEnvironment makes flag default to its OSTRAKA_* variable: --data-dir to OSTRAKA_DATA_DIR.
func bindEnvironment(flag *pflag.Flag) {
	variable := "OSTRAKA_" + strings.ToUpper(strings.ReplaceAll(flag.Name, "-", "_"))
	if flag.Annotations == nil {
		flag.Annotations = map[string][]string{}
	}
	flag.Annotations[environmentAnnotation] = []string{variable}
	flag.Usage += " [$" + variable + "]"
}

// applyEnvironment sets the bound flags that the command line omits.
func applyEnvironment(command *cobra.Command) (err error) {
	command.Flags().VisitAll(func(flag *pflag.Flag) {
		for _, variable := range flag.Annotations[environmentAnnotation] {
			value := os.Getenv(variable)
			if value == "" || flag.Changed {
				continue
			}
			if setErr := command.Flags().Set(flag.Name, value); setErr != nil {
				err = fmt.Errorf("%s: %w", variable, setErr)
			}
		}
	})
	return err
}

func requireFlags(command *cobra.Command, names ...string) {
	for _, name := range names {
		if err := command.MarkFlagRequired(name); err != nil {
			panic(err) // The command does not define the flag.
		}
	}
}

// byteSize is a flag value such as 4096, 64KiB or 10GB.
type byteSize int64

func (s *byteSize) Set(text string) error {
	// ParseBytes drops commas, so it would read 1,5TB as 15 TB.
	if strings.Contains(text, ",") {
		return errors.New("a comma is ambiguous; expected a size such as 1.5TB or 1500GB")
	}
	size, err := humanize.ParseBytes(text)
	isRoundedToZero := size == 0 && strings.ContainsAny(text, "123456789") // A quota of 0 means no limit.
	if err != nil || size > math.MaxInt64 || isRoundedToZero {
		return errors.New("expected a size such as 4096, 64KiB or 10GB")
	}
	*s = byteSize(size)
	return nil
}

func (s *byteSize) String() string {
	if *s == 0 {
		return "0"
	}
	return humanize.IBytes(uint64(*s))
}

func (*byteSize) Type() string { return "size" }

// repairShare is repair.Options.FixedShare as a flag.
type repairShare float64

func (s *repairShare) Set(text string) error {
	switch share, err := strconv.ParseFloat(text, 64); {
	case text == "adaptive":
		*s = 0
	case text == "off":
		*s = repairShare(math.Inf(1))
	case err == nil && share >= 0.01 && share <= 4:
		*s = repairShare(share)
	default:
		return fmt.Errorf("expected adaptive, off, or a number from 0.01 to 4, not %q", text)
	}
	return nil
}

func (s *repairShare) String() string {
	if *s == 0 {
		return "adaptive"
	}
	return fmt.Sprint(float64(*s))
}

func (*repairShare) Type() string { return "limit" }
