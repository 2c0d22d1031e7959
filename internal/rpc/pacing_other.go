//go:build !linux

package rpc

// setMaxPacingRate does nothing, because only Linux paces TCP.
func setMaxPacingRate(int, int) {}
