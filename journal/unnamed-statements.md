# Repeated unnamed statements

Drivers such as node-postgres send Parse, Bind and Execute for every statement, so PostgreSQL analyzes and plans the same text each time.

| Option | Result |
| --- | --- |
| Treat the statement as a named one | Rejected. After five executions PostgreSQL may choose a generic plan that is slow for skewed values, which programs avoid by not naming it |
| Give each session a copy of the cached analysis | Not built: the copy costs a part of the gain, and drops the plan |
| **Share the analysis, and the plan only for lookups of one unique key** | Chosen. No parameter value makes such a plan slow |

A generic plan also differs in its errors. `UPDATE account SET name = $1 WHERE id = $2` with too long a name fails when a custom plan is built,
but a generic plan reports `UPDATE 0` if no row matches. With a null parameter, a custom plan never evaluates the other operand of a strict
operator. Bind therefore still folds the parameters into the query, and builds a custom plan if a column or a mutable function disappears.

The parser's notices, such as that about a truncated identifier, would be missing from a reused analysis. Patch 87 counts them before
`client_min_messages` applies, because the first session may suppress what the next one wants.

Statements with subqueries, row-level security or several partitions reuse only their analysis.

The ORM case gained 11% in the median, with overlapping ranges ([figures](page-stamps.md#results)).

**Later change.** The reuse of plans was [removed](bugs/reused-unnamed-plans.md), because it changed locks, errors and notices. Only the analysis is reused.
