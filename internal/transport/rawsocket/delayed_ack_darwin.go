package rawsocket

// delayACKs has no effect, because this system has no TCP_QUICKACK.
func delayACKs(uintptr) {}
