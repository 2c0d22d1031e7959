# Separate machines at level 4

## Questions, each written before its run

1. **24 machines, dd6750b1.** How many of a node's packets carry no data, and how many are retransmitted? What tail do the machines and links have without the product, which no design can beat?
   Loopback has no such latency, loss or withheld cores.
2. **270 machines, 083243cd, which adds only metrics.** Where does a slow viewport wait? The first run showed no such tail on 24 machines, nor did earlier ones on 100. Above 256 machines the network opens its tunnels on demand.
3. **24 machines, each later build alternately with 35b706de.** Do the changes serve the peak share through the loss of two?
4. **270 machines, once 50 serve the peak.** Does that hold with hosts that withhold more, and with rarely used connections, so that a full-size run is worth its cost?
5. **600 machines.** 270 served the whole peak through the loss, and 50 did in three of the last four runs. Do 600? What are L5 and L10 there, what does an expiry wave cost, and what happens at 1.5 times the peak?
