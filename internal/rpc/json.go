package rpc

import (
	"context"
	"encoding/json"
	"fmt"
	"time"
)

// HandleJSON adds a handler whose request and response are JSON, for infrequent methods.
func HandleJSON[In, Out any](server Server, method Method, handler func(accessKey string, input In) (Out, error)) {
	server.Handle(method, func(request Request) ([][]byte, error) {
		var input In
		if err := json.Unmarshal(request.Body, &input); err != nil {
			return nil, fmt.Errorf("decode request of method %d: %w", method, err)
		}
		output, err := handler(request.AccessKey, input)
		if err != nil {
			return nil, err
		}
		body, err := json.Marshal(output)
		return [][]byte{body}, err
	})
}

// CallJSON calls a method that was added with HandleJSON.
func CallJSON[Out any](ctx context.Context, transport Transport, address string, method Method, timeout time.Duration, input any) (Out, error) {
	var output Out
	body, err := json.Marshal(input)
	if err != nil {
		return output, err
	}
	response, err := transport.Call(ctx, address, method, timeout, body)
	if err != nil {
		return output, err
	}
	return output, json.Unmarshal(response, &output)
}
