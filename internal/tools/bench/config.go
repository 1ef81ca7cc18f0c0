package bench

import (
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strconv"
	"strings"
	"time"
)

// Config describes one load generator. Start from NewConfig.
type Config struct {
	// ClientConfigPath is the Go client's configuration file. The load goes through the Go client if Endpoints is empty.
	ClientConfigPath string `json:"-"`
	// Endpoints are the URLs of S3 servers, of any product. Connections are spread evenly over them.
	Endpoints []string `json:"endpoints,omitempty"`
	AccessKey string   `json:"-"`
	SecretKey string   `json:"-"`
	Region    string   `json:"-"`
	// UnsignedPayload omits the SHA-256 of uploads, as S3 clients do over HTTPS.
	UnsignedPayload bool `json:"unsigned_payload"`
	// KeyCount is the number of access keys that the run creates with the admin key of ClientConfigPath, and revokes
	// at its end. Without Endpoints, each is an independent Go client. Zero uses the configured key.
	KeyCount int `json:"key_count"`
	// SkipsCreation assumes that the allocations exist, which saves a request for each.
	SkipsCreation bool `json:"skips_creation,omitempty"`
	// Retention, unless 0, is set on the allocations with that admin key.
	Retention time.Duration `json:"retention,omitempty"`

	Mix Mix `json:"mix"`
	// Sizes are log-uniform on each side of MedianSize. MedianSize is clamped to the range of MinSize and MaxSize.
	MinSize    int64 `json:"min_size"`
	MedianSize int64 `json:"median_size"`
	MaxSize    int64 `json:"max_size"`
	// AllocationPrefix is followed by an index to name each allocation. Missing allocations are created.
	AllocationPrefix string `json:"allocation_prefix"`
	AllocationCount  int    `json:"allocation_count"`
	// PathCount is the number of paths in each allocation.
	PathCount int `json:"path_count"`
	// DirectorySize is the number of paths that one listing covers.
	DirectorySize int `json:"directory_size"`
	// PreloadCount is how many paths of each allocation, busiest first, are written before the load. Negative means all.
	PreloadCount int `json:"preload_count"`
	// ZipfExponent skews the choice of allocation and of path. Zero is uniform.
	ZipfExponent float64 `json:"zipf_exponent"`

	// Rate is this generator's operations per second, with Poisson arrivals (open loop). Zero selects a closed loop.
	Rate float64 `json:"rate"`
	// Concurrency bounds the operations in flight. With S3 it is the number of connections.
	Concurrency int           `json:"concurrency"`
	WarmUp      time.Duration `json:"warm_up_ns"`
	Duration    time.Duration `json:"duration_ns"`
	Window      time.Duration `json:"window_ns"`
	// Timeout bounds an operation with its retries, from its intended send time.
	Timeout time.Duration `json:"timeout_ns"`
	// Seed determines the sequence of operations. Zero draws one.
	Seed uint64 `json:"seed"`

	// RunID is the first component of every path, and must be new for each run. Empty draws one.
	RunID string `json:"run_id"`
	// Generators that share allocations have the same RunID, StartTime, GeneratorCount and workload, and distinct indexes.
	GeneratorIndex int `json:"generator_index"`
	GeneratorCount int `json:"generator_count"`
	// StartTime is when the warm-up begins. Zero means directly after the preload.
	StartTime time.Time `json:"start_time"`

	// Logger receives progress messages. The default is slog.Default().
	Logger *slog.Logger `json:"-"`
}

// NewConfig returns the studio mix in a closed loop.
func NewConfig() Config {
	return Config{
		Region:  "us-east-1",
		Mix:     Mix{Get: 45, Stat: 25, Put: 20, Delete: 5, List: 5},
		MinSize: 1 << 10, MedianSize: 4 << 10, MaxSize: 64 << 10,
		AllocationPrefix: "bench-", AllocationCount: 100,
		PathCount: 100, DirectorySize: 100, PreloadCount: -1, ZipfExponent: 0.99,
		Concurrency: 128,
		WarmUp:      5 * time.Second, Duration: 30 * time.Second, Window: 10 * time.Second, Timeout: 30 * time.Second,
		GeneratorCount: 1,
	}
}

// Validate returns an error that names every invalid field.
func (c *Config) Validate() error {
	var failures []error
	check := func(isValid bool, format string, arguments ...any) {
		if !isValid {
			failures = append(failures, fmt.Errorf(format, arguments...))
		}
	}
	check(c.NeedsClient() || (c.AccessKey != "" && c.SecretKey != ""), "S3 endpoints require an access key and a secret key")
	check(c.KeyCount >= 0, "key count %d is negative", c.KeyCount)
	check(c.Mix.getTotal() > 0, "mix %q has no positive weight", c.Mix.String())
	check(c.MinSize >= descriptorSize, "minimum size %d is below %d, the size of a file's descriptor", c.MinSize, descriptorSize)
	check(c.MaxSize >= c.MinSize, "maximum size %d is below minimum size %d", c.MaxSize, c.MinSize)
	check(c.AllocationCount > 0 && c.AllocationCount <= maxIndexCount, "allocation count %d is not in 1..%d", c.AllocationCount, maxIndexCount)
	check(c.PathCount > 0 && c.PathCount <= maxIndexCount, "path count %d is not in 1..%d", c.PathCount, maxIndexCount)
	check(c.DirectorySize > 0 && c.DirectorySize <= maxListingSize, "directory size %d is not in 1..%d", c.DirectorySize, maxListingSize)
	check(c.ZipfExponent >= 0 && c.ZipfExponent <= maxZipfExponent, "Zipf exponent %v is not in 0..%v", c.ZipfExponent, maxZipfExponent)
	check(c.Rate >= 0 && c.Rate <= maxRate, "rate %v is not in 0..%v", c.Rate, maxRate)
	check(c.Concurrency > 0, "concurrency %d is not positive", c.Concurrency)
	check(c.WarmUp >= 0, "warm-up %v is negative", c.WarmUp)
	check(min(c.Duration, c.Window, c.Timeout) > 0, "duration %v, window %v and timeout %v must be positive", c.Duration, c.Window, c.Timeout)
	check(strings.Trim(c.RunID, runIDAlphabet) == "", "run ID %q has characters other than letters, digits and '-'", c.RunID)
	check(c.GeneratorIndex >= 0 && c.GeneratorIndex < c.GeneratorCount, "generator index %d is not in 0..%d",
		c.GeneratorIndex, c.GeneratorCount-1)
	check(c.GeneratorCount <= c.AllocationCount+c.PathCount-1,
		"generator count %d is not below the sum of allocation count and path count", c.GeneratorCount)
	check(c.GeneratorCount <= 1 || (c.RunID != "" && !c.StartTime.IsZero()),
		"%d generators require a common run ID and start time", c.GeneratorCount)
	return errors.Join(failures...)
}

const (
	maxIndexCount   = 10_000_000 // paths have 7 digits
	maxListingSize  = 1000       // one page of ListObjectsV2
	maxZipfExponent = 2
	maxRate         = 10_000_000
	runIDAlphabet   = "abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ0123456789-"
)

// Operation is a kind of request.
type Operation int

// The operations of a Mix.
const (
	Get Operation = iota
	Stat
	Put
	Delete
	List
	operationCount
)

var operationNames = [operationCount]string{"get", "stat", "put", "delete", "list"}

func (o Operation) String() string { return operationNames[o] }

// Mix holds the relative weight of each operation. *Mix is a pflag.Value with the syntax "get=45,put=20".
type Mix [operationCount]uint32

// Set replaces the weights. Operations that text omits get zero.
func (m *Mix) Set(text string) error {
	var mix Mix
	for item := range strings.SplitSeq(text, ",") {
		name, value, _ := strings.Cut(strings.TrimSpace(item), "=")
		operation := slices.Index(operationNames[:], name)
		weight, err := strconv.ParseUint(value, 10, 32)
		if operation < 0 || err != nil {
			return fmt.Errorf("mix item %q is not OPERATION=WEIGHT with an integer weight and one of %v", item, operationNames)
		}
		mix[operation] = uint32(weight)
	}
	*m = mix
	return nil
}

func (m *Mix) String() string {
	var items []string
	for operation, weight := range m {
		if weight > 0 {
			items = append(items, fmt.Sprintf("%v=%d", Operation(operation), weight))
		}
	}
	return strings.Join(items, ",")
}

// Type names the value in a flag's help text.
func (*Mix) Type() string { return "mix" }

// MarshalText implements encoding.TextMarshaler.
func (m *Mix) MarshalText() ([]byte, error) { return []byte(m.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (m *Mix) UnmarshalText(text []byte) error { return m.Set(string(text)) }

func (m *Mix) getTotal() (total uint64) {
	for _, weight := range m {
		total += uint64(weight)
	}
	return total
}

// NeedsClient reports whether the run uses ClientConfigPath.
func (c *Config) NeedsClient() bool {
	return len(c.Endpoints) == 0 || c.KeyCount > 0 || c.Retention > 0
}
