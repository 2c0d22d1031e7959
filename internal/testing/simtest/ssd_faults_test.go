package simtest

import (
	"time"

	"stripeseal/internal/testing/simcluster"
)

// stallSSD stalls an SSD, often that of a leader, too briefly for a handover. The machine may lose power during the last stall.
func (n *round) stallSSD(target *simcluster.Machine) {
	if voters := n.findShard(); voters != nil && n.drawBool(0.7) {
		target = voters[0]
	}
	disk := target.SSD
	for range 1 + n.random.IntN(8) {
		disk.InjectDelay(0)
		n.Sleep(n.drawDuration(200 * time.Millisecond))
		stallTime := 20*time.Millisecond + n.drawDuration(150*time.Millisecond)
		disk.InjectDelay(stallTime)
		n.Sleep(stallTime)
	}
	if n.drawBool(0.5) {
		n.crashMachine(target)
	}
	disk.InjectDelay(0)
}

// damageLastWrite cuts the power, and then damages a sector of the SSD's last write, which must not pass for a torn one.
func (n *round) damageLastWrite(target *simcluster.Machine) {
	target = n.claimLoss(target)
	target.Kill()
	target.SSD.DamageLastWrite(n.random)
	state := n.getState(target)
	state.hasLatentDamage, state.mayWipeSSD = true, true
	n.scheduleStart(target)
}
