/*
 * The variant of exclusions.pml in which a quorum acts in one step, and so does a recovery. It needs no incarnations,
 * which leaves states for more faults. With MEMBERSHIP, the controller replaces keeper 2 with keeper 3.
 */

byte stored_generation;
hidden byte polled_peer;
bit has_sync_point, is_fact_in_sync_point;

#define get_set(predicate) (predicate(0) | predicate(1) << 1 | predicate(2) << 2 | predicate(KEEPERS - 1) << KEEPERS - 1)
#define is_eligible(keeper) (memories[keeper].is_active && disks[keeper].generation <= quorum_generation)
#define has_conflict(keeper) excludes_any(keeper, quorum)
#define stores_fact(keeper) disks[keeper].has_fact
#define are_all_eligible (quorum_generation <= stored_generation && (quorum & ~get_set(is_eligible)) == 0)
#define can_act (are_all_eligible && (quorum & get_set(has_conflict)) == 0)

inline send_request(writes_fact) {
  for (item : 0 .. KEEPERS - 1) {
    if
    :: has(quorum, item) -> adopt_generation(item, quorum_generation); disks[item].has_fact = disks[item].has_fact | writes_fact
    :: else
    fi
  }
}

proctype run_quorum(byte quorum; byte quorum_generation) {
  do
  :: d_step { !is_committed && can_act -> send_request(1); is_committed = 1 }
  :: d_step { checks_recovery && are_all_eligible && (quorum & get_set(stores_fact)) == 0 -> assert(false) }
  od
}

/* The sync point bounds every fact of generation 0. A majority of the new members then copies it. */
proctype run_controller(byte quorum; byte quorum_generation) {
  do
  :: d_step { !has_sync_point && (quorum & ~OLD_MEMBERS) == 0 && can_act ->
       send_request(0); has_sync_point = 1; is_fact_in_sync_point = ((quorum & get_set(stores_fact)) != 0) }
  :: d_step { has_sync_point && stored_generation == 1 && (quorum & ~NEW_MEMBERS) == 0 && can_act ->
       send_request(is_fact_in_sync_point); stored_generation = 2; is_fact_in_sync_point = 0 }
  od
}

proctype run_recovery(byte keeper; byte peers) {
  do
  :: d_step { !M.is_active && ((peers | bit_of(keeper)) & ~get_voters(D.generation)) == 0 ->
       for (polled_peer : 0 .. KEEPERS - 1) {
         if
         :: has(peers, polled_peer) -> poll_peer(polled_peer)
         :: else
         fi
       }
       M.listed_exclusions = (M.unread_witnesses == 0 -> listed_by_all : 0);
       if
       :: has_recovered -> activate_log()
       :: else -> clear_answers()
       fi }
  od
}

inline start_quorums() {
  byte set;
#ifdef MEMBERSHIP
  stored_generation = 1; disks[3].is_stale = 1; disks[3].generation = 1; memories[3].is_active = 0;
#endif
  for (keeper : 0 .. KEEPERS - 1) {
    for (index : 1 .. bit_of(KEEPERS) - 1) {
      if
      :: !has(index, keeper) -> run run_recovery(keeper, index)
      :: else
      fi
    }
  }
  for (set : 3 .. bit_of(KEEPERS) - 2) {
    for (index : 0 .. 2) {
      if
      :: is_quorum(set, index) && (count(set) == 2 || set > 12 && index == 1) -> run run_quorum(set, index)
      :: else
      fi
    }
    if
    :: count(set) == 2 -> run run_controller(set, 1)
    :: else
    fi
  }
}
