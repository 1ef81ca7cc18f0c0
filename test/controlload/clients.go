package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"os"
	"os/exec"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/picoleta/ostraka/internal/controlplane/api"
)

const (
	// clientsPerProcess keeps a process below 20,000 descriptors.
	clientsPerProcess = 5000
	zipfExponent      = 0.99
	// processStartTime precedes the first login.
	processStartTime = time.Second
)

// clientTask is the input of a client process.
type clientTask struct {
	Endpoint endpoint
	Users    []user
}

// loginResult is one line of its output.
type loginResult struct {
	UserIndex int
	Error     string
}

// drawProjects returns userCount indexes below projectCount.
func drawProjects(userCount, projectCount int) []int {
	cumulativeWeights, totalWeight := make([]float64, projectCount), 0.0
	for index := range cumulativeWeights {
		totalWeight += math.Pow(float64(index+1), -zipfExponent)
		cumulativeWeights[index] = totalWeight
	}
	projects, random := make([]int, userCount), rand.New(rand.NewPCG(1, 1))
	for index := range projects {
		projects[index], _ = slices.BinarySearch(cumulativeWeights, random.Float64()*totalWeight)
	}
	return projects
}

// startClients times each login from its due time until the client has its group, and all members have its key.
func (b *benchmark) startClients(ctx context.Context) (string, error) {
	startTime, users := time.Now().Add(processStartTime), b.users[:*clientCount]
	for index := range users {
		users[index].StartTime = startTime.Add(rand.N(*loginPeriod))
	}
	var logins latencyRecorder
	var processes errgroup.Group
	for part := range slices.Chunk(users, clientsPerProcess) {
		processes.Go(func() error { return b.startClientProcess(ctx, part, &logins) })
	}
	err := processes.Wait()
	return logins.takeSummary("logins"), err
}

// startClientProcess returns after the last login. The process runs until this one exits.
func (b *benchmark) startClientProcess(ctx context.Context, users []user, logins *latencyRecorder) error {
	process := exec.CommandContext(ctx, os.Args[0], "-client-process")
	process.Stderr = os.Stderr
	input, inputErr := process.StdinPipe()
	output, outputErr := process.StdoutPipe()
	if err := errors.Join(inputErr, outputErr); err != nil {
		return err
	}
	if err := process.Start(); err != nil {
		return err
	}
	if err := json.NewEncoder(input).Encode(clientTask{b.controllers.endpoint, users}); err != nil {
		return err
	}
	var checks sync.WaitGroup
	defer checks.Wait()
	decoder := json.NewDecoder(output)
	for range users {
		var result loginResult
		if err := decoder.Decode(&result); err != nil {
			return fmt.Errorf("read from a client process: %w", err)
		}
		if u := &users[result.UserIndex]; result.Error != "" {
			logins.recordResult(u.StartTime, errors.New(result.Error))
		} else {
			checks.Go(func() { logins.recordResult(u.StartTime, b.nodes.checkGrant(ctx, u)) })
		}
	}
	return nil
}

func runClientProcess(ctx context.Context) error {
	var task clientTask
	if err := json.NewDecoder(os.Stdin).Decode(&task); err != nil {
		return err
	}
	for index, u := range task.Users {
		time.AfterFunc(time.Until(u.StartTime), func() {
			result := loginResult{UserIndex: index}
			if err := logIn(ctx, task.Endpoint, u); err != nil {
				result.Error = err.Error()
			}
			_ = json.NewEncoder(os.Stdout).Encode(result) // It fails only after the parent has exited.
		})
	}
	_, err := io.Copy(io.Discard, os.Stdin)
	return err
}

// logIn leaves its client running.
func logIn(ctx context.Context, controllers endpoint, u user) error {
	config, err := controllers.newKeyConfig(u.getAccessKey())
	if err != nil {
		return err
	}
	client, err := api.Connect(ctx, config)
	if err != nil {
		return err
	}
	allocation, err := client.ResolveAllocation(ctx, u.Allocation.Name)
	if err == nil && (allocation.ID != u.Allocation.ID || client.GetGroup(allocation.ID.Group) == nil) {
		return fmt.Errorf("allocation %q has ID %s and no group, or is not %s", allocation.Name, allocation.ID, u.Allocation.ID)
	}
	return err
}
