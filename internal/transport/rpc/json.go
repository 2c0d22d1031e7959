package rpc

import (
	"context"
	"encoding/json"
	"fmt"
	"time"
)

// HandleJSON adds a handler whose request and response are JSON, for infrequent methods.
func HandleJSON[In, Out any](server Server, method Method, handler func(accessKey string, input In) (Out, error)) {
	HandleJSONFrom(server, method, func(sender Sender, input In) (Out, error) { return handler(sender.AccessKey, input) })
}

// Sender is the fields of a Request that describe its caller.
type Sender struct{ AccessKey, Source string }

// GetSender returns the caller of the request.
func (r Request) GetSender() Sender { return Sender{r.AccessKey, r.Source} }

// HandleJSONFrom is HandleJSON for a handler that also needs the caller's address.
func HandleJSONFrom[In, Out any](server Server, method Method, handler func(sender Sender, input In) (Out, error)) {
	server.Handle(method, func(request Request) ([][]byte, error) {
		var input In
		if err := json.Unmarshal(request.Body, &input); err != nil {
			return nil, fmt.Errorf("decode request of method %d: %w", method, err)
		}
		output, err := handler(request.GetSender(), input)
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
