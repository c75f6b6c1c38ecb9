# One tenant of 100 GB

## Question
Does a tenant that grows to 100 GB of incompressible rows, and splits by itself on the way, keep every row through a swap, a lost page server disk, a branch and a restore? And do its costs per page, per WAL byte and per swap stay within 1.5 times those at 10 GB?

`storage.large_tenant` passes at 1 GB on one 32-core machine. That machine cannot answer the question: two page server copies and the bucket need about 500 GB, and its disk has 70 GB. With 32 GB of disk per machine, the smallest cluster that holds them has 18 page servers and 24 MinIO servers, besides three keepers, an agent and a client: 47 machines with 88 cores.

## Result
The run has not been made yet.
