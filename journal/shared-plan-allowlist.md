# An allowlist for shared plans

**Problem.** Sessions shared a plan unless a listed hazard applied, so each omission was a wrong answer
(`bugs/shared-plan-skips-privilege-check.md`). The list of settings omitted `parallel_leader_participation`, `compute_query_id`,
the JIT's developer options and every setting of an extension.

**Decision.** Both lists are inverted.

- Every setting that a session can change separates plans, except listed ones that only the executor or the log reads.
  Placeholders such as `app.customer` are listed: applications set them per request, and only a function that is not built in
  can fold one into a plan, which already makes that plan private.
- A statement is shared only with listed nodes and kinds of relation, with functions that have no support function of an extension,
  and with literals whose input function is built in or from a listed library.

**Rejected.** Listing the called functions too. A plan stores only a call's object id unless the planner folds or inlines it, so
that would plan every statement with a function of an extension again at each change of sessions, for no gain.

**Remaining.** In the body of an inlined function, literals, relations and folded calls are checked, but nodes and support functions
are not. Access methods and selectivity functions of extensions are not checked; their settings are.

**Cost.** One walk of the query tree per analysis. Not measured.
