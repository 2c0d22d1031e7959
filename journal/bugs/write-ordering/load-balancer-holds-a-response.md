# Behind HAProxy, a one-sided reset let a retry undo a later write

- **Found by** the clients tester, a model, with nftables and the shipped `haproxy.cfg`: 6 of 6 retries of s5cmd and rclone.
- **Cause.** For these clients, an open connection that has acknowledged the response counted as a delivery. HAProxy acknowledges it, and keeps the connection while it retransmits to a caller that has left. The leader also cached that answer.
- **Fix.** Behind a load balancer, an idle connection counts as a waiting caller, as it always did for the AWS CLI. No leader caches the state of an idle connection.
  Nothing in a request shows a TCP proxy, so the gateway takes a host that probes its readiness for one.
- **Not chosen.** The PROXY protocol needs a new configuration, which nodes of the last release reject. `tcp-ut` on `bind` only shortens the window.
  The rule for every connection would refuse direct callers, whose acknowledgement is exact. For pooling HTTP proxies, whose connections are nearly always idle, it would delay each repeated s5cmd by 45 s.
- **Tests.** `checkHeldResponse`, `TestIdleConnectionVouchesForItsResponseUnlessALoadBalancerMayHoldIt`, `TestResponseOfAnIdleConnectionCanStillBeLost`. The tester's script passes.
- **Cost.** Behind a load balancer, a call that repeats the last one of another, idle connection after a change of its key needs all its attempts. A delete of rclone then fails once.
