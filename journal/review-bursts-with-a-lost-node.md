# Clients' records in bursts with a lost node

## The question for a machine of 32 cores

Do the promises hold in bursts of thousands of queries with a node lost at the peak, after the changes to admission, proofs and joins? Eight shared cores cannot produce such a burst without stalls of their own.

A second question used the same machine: do the later fixes hold at the limits, with 1,000 sources, replicas and MySQL in bursts, and faults during passes?
