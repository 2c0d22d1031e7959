# Separate machines at level 4

## Questions, each written before its run

1. **24 machines, dd6750b1.** How many of a node's packets carry no data, and how many are retransmitted? What tail do the machines and links have without the product, which no design can beat?
   Loopback has no such latency, loss or withheld cores.
2. **24 machines, the first build with metrics for the stages of a read.** Where does a slow viewport wait?
3. **24 machines, each later build alternately with 35b706de.** Do the changes serve the peak share through the loss of two?
