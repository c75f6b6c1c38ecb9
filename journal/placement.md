# Placement

**Problem.** Placement counted assignments and broke ties by a hash. That had two costs.

- With 99 machines a tenant's nodes were on up to 8 of them. No message stayed local, a proxy pinged 12 keepers for 4
  tenants, and commits per machine were 0.55 of those on 3 machines.
- Sizes and rates follow Zipf's law, so equal counts are unequal loads. In the planner's test, 600 tenants that fill 12 page
  servers to 75% overflow one of them.

## Cells

| Option | Verdict |
| --- | --- |
| A `cell` setting per node | Exact, but a node should need only its addresses and zone, and a cell with a dead machine needs an operator |
| The n-th host of each zone forms cell n | Needs no state, but one added host renumbers the cells behind it |
| A stable matching of the zones' hosts by hash | Needs no state, but an added host breaks several cells, whose tenants then move for no gain |
| **Prefer hosts that already share tenants** | Chosen. It is a tie-break with a tolerance, so it works for any mix of roles, and load still overrides it |

400 tenants on 99 hosts use 33 different sets of hosts. 3,000 tenants on 9 dedicated keepers use 3 quorums of the 27 possible,
so two failed keepers in different zones cost some tenant its quorum in one case of three instead of always, and then cost
nine times as many tenants.

- Without a tolerance cells do not form: a tenant uses two of its cell's three page servers, so another cell's always has
  one assignment fewer.
- Concurrent creations all saw the same empty hosts. A controller now counts the creations that it has begun.
- Balancing moved one group of a tenant and went on to the next tenant, which scatters every moved tenant over two cells.
  It now finishes a tenant first.
- A lost zone's computes go to the two other hosts of each cell, which is an even spread. A single lost host's computes go to
  only two. Its logs and shards still spread over its zone, since load overrides affinity.

No move is made for affinity alone: it would need an argument that such moves end.

## Weights

One number per assignment keeps the old argument that balancing ends: each move lowers the sum of the squared loads. The price
is that a node full of cold data counts like one that is busy with ingest.

- **Traffic stays in the controllers' memory.** Agents keep five minutes of samples anyway, so a new controller has the means
  after one request. Storing the primary's agent would put etcd on the path of every resume.
- **Sizes are in the catalog,** since asking for a suspended tenant's size would attach its shards.
- **Rates are means over the whole window and rounded down,** so a burst of seconds moves nothing.
- **Some traffic is disregarded.** Without that, 30 machines with equal tenants made 63 moves in four minutes, because the
  machines' speeds differ. Most moved the first rank away from a running primary, which gains nothing and is no longer done.
- **Primaries stay by default.** Moving one closes its connections, and right after a zone loss every surviving agent looks
  overloaded. `balance_primaries` turns it on. In the planner's test, 30 Zipf-distributed primaries on three agents leave the
  busiest at over twice the mean after three agents are added; with the setting, the busiest tenant ends up alone. It became the
  default once sessions survived a planned swap and such a move could wait until it interrupts none.

## Zone spread is a repair

After a zone had been down for `dead_timeout`, its tenants had two keepers in another zone. Only balancing moved them back: after `balance_delay`, four
at a time, never beside a repair, and not at all with `balance=false`. Their health was `ok` meanwhile, and the next zone loss stopped them.

| Option | Result |
| --- | --- |
| Replace no keeper while its whole zone is down | Not built. Any further keeper failure would stop the tenant for as long as the zone is down |
| Treat every uneven spread as a repair | Not built. Three agents in two zones survive any zone loss, so their moves would only delay real repairs |
| Repair a group only if one zone's loss stops it, and one move ends that | Chosen. Health uses the same function, and ignores roles with too few zones |
