package main

import (
	"bytes"
	"compress/gzip"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/picoleta/ostraka/internal/base/security"
	"github.com/picoleta/ostraka/internal/tools/bench"
)

const reportFileSuffix = ".report.json.gz"

// machineReport is the result of one machine's part of a run.
type machineReport struct {
	Name       string       `json:"name"`
	Role       role         `json:"role"`
	Host       string       `json:"host"`
	StartTime  time.Time    `json:"start_time"`
	Phases     []phaseUsage `json:"phases"`
	Recoveries []recovery   `json:"recoveries"`
	// Failure is an error of the benchmark itself, or the exit of a server.
	Failure string `json:"failure,omitempty"`

	// SetUp and Clients are set on a generator.
	SetUp   *bench.SetUpDurations `json:"set_up,omitempty"`
	Clients *bench.ClientsReport  `json:"clients,omitempty"`
}

func (r *machineReport) writeFile(directory string) error {
	var content bytes.Buffer
	compressor := gzip.NewWriter(&content)
	if err := errors.Join(json.NewEncoder(compressor).Encode(r), compressor.Close()); err != nil {
		return err
	}
	return security.WritePrivateFile(filepath.Join(directory, r.Name+reportFileSuffix), content.Bytes())
}

func readReport(path string) (*machineReport, error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	report := new(machineReport)
	decompressor, err := gzip.NewReader(bytes.NewReader(content))
	if err == nil {
		err = json.NewDecoder(decompressor).Decode(report)
	}
	if err != nil {
		return nil, fmt.Errorf("read %s: %w", path, err)
	}
	return report, nil
}

// readReports returns the reports below directories, which must be of one run.
func readReports(directories []string) (reports []*machineReport, err error) {
	for _, directory := range directories {
		err = errors.Join(err, filepath.WalkDir(directory, func(path string, _ fs.DirEntry, err error) error {
			if err != nil || !strings.HasSuffix(path, reportFileSuffix) {
				return err
			}
			report, err := readReport(path)
			if err != nil {
				return err
			}
			if slices.ContainsFunc(reports, func(r *machineReport) bool { return r.Name == report.Name || !r.StartTime.Equal(report.StartTime) }) {
				return fmt.Errorf("%s repeats %s, or is of another run than the reports before it", path, report.Name)
			}
			reports = append(reports, report)
			return nil
		}))
	}
	return reports, err
}

// getUsage returns empty counters for a phase that an interruption has prevented.
func (r *machineReport) getUsage(phaseIndex int) phaseUsage {
	if phaseIndex < len(r.Phases) {
		return r.Phases[phaseIndex]
	}
	return phaseUsage{}
}
