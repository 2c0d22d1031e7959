package s3

import (
	"testing"

	"stripeseal/client"
)

func TestBatchBoundaryIsIndependentOfTheContentType(t *testing.T) {
	expected := getEntryMemory("0.jp2", &client.Attributes{}, 100)
	if actual := getEntryMemory("0.jp2", &client.Attributes{ContentType: "image/jp2"}, 100); actual != expected {
		t.Fatalf("a member counts as %d bytes with a content type, expected %d as without one", actual, expected)
	}
}
