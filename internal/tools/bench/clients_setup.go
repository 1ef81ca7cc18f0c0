package bench

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/picoleta/ostraka/client"
	"github.com/picoleta/ostraka/internal/base/security"
	"github.com/picoleta/ostraka/internal/base/wait"
)

const (
	setUpRetryDelay = 200 * time.Millisecond
	// setUpTimeoutFactor lengthens Config.Timeout for the retries of one creation, because the set-up saturates the controllers.
	setUpTimeoutFactor = 4
)

// keyFile is the progress of one generator's set-up.
type keyFile struct {
	// Scope has all that determines the generator's allocations and clients.
	Scope          string `json:"scope"`
	HasAllocations bool   `json:"has_allocations"`
	// Keys is in the order of listClientIndexes. A missing key has no ID.
	Keys []storedKey `json:"keys"`
}

type storedKey struct {
	ID     string `json:"id"`
	Secret string `json:"secret"`
}

// SetUpDurations are those of the two steps of a set-up. A step that an earlier set-up finished takes no time.
type SetUpDurations struct {
	AllocationSeconds float64 `json:"allocations_s"`
	KeySeconds        float64 `json:"keys_s"`
}

// SetUpClients creates this generator's share of the allocations and keys, and saves the keys in KeysPath.
// A repetition continues after an interruption, and otherwise sends nothing.
func SetUpClients(ctx context.Context, base Config, config ClientsConfig) (SetUpDurations, error) {
	if err := config.Validate(&base); err != nil {
		return SetUpDurations{}, err
	}
	setUp, err := newClientsSetUp(newBareGenerator(base).workload, &config)
	if err != nil {
		return SetUpDurations{}, err
	}
	return setUp.createMissing(ctx)
}

type clientsSetUp struct {
	workload    *workload
	config      *ClientsConfig
	adminConfig client.Config
	file        keyFile
}

func newClientsSetUp(workload *workload, config *ClientsConfig) (*clientsSetUp, error) {
	base := workload.config
	adminConfig, err := client.LoadConfig(base.ClientConfigPath)
	if err != nil {
		return nil, err
	}
	scope := fmt.Sprintf("admin key %s, generator %d of %d, %d clients, %d allocations with prefix %q, Zipf exponent %v",
		adminConfig.AccessKey, base.GeneratorIndex, base.GeneratorCount, config.ClientCount, base.AllocationCount, base.AllocationPrefix,
		base.ZipfExponent)
	keyCount := len(config.listClientIndexes(base))
	s := &clientsSetUp{workload, config, adminConfig, keyFile{Scope: scope, Keys: make([]storedKey, keyCount)}}
	content, err := os.ReadFile(config.KeysPath)
	if errors.Is(err, fs.ErrNotExist) {
		return s, nil
	}
	if err == nil {
		s.file = keyFile{}
		err = json.Unmarshal(content, &s.file)
	}
	if err != nil {
		return nil, fmt.Errorf("read keys file %s: %w", config.KeysPath, err)
	}
	if s.file.Scope != scope || len(s.file.Keys) != keyCount {
		return nil, fmt.Errorf("keys file %s has %d keys for [%s], expected %d for [%s]",
			config.KeysPath, len(s.file.Keys), s.file.Scope, keyCount, scope)
	}
	return s, nil
}

func (s *clientsSetUp) createMissing(ctx context.Context) (durations SetUpDurations, err error) {
	base := s.workload.config
	var missingKeys, missingAllocations []int
	for index, key := range s.file.Keys {
		if key.ID == "" {
			missingKeys = append(missingKeys, index)
		}
	}
	if len(missingKeys) == 0 {
		return durations, nil
	}
	for index := base.GeneratorIndex; index < base.AllocationCount && !s.file.HasAllocations; index += base.GeneratorCount {
		missingAllocations = append(missingAllocations, index)
	}
	// An unwritable path must fail before any key depends on it.
	if err := s.saveFile(); err != nil {
		return durations, err
	}
	defer func() { err = errors.Join(err, s.saveFile()) }()
	startTime := time.Now()
	if !base.SkipsCreation {
		if err := s.runAsAdmin(ctx, missingAllocations, s.createAllocation); err != nil {
			return durations, err
		}
	}
	s.file.HasAllocations, durations.AllocationSeconds = true, time.Since(startTime).Seconds()
	err = s.runAsAdmin(ctx, missingKeys, s.createKey)
	durations.KeySeconds = time.Since(startTime).Seconds() - durations.AllocationSeconds
	return durations, err
}

func (s *clientsSetUp) saveFile() error {
	if s.config.KeysPath == "" {
		return nil
	}
	content, err := json.Marshal(s.file)
	if err != nil {
		return err
	}
	return security.WritePrivateFile(s.config.KeysPath, content)
}

// runAsAdmin calls task for each index, in parallel, and repeats a call that fails for a transient cause.
func (s *clientsSetUp) runAsAdmin(ctx context.Context, indexes []int, task func(context.Context, *client.Client, int) error) error {
	admin, err := client.Open(ctx, s.adminConfig)
	if err != nil {
		return err
	}
	defer func() { _ = admin.Close() }() // every task has ended
	timeout := s.workload.config.Timeout
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(s.workload.config.Concurrency)
	for _, index := range indexes {
		group.Go(func() error {
			for deadline := time.Now().Add(setUpTimeoutFactor * timeout); ; {
				attemptContext, cancel := context.WithTimeout(ctx, timeout)
				err := task(attemptContext, admin, index)
				cancel()
				isFinal := err == nil || errors.Is(err, client.ErrPermission) || errors.Is(err, client.ErrInvalid)
				if isFinal || time.Now().After(deadline) || !wait.Sleep(ctx, setUpRetryDelay) {
					return err
				}
			}
		})
	}
	return group.Wait()
}

func (s *clientsSetUp) createAllocation(ctx context.Context, admin *client.Client, allocation int) error {
	name := s.workload.allocationNames[allocation]
	if _, err := admin.CreateAllocation(ctx, name); err != nil && !errors.Is(err, client.ErrAllocationExists) {
		return err
	}
	if retention := s.workload.config.Retention; retention > 0 {
		return admin.Allocation(name).UpdateSettings(ctx, client.SettingsUpdate{Retention: &retention})
	}
	return nil
}

// createKey also creates the key's allocation if its generator has not reached it, so generators need no barrier.
func (s *clientsSetUp) createKey(ctx context.Context, admin *client.Client, keyIndex int) error {
	base := s.workload.config
	clientIndex := base.GeneratorIndex + keyIndex*base.GeneratorCount
	allocation := int(s.workload.drawClientAllocation(clientIndex))
	options := client.KeyOptions{
		Name:   fmt.Sprintf("bench-%d-%x", clientIndex, rand.Uint32()),
		Grants: map[string]client.Access{s.workload.allocationNames[allocation]: client.AccessWrite},
	}
	key, err := admin.CreateKey(ctx, options)
	if errors.Is(err, client.ErrNotFound) && !base.SkipsCreation {
		if err = s.createAllocation(ctx, admin, allocation); err == nil {
			key, err = admin.CreateKey(ctx, options)
		}
	}
	if err != nil {
		return fmt.Errorf("create the key of client %d: %w", clientIndex, err)
	}
	s.file.Keys[keyIndex] = storedKey{key.ID, key.Secret.Reveal()}
	return nil
}

// revokeUnsavedKeys also runs after a cancellation.
func (s *clientsSetUp) revokeUnsavedKeys(ctx context.Context) {
	var indexes []int
	for index, key := range s.file.Keys {
		if key.ID != "" && s.config.KeysPath == "" {
			indexes = append(indexes, index)
		}
	}
	if len(indexes) == 0 {
		return
	}
	err := s.runAsAdmin(context.WithoutCancel(ctx), indexes, func(ctx context.Context, admin *client.Client, index int) error {
		return admin.RevokeKey(ctx, s.file.Keys[index].ID)
	})
	if err != nil {
		s.workload.config.Logger.Warn("some access keys of the run were not revoked", "error", err)
	}
}
