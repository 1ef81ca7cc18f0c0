// Package workload sends requests through the Go client and S3, and records them with their responses.
package workload

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/picoleta/ostraka/client"
	"github.com/picoleta/ostraka/test/faults/record"
)

const (
	// ClientCount is the number of clients of a workload. Each has its own connections and coordinators.
	ClientCount = 4
	// workersPerLane is per client. The last of them uses S3.
	workersPerLane = 3
	workerCount    = laneCount * workersPerLane
	// burstLength is the number of requests that all workers send from the same instant, so that they overlap at any rate.
	burstLength      = 8
	operationTimeout = 30 * time.Second
	retryDelay       = 100 * time.Millisecond
)

// Config describes a workload.
type Config struct {
	// ClientConfig is the path of a client.toml with an admin key.
	ClientConfig string
	// Endpoints are the S3 URLs. Without any, all workers use the Go client.
	Endpoints       []string
	RecordDirectory string
	// Rate limits the operations per second of all clients together.
	Rate int
	Seed uint64
	// LargePercent is the share of puts with a large value. Unless it is 0, a fifth of the large transfers are cancelled.
	LargePercent uint
	// StartTime is the record.GetTime of the start of the workload. Later periods are revisited.
	StartTime int64
}

// Connect opens a Go client without a cache, which could hide lost fragments. It retries until ctx ends.
func Connect(ctx context.Context, clientConfig string) (*client.Client, error) {
	config, err := client.LoadConfig(clientConfig)
	if err != nil {
		return nil, err
	}
	config.CacheBytes = new(int64(0))
	return openClient(ctx, config)
}

func openClient(ctx context.Context, config client.Config) (connection *client.Client, err error) {
	err = RetryUntilSuccess(ctx, func() (err error) {
		connection, err = client.Open(ctx, config)
		return err
	})
	return connection, err
}

// RetryUntilSuccess calls attempt until it returns nil. If ctx ends first, it returns the last error.
func RetryUntilSuccess(ctx context.Context, attempt func() error) error {
	for {
		if err := attempt(); err == nil || !Sleep(ctx, retryDelay) {
			return err
		}
	}
}

// Sleep waits for duration, and returns false if ctx ends first.
func Sleep(ctx context.Context, duration time.Duration) bool {
	select {
	case <-ctx.Done():
	case <-time.After(duration):
	}
	return ctx.Err() == nil
}

// CreateAllocations creates and configures the workload's allocations. They may exist already.
func CreateAllocations(ctx context.Context, connection *client.Client) error {
	for _, name := range ListAllocations() {
		err := RetryUntilSuccess(ctx, func() error {
			if _, err := connection.CreateAllocation(ctx, name); err != nil && !errors.Is(err, client.ErrAllocationExists) {
				return err
			}
			isLastWriterWins := strings.HasSuffix(name, record.LastWriterWinsSuffix)
			update := client.SettingsUpdate{Retention: new(record.Retention), LastWriterWins: &isLastWriterWins}
			return connection.Allocation(name).UpdateSettings(ctx, update)
		})
		if err != nil {
			return fmt.Errorf("create allocation %s: %w", name, err)
		}
	}
	return nil
}

// SpreadAllocations returns once each of the workload's allocations has data allocations.
func SpreadAllocations(ctx context.Context, connection *client.Client) error {
	var group errgroup.Group
	for _, name := range ListAllocations() {
		group.Go(func() error {
			allocation := connection.Allocation(name)
			return RetryUntilSuccess(ctx, func() error {
				if inspection, err := allocation.Inspect(ctx); err != nil || len(inspection.DataGroups) > 0 {
					return err
				}
				err := allocation.UpdateSettings(ctx, client.SettingsUpdate{Placement: new(client.PlacementSpread)})
				return errors.Join(err, fmt.Errorf("allocation %s has no data allocation", name))
			})
		})
	}
	return group.Wait()
}

// WaitForGateway returns once the gateway at endpoint has served each allocation, and so no longer needs the controllers.
func WaitForGateway(ctx context.Context, clientConfig, endpoint string) error {
	config, err := client.LoadConfig(clientConfig)
	if err != nil {
		return err
	}
	return resolveAllocations(ctx, newS3Frontend(endpoint, config))
}

func resolveAllocations(ctx context.Context, target frontend) error {
	for _, name := range ListAllocations() {
		err := RetryUntilSuccess(ctx, func() error {
			_, err := target.executeRequest(ctx, &record.Request{
				Kind: record.KindList, Directory: record.Directory{Allocation: name, Name: "absent"},
			})
			return err
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// RunClient runs the client with index until ctx ends, and lets the requests in progress finish.
// It calls onReady once it no longer needs the controllers.
func RunClient(ctx context.Context, config Config, index int, onReady func()) error {
	clientConfig, err := client.LoadConfig(config.ClientConfig)
	if err != nil {
		return err
	}
	if index%2 == 1 {
		clientConfig.CacheBytes = new(int64(0))
	}
	connection, err := openClient(ctx, clientConfig)
	if err != nil {
		return err
	}
	defer io.Closer(connection).Close()
	if err := resolveAllocations(ctx, nativeFrontend{connection}); err != nil {
		return err
	}
	writer, err := record.NewWriter(config.RecordDirectory, FormatClientName(index))
	if err != nil {
		return err
	}
	shared := &workloadClient{Config: config, index: index, writer: writer, native: nativeFrontend{connection}}
	for _, endpoint := range config.Endpoints {
		shared.gateways = append(shared.gateways, newS3Frontend(endpoint, clientConfig))
	}
	onReady()
	group, ctx := errgroup.WithContext(ctx)
	for workerIndex := range workerCount {
		group.Go(func() error { return shared.runWorker(ctx, workerIndex) })
	}
	group.Go(func() error { return shared.runAllocationWorker(ctx) })
	return errors.Join(group.Wait(), writer.Close())
}

// workloadClient is what the workers of one client share.
type workloadClient struct {
	Config
	index    int
	writer   *record.Writer
	native   nativeFrontend
	gateways []s3Frontend
}

func (c *workloadClient) runWorker(ctx context.Context, workerIndex int) error {
	requests := &generator{
		random:       rand.New(rand.NewPCG(c.Seed, uint64(c.index*workerCount+workerIndex))),
		largePercent: c.LargePercent,
		isS3:         len(c.gateways) > 0 && workerIndex%workersPerLane == workersPerLane-1,
	}
	burstInterval := burstLength * workerCount * ClientCount * time.Second / time.Duration(c.Rate)
	for Sleep(ctx, burstInterval-time.Duration(record.GetTime())%burstInterval) {
		for range burstLength {
			request := c.drawRequest(requests, workerIndex/workersPerLane)
			var target frontend = c.native
			if requests.isS3 {
				gatewayIndex := requests.random.IntN(len(c.gateways))
				target, request.Gateway = c.gateways[gatewayIndex], formatGatewayName(gatewayIndex)
			}
			response, err := recordRequest(c.writer, target, request)
			if err != nil {
				return err
			}
			requests.noteResponse(request, &response)
			if !response.Outcome.IsAnswer() || ctx.Err() != nil {
				break
			}
		}
	}
	return nil
}

func (c *workloadClient) drawRequest(requests *generator, lane int) *record.Request {
	period := getPeriod(record.GetTime())
	mayWrite := lane != singleWriterLane || (!requests.isS3 && period/periodsPerWriter%ClientCount == int64(c.index))
	// Revisiting old directories finds files that a fault lost, or brought back.
	if requests.drawChance(0.04) {
		period -= requests.random.Int64N(max(0, period-getPeriod(c.StartTime)) + 1)
	}
	return requests.drawRequest(getDirectory(period, lane), mayWrite && requests.drawChance(0.5))
}

// recordRequest executes request. Its error is that of the record: an error of the cluster is a response.
func recordRequest(writer *record.Writer, target frontend, request *record.Request) (record.Response, error) {
	return writer.Record(request, func() record.Response {
		ctx, cancel := context.WithTimeout(context.Background(), cmp.Or(request.CancelAfter, operationTimeout))
		defer cancel()
		return sendRequest(ctx, target, request)
	})
}

type abortTimeKey struct{}

// recordAbortTime sets record.Response.AbortBegun. ctx comes from sendRequest.
func recordAbortTime(ctx context.Context) { *ctx.Value(abortTimeKey{}).(*int64) = record.GetTime() }

// sendRequest converts an error of the cluster to a response.
func sendRequest(ctx context.Context, target frontend, request *record.Request) record.Response {
	var abortBegun int64
	response, err := target.executeRequest(context.WithValue(ctx, abortTimeKey{}, &abortBegun), request)
	if err == nil {
		return response
	}
	response = record.Response{Outcome: target.classifyError(err), AbortBegun: abortBegun}
	if !response.Outcome.IsAnswer() {
		response.Error = err.Error()
	}
	return response
}
