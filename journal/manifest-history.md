# A manifest that does not grow with history

## Problem

One shard at 40 MB/s with 7 days of retention listed up to 640,000 layers: 96 MB, rewritten by every upload, decoded by
the follower in 541 ms and written to both local state files.

## Options

| Option | Verdict |
| --- | --- |
| Write only the change | Saves the upload, but not the decoding, the memory or the local state |
| One object per base run | A small hot tenant writes a base run every few seconds: 200,000 references |
| One object per 256 layers | 2,500 references, 190 kB: still linear |
| A chain of objects | Constant, but expiry needs the oldest, and branching walks the chain |
| One object per 256 layers, at most 64, merging the smallest adjacent pair | Chosen. A merge rewrites at most about 3 MB once per 256 layers |

Only runs below every replica's position are moved, by the rule that expiry uses. Page reads therefore never need a
history object. The cost is that a replica that is days behind keeps that history in the manifest.

## Keeping deletion safe and cheap

A deletion must not remove a layer that a branch lists only in a history object. Reading all of them would make every
deletion linear in the history again, and so would the search for orphans at each acquisition.

A layer's name now has the end LSN of its run, and a reference has the range of its layers' names. A deletion reads only
the objects whose range has a candidate: none for the inputs of a merge, about one per member for expiry. The first idea,
comparing with the object's own LSN range, is wrong: a branch that starts within a run lists layers named after that run's
later end. `history_test.cc` has the case. The orphan search skips the names that history covers.

Expiry unlinks only the history object, and its deletion expands to the layers. Listing 20,000 layers as unlinked objects
would have put them in every manifest for `deletion_delay`. Objects that a merge replaced are expanded too, needlessly: a
flag to skip that leaks layers when two shards of a split share the object and unlink it for different reasons.

## Expiry and starting replicas

The history checker found a replica that never started. It had fetched the old checkpoint, a new term wrote another, and
expiry deleted the old one's WAL before the replica had reported to a keeper. Expiry now uses the lowest position that it
has observed over `deletion_delay`, at most 10 s.
