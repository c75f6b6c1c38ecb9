# Making the protocol model small enough

**Problem.** `./baton test` must check the model exhaustively, and each removed rule must fail. Times are from a
machine with a load average of 50 to 120.

| Version | Elections (3 writers) | Recovery | Membership |
| --- | --- | --- | --- |
| Replies as sets per question, no message queues | 12.5 million states | 5.0 million | Not finished in 100 s |
| No replies after a quorum; one log entry for membership | 11.4 million | 4.4 million | Not finished in 100 s |
| No steps that only raise a term or generation | 8.1 million | 2.1 million | Not finished in 100 s |
| The joint configuration stored from the start; dead fields reset | | | 21.3 million, 130 s |

Recovery and membership change are not combined: the product of the two is far beyond a test run.

**Wrong guess.** Three writers should have been enough to break the rule that a keeper counts only once it has
flushed to the term's start. Spin found nothing, and was right: with one inherited entry, copying it already puts the
keeper at the start. The counterexample needs two inherited entries and four terms, one of them empty.

**Finding counterexamples.** Depth-first search reached the four-term one only after 27 million states and 6 GB,
even with writers forced to run one after another. Reversing the transition order helped two of four slow cases.
What worked for all is `PARTITIONED`, in which odd and even writers reach different majorities. It is used only
for runs that must fail, since it removes behaviors.

**A bug that the model missed.** The first version let a keeper grant each term once. The real keeper repeats a grant to
the same candidate, and I argued that a repeated grant equals a delayed first one. It does not: the first grant also
satisfies a membership change's sync point, after which the candidate could win, in the final configuration, a term that
another had won in the old one. The simulation found that in the production code. A candidate now takes a new term in
each configuration, and `WITHOUT_VOTE_GENERATION` reproduces the bug.
