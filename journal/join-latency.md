# The time that a change of the group costs

## Questions for many machines

One machine holds 384 workers, which share its cores with the store and the leader. It cannot show these:

1. At 1,024 workers on the same hosts, what do 38d77b09, the present code and a null loader lose in one schedule, and in which phase?
2. Does the job stay exact through a partition and a power loss of a host, and what do they cost?
3. If the hosts are quiet enough: what is the goodput of a whole epoch with fragments?

The smallest cluster for them has eight workers a core: 16 hosts of 8 cores, one for the quorum service, and one storage server.
