// Package faulttest drives a cluster of real processes through the Go client and S3 while it
// injects faults, records every request and reply, and checks the record with package history.
//
// A record is a directory:
//
//	operations.jsonl  one history.Operation on each line
//	faults.jsonl      one history.Fault on each line; an external injector may write it
//	feed.jsonl        one history.FeedPage on each line
//	result.json       the start time, the final status, and the failures that no request shows
package faulttest

import (
	"bufio"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"sync"
	"time"

	"stripeseal/internal/monitoring/status"
	"stripeseal/internal/testing/faulttest/history"
)

const (
	recordVersion      = 1
	operationsFileName = "operations.jsonl"
	faultsFileName     = "faults.jsonl"
	feedFileName       = "feed.jsonl"
	resultFileName     = "result.json"
)

// result is the content of result.json.
type result struct {
	Version int `json:"version"`
	// StartedAt is the wall time of time 0 in the record.
	StartedAt time.Time `json:"started_at"`
	// Failures describes each node that exited by itself and each recovery that timed out.
	Failures    []string       `json:"failures"`
	FinalStatus *status.Status `json:"final_status"`
}

// recorder writes a record. It is safe for concurrent use.
type recorder struct {
	directory string
	startedAt time.Time

	mutex    sync.Mutex
	file     *os.File
	writer   *bufio.Writer
	putKeys  map[string]struct{}
	faults   []history.Fault
	failures []string
}

func newRecorder(directory string) (*recorder, error) {
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return nil, err
	}
	file, err := os.OpenFile(filepath.Join(directory, operationsFileName), os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return nil, err
	}
	return &recorder{directory: directory, startedAt: time.Now(), file: file, writer: bufio.NewWriterSize(file, 1<<20), putKeys: map[string]struct{}{}}, nil
}

// getTime returns the monotonic time since the start of the record.
func (r *recorder) getTime() time.Duration { return time.Since(r.startedAt) }

func (r *recorder) addOperation(operation history.Operation) {
	// An Operation always encodes, and Flush reports the first write error.
	line, _ := json.Marshal(operation)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	_, _ = r.writer.Write(append(line, '\n'))
	if operation.Kind == history.Put {
		r.putKeys[operation.Key] = struct{}{}
	}
}

func (r *recorder) addFault(fault history.Fault) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.faults = append(r.faults, fault)
}

func (r *recorder) addFailure(failure error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.failures = append(r.failures, fmt.Sprintf("at %v: %v", r.getTime().Round(time.Millisecond), failure))
}

// finish completes the record. All callers must have stopped.
func (r *recorder) finish(finalStatus *status.Status, feedPages []history.FeedPage) error {
	return errors.Join(r.writer.Flush(), r.file.Close(),
		writeLines(filepath.Join(r.directory, faultsFileName), r.faults),
		writeLines(filepath.Join(r.directory, feedFileName), feedPages),
		writeLines(filepath.Join(r.directory, resultFileName), []result{{recordVersion, r.startedAt, r.failures, finalStatus}}))
}

func writeLines[T any](path string, values []T) error {
	var content []byte
	for _, value := range values {
		line, err := json.Marshal(value)
		if err != nil {
			return err
		}
		content = append(append(content, line...), '\n')
	}
	return os.WriteFile(path, content, 0o600)
}

func readLines[T any](path string) ([]T, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	var values []T
	for decoder := json.NewDecoder(file); ; {
		var value T
		if err := decoder.Decode(&value); errors.Is(err, io.EOF) {
			return values, nil
		} else if err != nil {
			return nil, fmt.Errorf("%s, line %d: %w", path, len(values)+1, err)
		}
		values = append(values, value)
	}
}
