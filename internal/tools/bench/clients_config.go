package bench

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"strconv"
	"strings"
	"time"
)

// The phases with which every run of independent clients begins.
const (
	// StartUpPhase is the period in which each client logs in, reads and saves its first file.
	StartUpPhase = "start-up"
	// PreloadPhase is the period in which each client saves its other files.
	PreloadPhase = "preload"
)

// ClientsConfig describes a run of independent Go clients. Counts and rates are sums over all generators.
// Start from NewClientsConfig.
type ClientsConfig struct {
	// ClientCount clients each have their own key, connections and caches, and work in one allocation.
	ClientCount int
	// MountCount of them work through a real mount, which MountExecutable serves below MountDirectory.
	MountCount      int
	MountExecutable string
	MountDirectory  string
	// KeysPath is a file that keeps this generator's keys for later runs. If it is empty, the run revokes them.
	KeysPath string

	StartUpTime, PreloadTime time.Duration
	// Phases follow the preload. If there is none, one has Config.Duration and Config.Rate.
	Phases Phases
	// Each client sends nothing for periods of IdleTime, which make up IdleShare of its time.
	IdleTime  time.Duration
	IdleShare float64

	// EchoAddresses are servers of ServeEchoes. EchoRate is the measurements per second of each shape.
	EchoAddresses []string
	EchoRate      float64
}

// NewClientsConfig returns the defaults.
func NewClientsConfig() ClientsConfig {
	return ClientsConfig{
		StartUpTime: 10 * time.Second, PreloadTime: 10 * time.Second, IdleTime: 30 * time.Second, IdleShare: 0.2, EchoRate: 50,
	}
}

// maxIdleShare leaves drawActiveUser a user to find.
const maxIdleShare = 0.99

// Validate returns an error that names every invalid field of c and of base.
func (c *ClientsConfig) Validate(base *Config) error {
	failures := []error{base.Validate()}
	check := func(isValid bool, format string, arguments ...any) {
		if !isValid {
			failures = append(failures, fmt.Errorf(format, arguments...))
		}
	}
	maxClientCount := maxIndexCount / clientPathCount
	check(c.ClientCount >= base.GeneratorCount && c.ClientCount <= maxClientCount,
		"client count %d is not in %d..%d", c.ClientCount, base.GeneratorCount, maxClientCount)
	check(c.MountCount >= 0 && c.MountCount <= c.ClientCount, "mount count %d is not in 0..%d", c.MountCount, c.ClientCount)
	check(min(c.StartUpTime, c.PreloadTime, c.IdleTime) > 0,
		"start-up time %v, preload time %v and idle time %v must be positive", c.StartUpTime, c.PreloadTime, c.IdleTime)
	check(c.IdleShare >= 0 && c.IdleShare <= maxIdleShare, "idle share %v is not in 0..%v", c.IdleShare, maxIdleShare)
	check(c.EchoRate >= 0 && c.EchoRate <= maxRate, "echo rate %v is not in 0..%v", c.EchoRate, maxRate)
	return errors.Join(failures...)
}

// ListPhases returns the whole schedule.
func (c *ClientsConfig) ListPhases(base *Config) Phases {
	phases := Phases{{Name: StartUpPhase, Duration: c.StartUpTime}, {Name: PreloadPhase, Duration: c.PreloadTime}}
	if len(c.Phases) == 0 {
		return append(phases, Phase{Name: "load", Duration: base.Duration, Rate: base.Rate})
	}
	return append(phases, c.Phases...)
}

// listClientIndexes returns the clients of one generator.
func (c *ClientsConfig) listClientIndexes(base *Config) (indexes []int) {
	for index := base.GeneratorIndex; index < c.ClientCount; index += base.GeneratorCount {
		indexes = append(indexes, index)
	}
	return indexes
}

// drawClientAllocation depends on no seed, so that a client's key serves later runs.
func (w *workload) drawClientAllocation(clientIndex int) uint32 {
	return w.allocationRanks.drawRank(rand.New(rand.NewPCG(uint64(clientIndex), 0)))
}

// Phase is a period of constant load.
type Phase struct {
	Name     string        `json:"name"`
	Duration time.Duration `json:"duration_ns"`
	// Rate is in operations per second.
	Rate float64 `json:"rate"`
	// FrameShare is the share of the gets and puts that are for files of 1 to 3 MiB.
	FrameShare float64 `json:"frame_share"`
}

// Phases is a pflag.Value with the syntax "NAME:DURATION:RATE[:FRAME_SHARE],...".
type Phases []Phase

// Set replaces the phases.
func (p *Phases) Set(text string) error {
	var phases Phases
	for item := range strings.SplitSeq(text, ",") {
		fields := strings.Split(strings.TrimSpace(item), ":")
		if len(fields) == 3 {
			fields = append(fields, "0")
		}
		if len(fields) != 4 || fields[0] == "" || strings.Trim(fields[0], runIDAlphabet) != "" {
			return fmt.Errorf("phase %q is not NAME:DURATION:RATE[:FRAME_SHARE] with a name of letters, digits and '-'", item)
		}
		duration, durationErr := time.ParseDuration(fields[1])
		rate, rateErr := strconv.ParseFloat(fields[2], 64)
		frameShare, shareErr := strconv.ParseFloat(fields[3], 64)
		if err := errors.Join(durationErr, rateErr, shareErr); err != nil {
			return fmt.Errorf("phase %q: %w", item, err)
		}
		if isValid := duration > 0 && rate >= 0 && rate <= maxRate && frameShare >= 0 && frameShare <= 1; !isValid {
			return fmt.Errorf("phase %q needs a positive duration, a rate in 0..%v and a frame share in 0..1", item, maxRate)
		}
		phases = append(phases, Phase{fields[0], duration, rate, frameShare})
	}
	*p = phases
	return nil
}

func (p *Phases) String() string {
	var items []string
	for _, phase := range *p {
		items = append(items, fmt.Sprintf("%s:%v:%v:%v", phase.Name, phase.Duration, phase.Rate, phase.FrameShare))
	}
	return strings.Join(items, ",")
}

// Type names the value in a flag's help text.
func (*Phases) Type() string { return "phases" }
