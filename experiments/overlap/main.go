// Command overlap measures how often two overlapping saves of one path both succeed: journal/conflicts.md.
//
//	go run ./experiments/overlap -config client.toml -endpoints http://127.0.0.1:9000,http://127.0.0.1:9001
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"io"
	"log"
	"math/rand/v2"
	"net/http"
	"runtime"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"

	"github.com/picoleta/ostraka/client"
)

const path = "file"

// saveFunc reports whether the save succeeded. False is a conflict.
type saveFunc func(content string) bool

type timedSave struct {
	start, end  time.Time
	isSucceeded bool
}

func must[T any](value T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return value
}

func newGoSaver(connection *client.Client, name string) saveFunc {
	allocation := connection.Allocation(name)
	return func(content string) bool {
		_, err := allocation.PutBytes(context.Background(), path, []byte(content), client.PutOptions{})
		if err != nil && !errors.Is(err, client.ErrConflict) {
			log.Fatal(err)
		}
		return err == nil
	}
}

// newS3Saver uses a presigned URL, so that signing does not count as part of a save.
func newS3Saver(config client.Config, endpoint, name string) saveFunc {
	key := aws.CredentialsProviderFunc(func(context.Context) (aws.Credentials, error) {
		return aws.Credentials{AccessKeyID: config.AccessKey, SecretAccessKey: string(config.SecretKey)}, nil
	})
	presigner := s3.NewPresignClient(s3.New(s3.Options{BaseEndpoint: &endpoint, Region: "ostraka", UsePathStyle: true, Credentials: key}))
	url := must(presigner.PresignPutObject(context.Background(), &s3.PutObjectInput{Bucket: &name, Key: aws.String(path)})).URL
	httpClient := &http.Client{Transport: new(http.Transport)}
	return func(content string) bool {
		request := must(http.NewRequestWithContext(context.Background(), http.MethodPut, url, strings.NewReader(content)))
		response, err := httpClient.Do(request)
		if err != nil {
			log.Fatal(err)
		}
		_, _ = io.Copy(io.Discard, response.Body)
		_ = response.Body.Close()
		if response.StatusCode != http.StatusOK && response.StatusCode != http.StatusConflict {
			log.Fatal(response.Status)
		}
		return response.StatusCode == http.StatusOK
	}
}

func runSave(save saveFunc) timedSave {
	content, start := fmt.Sprint(rand.Uint64()), time.Now()
	isSucceeded := save(content)
	return timedSave{start: start, end: time.Now(), isSucceeded: isSucceeded}
}

// measurePairs starts the second save at a uniformly distributed time within the usual duration of the first.
// getSavers returns the writers of one trial. The first has made the last save before it.
func measurePairs(name string, trialCount int, getSavers func() [2]saveFunc) {
	var latencies, hiddenOverlaps []time.Duration
	overlapCount, falseConflictCount := 0, 0
	for range trialCount {
		savers := getSavers()
		earlier := runSave(savers[0])
		latencies = append(latencies, earlier.end.Sub(earlier.start))
		slices.Sort(latencies)
		var saves [2]timedSave
		var group sync.WaitGroup
		group.Go(func() { saves[0] = runSave(savers[0]) })
		// A sleep is too coarse for these delays.
		for startAt := time.Now().Add(rand.N(latencies[len(latencies)/2])); time.Now().Before(startAt); {
			runtime.Gosched()
		}
		saves[1] = runSave(savers[1])
		group.Wait()
		overlap := min(saves[0].end.Sub(saves[1].start), saves[1].end.Sub(saves[0].start))
		areBothSucceeded := saves[0].isSucceeded && saves[1].isSucceeded
		if !earlier.isSucceeded || (overlap <= 0 && !areBothSucceeded) {
			falseConflictCount++
		}
		if overlap > 0 {
			overlapCount++
		}
		if overlap > 0 && areBothSucceeded {
			hiddenOverlaps = append(hiddenOverlaps, overlap)
		}
	}
	fmt.Printf("%-16s save %v, overlapping %d, both succeed %.1f%%, their overlap: median %v, p90 %v; false conflicts %d\n",
		name, getQuantile(latencies, 0.5), overlapCount, 100*float64(len(hiddenOverlaps))/float64(overlapCount),
		getQuantile(hiddenOverlaps, 0.5), getQuantile(hiddenOverlaps, 0.9), falseConflictCount)
}

func getQuantile(durations []time.Duration, quantile float64) time.Duration {
	if len(durations) == 0 {
		return 0
	}
	slices.Sort(durations)
	return durations[int(quantile*float64(len(durations)))].Round(10 * time.Microsecond)
}

func main() {
	configPath := flag.String("config", "", "client.toml with an admin key")
	endpointList := flag.String("endpoints", "", "the S3 endpoints of two gateways")
	trialCount := flag.Int("trials", 500, "pairs of saves in each case")
	flag.Parse()
	config, endpoints := must(client.LoadConfig(*configPath)), strings.Split(*endpointList, ",")
	connections := [2]*client.Client{must(client.Open(context.Background(), config)), must(client.Open(context.Background(), config))}
	createAllocation := func() string {
		name := fmt.Sprint("overlap-", rand.Uint64())
		must(connections[0].CreateAllocation(context.Background(), name))
		return name
	}
	measureFixedPairs := func(name string, first, second saveFunc) {
		measurePairs(name, *trialCount, func() [2]saveFunc {
			first, second = second, first
			return [2]saveFunc{first, second}
		})
	}
	name := createAllocation()
	measureFixedPairs("one gateway", newS3Saver(config, endpoints[0], name), newS3Saver(config, endpoints[0], name))
	measureFixedPairs("two gateways", newS3Saver(config, endpoints[0], name), newS3Saver(config, endpoints[1], name))
	name = createAllocation()
	measureFixedPairs("forwarding Go", newGoSaver(connections[0], name), newGoSaver(connections[1], name))
	// Go clients forward their writes after two lost ballots, so each trial with two coordinators needs its own allocation.
	measurePairs("coordinating Go", *trialCount, func() [2]saveFunc {
		name := createAllocation()
		savers := [2]saveFunc{newGoSaver(connections[0], name), newGoSaver(connections[1], name)}
		runSave(savers[1])
		runSave(savers[0])
		return savers
	})
}
