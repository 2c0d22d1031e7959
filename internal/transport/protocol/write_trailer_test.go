package protocol

import (
	"slices"
	"testing"

	"stripeseal/internal/base/wire"
	"stripeseal/internal/testing/golden"
)

func decodeWithTrailer(t *testing.T, request WriteRequest, trailer []byte) WriteTrailer {
	var decoded WriteRequest
	reader := wire.NewReader(slices.Concat(append(request.Encode(), trailer)...))
	if decoded.Decode(reader); reader.Err() != nil || reader.Len() > 0 {
		t.Fatalf("Decode left %d bytes, with error %v", reader.Len(), reader.Err())
	}
	return decoded.WriteTrailer
}

func TestGoldenWriteTrailers(t *testing.T) {
	level3 := WriteTrailer{
		HasLevel3: true, Purpose: PurposeBarrier, TicketFence: Fence{Term: 1, Index: 2}, ModificationLimit: 3,
		Call:      Call{InvocationID: InvocationID{4, 15: 5}, IsRetry: true, ConnectionID: 6},
		Timing:    Timing{Age: 7, StartedAt: -8, Deadline: 9, IsLate: true, PrecedesTerm: true},
		Signature: Signature{SignedAt: 10, Age: -11, SignedAfter: 12, MayHaveWaited: true, IsUnique: true},
	}
	level2 := level3
	level2.HasLevel3, level2.Call.InvocationID, level2.Call.IsRetry, level2.Signature.IsUnique = false, InvocationID{4}, false, false
	var request WriteRequest
	request.ID.SetInvocationID(level3.Call.InvocationID, 1)
	for name, expected := range map[string]WriteTrailer{"write-trailer-level-2": level2, "write-trailer-level-3": level3} {
		if decoded := decodeWithTrailer(t, request, golden.Check(t, name, expected.Append(nil))); decoded != expected {
			t.Errorf("%s decodes to %+v, expected %+v", name, decoded, expected)
		}
	}
}

func TestLevel2RequestsThatCannotSucceedHaveAPurpose(t *testing.T) {
	for expected, mutation := range map[WritePurpose]Mutation{
		PurposeApply:    {Key: "key"},
		PurposeResolve:  {},
		PurposeFindCopy: {Key: "key", Condition: ConditionMD5, ExpectedMD5: CopyProbeMD5},
	} {
		request := WriteRequest{Mutations: []Mutation{mutation}}
		if purpose := decodeWithTrailer(t, request, new(WriteTrailer).Append(nil)).Purpose; purpose != expected {
			t.Errorf("%+v has the purpose %d, expected %d", mutation, purpose, expected)
		}
	}
}
