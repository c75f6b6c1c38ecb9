"""The rules that span a tenant's load partitions, which share terms and transaction ids but no register."""

import array
import itertools
from dataclasses import dataclass

from faults.check_content import find_duplicates
from faults.history import Violation


@dataclass
class Digest:
    xids: array.array
    postmasters: set  # (term, pg_postmaster_start_time())
    first_ends: dict  # For each term, when the first request that reported it ended.
    last_starts: dict  # For each term, when the last request that reported it started.


def make_digest(history):
    requests = [request for request in history.requests if request.term]
    return Digest(
        array.array("q", sorted(request.xid for request in requests if request.xid)),
        {(request.term, request.postmaster) for request in requests if request.postmaster},
        {request.term: request.end for request in sorted(requests, key=lambda request: -request.end)},
        {request.term: request.start for request in requests},
    )


def check_digests(digests):
    if len(digests) == 1:
        return
    for term in find_duplicates(term for term, _ in set().union(*(digest.postmasters for digest in digests))):
        yield Violation("P2.two_computes", f"two postmasters answered in term={term}")
    for xid, next_xid in itertools.pairwise(sorted(itertools.chain(*(digest.xids for digest in digests)))):
        if xid == next_xid:
            yield Violation("P5.reused_xid", f"two writes got {xid=}")
    for digest, other in itertools.permutations(digests, 2):
        for (term, start), (later_term, end) in itertools.product(digest.last_starts.items(), other.first_ends.items()):
            if term < later_term and end < start:
                yield Violation("P2.stale_term", f"{term=} answered at {start=:.3f}, after {later_term=} at {end=:.3f}")
