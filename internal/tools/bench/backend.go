package bench

import (
	"context"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/picoleta/ostraka/client"
	"github.com/picoleta/ostraka/internal/controlplane/api"
)

// clusterBackend holds the credentials and clients of a run. Both slices are indexed by key index.
type clusterBackend struct {
	config       *Config
	endpoints    []endpoint
	clientConfig client.Config
	credentials  []*credential
	// clients[0] has the admin key. It is nil if the run needs only S3, and the others are nil if the load uses S3.
	clients []*client.Client
}

func openBackend(ctx context.Context, config *Config) (b *clusterBackend, err error) {
	b = &clusterBackend{
		config: config, credentials: make([]*credential, 1+config.KeyCount), clients: make([]*client.Client, 1+config.KeyCount),
	}
	for _, text := range config.Endpoints {
		parsed, err := parseEndpoint(text)
		if err != nil {
			return nil, err
		}
		b.endpoints = append(b.endpoints, parsed)
	}
	b.credentials[0] = &credential{accessKey: config.AccessKey, secretKey: config.SecretKey}
	if !config.NeedsClient() {
		return b, nil
	}
	if b.clientConfig, err = client.LoadConfig(config.ClientConfigPath); err != nil {
		return nil, err
	}
	b.credentials[0] = &credential{accessKey: b.clientConfig.AccessKey, secretKey: b.clientConfig.SecretKey.Reveal()}
	b.clients[0], err = client.Open(ctx, b.clientConfig)
	return b, err
}

func (b *clusterBackend) newStore(workerIndex int) store {
	if len(b.endpoints) == 0 {
		return nativeStore(b.clients)
	}
	endpoints := orderEndpoints(b.endpoints, b.config.GeneratorIndex*b.config.Concurrency+workerIndex)
	return &s3Store{config: b.config, credentials: b.credentials, endpoints: endpoints}
}

// orderEndpoints returns a worker's own endpoint and then the others. The workers of one endpoint have
// different successors, so that its failure spreads them, as a load balancer would, instead of doubling one server's load.
func orderEndpoints(endpoints []endpoint, workerIndex int) []endpoint {
	first := workerIndex % len(endpoints)
	others := slices.Concat(endpoints[first+1:], endpoints[:first])
	second := workerIndex / len(endpoints) % max(len(others), 1)
	return slices.Concat(endpoints[first:first+1], others[second:], others[:second])
}

// forEachKey calls task for each created key's index, in parallel, until a call fails.
func (b *clusterBackend) forEachKey(ctx context.Context, task func(ctx context.Context, keyIndex int) error) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(64)
	for keyIndex := 1; keyIndex <= b.config.KeyCount && ctx.Err() == nil; keyIndex++ {
		group.Go(func() error { return task(ctx, keyIndex) })
	}
	return group.Wait()
}

func (b *clusterBackend) createKeys(ctx context.Context, workload *workload) error {
	return b.forEachKey(ctx, func(ctx context.Context, keyIndex int) error {
		options := api.KeyOptions{Name: fmt.Sprintf("bench-%s-%d", b.config.RunID, keyIndex), Grants: map[string]api.Access{}}
		for _, name := range workload.listGrantedAllocations(keyIndex) {
			options.Grants[name] = api.AccessWrite
		}
		key, err := b.clients[0].CreateKey(ctx, options)
		if err != nil {
			return fmt.Errorf("create access key %d of %d: %w", keyIndex, b.config.KeyCount, err)
		}
		b.credentials[keyIndex] = &credential{accessKey: key.ID, secretKey: key.Secret.Reveal()}
		if len(b.endpoints) == 0 {
			config := b.clientConfig
			config.AccessKey, config.SecretKey = key.ID, key.Secret
			b.clients[keyIndex], err = client.Open(ctx, config)
		}
		return err
	})
}

func (b *clusterBackend) setRetention(ctx context.Context, allocation string) error {
	return b.clients[0].Allocation(allocation).UpdateSettings(ctx, client.SettingsUpdate{Retention: &b.config.Retention})
}

// close revokes the created keys, also if the run was cancelled.
func (b *clusterBackend) close(ctx context.Context) {
	err := b.forEachKey(context.WithoutCancel(ctx), func(ctx context.Context, keyIndex int) error {
		if b.credentials[keyIndex] == nil {
			return nil
		}
		return b.clients[0].RevokeKey(ctx, b.credentials[keyIndex].accessKey)
	})
	if err != nil {
		b.config.Logger.Warn("some access keys of the run were not revoked", "run_id", b.config.RunID, "error", err)
	}
	for _, opened := range b.clients {
		if opened != nil {
			_ = opened.Close() // every operation has ended
		}
	}
}
