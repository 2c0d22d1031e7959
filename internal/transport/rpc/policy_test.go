package rpc

import (
	"errors"
	"testing"
)

func TestPublicHandlerWithoutAPolicyPanics(t *testing.T) {
	defer func() {
		if recover() == nil {
			t.Error("the registration did not panic")
		}
	}()
	new(dispatcher).Handle(1023|Public, func(Request) ([][]byte, error) { return nil, nil })
}

func TestEveryMethodWithACostIsLimited(t *testing.T) {
	for method, policy := range policies {
		if _, isComplete := GetPolicy(method); !isComplete {
			t.Errorf("the policy %+v of method %d is incomplete", policy, method)
		}
		if policy.Memory.isMeteredByHandler {
			continue
		}
		var server dispatcher
		server.Handle(method, func(Request) ([][]byte, error) { return nil, nil })
		var admissions []admission
		for admitted, refusal := server.admitRequest(method, 0); refusal == 0; admitted, refusal = server.admitRequest(method, 0) {
			admissions = append(admissions, admitted)
		}
		if expected := maxMethodWorkBytes / policy.Memory.callBytes; int64(len(admissions)) != expected {
			t.Errorf("%d calls of method %d run at once, expected %d", len(admissions), method, expected)
		}
		for _, admitted := range admissions {
			admitted.release()
		}
		if server.workMemory.totalBytes != 0 {
			t.Errorf("method %d holds %d bytes after its calls, expected 0", method, server.workMemory.totalBytes)
		}
	}
}

func TestFloodOfSomeMethodsLeavesMemoryForOthers(t *testing.T) {
	var memory WorkMemory
	for _, method := range []Method{MethodRestore, MethodListRetained, MethodGetReport} {
		for isAdmitted := true; isAdmitted; {
			_, isAdmitted = memory.Reserve(method, 0)
		}
	}
	if _, isAdmitted := memory.Reserve(MethodGetMap, 0); !isAdmitted || memory.totalBytes > maxWorkBytes+2*jsonCost.callBytes {
		t.Errorf("calls hold %d bytes, and another method is admitted: %t; expected about %d bytes and true", memory.totalBytes, isAdmitted, maxWorkBytes)
	}
}

func TestHugeJSONRequestIsRefusedBeforeItIsDecoded(t *testing.T) {
	server, caller := startNode(t, Config{}), startNode(t, Config{})
	HandleJSON(server, MethodChangeBucket, func(string, []struct{}) (struct{}, error) { return struct{}{}, nil })
	if _, err := caller.Call(t.Context(), server.GetAddress(), MethodChangeBucket, testTimeout, make([]byte, maxMethodWorkBytes/jsonFactor)); !errors.Is(err, ErrOverloaded) {
		t.Errorf("the call returned %v, expected ErrOverloaded", err)
	}
}
