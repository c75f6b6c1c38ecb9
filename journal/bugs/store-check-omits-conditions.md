# The check of a store omitted conditions that Baton relied on

**Found by** an independent tester (a model), on MinIO and on a mock of other stores.

**Symptoms.**

- MinIO before September 2025 performs a PUT with `If-Match` for a missing key. After the bucket was replaced by a copy from before a branch, the
  branch's owner recreated its manifest without noticing. Its member object stayed missing, so a purge of the source deleted their shared layers.
- On a store that needs ETags without quotes, no manifest was ever replaced, and health was `ok`.
- Under S3 Object Lock, every PUT of up to 256 KiB was refused for its missing checksum.

**Cause.** The check tried two refusals and no success, and only page servers ran it. Controllers rely on the same conditions for the catalog's backup.

**Fix.** Every node's store is a `CheckedStore`, which tries each success and each refusal, and reports a failure in `status`. Every PUT has a CRC-32C.

| Option for a missing key | Result |
| --- | --- |
| Refuse such a store | Rejected: it excludes the MinIO that conda-forge ships |
| **Read one byte of the object before each replacement** | Chosen. A replacement of the bucket between the two requests goes unnoticed, so a flush also restores a missing member object |

Unquoted ETags are not simply always sent, because HTTP requires the quotes. One check object for all nodes would make concurrent checks fail each other.

**Cost.** By count: one more GET per manifest write, and 11 requests before a node's first conditional write and after each refused one. Nothing on the commit path.

**Tests.** `checked_store_test.cc` runs all 512 combinations of nine deviations. `tests/integration/storage/test_third_party_stores.py` runs clusters behind a gateway.
