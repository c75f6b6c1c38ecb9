# The S3 client and the blob service

## Problem
About 100 MB/s of WAL and layers pass through the client and, in a local cluster, through the blob service, on
the cores that run the benchmark. The client must also work with stores that we did not write.

## Client
- Requests are signed by our own code, because libcurl 7.88 signs S3 requests wrongly.
- A payload above 256 KiB is sent as `UNSIGNED-PAYLOAD` with a signed `x-amz-checksum-crc32c`. SHA-256 would cost
  an estimated 7% of a core on each side at 100 MB/s. The CRC detects damage but not tampering, so a remote
  endpoint should use https.
- A read that has no response after four times the average latency (at least 50 ms) is sent again on another
  connection. Requests in flight are limited to 256, halved at each `SlowDown`, and never below 8.
- After 412 or 404 on a conditional PUT the object is read back, and equal content counts as success.
- Only a 404 with the code `NoSuchKey` means absence. A missing bucket is an error.

## Blob service
One thread per connection with blocking I/O; Beast only parses headers. Reads use `sendfile`.

Uploads, 1 GiB in 16 MiB objects from 4 connections, alternating runs at a load average near 45:

| Writes | CPU seconds per GiB |
| --- | --- |
| Buffered, with `sync_file_range` every 512 KiB | 4.97, 1.23, 1.84 |
| `O_DIRECT` in 1 MiB chunks (chosen) | 0.93, 1.16, 1.61 |

The gain is within the noise except for the first run. Direct writes also leave the page cache to the computes.
Extrapolated, 100 MB/s costs 9 to 15% of a core. With buffered writes, nine tenths of the time was in the kernel.

Two bugs that the tests found: Abseil's `%Y` consumes every digit of `20270106`, so the date needs `%E4Y`; and
an injected empty first page produced an empty continuation token.

## Other implementations
- boto3 1.26 runs against the blob service in `tests/integration/storage/test_blob_service.py`.
- The main job ran once on MinIO `RELEASE.2025-01-20T14-49-07Z` (conda-forge), with the blob service stopped and
  only `object_store.endpoint`, `access_key` and `secret_key` changed. The parcel workload (200,000 parcels, 5,000
  transactions/s for 15 s) reported `"correct": true`. After a flush and a branch, both page servers and one keeper
  were wiped and the primary was swapped: the workload was correct again, and `pg_amcheck --heapallindexed` passed
  on the branch. Deleting both tenants left only the template. No change to the client was needed.
- Amazon S3 itself and https endpoints are untested.
