package router

import (
	"errors"
	"testing"
)

func TestFenceCheckKeepsTheCheckOfItsParent(t *testing.T) {
	expected := errors.New("the outer check failed")
	ctx := WithFenceCheck(WithFenceCheck(t.Context(), func() error { return expected }), func() error { return nil })
	if err := RunFenceCheck(ctx); !errors.Is(err, expected) {
		t.Errorf("the error is %v, expected %v", err, expected)
	}
}
