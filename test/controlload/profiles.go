package main

import (
	"context"
	"fmt"
	"io"
	"log"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"time"
)

// A profile begins after the restart of the controllers, and ends within the shortest phase of a full run.
const (
	profileDelay   = 1500 * time.Millisecond
	profileSeconds = 8
)

// startProfiles profiles the start of a phase, unless -profile-directory is empty. It returns a function that waits for the files.
func (c *controllerSet) startProfiles(ctx context.Context, phaseName string) (waitForFiles func()) {
	var downloads sync.WaitGroup
	for index := 0; index < *controllerCount && *profileDirectory != ""; index++ {
		downloads.Go(func() {
			path := filepath.Join(*profileDirectory, fmt.Sprintf("%s-%d.pprof", strings.ReplaceAll(phaseName, " ", "-"), index))
			time.Sleep(profileDelay)
			if err := downloadProfile(ctx, formatAddress(index, 2), path); err != nil {
				log.Printf("no profile %s: %v", path, err)
			}
		})
	}
	return downloads.Wait
}

func downloadProfile(ctx context.Context, address, path string) error {
	url := fmt.Sprintf("http://%s/debug/pprof/profile?seconds=%d", address, profileSeconds)
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, http.NoBody)
	if err != nil {
		return err
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return err
	}
	defer func() { _ = response.Body.Close() }()
	profile, err := io.ReadAll(response.Body)
	if err != nil {
		return err
	}
	return os.WriteFile(path, profile, 0o600)
}
