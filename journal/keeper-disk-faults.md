# Damaged journals, older copies and forks

## Problem

Three reproductions on commit `8f25d47`, each with default settings:

1. One flipped bit in a keeper's last batch, with a second keeper starting late, lost an acknowledged commit.
2. A copy from a clean stop, restored after the keeper had run without etcd, lost 30 commits. The documented window of 100 ms
   really lasted as long as etcd took no writes. The peers' markers were in memory only, and no rule required asking a peer.
3. One flipped bit on each of two keepers made both discard their journals, which left no quorum.

The simulator had hidden the first two: it turned on `strict_recovery` for exactly those faults, and skipped the clean copy.

## Telling a torn write from damage

Waiting for the peers after every unreadable tail is safe, but a power loss under load tears writes, and an intact cluster
must restart with one keeper gone. So a torn write has to be provable.

| Option | Result |
| --- | --- |
| A checksum and batch number in every sector | Not built. It needs a new format, a second copy of every batch, and offset translation in each reader. Zeros in a new segment are ambiguous there too |
| An empty batch after the last one | Only narrows the window, and doubles the syncs of a slow writer |
| Parity, or the distance from the expected content | Recognizes flipped bits, but takes an overwritten sector for a torn one |
| Refill recycled segments with a pattern | Doubles the bytes written |
| Store the checksums of each segment's old sectors | Chosen. The format stays at version 2. It costs a second CRC pass over each batch, and one synced file of 128 kB per 16 MB |

A sector that matches the table proves nothing if the batch wrote the same bytes, which is usual for padding. The header
therefore has the number of unchanged sectors, and only a higher count is a proof.

## Continuing after damage

Skipping a record is easy. The difficulty is that nobody knows what it was: a lost checkpoint can hide a vote, or a truncation
after which old WAL would be served under a new history. Protocol-aware recovery stores each entry's identifier apart from the
entry. That fails for a zeroed range or a missing segment, which takes the identifiers too. A number per log in each record
says nothing about a log that has been idle since. A digest of all logs' latest checkpoints and ends, in each batch header,
covers every size of damage for 8 bytes. Its cost is precision: if it does not match, all logs are stale, not only the affected one.
A clean stop writes all checkpoints again, which makes that rare.

Truncating at a gap in uncommitted WAL was considered and dropped: with two keepers damaged in different places, it would destroy
the only copy of what the other one lacks.

## Older copies

| Option | Result |
| --- | --- |
| No acknowledgement without a marker in etcd | Breaks the promise that commits need no control plane |
| Flag the journal while etcd lags, and then require all peers | Safe, but zones that lose power a second apart flag the last keeper, and the cluster cannot restart with one keeper gone |
| List the peers that sync the markers, and require one of them | Chosen. A keeper that reaches nobody leaves its list unchanged |

Shared memory makes the check exact within one boot. It is removed at a clean stop, because otherwise the restore of a whole stopped
cluster would leave three stale keepers. Idle markers cost one sync and one etcd write per keeper and second. At 100 ms they
would cost as much as a busy keeper's, so the idle interval is longer.

## Forks

A first rule, "a later term lacks my committed WAL", is wrong: a term can omit a tail and die, and the next one can adopt and commit
that tail. A fork therefore needs both sides to have committed beyond it. The simulator would report a false one as a lost quorum.

A page server knows the term of its last byte only in memory, and not for WAL from object storage. After its restart, a fork is
found only when a keeper of the other history returns.

## Damage on every keeper

The first test of this case on a running cluster (`test_damaged_wal.py`) found no wrong answer, but four defects.

| Defect | Fix |
| --- | --- |
| With the commit position stored, the client's error blamed an older copy of the bucket | A keeper distinguishes a gap above its upload position from trimmed WAL |
| Without it, the error only said that the keepers were recovering, which they never finish | `LogState.has_damaged_wal` |
| `tenant recover` refused a quorum, so the manual had every keeper stopped and replaced by an empty one, which loses the other tenants' logs | It reads the WAL that is not uploaded, and accepts a position that every keeper lacks |
| When the page servers had ingested the damaged WAL, the new timeline still tried to read it from the keepers | They upload first whatever object storage lacks |

`tenant restore --at` the damage was considered and not tried: it keeps the old log until that is uploaded, so the keepers would stay `recovering`.
