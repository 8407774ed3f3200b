# The fleet of 60 sources of 20 GB

## Question

Do the changes for large sources hold at the real size? They are form races, overlapping scans, backpressure, joins in passes and scan checkpoints. One machine holds under 5% of this fleet's 1.2 TB,
and has one disk, so it cannot show whether 60 disks, the links or the nodes bound a query, nor whether a join larger than all spill space completes.
