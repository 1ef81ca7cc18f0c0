package audit

import (
	"bufio"
	"bytes"
	"compress/gzip"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"runtime"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/picoleta/ostraka/internal/base/jsontext"
)

// scanFiles calls isSelected concurrently. It may change the record.
func scanFiles(paths []string, isSelected func(*Record) bool) (records []Record, warnings []string, err error) {
	results := make([]SearchResult, len(paths))
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for index, path := range paths {
		group.Go(func() error { return results[index].scanFile(path, isSelected) })
	}
	err = group.Wait()
	for _, result := range results {
		records, warnings = append(records, result.Records...), append(warnings, result.Warnings...)
	}
	return records, warnings, err
}

func (s *SearchResult) scanFile(path string, isSelected func(*Record) bool) error {
	if info, err := os.Stat(path); err == nil && !info.Mode().IsRegular() {
		return fmt.Errorf("%s is not a regular file, and a search may read each log twice", path)
	}
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer io.Closer(file).Close()
	var input io.Reader = file
	if strings.HasSuffix(path, ".gz") {
		if input, err = gzip.NewReader(file); err != nil {
			return fmt.Errorf("decompress %s: %w", path, err)
		}
	}
	reader, isRunning := bufio.NewReader(input), false
	for lineNumber := 1; ; lineNumber++ {
		line, err := reader.ReadBytes('\n')
		if err != nil && !errors.Is(err, io.EOF) {
			return fmt.Errorf("read %s: %w", path, err)
		}
		if len(bytes.TrimSpace(line)) > 0 {
			record, warning := decodeLine(line, &isRunning)
			if warning != "" {
				s.Warnings = append(s.Warnings, fmt.Sprintf("%s:%d: %s", path, lineNumber, warning))
			}
			if record != nil && isSelected(record) {
				s.Records = append(s.Records, *record)
			}
		}
		if err != nil {
			return nil
		}
	}
}

// decodeLine tracks in isRunning whether the process of the preceding lines has yet to record its stop.
func decodeLine(line []byte, isRunning *bool) (record *Record, warning string) {
	record = new(Record)
	if json.Unmarshal(line, record) != nil || record.Action == "" {
		return nil, "the line is not an audit record"
	}
	record.Path, record.Source = jsontext.RestoreBytes(record.Path), jsontext.RestoreBytes(record.Source)
	isEvent := record.Action == ActionLog
	switch {
	case isEvent && record.Call == "gap":
		warning = fmt.Sprintf("%d requests have no record", record.DroppedCount)
	case isEvent && record.Call == "start" && *isRunning:
		warning = "the preceding process ended abruptly, so its last records may be missing"
	}
	*isRunning = !isEvent || record.Call != "stop"
	return record, warning
}
