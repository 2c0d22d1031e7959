package ordering

import (
	"sync"
	"time"
)

const (
	// A peer that has missed historyTimeout gets only unresponsivePeerTimeout, until it answers or unresponsivePeerDuration has passed.
	// The late writes of a key are checked one after the other, so each would otherwise wait for that peer again.
	unresponsivePeerTimeout  = 10 * time.Millisecond
	unresponsivePeerDuration = 5 * time.Second
)

// unresponsivePeers is the addresses that have not answered their last history query.
type unresponsivePeers struct {
	// expiries maps an address to a time.Duration.
	expiries sync.Map
}

func (p *unresponsivePeers) getTimeout(address string, now time.Duration) time.Duration {
	if expiresAt, isKnown := p.expiries.Load(address); isKnown && now < expiresAt.(time.Duration) {
		return unresponsivePeerTimeout
	}
	return historyTimeout
}

// recordQuery takes the error of a query that ran from sentAt to now.
func (p *unresponsivePeers) recordQuery(address string, err error, sentAt, now time.Duration) {
	if err == nil {
		p.expiries.Delete(address)
	} else if now-sentAt >= historyTimeout {
		p.expiries.Store(address, now+unresponsivePeerDuration)
	}
}
